#include "sandbox/windows/replay/input_scan.h"

#include "platform/clock.h"
#include "platform/windows/io/socket_driver.h"

namespace tocsin {
namespace {

constexpr Duration kMaxPollingInterval = std::chrono::milliseconds(2500);
// Handles are small multiples of 4, and freed ones are used again.
constexpr std::uintptr_t kHandleStep = 4;
constexpr std::uintptr_t kMaxHandleGap = 64 * kHandleStep;
constexpr std::uintptr_t kMaxHandle = 4096 * kHandleStep;

}  // namespace

UnreadInput InputScanner::scan_sockets(HANDLE process) {
  if (!driver_.is_valid()) driver_ = open_socket_driver(/*flags=*/0);
  const auto previous_events = std::exchange(events_, {});
  const TimePoint current_time = get_current_time();
  ULONG unread_events = 0;
  for (std::uintptr_t value = kHandleStep, last_value = 0;
       value <= std::min(last_value + kMaxHandleGap, kMaxHandle); value += kHandleStep) {
    const FileDescriptor handle = duplicate_remote_handle(process, value);
    if (!handle.is_valid()) continue;
    last_value = value;
    const ULONG socket_events = poll_socket(driver_, handle);
    for (const ULONG flag : {kReceiveEvent, kAcceptEvent, kDisconnectEvent}) {
      if ((socket_events & flag) == 0) continue;
      const auto previous = previous_events.find({value, flag});
      Event& event = events_[{value, flag}] =
          previous == previous_events.end() ? Event{current_time} : previous->second;
      event.is_ignored |= current_time - event.first_time > kMaxPollingInterval;
      if (!event.is_ignored) unread_events |= flag;
    }
  }
  return {.has_data = (unread_events & kReceiveEvent) != 0,
          .has_connection = (unread_events & kAcceptEvent) != 0,
          .has_end = (unread_events & kDisconnectEvent) != 0};
}

void InputScanner::restart_timeouts() {
  std::erase_if(events_, [](const auto& entry) { return !entry.second.is_ignored; });
}

}  // namespace tocsin
