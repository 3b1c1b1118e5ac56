#include "guard/inspection/session_record.h"

#include <algorithm>

namespace tocsin {
namespace {

template <typename Element>
void erase_range(std::vector<Element>& elements, std::size_t begin, std::size_t end) {
  elements.erase(elements.begin() + static_cast<std::ptrdiff_t>(begin),
                 elements.begin() + static_cast<std::ptrdiff_t>(end));
}

}  // namespace

void SessionRecord::append_frame(ByteView bytes, bool starts_request, bool is_separate) {
  if (starts_request && std::exchange(is_last_request_cut_, false) && !has_inferred_boundaries_)
    erase_frames(find_last_request(), frames_.size());
  bytes_.append(bytes);
  frames_.push_back({static_cast<std::uint32_t>(bytes_.size()), is_separate});
  starts_request_.push_back(starts_request ? 1 : 0);
  ++total_frame_count_;
}

void SessionRecord::remove_last_frame() {
  frames_.pop_back();
  starts_request_.pop_back();
  bytes_.resize(get_offset(frames_.size()));
  --total_frame_count_;
}

void SessionRecord::enforce_limits(const RetentionLimits& limits) {
  if (!exceeds_limits(limits)) return;
  merge_old_fragments(limits);
  erase_middle_requests(limits);
  if (!fits_limits(find_last_request(), frames_.size(), limits, 6)) cut_last_request(limits);
  if (bytes_.capacity() > 4 * std::max(limits.max_bytes, bytes_.size())) bytes_.shrink_to_fit();
}

void SessionRecord::keep_ends(std::size_t max_bytes, bool may_continue) {
  if (bytes_.size() > max_bytes) {
    const std::size_t end_bytes = max_bytes / 2;
    std::size_t head_end = 0;
    for (std::size_t index = 1; index <= get_head_frame_count() && get_offset(index) <= end_bytes;
         ++index) {
      if (starts_request_[index] != 0) head_end = index;
    }
    std::size_t tail_begin = head_end;
    while (tail_begin < frames_.size() &&
           (starts_request_[tail_begin] == 0 || bytes_.size() - get_offset(tail_begin) > end_bytes))
      ++tail_begin;
    const bool keeps_fragment = tail_begin == frames_.size() && (may_continue || head_end == 0);
    if (tail_begin == frames_.size()) is_last_request_cut_ = keeps_fragment;
    erase_frames(head_end, tail_begin - (keeps_fragment ? 1 : 0));
    if (keeps_fragment) {
      const std::size_t offset = get_offset(head_end);
      bytes_.erase(offset, std::max(bytes_.size() - offset, end_bytes) - end_bytes);
      frames_.back().end_offset = static_cast<std::uint32_t>(bytes_.size());
      starts_request_.back() = 1;
      max_head_frame_count_ = head_end;
      is_truncated_ = true;
    }
  }
  bytes_.shrink_to_fit();
  frames_.shrink_to_fit();
  starts_request_.shrink_to_fit();
}

bool SessionRecord::fits_limits(std::size_t begin, std::size_t end, const RetentionLimits& limits,
                                std::size_t eighth_count) const {
  const std::size_t frame_count = end - begin;
  const std::size_t byte_count = get_offset(end) - get_offset(begin);
  return 8 * byte_count <= eighth_count * limits.max_bytes &&
         (8 * frame_count <= eighth_count * limits.max_frame_count ||
          8 * (frame_count + byte_count) <= eighth_count * kMinRetainedWeight);
}

std::size_t SessionRecord::find_last_request() const {
  std::size_t index = frames_.size() - 1;
  while (index > 0 && starts_request_[index] == 0) --index;
  return index;
}

void SessionRecord::erase_frames(std::size_t begin, std::size_t end) {
  if (begin >= end) return;
  const std::size_t byte_count = get_offset(end) - get_offset(begin);
  bytes_.erase(get_offset(begin), byte_count);
  erase_range(frames_, begin, end);
  erase_range(starts_request_, begin, end);
  for (FrameBoundary& frame : std::span(frames_).subspan(begin)) frame.end_offset -= byte_count;
  max_head_frame_count_ = std::min(max_head_frame_count_, begin);
  is_truncated_ = true;
}

void SessionRecord::erase_middle_requests(const RetentionLimits& limits) {
  const std::size_t last_request = find_last_request();
  std::size_t head_end = 0;
  for (std::size_t index = 1;
       index <= std::min(last_request, max_head_frame_count_) && fits_limits(0, index, limits, 1);
       ++index) {
    if (starts_request_[index] != 0) head_end = index;
  }
  std::size_t tail_begin = head_end;
  while (tail_begin < last_request && (starts_request_[tail_begin] == 0 ||
                                       !fits_limits(tail_begin, frames_.size(), limits, 4))) {
    ++tail_begin;
  }
  // A long request that does not fit leaves a short tail.
  if (has_inferred_boundaries_ && 8 * (bytes_.size() - get_offset(tail_begin)) < limits.max_bytes &&
      8 * (bytes_.size() - get_offset(head_end)) >= limits.max_bytes) {
    while (tail_begin > head_end && fits_limits(tail_begin - 1, frames_.size(), limits, 4))
      --tail_begin;
  }
  erase_frames(head_end, tail_begin);
}

// A request in very many fragments loses its boundaries, and no bytes. The last request keeps its
// latest boundaries.
void SessionRecord::merge_old_fragments(const RetentionLimits& limits) {
  const std::size_t max_fragment_count = limits.max_frame_count / 4;
  std::size_t begin = is_truncated_ ? std::min(max_head_frame_count_, find_last_request()) : 0;
  for (std::size_t end = begin + 1; end < frames_.size(); ++end) {
    if (starts_request_[end] == 0) continue;
    if (end - begin > max_fragment_count) end = merge_frames(begin, end, limits);
    begin = end;
  }
  if (2 * (frames_.size() - begin) > limits.max_frame_count) {
    merge_frames(begin, frames_.size() - max_fragment_count, limits);
  }
}

std::size_t SessionRecord::merge_frames(std::size_t begin, std::size_t end,
                                        const RetentionLimits& limits) {
  std::size_t target = begin;
  for (std::size_t index = begin + 1; index < end; ++index) {
    if (frames_[index].end_offset - get_offset(target) <= limits.max_bytes / 8) {
      frames_[target].end_offset = frames_[index].end_offset;
    } else {
      frames_[++target] = frames_[index];
    }
  }
  erase_range(frames_, target + 1, end);
  erase_range(starts_request_, target + 1, end);
  return target + 1;
}

void SessionRecord::cut_last_request(const RetentionLimits& limits) {
  const std::size_t request_begin = find_last_request();
  std::size_t begin = request_begin + 1;
  std::size_t end = frames_.size() - 1;
  while (begin < end && fits_limits(request_begin, begin + 1, limits, 2)) ++begin;
  // Merging has bounded the frame count, which must not evict the start of a fragmented exploit.
  while (begin < end && 4 * (bytes_.size() - get_offset(end - 1)) <= limits.max_bytes) --end;
  is_last_request_cut_ |= begin < end;
  erase_frames(begin, end);
}

}  // namespace tocsin
