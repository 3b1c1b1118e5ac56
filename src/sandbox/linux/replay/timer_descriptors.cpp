#include "sandbox/linux/replay/timer_descriptors.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <sstream>

#include "platform/files.h"

namespace tocsin {
namespace {

// Parses "it_value: (SECONDS, NANOSECONDS)" in fdinfo. It is zero if the timer is disarmed or due.
Duration parse_remaining_time(const Bytes& fdinfo) {
  constexpr std::int64_t kMaxSeconds = std::int64_t{1} << 33;  // Keeps Duration from overflowing.
  constexpr std::string_view kPrefix = "it_value: (";
  const std::size_t offset = fdinfo.find(kPrefix);
  if (offset == Bytes::npos) return {};
  std::int64_t seconds = 0;
  std::int64_t nanoseconds = 0;
  char separator = 0;
  std::istringstream(fdinfo.substr(offset + kPrefix.size())) >> seconds >> separator >> nanoseconds;
  return std::chrono::seconds(std::min(seconds, kMaxSeconds)) +
         std::chrono::nanoseconds(nanoseconds);
}

}  // namespace

TimerDescriptorScanner::Snapshot TimerDescriptorScanner::scan_timers(
    const std::vector<int>& process_ids) {
  Snapshot snapshot{.initial_cpu_time = sum_cpu_times(process_ids)};
  std::set<TimedWait::Key> previous_keys = std::exchange(armed_keys_, {});
  if (std::exchange(last_cpu_time_, snapshot.initial_cpu_time) != snapshot.initial_cpu_time)
    previous_keys.clear();
  for (const int process_id : process_ids) {
    for (const int descriptor : list_task_descriptors(process_id)) {
      if (read_task_link(process_id, fmt::format("fd/{}", descriptor)) != "anon_inode:[timerfd]")
        continue;
      snapshot.has_timer = true;
      const Bytes fdinfo =
          read_file(fmt::format("/proc/{}/fdinfo/{}", process_id, descriptor)).value_or("");
      const TimedWait::Key key{process_id, descriptor};
      const Duration timeout = parse_remaining_time(fdinfo);
      // A late timer reads as disarmed, but a service that has not run cannot have disarmed it.
      const bool is_late = previous_keys.contains(key) && fdinfo.find("ticks: 0\n") != Bytes::npos;
      if (timeout == Duration::zero() && !is_late) continue;
      armed_keys_.insert(key);
      snapshot.waits.push_back({.key = key,
                                .timeout = timeout,
                                .syscall_number = SYS_timerfd_settime,
                                .has_deadline = fdinfo.find("settime flags: 00\n") == Bytes::npos});
    }
  }
  return snapshot;
}

}  // namespace tocsin
