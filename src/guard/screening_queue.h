#pragma once

#include <asio/ip/address.hpp>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "common/time.h"

namespace tocsin {

// Orders the sessions that wait for screening. No I/O. Each operation is O(log size).
// - Client addresses take turns, so more connections gain a client nothing.
// - One client's entries leave in the order of their IDs.
// - A proven attacker is served only when nobody else waits.
// A session has at most one entry, so the limit on connections bounds the queue.
class ScreeningQueue {
 public:
  static constexpr std::size_t kMaxAttackerCount = 65536;  // The earliest are forgotten.
  static constexpr Duration kAttackerExpiry = std::chrono::minutes(10);

  void enqueue_entry(std::uint64_t screening_id, const asio::ip::address& client,
                     TimePoint current_time);
  // Does nothing if the entry is not queued.
  void remove_entry(std::uint64_t screening_id, const asio::ip::address& client);
  [[nodiscard]] std::optional<std::uint64_t> dequeue_entry(TimePoint current_time);

  void mark_attacker(const asio::ip::address& client, TimePoint current_time);

 private:
  using Turn = std::pair<bool, std::uint64_t>;  // (is_attacker, sequence number)

  struct ClientQueue {
    std::set<std::uint64_t> screening_ids;
    Turn turn;
  };

  void assign_last_turn(const asio::ip::address& client, TimePoint current_time);

  std::map<asio::ip::address, ClientQueue> queues_;  // None is empty.
  std::map<Turn, asio::ip::address> turns_;          // One for each queue.
  std::uint64_t last_sequence_ = 0;
  std::map<asio::ip::address, TimePoint> attacker_expiry_times_;
  std::deque<asio::ip::address> attacker_order_;
};

}  // namespace tocsin
