#include "sandbox/linux/replay/gap_observer.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <algorithm>
#include <array>

#include "platform/linux/confinement/seccomp.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/confinement/stub_router.h"
#include "sandbox/linux/confinement/syscall_policy.h"
#include "sandbox/linux/replay/call_analysis.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/linux/spec/start_gaps.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {
namespace {

// Libraries load these at their first use, and have defaults for them.
constexpr std::array kLibraryPaths = {"/usr",
                                      "/lib",
                                      "/etc/ssl",
                                      "/etc/localtime",
                                      "/etc/timezone",
                                      "/etc/ld.so.cache",
                                      "/etc/nsswitch.conf"};
constexpr std::int64_t kMaxErrorNumber = 4096;
constexpr std::array kLimitErrors = {ENOSPC, ENOMEM, EMFILE, ENFILE, EFBIG};

// Seed data, or the state of an initialiser, stands for its whole directory, whose caches a service
// rebuilds.
bool is_seeded(const ReplicaSpec& spec, const Path& path) {
  return is_within_any_directory(path.lexically_normal().native(), spec.substituted_paths) ||
         std::ranges::any_of(spec.settings.seed_data, [&](const auto& seed) {
           return is_within_directory(path.lexically_normal().native(), seed.destination);
         });
}

// Python compiles the source again if it can neither read nor write these.
bool is_bytecode_cache(const Path& path) {
  return path.filename() == "__pycache__" || path.parent_path().filename() == "__pycache__";
}

// A service that can read the queue expects the error of a send that does not block.
bool is_blocked_by_queue(int task_id, const Registers& registers) {
  const FileDescriptor queue = duplicate_task_descriptor(
      task_id, read_status_number(task_id, "Tgid"), static_cast<int>(registers.rdi));
  pollfd entry{queue.get(), POLLOUT, 0};
  poll_descriptors({&entry, 1}, Duration::zero());
  const int flags = fcntl(queue.get(), F_GETFL);
  return queue.is_valid() && entry.revents == 0 &&
         ((flags & O_NONBLOCK) == 0 || (flags & O_ACCMODE) == O_WRONLY);
}

}  // namespace

void hide_data_file(const ReplicaSpec& spec, int task_id) {
  const std::optional<Registers> registers = read_registers(task_id);
  if (!registers || is_at_syscall_exit(task_id) || (get_open_flags(*registers) & O_CREAT) != 0)
    return;
  const std::optional<Path> path = read_path_argument(task_id, *registers);
  const auto file = path ? spec.data_files.find(path->lexically_normal()) : spec.data_files.end();
  if (file != spec.data_files.end() && file->second.size_bytes > 0)
    skip_syscall(task_id, *registers, -ENOENT);
}

StopAction GapObserver::handle_event(const TaskEvent& event) {
  const bool is_exit = event.kind == TaskEventKind::Syscall && is_at_syscall_exit(event.task_id);
  if (!audit_.gap && (is_exit || event.kind == TaskEventKind::Seccomp)) {
    const Registers registers =
        read_registers(event.task_id).value_or(Registers{.orig_rax = ~0ULL});
    if (is_exit) {
      if (subject_ != Subject::Proof) observe_timer(event.task_id, registers);
      audit_.gap = observe_syscall(event.task_id, registers);
    } else if (registers.orig_rax == SYS_mq_timedsend) {
      has_full_queue_ |= is_blocked_by_queue(event.task_id, registers);
    }
    has_queue_reader_ |= registers.orig_rax == SYS_mq_timedreceive;
  }
  return is_exit && subject_ != Subject::Start ? libraries_.handle_event(event)
                                               : StopAction::Default;
}

ReplayAudit GapObserver::take_audit() {
  if (!audit_.gap && has_full_queue_ && !has_queue_reader_)
    audit_.gap = {ResourceKind::BackEnd, "the reader of a full POSIX message queue"};
  const auto is_running = [](const auto& timer) { return is_unreaped_task(timer.first); };
  if (!audit_.gap && std::ranges::any_of(signal_timers_, is_running))
    audit_.gap = {ResourceKind::Limit, "the signal of a timer, which no replay awaits"};
  if (!audit_.gap && subject_ == Subject::Start) audit_.gap = find_start_file_gap(spec_);
  audit_.library_paths = libraries_.take_paths();
  return std::move(audit_);
}

std::optional<ReplicaGap> GapObserver::observe_syscall(int task_id, const Registers& registers) {
  const auto number = static_cast<int>(registers.orig_rax);
  if (number < 0) return std::nullopt;  // The call was emulated, or was rt_sigreturn.
  const auto result = static_cast<std::int64_t>(registers.rax);
  const int error_number = result < 0 && result > -kMaxErrorNumber ? static_cast<int>(-result) : 0;
  // A daemon that cannot isolate its child in new namespaces runs the same code without them.
  if (is_refused_syscall(number, error_number) &&
      !(subject_ == Subject::Proof && number == SYS_clone))
    return ReplicaGap{ResourceKind::SystemCall, get_syscall_name(number)};
  // The host's pool of huge pages is the same for the live service.
  const bool is_huge_mapping = number == SYS_mmap && (registers.r10 & MAP_HUGETLB) != 0;
  if (std::ranges::count(kLimitErrors, error_number) > 0 && !is_huge_mapping) {
    return ReplicaGap{ResourceKind::Limit, fmt::format("{} in {}", strerrorname_np(error_number),
                                                       get_syscall_name(number))};
  }
  const bool is_removal = number == SYS_unlink || number == SYS_unlinkat;
  if (number == SYS_connect || (is_removal && error_number == ENOENT)) return std::nullopt;
  if (number == SYS_sendto || number == SYS_sendmsg || number == SYS_sendmmsg)
    return observe_send(task_id, registers);
  const bool is_open = number == SYS_open || number == SYS_openat || number == SYS_openat2;
  if (is_open && result >= 0 && (get_open_flags(registers) & (O_WRONLY | O_TRUNC | O_PATH)) == 0) {
    const std::string file = read_task_link(task_id, fmt::format("fd/{}", result));
    // find_start_file_gap covers the other substitutes of a start.
    if (subject_ == Subject::Start ? spec_.substituted_paths.contains(file)
                                   : is_substitute_path(spec_, file) &&
                                         !(subject_ == Subject::Proof && is_seeded(spec_, file)))
      return ReplicaGap{ResourceKind::File, file};
  }
  if (subject_ == Subject::Start)
    return error_number == ENOENT ? observe_start_lookup(task_id, registers) : std::nullopt;
  const std::optional<Path> path = read_consulted_path(task_id, registers);
  if (!path || is_kernel_path(*path) || is_optional_server(*path) || is_bytecode_cache(*path) ||
      (subject_ == Subject::Proof &&
       (is_within_any_directory(path->native(), kLibraryPaths) || is_seeded(spec_, *path))))
    return std::nullopt;
  return observe_path(*path, registers);
}

void GapObserver::observe_timer(int task_id, const Registers& registers) {
  constexpr std::int64_t kRealTimerId = -1;  // alarm and ITIMER_REAL share one timer.
  // In struct itimerval and struct itimerspec, it_value follows an it_interval of the same size.
  const auto has_expiry = [&](std::uint64_t address) {
    return address != 0 && read_task_memory(task_id, address + sizeof(timespec), sizeof(timespec))
                                   .find_first_not_of('\0') != Bytes::npos;
  };
  const auto number = static_cast<int>(registers.orig_rax);
  const bool is_posix_timer = number == SYS_timer_settime || number == SYS_timer_delete;
  const bool is_real_timer =
      number == SYS_alarm || (number == SYS_setitimer && registers.rdi == ITIMER_REAL);
  if ((!is_posix_timer && !is_real_timer) || static_cast<std::int64_t>(registers.rax) < 0) return;
  const std::pair<int, std::int64_t> timer(
      read_status_number(task_id, "Tgid"),
      is_real_timer ? kRealTimerId : static_cast<int>(registers.rdi));
  const bool is_armed =
      number == SYS_alarm
          ? registers.rdi != 0
          : number != SYS_timer_delete && has_expiry(is_real_timer ? registers.rsi : registers.rdx);
  if (is_armed) {
    signal_timers_.insert(timer);
  } else {
    signal_timers_.erase(timer);
  }
}

// find_start_file_gap covers the service's data, but not these directories.
std::optional<ReplicaGap> GapObserver::observe_start_lookup(int task_id,
                                                            const Registers& registers) {
  constexpr std::array kSystemDirectories = {"/etc", "/usr", "/run", "/var/run"};
  const Path path = read_path_argument(task_id, registers).value_or(Path()).lexically_normal();
  if (!is_within_any_directory(path.native(), kSystemDirectories) || is_optional_server(path) ||
      is_optional_file(path) || has_library_name(path) || is_absent_shared_path(spec_, path))
    return std::nullopt;
  return add_unknown_path(path);
}

// Only connect leads to a stub, so a datagram with an address may have no receiver.
std::optional<ReplicaGap> GapObserver::observe_send(int task_id, const Registers& registers) {
  std::optional<SocketDestination> destination = read_socket_destination(task_id, registers);
  if (!destination || destination->name == last_receiver_ || is_optional_server(destination->name))
    return std::nullopt;
  const auto error_number = static_cast<std::int64_t>(-registers.rax);
  if (destination->endpoint ? !has_udp_receiver(task_id, *destination->endpoint)
                            : error_number == ENOENT || error_number == ECONNREFUSED)
    return ReplicaGap{ResourceKind::BackEnd, std::move(destination->name)};
  last_receiver_ = std::move(destination->name);
  return std::nullopt;
}

std::optional<ReplicaGap> GapObserver::observe_path(const Path& path, const Registers& registers) {
  const auto error_number = static_cast<std::int64_t>(-registers.rax);
  // A daemon tests that it cannot write to the root of its chroot, as on the host.
  if (error_number == EROFS && !(registers.orig_rax == SYS_access && path == "/"))
    return ReplicaGap{ResourceKind::File, path};
  if (error_number == ENOENT ? is_absent_shared_path(spec_, path.lexically_normal())
                             : is_shared_path(spec_, path.lexically_normal()))
    return std::nullopt;
  // The host's directory may have other entries.
  if (registers.orig_rax == SYS_getdents64) return ReplicaGap{ResourceKind::File, path};
  const std::uint64_t flags = get_open_flags(registers);
  const bool is_creation = (flags & O_CREAT) != 0 || registers.orig_rax == SYS_mkdir ||
                           registers.orig_rax == SYS_mkdirat;
  if (error_number == ENOENT) return add_unknown_path(is_creation ? path.parent_path() : path);
  // The replica reads an empty file where the host may have content.
  if (is_creation && (flags & (O_ACCMODE | O_TRUNC | O_EXCL)) == O_RDWR &&
      !spec_.files.contains(path))
    return add_unknown_path(path);
  return std::nullopt;
}

std::optional<ReplicaGap> GapObserver::add_unknown_path(const Path& path) {
  std::vector<std::string>& paths = audit_.unknown_paths;
  if (std::ranges::count(paths, path.native()) > 0) return std::nullopt;
  if (paths.size() == kMaxReportedPathCount || spec_.has_own_root)
    return ReplicaGap{ResourceKind::File, path};
  paths.push_back(path);
  return std::nullopt;
}

}  // namespace tocsin
