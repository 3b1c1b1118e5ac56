#include "filter/byte_set.h"

namespace tocsin {
namespace {

std::string escape_member(char value) {
  const bool is_special = ByteView("[]^-").find(value) != ByteView::npos;
  return is_special ? std::string{'\\', value} : escape_bytes({&value, 1});
}

}  // namespace

ByteSet ByteSet::make_range(std::uint8_t first, std::uint8_t last) {
  ByteSet set;
  for (unsigned value = first; value <= last; ++value) set.insert(value);
  return set;
}

Result<ByteSet> ByteSet::decode_ranges(ByteView encoding) {
  if (encoding.empty() || encoding.size() % 2 != 0) {
    return make_error("byte set has length={}, expected a positive even length", encoding.size());
  }
  ByteSet set;
  int previous_last = -1;
  for (std::size_t index = 0; index < encoding.size(); index += 2) {
    const auto first = static_cast<std::uint8_t>(encoding[index]);
    const auto last = static_cast<std::uint8_t>(encoding[index + 1]);
    if (first <= previous_last || last < first) {
      return make_error("byte set range first={} last={} is out of order", first, last);
    }
    set |= make_range(first, last);
    previous_last = last;
  }
  return set;
}

Bytes ByteSet::encode_ranges() const {
  Bytes encoding;
  for (std::size_t value = 0; value < kByteValueCount; ++value) {
    if (!contains(value)) continue;
    encoding.push_back(static_cast<char>(value));
    while (value + 1 < kByteValueCount && contains(value + 1)) ++value;
    encoding.push_back(static_cast<char>(value));
  }
  return encoding;
}

std::string ByteSet::to_string() const {
  if (size() == kByteValueCount) return "any";
  const bool is_complement = size() > kByteValueCount / 2;
  const Bytes ranges = (is_complement ? ~*this : *this).encode_ranges();
  std::string text = is_complement ? "[^" : "[";
  for (std::size_t index = 0; index < ranges.size(); index += 2) {
    text += escape_member(ranges[index]);
    if (ranges[index] != ranges[index + 1]) text += '-' + escape_member(ranges[index + 1]);
  }
  return text + ']';
}

}  // namespace tocsin
