#pragma once

#include <map>

#include "common/time.h"
#include "sandbox/windows/debug/target_process.h"

namespace tocsin {

enum class Activity : std::uint8_t {
  Running,
  Sleeping,  // No thread runs, and one has begun a timed sleep since the first input.
  Blocked,   // Every thread waits for something other than that.
};

// What the threads did at a scan that found none running.
struct ThreadWaits {
  enum class Kind : std::uint8_t {
    Sleep,  // As in Activity::Sleeping.
    PeriodicSleep,
    Other,
  };

  std::map<std::uint64_t, Kind> kinds;  // By serial_number.
  std::uint64_t created_thread_count = 0;
};

// Finds the instants at which no thread of a process runs: each is inside a system call that waits,
// and the scheduler has not made it ready. A call that need not wait must also have lasted.
class IdleScanner {
 public:
  explicit IdleScanner(const TargetProcess& process) : process_(process) {}

  // Releases the debugger's lock meanwhile, so that breakpoints are not delayed.
  [[nodiscard]] Activity scan_threads(std::unique_lock<std::mutex>& lock);
  // The threads that slept at the last scan are periodic jobs from now on.
  void ignore_current_sleeps() { periodic_threads_.merge(sleeping_threads_); }
  [[nodiscard]] std::size_t count_periodic_threads() const { return periodic_threads_.size(); }
  [[nodiscard]] const ThreadWaits& get_thread_waits() const { return waits_; }
  // Whether the thread's wait at the last scan was part of a socket call. It needs the lock.
  [[nodiscard]] bool is_in_socket_call(std::uint64_t serial_number) const;

 private:
  struct PendingCall {
    std::uint64_t address = 0;
    TimePoint start_time;
    Duration initial_cpu_time{};
    bool is_waiting = false;
  };

  void find_system_calls();
  [[nodiscard]] bool is_waiting(DWORD thread_id, HANDLE thread, std::uint64_t address);

  const TargetProcess& process_;
  std::map<std::uint64_t, Duration> min_wait_times_;  // By the address of a function.
  std::map<DWORD, PendingCall> pending_calls_;        // By thread.
  std::uint64_t sleep_function_ = 0;
  std::map<std::uint64_t, BranchRegisters> registers_;  // By serial_number, at the last scan.
  ThreadWaits waits_;
  // These two map the ID of a thread to its serial_number.
  std::map<DWORD, std::uint64_t> sleeping_threads_;
  std::map<DWORD, std::uint64_t> periodic_threads_;
};

// Of the threads that exist now.
[[nodiscard]] Duration sum_cpu_times(const TargetProcess& process);

}  // namespace tocsin
