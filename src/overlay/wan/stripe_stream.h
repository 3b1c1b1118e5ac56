#pragma once

#include <optional>
#include <vector>

#include "common/bytes.h"
#include "overlay/wan/datagrams.h"

namespace tocsin::overlay::wan {

// Decides which chunks of one stripe are sent to one subscriber, and when. No I/O.
//
// It is a sliding window with selective acknowledgements. Its size converges to one at which
// a fixed number of its chunks wait in queues, so streams share a link equally and leave room for
// the lease. A loss costs only half a chunk, because it is usually random. Only the initial window
// is sent without an acknowledgement, and a stream sends at most four times its stripe, or 384
// chunks.
class StripeStream {
 public:
  struct Settings {
    std::size_t initial_window = 0;
    std::size_t nominal_window = 0;  // Determines the stream's share of a full link.
  };

  StripeStream(std::size_t chunk_count, const Settings& settings);

  // The index within the stripe of a chunk to send now. `is_available` has one flag for each.
  [[nodiscard]] std::optional<std::size_t> take_next_chunk(const std::vector<bool>& is_available,
                                                           TimePoint current_time);
  // `has_chunk` is the subscriber's whole state, with one flag for each chunk. Those without a flag
  // in `is_delivered` came from other hosts, and say nothing about this path.
  void handle_acknowledgement(const std::vector<bool>& has_chunk,
                              const std::vector<bool>& is_delivered, StripeShare share,
                              TimePoint current_time);
  // Until the next acknowledgement. A new stream would take this one's copies for its own, and so
  // measure a round trip that is too short.
  void suspend_sending();
  // Treats overdue chunks as lost. Returns when to call it again.
  TimePoint expire_chunks(TimePoint current_time);

 private:
  enum class State : std::uint8_t { Unsent, InFlight, Acknowledged };
  struct Chunk {
    State state = State::Unsent;
    bool is_requested = true;
    std::uint32_t send_count = 0;
    std::uint32_t send_number = 0;  // Of its newest copy, in this stream.
    TimePoint send_time;
  };

  void select_requested_chunks(StripeShare share);
  [[nodiscard]] std::size_t count_in_flight() const;

  std::vector<Chunk> chunks_;
  std::size_t first_index_ = 0;  // The chunks before it are sent last.
  double window_;
  double max_queued_count_;
  std::uint32_t sent_count_ = 0;
  TimePoint acknowledgement_time_ = kDistantPast;
  std::optional<Duration> round_trip_;
  Duration min_round_trip_ = Duration::max();
};

}  // namespace tocsin::overlay::wan
