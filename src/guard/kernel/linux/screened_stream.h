#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "guard/kernel/linux/segment_map.h"

namespace tocsin {

// Decides when the segments of one TCP connection may reach its socket. No I/O. Offsets count from
// the sequence number given to the constructor, and a FIN counts as one byte.
//
// Invariant: if each segment is passed on as add_segment says, the service can read only approved
// bytes, whichever of those segments TCP discards.
//
// A segment beyond a hole passes at once, because holding it would suppress SACK, and PAWS would
// discard it later. The service cannot read it before the hole is filled, so the segment that fills
// the hole waits for both.
//
// Without SO_OOBINLINE, TCP removes an urgent byte from the stream, and so does take_input.
class ScreenedStream {
 public:
  enum class Action : std::uint8_t {
    Pass,
    Hold,      // Until is_approved(release_offset).
    Drop,      // The client sends it again.
    Conflict,  // The segment contradicts an earlier one. The stream is unusable.
  };
  struct Decision {
    Action action = Action::Pass;
    std::int64_t release_offset = 0;
  };

  enum class UrgentAction : std::uint8_t { Keep, ClearPointer, Drop };

  static constexpr std::int64_t kMaxWindowBytes = std::int64_t{8} << 20;
  static constexpr std::size_t kMaxPassedRangeCount = 1024;

  // receive_next is the sequence number that the socket expects.
  explicit ScreenedStream(std::uint32_t receive_next) : first_sequence_(receive_next) {}

  // Call it before add_segment. The segments that it lets pass agree on which bytes TCP removes.
  // urgent_sequence is absent if the segment removes none. The service has read up to read_next.
  [[nodiscard]] UrgentAction add_urgent_pointer(std::uint32_t sequence, std::size_t payload_bytes,
                                                std::optional<std::uint32_t> urgent_sequence,
                                                std::uint32_t read_next);
  [[nodiscard]] Decision add_segment(std::uint32_t sequence, ByteView payload, bool has_fin);
  // For a segment that may have reached the socket before this object existed.
  void add_passed_segment(std::uint32_t sequence, ByteView payload);
  // Visits the bytes that have become contiguous since the last call, in order.
  void take_input(const std::function<void(ByteView)>& visitor);
  // byte_count is of the bytes that take_input has visited.
  void approve_input(std::size_t byte_count);
  // Requires awaits_end_approval.
  void approve_end() { ++approved_end_; }
  // The socket has received everything before that sequence number, so no comparison needs it.
  void acknowledge(std::uint32_t receive_next);

  [[nodiscard]] bool is_approved(std::int64_t offset) const { return offset <= approved_end_; }
  [[nodiscard]] bool is_beyond_hole(std::uint32_t sequence) const {
    return to_offset(sequence) > contiguous_end_;
  }
  // Whether the segment starts at a byte that the socket may have received by now.
  [[nodiscard]] bool may_repeat_received_input(std::uint32_t sequence) const {
    return to_offset(sequence) < approved_end_ && acknowledged_end_ < approved_end_;
  }
  // The length up to the end of the approved input, of a segment that starts at `sequence`. 0 if
  // such a segment would make other input readable.
  [[nodiscard]] std::size_t count_passable_bytes(std::uint32_t sequence) const {
    if (skip_passed_range(approved_end_) > approved_end_) return 0;
    return std::max<std::int64_t>(approved_end_ - to_offset(sequence), 0);
  }
  // Whether the socket has received exactly this stream so far, if it expects receive_next.
  [[nodiscard]] bool matches_socket(std::uint32_t receive_next) const;
  // The socket counts an urgent byte as unread until the service has read past it.
  [[nodiscard]] std::size_t count_trailing_urgent_bytes() const {
    return approved_urgent_offset_ == approved_end_ - 1 ? 1 : 0;
  }
  [[nodiscard]] bool has_ended() const { return end_offset_.has_value(); }
  [[nodiscard]] bool awaits_end_approval() const { return end_offset_ == approved_end_; }
  [[nodiscard]] bool is_end_acknowledged() const { return end_offset_ == acknowledged_end_ - 1; }
  [[nodiscard]] bool has_unapproved_passed_input() const {
    return !passed_ranges_.empty() && passed_ranges_.rbegin()->second > approved_end_;
  }
  // The end of the approved input, if the socket is not known to have all of that.
  [[nodiscard]] std::optional<std::int64_t> find_unacknowledged_end() const {
    return acknowledged_end_ < approved_end_ ? std::optional(approved_end_) : std::nullopt;
  }
  [[nodiscard]] std::size_t count_used_bytes() const { return bytes_.count_used_bytes(); }

 private:
  [[nodiscard]] std::int64_t to_offset(std::uint32_t sequence) const;
  void add_passed_range(std::int64_t begin, std::int64_t end);
  // The end of the passed range that touches the offset, or else the offset.
  [[nodiscard]] std::int64_t skip_passed_range(std::int64_t offset) const;

  std::uint32_t first_sequence_;
  SegmentMap bytes_;  // Every known byte from min(acknowledged_end_, taken_end_) on.
  // From the start to the end of each. No two touch.
  std::map<std::int64_t, std::int64_t> passed_ranges_;
  std::int64_t acknowledged_end_ = 0;
  std::int64_t approved_end_ = 0;
  std::int64_t taken_end_ = 0;
  std::int64_t contiguous_end_ = 0;
  std::optional<std::int64_t> end_offset_;     // Of the FIN.
  std::optional<std::int64_t> urgent_offset_;  // Of the latest byte that TCP removes.
  std::optional<std::int64_t> approved_urgent_offset_;
};

}  // namespace tocsin
