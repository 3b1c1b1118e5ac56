#pragma once

#include "common/time.h"
#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

// Finds the threads that poll: their pending wait has a short timeout when the process becomes
// ready. Such a thread may take a request from a queue after the reply. The registers of a blocked
// thread do not hold its timeout, so breakpoints record the waits during the start.
class PollingObserver {
 public:
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(250);

  PollingObserver(const TargetProcess& process, Breakpoints& breakpoints)
      : process_(process), breakpoints_(breakpoints) {}

  void add_hooks(const LoadedModule& module);
  // Removes the breakpoints. Returns the longest interval, or zero if no thread polls.
  [[nodiscard]] Duration finish_observation();

 private:
  void record_wait(const StoppedThread& thread, std::uint64_t timeout_address);

  const TargetProcess& process_;
  Breakpoints& breakpoints_;
  std::map<DWORD, Duration> intervals_;  // By thread.
  std::size_t wait_count_ = 0;
};

}  // namespace tocsin
