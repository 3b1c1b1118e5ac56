#pragma once

#include <asio/ip/address.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "guard/screening/client_history.h"

namespace tocsin {

struct ScreeningEntry {
  std::uint64_t screening_id = 0;
  asio::ip::address client;
  std::size_t frame_bytes = 0;  // The size of the first frame that waits.
};

// In order of decreasing priority.
enum class ExploitSimilarity : std::uint8_t {
  CleanClient,
  None,
  SameAddress,  // An exploit came from the address, which benign clients may share.
  SameSize,     // And its blocked frame was in the same size class (half an octave).
};

// Orders the sessions that wait for screening. No I/O. Each operation is O(log size).
// - Client addresses take turns, so more connections gain a client nothing.
// - The size classes of one address take turns, the smallest first, so a request does not wait
//   behind a flood of exploits from its own address. Within a class, the lowest ID leaves first.
// - Lower similarity goes first. Every kFairTurnPeriod-th turn ignores it, so no entry starves.
// A session has at most one entry, so the limit on connections bounds the queue.
class ScreeningQueue {
 public:
  static constexpr std::uint64_t kFairTurnPeriod = 8;

  // `clients` must outlive the queue.
  explicit ScreeningQueue(const ClientHistory& clients) : clients_(clients) {}

  void enqueue_entry(const ScreeningEntry& entry, TimePoint current_time);
  // Does nothing if the entry is not queued.
  void remove_entry(const ScreeningEntry& entry, TimePoint current_time);
  // Returns the ID of the next entry.
  [[nodiscard]] std::optional<std::uint64_t> dequeue_entry(TimePoint current_time);
  [[nodiscard]] std::size_t size() const { return entry_count_; }

 private:
  using Turn =
      std::pair<ExploitSimilarity, std::uint64_t>;  // The number increases with each new turn.

  struct ClientQueue {
    std::set<std::pair<std::size_t, std::uint64_t>> entries;  // (size class, screening ID)
    SizeClassSet size_classes;                                // Of `entries`.
    std::size_t next_size_class = 0;
    std::size_t next_exploit_class = 0;
    std::uint64_t dequeued_count = 0;
    Turn turn;
  };
  using Queues = std::map<asio::ip::address, ClientQueue>;

  [[nodiscard]] ExploitSimilarity get_lowest_similarity(const asio::ip::address& client,
                                                        SizeClassSet size_classes,
                                                        TimePoint current_time) const;
  [[nodiscard]] Queues::iterator find_next_queue();
  void erase_entry(ClientQueue& queue, std::size_t size_class, std::uint64_t screening_id);
  // Erases the queue if it is empty.
  void assign_turn(Queues::iterator queue, std::uint64_t turn_number, TimePoint current_time);

  const ClientHistory& clients_;
  Queues queues_;                            // None is empty.
  std::map<Turn, asio::ip::address> turns_;  // One for each queue, with its lowest similarity.
  std::uint64_t last_turn_number_ = 0;
  std::uint64_t dequeued_count_ = 0;
  std::size_t entry_count_ = 0;
};

}  // namespace tocsin
