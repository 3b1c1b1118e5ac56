#include "sandbox/linux/replay/gap_observer.h"

#include <fmt/core.h>
#include <netdb.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/replay/call_analysis.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {
namespace {

// Logs and caches. Their absence changes no decision of a service.
constexpr std::array kOptionalDirectories = {"/run/systemd/journal", "/run/nscd", "/var/run/nscd"};
constexpr std::array kLimitErrors = {ENOSPC, ENOMEM, EMFILE, ENFILE, EFBIG};

// Returns ADDRESS:PORT for the argument of connect or sendto, unless that is no Internet address.
std::optional<std::string> read_destination(int task_id, const Registers& registers) {
  const bool is_connect = registers.orig_rax == SYS_connect;
  if (!is_connect && (registers.orig_rax != SYS_sendto || registers.r8 == 0 ||
                      static_cast<std::int64_t>(registers.rax) >= 0))
    return std::nullopt;
  sockaddr_storage address{};
  const std::size_t length =
      read_task_memory(
          task_id, is_connect ? registers.rsi : registers.r8,
          std::min<std::size_t>(is_connect ? registers.rdx : registers.r9, sizeof(address)))
          .copy(reinterpret_cast<char*>(&address), sizeof(address));
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if ((address.ss_family != AF_INET && address.ss_family != AF_INET6) ||
      getnameinfo(reinterpret_cast<sockaddr*>(&address), length, host.data(), host.size(),
                  port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0)
    return std::nullopt;
  return address.ss_family == AF_INET ? fmt::format("{}:{}", host.data(), port.data())
                                      : fmt::format("[{}]:{}", host.data(), port.data());
}

std::uint64_t get_open_flags(const Registers& registers) {
  if (registers.orig_rax == SYS_creat) return O_CREAT | O_WRONLY;
  if (registers.orig_rax == SYS_open) return registers.rsi;
  return registers.orig_rax == SYS_openat ? registers.rdx : 0;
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
  if (!audit_.gap && !spec_.unlisted_files.empty())
    audit_.gap = {ResourceKind::File, *spec_.unlisted_files.begin()};
  audit_.library_paths = libraries_.take_paths();
  return std::move(audit_);
}

std::optional<ReplicaGap> GapObserver::observe_syscall(int task_id, const Registers& registers) {
  const auto number = static_cast<int>(registers.orig_rax);
  if (number < 0) return std::nullopt;  // The call was emulated, or was rt_sigreturn.
  const auto error_number = static_cast<std::int64_t>(-registers.rax);
  // Every caller of clone3 falls back to clone.
  if (error_number == ENOSYS && number != SYS_clone3)
    return ReplicaGap{ResourceKind::SystemCall, get_syscall_name(number)};
  if (std::ranges::count(kLimitErrors, error_number) > 0) {
    return ReplicaGap{ResourceKind::Limit,
                      fmt::format("{} in {}", strerrorname_np(static_cast<int>(error_number)),
                                  get_syscall_name(number))};
  }
  // The sandbox has no network, and the refusal of a non-blocking call arrives later.
  if (auto destination = read_destination(task_id, registers))
    return ReplicaGap{ResourceKind::BackEnd, std::move(*destination)};
  const std::optional<Path> path =
      number == SYS_getdents64
          ? Path(read_task_link(task_id, fmt::format("fd/{}", static_cast<int>(registers.rdi))))
          : read_path_argument(task_id, registers);
  if (!path || is_kernel_path(*path) ||
      is_within_any_directory(path->native(), kOptionalDirectories))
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
  if (error_number == ENOENT) return add_unknown_path(is_creation ? path.parent_path() : path);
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
