#include "screening/windows/connection_threads.h"

#include <algorithm>

namespace tocsin {

bool ConnectionThreads::is_connection_thread(const ThreadWaits& waits,
                                             std::uint64_t serial_number) const {
  const std::uint64_t new_thread_count = waits.created_thread_count - classified_thread_count_;
  if (has_pool_ || new_thread_count < new_connection_count_) return false;
  return serial_number < classified_thread_count_ ? threads_.contains(serial_number)
                                                  : new_thread_count == new_connection_count_;
}

bool ConnectionThreads::can_defer_sleeps(const IdleScanner& scanner) const {
  const ThreadWaits& waits = scanner.get_thread_waits();
  return std::ranges::all_of(waits.kinds, [&](const auto& entry) {
    const auto& [serial_number, kind] = entry;
    if (kind == ThreadWaits::Kind::Sleep) return is_connection_thread(waits, serial_number);
    // An unclassified thread may serve a connection too.
    return kind == ThreadWaits::Kind::PeriodicSleep ||
           (serial_number < classified_thread_count_ && !threads_.contains(serial_number)) ||
           scanner.is_in_socket_call(serial_number);
  });
}

void ConnectionThreads::record_idle_scan(const ThreadWaits& waits, bool has_unanswered_input,
                                         TimePoint current_time) {
  std::set<std::uint64_t> threads;
  std::map<std::uint64_t, TimePoint> sleeps;
  for (const auto& [serial_number, kind] : waits.kinds) {
    if (is_connection_thread(waits, serial_number)) threads.insert(serial_number);
    if (kind == ThreadWaits::Kind::Sleep)
      sleeps.insert(*sleeps_.try_emplace(serial_number, current_time).first);
  }
  sleeps_ = std::move(sleeps);
  if (waits.created_thread_count - classified_thread_count_ < new_connection_count_) {
    // The service may have yet to accept a connection that it has not answered.
    has_pool_ |= !has_unanswered_input;
    return;
  }
  threads_ = std::move(threads);
  classified_thread_count_ = waits.created_thread_count;
  new_connection_count_ = 0;
}

}  // namespace tocsin
