#pragma once

#include <set>

#include "sandbox/windows/debug/target_process.h"

namespace tocsin {

enum class Activity : std::uint8_t {
  Running,
  Sleeping,  // No thread runs, and one has begun a timed sleep since the first input.
  Blocked,   // Every thread waits for something other than that.
};

// Finds the instants at which no thread of a process runs: each is inside a system call that waits,
// and the scheduler has not made it ready.
class IdleScanner {
 public:
  explicit IdleScanner(const TargetProcess& process) : process_(process) {}

  // Releases the debugger's lock meanwhile, so that breakpoints are not delayed.
  [[nodiscard]] Activity scan_threads(std::unique_lock<std::mutex>& lock);
  // The threads that slept at the last scan are periodic jobs from now on.
  void ignore_current_sleeps() { periodic_thread_ids_.merge(sleeping_thread_ids_); }

 private:
  void find_system_calls();

  const TargetProcess& process_;
  std::set<std::uint64_t> wait_functions_;
  std::uint64_t sleep_function_ = 0;
  std::set<DWORD> sleeping_thread_ids_;
  std::set<DWORD> periodic_thread_ids_;
};

// Of the threads that exist now.
[[nodiscard]] Duration sum_cpu_times(const TargetProcess& process);

}  // namespace tocsin
