#include "sandbox/linux/replay/helper_runner.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <climits>

#include "platform/linux/io/open_file.h"
#include "platform/linux/process/ptrace_step.h"
#include "sandbox/linux/confinement/replica_root.h"

namespace tocsin {
namespace {

using Numbers = std::initializer_list<int>;

// Their results depend only on the helper's own processes and descriptors. writev is omitted,
// because the loader reports with it that a replica's C library is too old for the program.
constexpr Numbers kDescriptorSyscalls = {
    SYS_read,  SYS_pread64, SYS_write,     SYS_lseek,  SYS_close,       SYS_fstat,
    SYS_dup,   SYS_dup2,    SYS_dup3,      SYS_pipe,   SYS_pipe2,       SYS_fcntl,
    SYS_ioctl, SYS_poll,    SYS_fadvise64, SYS_fchdir, SYS_getpeername, SYS_copy_file_range};
constexpr Numbers kProcessSyscalls = {SYS_brk,
                                      SYS_mmap,
                                      SYS_munmap,
                                      SYS_mremap,
                                      SYS_mprotect,
                                      SYS_madvise,
                                      SYS_futex,
                                      SYS_arch_prctl,
                                      SYS_set_tid_address,
                                      SYS_set_robust_list,
                                      SYS_rseq,
                                      SYS_prlimit64,
                                      SYS_getrandom,
                                      SYS_clone,
                                      SYS_fork,
                                      SYS_vfork,
                                      SYS_wait4,
                                      SYS_exit,
                                      SYS_exit_group,
                                      SYS_rt_sigaction,
                                      SYS_rt_sigprocmask,
                                      SYS_rt_sigreturn,
                                      SYS_rt_sigsuspend,
                                      SYS_sigaltstack,
                                      SYS_getpid,
                                      SYS_getppid,
                                      SYS_gettid,
                                      SYS_getpgrp,
                                      SYS_getuid,
                                      SYS_geteuid,
                                      SYS_getgid,
                                      SYS_getegid,
                                      SYS_getcwd,
                                      SYS_umask,
                                      SYS_uname,
                                      SYS_sysinfo,
                                      SYS_clock_gettime};
// If one of these succeeds, it acts on scratch space as a call of the service itself would.
constexpr Numbers kScratchSyscalls = {SYS_chdir, SYS_mkdir, SYS_mkdirat, SYS_utimensat};
constexpr Numbers kLookupSyscalls = {SYS_execve, SYS_open,   SYS_stat,
                                     SYS_lstat,  SYS_access, SYS_statfs};
constexpr Numbers kRelativeLookupSyscalls = {SYS_openat, SYS_newfstatat, SYS_statx, SYS_faccessat,
                                             SYS_faccessat2};
// No limit or absent resource of a replica causes these. 512 to 514 restart a syscall.
constexpr Numbers kOrdinaryErrors = {EBADF,  ECHILD, EEXIST, EINTR, EINVAL, ENOTSOCK,
                                     ENOTTY, ESPIPE, 512,    513,   514};
// The loader, libselinux and gnulib probe these at every start, and work with any result.
constexpr auto kProbedPaths = std::to_array<std::string_view>(
    {"/dev/null", "/dev/tty", "/etc/ld.so.preload", "/etc/selinux/config", "/proc/filesystems",
     "/proc/mounts", "/proc/self/maps", "/selinux", "/sys/fs/selinux"});
constexpr std::uint64_t kRedZoneBytes = 128;

bool is_one_of(std::uint64_t number, Numbers values) {
  return std::ranges::find(values, static_cast<int>(number)) != values.end();
}

// A shell also validates the variables PWD and OLDPWD.
bool is_probed_path(const ReplicaSpec& spec, const std::string& path) {
  return std::ranges::count(kProbedPaths, path) > 0 ||
         std::ranges::count(spec.environment, "PWD=" + path) > 0 ||
         std::ranges::count(spec.environment, "OLDPWD=" + path) > 0;
}

}  // namespace

void HelperRunner::start_helper(int task_id, const Registers& registers) {
  tasks_[task_id] = {.has_executed = false};
  has_unknown_result_ |= !enter_syscall(task_id, registers);
}

void HelperRunner::observe_event(const TaskEvent& event) {
  const auto task = tasks_.find(event.kind == TaskEventKind::Exec ? event.value : event.task_id);
  if (task == tasks_.end()) return;
  if (event.is_termination()) {
    has_unknown_result_ |= event.kind == TaskEventKind::Killed;
    tasks_.erase(task);
  } else if (event.kind == TaskEventKind::Exec) {
    tasks_.erase(task);
    tasks_[event.task_id] = {};
  } else if (event.is_task_creation()) {
    tasks_[event.value] = {};
  } else if (event.kind == TaskEventKind::Syscall) {
    const auto registers = read_registers(event.task_id);
    has_unknown_result_ |= !registers || !(is_at_syscall_exit(event.task_id)
                                               ? leave_syscall(event.task_id, *registers)
                                               : enter_syscall(event.task_id, *registers));
  }
}

bool HelperRunner::enter_syscall(int task_id, const Registers& registers) {
  const std::uint64_t number = registers.orig_rax;
  if (number == SYS_nanosleep || number == SYS_clock_nanosleep) {
    skip_syscall(task_id, registers, 0);
    tasks_.at(task_id).is_sleep_skipped = true;
    return true;
  }
  const bool has_descriptor = is_one_of(number, kRelativeLookupSyscalls);
  if (has_descriptor || is_one_of(number, kLookupSyscalls))
    return enter_lookup(task_id, registers, has_descriptor);
  return is_one_of(number, kDescriptorSyscalls) || is_one_of(number, kProcessSyscalls) ||
         is_one_of(number, kScratchSyscalls);
}

bool HelperRunner::enter_lookup(int task_id, const Registers& registers, bool has_descriptor) {
  const Path path =
      read_task_string(task_id, has_descriptor ? registers.rsi : registers.rdi, PATH_MAX);
  if (path.empty()) return true;  // The call refers to an open file.
  if (path.is_relative() && has_descriptor && static_cast<int>(registers.rdi) != AT_FDCWD)
    return false;
  const SandboxContext& context = sandbox_.get_context();
  const Path replica_path = Path(fmt::format("/proc/{}", task_id)) /
                            (path.is_absolute() ? "root" : "cwd") / path.relative_path();
  const unsigned mode = read_file_metadata(replica_path).mode;
  const bool is_shared = path == path.lexically_normal() && !is_hidden_path(context.spec, path) &&
                         is_within_any_directory(path.native(), context.spec.runtime_directories);
  HelperTask& task = tasks_.at(task_id);
  task.may_fail = is_probed_path(context.spec, path) ||
                  (mode == 0 && (is_shared || context.system_files.is_absent(path)));
  if (task.may_fail || registers.orig_rax == SYS_statfs) return task.may_fail;
  if (S_ISDIR(mode)) return true;
  if (registers.orig_rax == SYS_openat && (registers.rdx & O_ACCMODE) == O_WRONLY) return true;
  // A writable file can have other content on the host, and a private one other readers.
  if (mode != 0) {
    return S_ISREG(mode) && (mode & S_IROTH) != 0 && !is_on_writable_mount(replica_path) &&
           !is_within_directory(path.native(), "/proc");
  }
  const Result<std::string> copy = copy_system_file(task_id, path);
  if (!copy) return false;
  const std::uint64_t address = registers.rsp - kRedZoneBytes - copy->size() - 1;
  if (!write_task_memory(task_id, address, *copy + '\0')) return false;
  Registers redirected = registers;
  (has_descriptor ? redirected.rsi : redirected.rdi) = address;
  write_registers(task_id, redirected);
  task.original_registers = registers;
  return true;
}

bool HelperRunner::leave_syscall(int task_id, Registers registers) {
  const HelperTask task = std::exchange(tasks_.at(task_id), {});
  if (!task.has_executed) tasks_.erase(task_id);
  if (task.is_sleep_skipped) registers.rax = 0;
  if (task.original_registers) {
    registers.rdi = task.original_registers->rdi;
    registers.rsi = task.original_registers->rsi;
  }
  if (task.is_sleep_skipped || task.original_registers) write_registers(task_id, registers);
  // rt_sigreturn resets orig_rax, and restores an earlier value of rax.
  const bool has_failed = static_cast<std::int64_t>(registers.orig_rax) >= 0 &&
                          static_cast<std::int64_t>(registers.rax) < 0;
  return !has_failed || task.may_fail || is_one_of(-registers.rax, kOrdinaryErrors);
}

Result<std::string> HelperRunner::copy_system_file(int task_id, const Path& path) {
  if (const auto entry = copies_by_path_.find(path); entry != copies_by_path_.end())
    return entry->second;
  const SandboxContext& context = sandbox_.get_context();
  TOCSIN_ASSIGN_OR_RETURN(source, context.system_files.open_file(path));
  const FileMetadata metadata = read_file_metadata(source.get());
  const std::uint64_t max_bytes = context.spec.settings.limits.max_scratch_bytes / 2;
  copied_bytes_ += metadata.size_bytes;
  if (copied_bytes_ > max_bytes)
    return make_error("with path={} the copies exceed max_bytes={}", path.string(), max_bytes);
  if (Checkpoint* const checkpoint = sandbox_.get_checkpoint()) checkpoint->invalidate();
  const std::string name = fmt::format(".system-{}", copies_by_path_.size());
  TOCSIN_ASSIGN_OR_RETURN(copy, create_new_file(fmt::format("/proc/{}/root/tmp", task_id), name,
                                                (metadata.mode & S_IXOTH) != 0 ? 0555 : 0444));
  TOCSIN_ASSIGN_OR_RETURN(content, read_open_file(source.get()));
  TOCSIN_RETURN_IF_ERROR(write_all(copy.get(), content));
  return copies_by_path_[path] = "/tmp/" + name;
}

}  // namespace tocsin
