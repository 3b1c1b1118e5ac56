#pragma once

#include <array>
#include <asio/ip/address.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>

namespace tocsin {

enum class QueueLane : std::uint8_t {
  Ordinary,
  Suspect,     // From a Suspect or Attacker address.
  SuspectHit,  // The same, after a hit: it only awaits its proof.
};

struct ScreeningEntry {
  std::uint64_t screening_id = 0;
  asio::ip::address client;
  QueueLane lane = QueueLane::Ordinary;
  // How many turns of its address the entry uses. With 0 it goes first, on the turn that an earlier
  // entry of its session has used.
  std::uint32_t weight = 1;
};

// Orders the input that waits for one resource. No I/O. Each operation is O(log size). Invariants:
// - While Ordinary entries wait, they get at least every second turn. The other two lanes alternate
//   in the remaining turns.
// - Within a lane, addresses share the turns by weighted fair queueing. So more connections gain a
//   client nothing, a lower weight goes first, and no entry starves while the number of entries
//   with weight 0 is bounded for each one with more.
// A session has at most one entry, so the limit on connections bounds the queue.
class ScreeningQueue {
 public:
  void enqueue_entry(const ScreeningEntry& entry);
  // Does nothing if the entry is not queued.
  void remove_entry(std::uint64_t screening_id);
  [[nodiscard]] std::optional<ScreeningEntry> dequeue_entry(bool is_only_ordinary = false);
  [[nodiscard]] std::size_t size() const { return positions_.size(); }

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;  // Turn number and screening ID.

  struct ClientTurns {
    std::uint64_t last_turn_number = 0;
    std::size_t entry_count = 0;
  };
  struct Lane {
    std::map<Key, ScreeningEntry> entries;
    std::unordered_map<asio::ip::address, ClientTurns> clients;  // Those with entries.
    std::uint64_t turn_number = 0;
  };

  [[nodiscard]] Lane& get_lane(QueueLane lane) { return lanes_.at(static_cast<std::size_t>(lane)); }
  [[nodiscard]] QueueLane choose_lane();

  std::array<Lane, 3> lanes_;
  std::unordered_map<std::uint64_t, std::pair<QueueLane, Key>> positions_;  // By screening ID.
  QueueLane last_lane_ = QueueLane::Suspect;
  QueueLane last_suspect_lane_ = QueueLane::SuspectHit;
};

}  // namespace tocsin
