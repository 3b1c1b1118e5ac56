#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/bytes.h"
#include "filter/filter_set.h"

namespace tocsin {

struct RetentionLimits {
  std::size_t max_bytes = 0;
  std::size_t max_frame_count = 0;
};

// The retained frames of one session, stored contiguously. No I/O.
// A session within the limits is retained whole. Beyond them, enforce_limits keeps
// - the head: the first requests, up to 1/8 of the limits (log-in and mode selection are there);
// - the tail: the latest requests, up to 1/2 of the limits;
// - of a single request over 3/4 of the limits, its first and last 1/4. That request is removed
//   when the next one starts, because a replay would take the next one for its missing part.
// max_frame_count bounds the time of a replay. It does not apply while frames and bytes number
// under kMinRetainedWeight together, so sending an exploit byte by byte does not evict its start.
// Where the start of a request is only inferred from a reply, the input before it may hold the
// start of an exploit. There the tail may begin inside a request, and a cut request is not removed.
class SessionRecord {
 public:
  static constexpr std::size_t kMinRetainedWeight = 3072;

  // From now on, starts_request may be true for a frame that continues a request.
  void mark_boundaries_inferred() { has_inferred_boundaries_ = true; }
  void append_frame(ByteView bytes, bool starts_request, bool is_separate);
  // Undoes the append_frame call that came last; enforce_limits must not come between them.
  void remove_last_frame();
  void enforce_limits(const RetentionLimits& limits);
  [[nodiscard]] bool exceeds_limits(const RetentionLimits& limits) const {
    return !fits_limits(0, frames_.size(), limits, 8);
  }
  // Keeps whole requests, up to half of max_bytes at each end. Of a longer last one, the last
  // bytes stay if it may_continue, or if nothing else would.
  void keep_ends(std::size_t max_bytes, bool may_continue);
  void shrink_to_fit() { bytes_.shrink_to_fit(); }

  [[nodiscard]] SessionView get_view() const { return {bytes_, frames_, total_frame_count_}; }
  [[nodiscard]] bool empty() const { return total_frame_count_ == 0; }
  // The frames before the first gap.
  [[nodiscard]] std::size_t get_head_frame_count() const {
    return std::min(max_head_frame_count_, frames_.size());
  }
  [[nodiscard]] bool is_truncated() const { return is_truncated_; }
  [[nodiscard]] bool is_last_request_cut() const { return is_last_request_cut_; }
  [[nodiscard]] std::size_t get_allocated_bytes() const {
    return bytes_.capacity() + frames_.capacity() * (sizeof(FrameBoundary) + 1);
  }

 private:
  [[nodiscard]] std::size_t get_offset(std::size_t frame_index) const {
    return frame_index == 0 ? 0 : frames_[frame_index - 1].end_offset;
  }
  // Whether frames [begin, end) fit in eighth_count eighths of the limits.
  [[nodiscard]] bool fits_limits(std::size_t begin, std::size_t end, const RetentionLimits& limits,
                                 std::size_t eighth_count) const;
  [[nodiscard]] std::size_t find_last_request() const;
  void erase_frames(std::size_t begin, std::size_t end);
  void erase_middle_requests(const RetentionLimits& limits);
  void merge_old_fragments(const RetentionLimits& limits);
  // Returns the new index of frame `end`.
  std::size_t merge_frames(std::size_t begin, std::size_t end, const RetentionLimits& limits);
  void cut_last_request(const RetentionLimits& limits);

  Bytes bytes_;
  std::vector<FrameBoundary> frames_;
  std::vector<std::uint8_t> starts_request_;  // Parallel to frames_.
  std::uint64_t total_frame_count_ = 0;
  std::size_t max_head_frame_count_ = SIZE_MAX;  // The head never extends past the first gap.
  bool has_inferred_boundaries_ = false;
  bool is_truncated_ = false;
  bool is_last_request_cut_ = false;
};

}  // namespace tocsin
