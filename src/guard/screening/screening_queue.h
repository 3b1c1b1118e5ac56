#pragma once

#include <asio/ip/address.hpp>
#include <bitset>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "common/time.h"

namespace tocsin {

struct ScreeningEntry {
  std::uint64_t screening_id = 0;
  asio::ip::address client;
  std::size_t frame_bytes = 0;  // The size of the first frame that waits.
};

// In order of decreasing priority.
enum class Suspicion : std::uint8_t {
  None,
  SameAddress,  // An exploit came from the address, which benign clients may share.
  SameSize,     // And its blocked frame was in the same size class (half an octave).
};

// Orders the sessions that wait for screening. No I/O. Each operation is O(log size).
// - Client addresses take turns, so more connections gain a client nothing.
// - The size classes of one address take turns, the smallest first, so a request does not wait
//   behind a flood of exploits from its own address. Within a class, the lowest ID leaves first.
// - Lower suspicion goes first. Every kFairTurnPeriod-th turn ignores it, so no entry starves.
// A session has at most one entry, so the limit on connections bounds the queue.
class ScreeningQueue {
 public:
  static constexpr std::size_t kMaxAttackerCount = 65536;  // The earliest are forgotten.
  static constexpr Duration kAttackerExpiry = std::chrono::minutes(10);
  static constexpr std::uint64_t kFairTurnPeriod = 8;

  void enqueue_entry(const ScreeningEntry& entry, TimePoint current_time);
  // Does nothing if the entry is not queued.
  void remove_entry(const ScreeningEntry& entry, TimePoint current_time);
  // Returns the ID of the next entry whose suspicion is at most max_suspicion.
  [[nodiscard]] std::optional<std::uint64_t> dequeue_entry(Suspicion max_suspicion,
                                                           TimePoint current_time);

  void mark_attacker(const asio::ip::address& client, std::size_t frame_bytes,
                     TimePoint current_time);
  [[nodiscard]] Suspicion get_suspicion(const ScreeningEntry& entry, TimePoint current_time) const;

 private:
  static constexpr std::size_t kSizeClassCount = 64;
  using SizeClassSet = std::bitset<kSizeClassCount>;
  using Turn = std::pair<Suspicion, std::uint64_t>;  // The number increases with each new turn.

  struct ClientQueue {
    std::set<std::pair<std::size_t, std::uint64_t>> entries;  // (size class, screening ID)
    SizeClassSet size_classes;                                // Of `entries`.
    std::size_t next_size_class = 0;
    std::size_t next_suspect_class = 0;
    std::uint64_t dequeued_count = 0;
    Turn turn;
  };
  struct Attacker {
    TimePoint expiry_time;
    SizeClassSet size_classes;
  };
  using Queues = std::map<asio::ip::address, ClientQueue>;

  [[nodiscard]] static std::size_t get_size_class(std::size_t frame_bytes);
  [[nodiscard]] SizeClassSet get_exploit_classes(const asio::ip::address& client,
                                                 TimePoint current_time) const;
  [[nodiscard]] Suspicion get_lowest_suspicion(const asio::ip::address& client,
                                               SizeClassSet size_classes,
                                               TimePoint current_time) const;
  [[nodiscard]] Queues::iterator find_next_queue(Suspicion max_suspicion);
  static void erase_entry(ClientQueue& queue, std::size_t size_class, std::uint64_t screening_id);
  // Erases the queue if it is empty.
  void assign_turn(Queues::iterator queue, std::uint64_t turn_number, TimePoint current_time);

  Queues queues_;                            // None is empty.
  std::map<Turn, asio::ip::address> turns_;  // One for each queue, with its lowest suspicion.
  std::uint64_t last_turn_number_ = 0;
  std::uint64_t dequeued_count_ = 0;
  std::map<asio::ip::address, Attacker> attackers_;
  std::deque<asio::ip::address> attacker_order_;
};

}  // namespace tocsin
