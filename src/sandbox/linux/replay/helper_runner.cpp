#include "sandbox/linux/replay/helper_runner.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "platform/linux/io/open_file.h"
#include "platform/linux/process/ptrace_step.h"
#include "sandbox/linux/binary/module_map.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {
namespace {

using Numbers = std::initializer_list<int>;

// Their results depend only on the helper's own processes and descriptors. writev is omitted,
// because the loader reports with it that a replica's C library is too old for the program.
constexpr Numbers kDescriptorSyscalls = {
    SYS_read, SYS_pread64,   SYS_write,  SYS_lseek,       SYS_close,          SYS_fstat,
    SYS_dup,  SYS_dup2,      SYS_dup3,   SYS_pipe,        SYS_pipe2,          SYS_ioctl,
    SYS_poll, SYS_fadvise64, SYS_fchdir, SYS_getpeername, SYS_copy_file_range};
constexpr Numbers kProcessSyscalls = {
    SYS_brk,           SYS_mmap,        SYS_munmap,       SYS_mremap,          SYS_mprotect,
    SYS_madvise,       SYS_futex,       SYS_arch_prctl,   SYS_set_tid_address, SYS_set_robust_list,
    SYS_rseq,          SYS_clone,       SYS_fork,         SYS_vfork,           SYS_wait4,
    SYS_exit,          SYS_exit_group,  SYS_rt_sigaction, SYS_rt_sigprocmask,  SYS_rt_sigreturn,
    SYS_rt_sigsuspend, SYS_sigaltstack, SYS_getpid,       SYS_getppid,         SYS_gettid,
    SYS_getpgrp,       SYS_getuid,      SYS_geteuid,      SYS_getgid,          SYS_getegid,
    SYS_getcwd,        SYS_uname,       SYS_clock_gettime};
// Only their failure counts, which shows that a descriptor is no terminal or socket.
constexpr Numbers kDescriptorTypeSyscalls = {SYS_ioctl, SYS_getpeername};
constexpr Numbers kOutputSyscalls = {SYS_write, SYS_copy_file_range, SYS_clone,
                                     SYS_fork,  SYS_vfork,           SYS_execve};
constexpr Numbers kMkdirSyscalls = {SYS_mkdir, SYS_mkdirat};
constexpr Numbers kLookupSyscalls = {SYS_execve, SYS_open, SYS_stat, SYS_access, SYS_statfs};
constexpr Numbers kRelativeLookupSyscalls = {SYS_openat, SYS_newfstatat, SYS_faccessat,
                                             SYS_faccessat2};
// No limit or absent resource of a replica causes these. 512 to 514 restart a syscall.
constexpr Numbers kOrdinaryErrors = {EBADF,  ECHILD, EINTR, EINVAL, ENOTSOCK,
                                     ENOTTY, ESPIPE, 512,   513,    514};
constexpr std::array kSelinuxStartupPaths = {"/etc/selinux/config", "/proc/filesystems",
                                             "/proc/mounts", "/selinux", "/sys/fs/selinux"};
constexpr std::uint64_t kRedZoneBytes = 128;

bool is_one_of(std::uint64_t number, Numbers values) {
  return std::ranges::find(values, static_cast<int>(number)) != values.end();
}

bool is_shell(const std::string& program_name) {
  return program_name == "sh" || program_name == "dash" || program_name == "bash";
}

// Any other file of a replica is a substitute, or a snapshot that the host may have changed.
bool is_installed_file(const ReplicaSpec& spec, const Path& path) {
  std::error_code error;
  const Path target = std::filesystem::canonical(path, error);
  const auto file = spec.files.find(target);
  if (file == spec.files.end()) return is_shared_path(spec, target);
  return file->second.role == FileRole::Code ||
         (file->second.role == FileRole::Support &&
          (is_within_directory(target.native(), "/usr") || target == "/etc/ld.so.cache" ||
           target == "/etc/locale.alias" || target == "/etc/localtime"));
}

}  // namespace

// The arguments of a syscall of kLookupSyscalls or kRelativeLookupSyscalls.
struct HelperRunner::PathLookup {
  PathLookup(int task_id, const Registers& registers, bool has_descriptor)
      : address(has_descriptor ? registers.rsi : registers.rdi),
        path(read_task_string(task_id, address, PATH_MAX)),
        is_stat(is_one_of(registers.orig_rax, {SYS_stat, SYS_newfstatat})) {
    const std::uint64_t number = registers.orig_rax;
    const std::uint64_t flags = has_descriptor ? registers.rdx : registers.rsi;
    if (is_one_of(number, {SYS_open, SYS_openat})) open_flags = flags;
    is_host_specific =
        number == SYS_statfs || (open_flags & (O_NOFOLLOW | O_EXCL)) != 0 ||
        (is_one_of(number, {SYS_access, SYS_faccessat, SYS_faccessat2}) && (flags & W_OK) != 0) ||
        (is_one_of(number, {SYS_newfstatat, SYS_faccessat2}) &&
         (registers.r10 & AT_SYMLINK_NOFOLLOW) != 0);
  }

  std::uint64_t address;
  Path path;
  bool is_stat;
  std::uint64_t open_flags = 0;
  bool is_host_specific = false;  // It tests for a mount, a symlink, a lock file or write access.
};

HelperRunner::HelperTask HelperRunner::make_executed_task(const std::string& program_name) const {
  HelperTask task{.program_name = program_name,
                  .startup_paths = {"/etc/ld.so.preload", "/proc/self/maps"},
                  .startup_limits = {RLIMIT_STACK}};
  const bool is_bash = program_name == "bash";
  if (is_bash) {
    task.startup_paths.insert("/dev/tty");
    task.startup_limits.insert(RLIMIT_NPROC);
  }
  for (const std::string& variable : sandbox_.get_context().spec.environment) {
    if ((is_shell(program_name) && variable.starts_with("PWD=")) ||
        (is_bash && variable.starts_with("OLDPWD=")))
      task.startup_paths.insert(variable.substr(variable.find('=') + 1));
  }
  return task;
}

void HelperRunner::start_helper(int task_id, const Registers& registers) {
  tasks_[task_id] = {.has_executed = false};
  has_unknown_result_ |= !enter_syscall(task_id, registers);
}

void HelperRunner::observe_event(const TaskEvent& event) {
  const auto task = tasks_.find(event.kind == TaskEventKind::Exec ? event.value : event.task_id);
  if (task == tasks_.end()) return;
  if (event.is_termination()) {
    has_unknown_result_ |=
        event.kind == TaskEventKind::Killed || (task->second.has_called_mkdir && event.value != 0);
    tasks_.erase(task);
    has_unknown_result_ |= tasks_.empty() && (!examined_programs_.empty() ||
                                              (has_unverified_write_ && event.value == 0));
  } else if (event.kind == TaskEventKind::Exec) {
    const std::string program_name = task->second.syscall.program_name;
    examined_programs_.erase(program_name);
    tasks_.erase(task);
    tasks_[event.task_id] = make_executed_task(program_name);
  } else if (event.is_task_creation()) {
    tasks_[event.value] = {.program_name = task->second.program_name};
  } else if (event.kind == TaskEventKind::Syscall) {
    const auto registers = read_registers(event.task_id);
    has_unknown_result_ |= !registers || !(is_at_syscall_exit(event.task_id)
                                               ? leave_syscall(event.task_id, *registers)
                                               : enter_syscall(event.task_id, *registers));
  }
}

bool HelperRunner::enter_syscall(int task_id, const Registers& registers) {
  const std::uint64_t number = registers.orig_rax;
  HelperTask& task = tasks_.at(task_id);
  if (task.has_called_mkdir && is_one_of(number, kOutputSyscalls)) return false;
  const bool has_descriptor = is_one_of(number, kRelativeLookupSyscalls);
  if (has_descriptor || is_one_of(number, kLookupSyscalls))
    return enter_lookup(task_id, registers, has_descriptor);
  switch (number) {
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
      skip_syscall(task_id, registers, 0);
      task.syscall.is_sleep_skipped = true;
      return true;
    case SYS_mkdir:
    case SYS_mkdirat:
      task.has_called_mkdir = true;
      record_write(task_id, registers, number == SYS_mkdirat);
      return !has_emulated_user(task_id);
    case SYS_chdir:
      return task.has_called_mkdir;
    case SYS_utimensat:  // On an open file.
      return registers.rsi == 0;
    case SYS_fcntl:  // A process of the host can hold a lock.
      return is_one_of(registers.rsi,
                       {F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL});
    case SYS_prlimit64:
      return registers.rdx == 0 && task.startup_limits.erase(registers.rsi) > 0;
    case SYS_getrandom:  // The key of malloc's thread cache.
      return registers.rsi == sizeof(std::uintptr_t) && registers.rdx == GRND_NONBLOCK;
    case SYS_sysinfo:  // For its qsort; no command of bash shows the result.
      return task.program_name == "bash";
    case SYS_umask:  // Only a shell shows the result.
      return !is_shell(task.program_name);
    default:
      return is_one_of(number, kDescriptorSyscalls) || is_one_of(number, kProcessSyscalls);
  }
}

// Only in /tmp can every user of the host create an entry.
void HelperRunner::record_write(int task_id, const Registers& registers, bool has_descriptor) {
  const Path path =
      read_base_directory(task_id, registers, has_descriptor) /
      Path(read_task_string(task_id, has_descriptor ? registers.rsi : registers.rdi, PATH_MAX));
  has_unverified_write_ |= path != "/tmp" && path.parent_path() != "/tmp";
}

// Such a task has the file access of the sandbox's only real user.
bool HelperRunner::has_emulated_user(int task_id) const {
  return sandbox_.get_tasks().get_credentials(task_id).user_ids[1] != 0;
}

// A shell validates PWD with stat. The other paths are constants, unlike a program's arguments.
bool HelperRunner::is_startup_probe(int task_id, const PathLookup& lookup) {
  HelperTask& task = tasks_.at(task_id);
  if (lookup.path.filename() == "libselinux.so.1")
    task.startup_paths.insert(kSelinuxStartupPaths.begin(), kSelinuxStartupPaths.end());
  if (task.startup_paths.erase(lookup.path) == 0) return false;
  if (lookup.is_stat) return is_shell(task.program_name);
  const ModuleMap modules(task_id);
  const MemoryMapping* const mapping = modules.find_mapping(lookup.address);
  return mapping != nullptr && !mapping->is_writable;
}

bool HelperRunner::enter_lookup(int task_id, const Registers& registers, bool has_descriptor) {
  const PathLookup lookup(task_id, registers, has_descriptor);
  const Path& path = lookup.path;
  if (path.empty() || path == "/dev/null") return true;  // An empty one refers to an open file.
  if (path.is_relative() && has_descriptor && static_cast<int>(registers.rdi) != AT_FDCWD)
    return false;
  const SandboxContext& context = sandbox_.get_context();
  HelperTask& task = tasks_.at(task_id);
  task.syscall.may_fail = is_startup_probe(task_id, lookup);
  if (task.syscall.may_fail)
    return path != "/sys/fs/selinux" || !context.system_files.has_selinux();
  if (lookup.is_host_specific) return false;
  if ((lookup.open_flags & O_CREAT) != 0) record_write(task_id, registers, has_descriptor);
  // If this succeeds, it acts on scratch space, whether or not the host has the file.
  if ((lookup.open_flags & (O_ACCMODE | O_CREAT)) != 0)
    return (lookup.open_flags & (O_ACCMODE | O_CREAT)) == (O_WRONLY | O_CREAT) &&
           !has_emulated_user(task_id);
  const Path replica_path = Path(fmt::format("/proc/{}", task_id)) /
                            (path.is_absolute() ? "root" : "cwd") / path.relative_path();
  const unsigned mode = read_file_metadata(replica_path).mode;
  if (S_ISDIR(mode)) {
    return is_shared_path(context.spec, path) ||
           (lookup.is_stat && (task.has_called_mkdir ||
                               (is_shell(task.program_name) &&
                                (path == "." || is_within_directory(context.spec.working_directory,
                                                                    path.native())))));
  }
  if (path.is_relative()) return false;
  task.syscall.may_fail = mode == 0 && (is_absent_shared_path(context.spec, path) ||
                                        context.system_files.is_absent(path));
  if (task.syscall.may_fail) return true;
  task.syscall.program_name = path.filename();
  const bool is_bash_startup = task.program_name == "bash" && path.filename() == "bash";
  if (lookup.is_stat && !is_bash_startup && !is_shared_path(context.spec, path) &&
      path != "/etc/localtime")
    examined_programs_.insert(path.filename());
  if (mode != 0) {
    return S_ISREG(mode) && (mode & S_IROTH) != 0 && !is_on_writable_mount(replica_path) &&
           is_installed_file(context.spec, path);
  }
  const Result<std::string> copy = copy_system_file(task_id, path);
  if (!copy) return false;
  const std::uint64_t address = registers.rsp - kRedZoneBytes - copy->size() - 1;
  if (!write_task_memory(task_id, address, *copy + '\0')) return false;
  Registers redirected = registers;
  (has_descriptor ? redirected.rsi : redirected.rdi) = address;
  write_registers(task_id, redirected);
  task.syscall.original_registers = registers;
  return true;
}

bool HelperRunner::leave_syscall(int task_id, Registers registers) {
  const PendingSyscall syscall = std::exchange(tasks_.at(task_id).syscall, {});
  if (!tasks_.at(task_id).has_executed) tasks_.erase(task_id);
  if (is_one_of(registers.orig_rax, kMkdirSyscalls)) {
    if (!is_one_of(-registers.rax, {0, EEXIST})) return false;
    registers.rax = -std::uint64_t{EEXIST};
    write_registers(task_id, registers);
    return true;
  }
  if (syscall.is_sleep_skipped) registers.rax = 0;
  if (syscall.original_registers) {
    registers.rdi = syscall.original_registers->rdi;
    registers.rsi = syscall.original_registers->rsi;
  }
  if (syscall.is_sleep_skipped || syscall.original_registers) write_registers(task_id, registers);
  // rt_sigreturn resets orig_rax, and restores an earlier value of rax.
  const bool has_failed = static_cast<std::int64_t>(registers.orig_rax) >= 0 &&
                          static_cast<std::int64_t>(registers.rax) < 0;
  if (!has_failed) return !is_one_of(registers.orig_rax, kDescriptorTypeSyscalls);
  return syscall.may_fail || is_one_of(-registers.rax, kOrdinaryErrors);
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
