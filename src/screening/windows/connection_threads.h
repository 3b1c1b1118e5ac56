#pragma once

#include <set>

#include "sandbox/windows/replay/idle_scan.h"

namespace tocsin {

// Finds the threads that serve one connection each. Only their sleeps can outlast a round: any
// other thread may take a later step's input between two scans and sleep again, unnoticed.
//
// Threads count as such if a round has created as many of them as it has opened connections. Once
// the service has answered a connection without a new thread, it has a pool, and none does.
class ConnectionThreads {
 public:
  void add_connection() { ++new_connection_count_; }
  // Whether each sleeping thread serves one connection, and the others that do wait for a socket.
  // Any other wait may be for a lock that a sleeping thread holds. It needs the debugger's lock.
  [[nodiscard]] bool can_defer_sleeps(const IdleScanner& scanner) const;
  // Call it for each scan that can end a round.
  void record_idle_scan(const ThreadWaits& waits, bool has_unanswered_input,
                        TimePoint current_time);

  // Maps the serial_number of each sleeping thread to the first recorded scan of its sleeps.
  [[nodiscard]] const std::map<std::uint64_t, TimePoint>& get_sleeps() const { return sleeps_; }

 private:
  [[nodiscard]] bool is_connection_thread(const ThreadWaits& waits,
                                          std::uint64_t serial_number) const;

  std::uint64_t classified_thread_count_ = 0;
  std::uint64_t new_connection_count_ = 0;  // Since those were classified.
  bool has_pool_ = false;
  std::set<std::uint64_t> threads_;
  std::map<std::uint64_t, TimePoint> sleeps_;
};

}  // namespace tocsin
