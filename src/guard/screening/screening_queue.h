#pragma once

#include <asio/ip/address.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <unordered_map>

namespace tocsin {

// Input whose risk exceeds this is a probable exploit. A risk is the log-odds of an exploit.
inline constexpr float kMaxBenignRisk = -1;

struct ScreeningEntry {
  std::uint64_t screening_id = 0;
  asio::ip::address client;
  float risk = kMaxBenignRisk;
};

// Orders the sessions that wait for screening. No I/O. Each operation is O(log size).
// - Probable exploits go last, the lowest risk first.
// - Among the other entries, client addresses take turns, so more connections gain a client
// nothing.
// - Every kFairTurnPeriod-th turn takes the lowest ID instead, so no entry starves.
// A session has at most one entry, so the limit on connections bounds the queue.
class ScreeningQueue {
 public:
  static constexpr std::uint64_t kFairTurnPeriod = 8;

  void enqueue_entry(const ScreeningEntry& entry);
  // Does nothing if the entry is not queued.
  void remove_entry(std::uint64_t screening_id);
  // Returns the ID of the next entry.
  [[nodiscard]] std::optional<std::uint64_t> dequeue_entry();
  // Requires an entry.
  [[nodiscard]] float get_lowest_risk() const { return std::get<float>(entries_.begin()->first); }
  [[nodiscard]] std::size_t size() const { return keys_.size(); }

 private:
  using Key = std::tuple<float, std::uint64_t, std::uint64_t>;  // Risk, turn number, screening ID.

  struct ClientTurns {
    std::uint64_t last_turn_number = 0;
    std::size_t entry_count = 0;
  };

  std::map<Key, asio::ip::address> entries_;
  std::map<std::uint64_t, Key> keys_;                           // By screening ID.
  std::unordered_map<asio::ip::address, ClientTurns> clients_;  // Those with entries.
  std::uint64_t turn_number_ = 0;
  std::uint64_t dequeued_count_ = 0;
};

}  // namespace tocsin
