#include "guard/kernel/linux/screened_stream.h"

#include <algorithm>
#include <utility>

namespace tocsin {

std::int64_t ScreenedStream::to_offset(std::uint32_t sequence) const {
  const auto end_sequence = static_cast<std::uint32_t>(first_sequence_ + contiguous_end_);
  return contiguous_end_ + static_cast<std::int32_t>(sequence - end_sequence);
}

ScreenedStream::UrgentAction ScreenedStream::add_urgent_pointer(
    std::uint32_t sequence, std::size_t payload_bytes, std::optional<std::uint32_t> urgent_sequence,
    std::uint32_t read_next) {
  const std::int64_t begin = to_offset(sequence);
  const std::int64_t end = begin + static_cast<std::int64_t>(payload_bytes);
  const std::optional<std::int64_t> offset =
      urgent_sequence ? std::optional(to_offset(*urgent_sequence)) : std::nullopt;
  if (offset == urgent_offset_) return UrgentAction::Keep;
  const bool is_pending = urgent_offset_ && *urgent_offset_ >= acknowledged_end_;
  // TCP may have discarded the segment with the pointer, and would take that byte as a normal one.
  if (is_pending && begin <= *urgent_offset_ && *urgent_offset_ < end) return UrgentAction::Drop;
  if (!offset) return UrgentAction::Keep;
  // The segment with the byte has the pointer too. A byte that came without it stays a normal one.
  if (*offset >= end || *offset < contiguous_end_ || skip_passed_range(*offset) > *offset)
    return UrgentAction::ClearPointer;
  // A new pointer returns the previous byte to the stream, unless the service has read up to it.
  if (begin > contiguous_end_ || is_pending ||
      (urgent_offset_ && to_offset(read_next) < *urgent_offset_))
    return UrgentAction::Drop;
  urgent_offset_ = offset;
  return UrgentAction::Keep;
}

ScreenedStream::Decision ScreenedStream::add_segment(std::uint32_t sequence, ByteView payload,
                                                     bool has_fin) {
  std::int64_t begin = to_offset(sequence);
  const std::int64_t end = begin + std::ssize(payload);
  if (end + (has_fin ? 1 : 0) <= acknowledged_end_) return {Action::Pass};
  if (begin < acknowledged_end_) {
    payload.remove_prefix(acknowledged_end_ - begin);
    begin = acknowledged_end_;
  }
  if (end > acknowledged_end_ + kMaxWindowBytes) return {Action::Drop};
  if (end_offset_ && end > *end_offset_) return {Action::Conflict};
  if (begin > contiguous_end_) {
    if (has_fin || passed_ranges_.size() >= kMaxPassedRangeCount) return {Action::Drop};
    if (!bytes_.insert(begin, payload)) return {Action::Conflict};
    add_passed_range(begin, end);
    return {Action::Pass};
  }
  if (!bytes_.insert(begin, payload)) return {Action::Conflict};
  const std::int64_t readable_end = skip_passed_range(end);
  contiguous_end_ = std::max(contiguous_end_, readable_end);
  if (!has_fin) return {is_approved(readable_end) ? Action::Pass : Action::Hold, readable_end};
  if (end != contiguous_end_ || (!passed_ranges_.empty() && passed_ranges_.rbegin()->second > end))
    return {Action::Conflict};
  end_offset_ = end;
  return {is_approved(end + 1) ? Action::Pass : Action::Hold, end + 1};
}

void ScreenedStream::add_passed_segment(std::uint32_t sequence, ByteView payload) {
  const std::int64_t begin = to_offset(sequence);
  const std::int64_t end = begin + std::ssize(payload);
  if (begin < 0 || end > kMaxWindowBytes) return;
  bytes_.insert(begin, payload);
  add_passed_range(begin, end);
  contiguous_end_ = skip_passed_range(contiguous_end_);
}

void ScreenedStream::add_passed_range(std::int64_t begin, std::int64_t end) {
  if (begin == end) return;
  auto range = passed_ranges_.upper_bound(begin);
  if (range != passed_ranges_.begin() && std::prev(range)->second >= begin) --range;
  while (range != passed_ranges_.end() && range->first <= end) {
    begin = std::min(begin, range->first);
    end = std::max(end, range->second);
    range = passed_ranges_.erase(range);
  }
  passed_ranges_.emplace_hint(range, begin, end);
}

std::int64_t ScreenedStream::skip_passed_range(std::int64_t offset) const {
  const auto next = passed_ranges_.upper_bound(offset);
  return next == passed_ranges_.begin() ? offset : std::max(offset, std::prev(next)->second);
}

void ScreenedStream::take_input(const std::function<void(ByteView)>& visitor) {
  const SegmentMap::Pieces& pieces = bytes_.get_pieces();
  for (auto piece = pieces.find(taken_end_); taken_end_ < contiguous_end_; ++piece) {
    ByteView bytes = piece->second.bytes;
    const std::int64_t urgent_index = urgent_offset_.value_or(-1) - taken_end_;
    taken_end_ += std::ssize(bytes);
    if (urgent_index >= 0 && urgent_index < std::ssize(bytes)) {
      if (urgent_index > 0) visitor(bytes.substr(0, urgent_index));
      bytes.remove_prefix(urgent_index + 1);
    }
    if (!bytes.empty()) visitor(bytes);
  }
  approve_input(0);
}

void ScreenedStream::approve_input(std::size_t byte_count) {
  const std::int64_t begin =
      std::exchange(approved_end_, approved_end_ + static_cast<std::int64_t>(byte_count));
  if (urgent_offset_ && begin <= *urgent_offset_ && *urgent_offset_ <= approved_end_ &&
      *urgent_offset_ < taken_end_) {
    approved_urgent_offset_ = urgent_offset_;
    ++approved_end_;
  }
}

void ScreenedStream::acknowledge(std::uint32_t receive_next) {
  if (!matches_socket(receive_next)) return;
  acknowledged_end_ = to_offset(receive_next);
  bytes_.erase_before(std::min(acknowledged_end_, taken_end_));
  while (!passed_ranges_.empty() &&
         passed_ranges_.begin()->second <= std::min(acknowledged_end_, approved_end_))
    passed_ranges_.erase(passed_ranges_.begin());
}

bool ScreenedStream::matches_socket(std::uint32_t receive_next) const {
  const std::int64_t offset = to_offset(receive_next);
  return offset >= acknowledged_end_ && offset <= contiguous_end_ + (has_ended() ? 1 : 0);
}

}  // namespace tocsin
