#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/bytes.h"
#include "common/token_bucket.h"
#include "overlay/types.h"

namespace tocsin::sim {

using overlay::HostIndex;
using overlay::kNever;

enum class EventType : std::uint8_t {
  // Between hosts. `identifier` names the connection.
  Connect,
  Accept,
  Data,
  Fragment,  // One byte of a trickled frame. Its last byte is a Data event.
  Close,
  // Between hosts, without a connection. `identifier` is the size of a datagram that has yet to
  // pass the receiving site's downlink, and otherwise zero.
  PlainDatagram,
  SealedDatagram,
  // Within a host.
  DialTimeout,
  Timer,
  TrickleTimer,  // The next byte for `peer` is due. The last one has the message as its payload.
  Task,
  AgentRun,  // The agent's thread can handle its pending events.
  // Within a Machine.
  Scheduler,
};

struct Event {
  TimePoint time;
  EventType type = EventType::Timer;
  HostIndex host = 0;
  HostIndex peer = 0;
  std::uint64_t identifier = 0;
  Bytes payload;

  [[nodiscard]] bool is_datagram() const {
    return type == EventType::PlainDatagram || type == EventType::SealedDatagram;
  }
};

// Orders events by time, and by insertion for equal times. Only the next millisecond's events are
// in a heap, which therefore fits in the cache. Later ones wait in unsorted buckets.
class EventQueue {
 public:
  [[nodiscard]] TimePoint get_next_time() const { return heap_.empty() ? kNever : heap_[0].time; }

  void push_event(Event event);
  // Requires a queue that is not empty.
  Event pop_event();

 private:
  using BucketDuration = std::chrono::milliseconds;

  struct Key {
    TimePoint time;
    std::uint32_t sequence;
    std::uint32_t slot;

    bool operator<(const Key& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  void push_to_heap(Event event);

  std::map<BucketDuration, std::vector<Event>> buckets_;  // All after heap_bucket_time_.
  BucketDuration heap_bucket_time_{};
  std::vector<Key> heap_;  // Empty only if buckets_ is.
  std::vector<Event> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::uint32_t next_sequence_ = 0;
};

}  // namespace tocsin::sim
