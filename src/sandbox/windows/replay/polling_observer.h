#pragma once

#include "common/time.h"
#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

// Finds the threads that poll: their pending wait has a short timeout when the process becomes
// ready. Such a thread may take a request from a queue after the reply. The registers of a blocked
// thread do not hold its timeout, so breakpoints record the waits during the start.
class PollingObserver {
 public:
  static constexpr Duration kMaxShortInterval = std::chrono::milliseconds(250);
  static constexpr Duration kMaxInterval = std::chrono::seconds(2);

  // Each is zero if no thread has such an interval.
  struct Intervals {
    Duration longest_short{};  // Up to kMaxShortInterval. Every replay waits for it.
    Duration longest{};        // Only a replay with ReplayConditions::advances_clocks does.
  };

  PollingObserver(const TargetProcess& process, Breakpoints& breakpoints)
      : process_(process), breakpoints_(breakpoints) {}

  void add_hooks(const LoadedModule& module);
  // Removes the breakpoints.
  [[nodiscard]] Intervals finish_observation();

 private:
  void add_hook(const LoadedModule& module, std::string_view name, Breakpoints::Handler handler);
  void add_wait_hooks(const LoadedModule& module);
  void add_timer_hooks(const LoadedModule& module);
  void add_socket_hooks(const LoadedModule& module);
  [[nodiscard]] std::uint64_t read_fifth_argument(const CONTEXT& registers) const;
  // Returns zero unless the NT timeout expires within kMaxInterval.
  [[nodiscard]] Duration read_interval(std::uint64_t timeout_address) const;

  const TargetProcess& process_;
  Breakpoints& breakpoints_;
  std::map<DWORD, Duration> intervals_;  // By thread.
  // The NT wait for a socket or a timer has no timeout of its own.
  std::map<DWORD, Duration> socket_intervals_;         // By thread.
  std::map<std::uint64_t, Duration> timer_intervals_;  // By handle.
  std::size_t wait_count_ = 0;
};

}  // namespace tocsin
