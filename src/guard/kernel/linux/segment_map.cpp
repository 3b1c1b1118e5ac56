#include "guard/kernel/linux/segment_map.h"

#include <algorithm>

namespace tocsin {
namespace {

std::int64_t get_end(const SegmentMap::Pieces::value_type& entry) {
  return entry.first + std::ssize(entry.second.bytes);
}

}  // namespace

bool SegmentMap::insert(std::int64_t offset, ByteView bytes, TimePoint time) {
  bool is_consistent = true;
  auto next = pieces_.upper_bound(offset);
  if (next != pieces_.begin() && get_end(*std::prev(next)) > offset) --next;
  while (!bytes.empty()) {
    std::size_t length = bytes.size();
    if (next != pieces_.end() && next->first <= offset) {
      const ByteView known = ByteView(next->second.bytes).substr(offset - next->first, length);
      length = known.size();
      is_consistent &= bytes.starts_with(known);
      ++next;
    } else {
      if (next != pieces_.end()) length = std::min<std::size_t>(length, next->first - offset);
      pieces_.emplace_hint(next, offset, Piece{Bytes(bytes.substr(0, length)), time});
      byte_count_ += length;
    }
    bytes.remove_prefix(length);
    offset += static_cast<std::int64_t>(length);
  }
  return is_consistent;
}

void SegmentMap::erase_before(std::int64_t offset) {
  while (!pieces_.empty() && get_end(*pieces_.begin()) <= offset) {
    byte_count_ -= pieces_.begin()->second.bytes.size();
    pieces_.erase(pieces_.begin());
  }
}

}  // namespace tocsin
