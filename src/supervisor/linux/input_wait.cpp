#include "supervisor/linux/input_wait.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>

#include "platform/files.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {
namespace {

constexpr std::uint32_t kMaxPollEntryCount = 1024;

bool is_polled(int task_id, const BlockedSyscall& call, int descriptor) {
  const auto count = std::min(static_cast<std::uint32_t>(call.arguments[1]), kMaxPollEntryCount);
  for (std::uint32_t index = 0; index < count; ++index) {
    const auto entry = read_task_value<pollfd>(task_id, call.arguments[0] + index * sizeof(pollfd));
    if (entry && entry->fd == descriptor) return true;
  }
  return false;
}

bool is_selected(int task_id, const BlockedSyscall& call, int descriptor) {
  if (descriptor >= static_cast<int>(call.arguments[0]) || call.arguments[1] == 0) return false;
  const auto bits = read_task_value<std::uint8_t>(task_id, call.arguments[1] + descriptor / 8);
  return (bits.value_or(0) >> descriptor % 8 & 1) != 0;
}

bool is_in_epoll_set(int task_id, int epoll, int descriptor) {
  const Bytes entries = read_file(fmt::format("/proc/{}/fdinfo/{}", task_id, epoll)).value_or("");
  return entries.find(fmt::format("tfd: {:8} ", descriptor)) != Bytes::npos;
}

bool is_waiting_on(int task_id, const BlockedSyscall& call, int descriptor) {
  const auto first_argument = static_cast<int>(call.arguments[0]);
  switch (call.number) {
    case SYS_accept:
    case SYS_accept4:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
      return first_argument == descriptor;
    case SYS_poll:
    case SYS_ppoll:
      return is_polled(task_id, call, descriptor);
    case SYS_select:
    case SYS_pselect6:
      return is_selected(task_id, call, descriptor);
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return is_in_epoll_set(task_id, first_argument, descriptor);
    default:
      return false;
  }
}

}  // namespace

bool is_waiting_for_input(int task_id, const std::set<int>& descriptors) {
  const std::optional<BlockedSyscall> call = read_blocked_syscall(task_id);
  return call && std::ranges::any_of(descriptors, [&](int descriptor) {
           return is_waiting_on(task_id, *call, descriptor);
         });
}

}  // namespace tocsin
