#include "sandbox/linux/replay/gap_observer.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "platform/linux/confinement/seccomp.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/replay/call_analysis.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/linux/spec/start_gaps.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {
namespace {

// Logs and caches. Their absence changes no decision of a service.
constexpr std::array kOptionalDirectories = {"/run/systemd/journal", "/run/nscd", "/var/run/nscd"};
// Libraries load these at their first use, and have defaults for them.
constexpr std::array kLibraryPaths = {"/usr",
                                      "/lib",
                                      "/etc/ssl",
                                      "/etc/localtime",
                                      "/etc/timezone",
                                      "/etc/ld.so.cache",
                                      "/etc/nsswitch.conf"};
constexpr std::array kLimitErrors = {ENOSPC, ENOMEM, EMFILE, ENFILE, EFBIG};

// The operator's seed data stands for the whole destination, whose caches a service rebuilds.
bool is_seeded(const ReplicaSpec& spec, const Path& path) {
  return std::ranges::any_of(spec.settings.seed_data, [&](const auto& seed) {
    return is_within_directory(path.lexically_normal().native(), seed.destination);
  });
}

}  // namespace

StopAction GapObserver::handle_event(const TaskEvent& event) {
  if (event.kind == TaskEventKind::Syscall && !audit_.gap && is_at_syscall_exit(event.task_id)) {
    if (const auto registers = read_registers(event.task_id))
      audit_.gap = observe_syscall(event.task_id, *registers);
  }
  return libraries_.handle_event(event);
}

ReplayAudit GapObserver::take_audit() {
  // The replica has started without them.
  if (!audit_.gap && subject_ == Subject::Refutation) audit_.gap = find_start_file_gap(spec_);
  if (!audit_.gap) audit_.gap = find_start_back_end_gap(spec_);
  audit_.library_paths = libraries_.take_paths();
  return std::move(audit_);
}

std::optional<ReplicaGap> GapObserver::observe_syscall(int task_id, const Registers& registers) {
  const auto number = static_cast<int>(registers.orig_rax);
  if (number < 0) return std::nullopt;  // The call was emulated, or was rt_sigreturn.
  const auto error_number = static_cast<std::int64_t>(-registers.rax);
  const bool is_refutation = subject_ == Subject::Refutation;
  // Every caller of clone3 falls back to clone.
  if (is_refutation && error_number == ENOSYS && number != SYS_clone3)
    return ReplicaGap{ResourceKind::SystemCall, get_syscall_name(number)};
  if (is_refutation && std::ranges::count(kLimitErrors, error_number) > 0) {
    return ReplicaGap{ResourceKind::Limit,
                      fmt::format("{} in {}", strerrorname_np(static_cast<int>(error_number)),
                                  get_syscall_name(number))};
  }
  // The sandbox has no network, and the refusal of a non-blocking call arrives later.
  if (auto destination = read_destination(task_id, registers)) {
    // A datagram that a UDP service sends may be a reply, also from a connected socket, as in TFTP.
    const bool may_be_reply = (number != SYS_connect || !is_refutation) && error_number <= 0 &&
                              std::ranges::count(list_replica_listeners(spec_), Protocol::Udp,
                                                 &PrivateListener::protocol) > 0;
    if (may_be_reply || (!is_refutation && has_stub(spec_, *destination))) return std::nullopt;
    return ReplicaGap{ResourceKind::BackEnd, std::move(*destination)};
  }
  const std::optional<Path> path = read_consulted_path(task_id, registers);
  if (!path || is_kernel_path(*path) ||
      is_within_any_directory(path->native(), kOptionalDirectories) ||
      (!is_refutation &&
       (is_within_any_directory(path->native(), kLibraryPaths) || is_seeded(spec_, *path))))
    return std::nullopt;
  return observe_path(*path, registers);
}

std::optional<ReplicaGap> GapObserver::observe_path(const Path& path, const Registers& registers) {
  const auto error_number = static_cast<std::int64_t>(-registers.rax);
  if (error_number == EROFS) return ReplicaGap{ResourceKind::File, path};
  if (is_shared_with_host(path)) return std::nullopt;
  // The host's directory may have other entries.
  if (registers.orig_rax == SYS_getdents64) return ReplicaGap{ResourceKind::File, path};
  const std::uint64_t flags = get_open_flags(registers);
  const bool is_creation = (flags & O_CREAT) != 0 || registers.orig_rax == SYS_mkdir ||
                           registers.orig_rax == SYS_mkdirat;
  if (error_number == ENOENT) {
    const Path absent_path = is_creation ? path.parent_path() : path;
    const bool marks_directory =
        subject_ == Subject::Proof && (is_creation || (flags & O_DIRECTORY) != 0);
    return add_unknown_path(marks_directory ? absent_path / "" : absent_path);
  }
  // The replica reads an empty file where the host may have content.
  if (is_creation && (flags & (O_ACCMODE | O_TRUNC | O_EXCL)) == O_RDWR &&
      !spec_.files.contains(path))
    return add_unknown_path(path);
  return std::nullopt;
}

bool GapObserver::is_shared_with_host(const Path& path) const {
  const Path normal_path = path.lexically_normal();
  return is_within_any_directory(normal_path.native(), spec_.runtime_directories) &&
         !is_hidden_path(spec_, normal_path);
}

std::optional<ReplicaGap> GapObserver::add_unknown_path(const Path& path) {
  std::vector<std::string>& paths = audit_.unknown_paths;
  if (std::ranges::count(paths, path.native()) > 0) return std::nullopt;
  if (paths.size() == kMaxReportedPathCount) return ReplicaGap{ResourceKind::File, path};
  paths.push_back(path);
  return std::nullopt;
}

}  // namespace tocsin
