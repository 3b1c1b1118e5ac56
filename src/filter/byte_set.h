#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace tocsin {

inline constexpr std::size_t kByteValueCount = 256;

// A set of byte values. Default-constructed, it is empty.
class ByteSet {
 public:
  [[nodiscard]] static ByteSet make_full() { return ~ByteSet(); }
  [[nodiscard]] static ByteSet make_range(std::uint8_t first, std::uint8_t last);
  [[nodiscard]] static ByteSet make_single(std::uint8_t value) { return make_range(value, value); }

  // The encoding is the first and last value of each range, in ascending order.
  [[nodiscard]] static Result<ByteSet> decode_ranges(ByteView encoding);
  [[nodiscard]] Bytes encode_ranges() const;
  // Returns printable ASCII such as "any", "[0-9a-f]" or "[^\x00;]".
  [[nodiscard]] std::string to_string() const;

  void insert(std::uint8_t value) { words_[value / 64] |= std::uint64_t{1} << (value % 64); }
  [[nodiscard]] bool contains(std::uint8_t value) const {
    return (words_[value / 64] >> (value % 64) & 1) != 0;
  }
  [[nodiscard]] bool empty() const { return *this == ByteSet(); }
  [[nodiscard]] std::size_t size() const {
    std::size_t count = 0;
    for (const std::uint64_t word : words_) count += std::popcount(word);
    return count;
  }

  ByteSet operator~() const {
    ByteSet result = *this;
    for (std::uint64_t& word : result.words_) word = ~word;
    return result;
  }
  ByteSet& operator&=(const ByteSet& other) {
    for (std::size_t index = 0; index < words_.size(); ++index)
      words_[index] &= other.words_[index];
    return *this;
  }
  ByteSet& operator|=(const ByteSet& other) { return *this = ~(~*this & ~other); }
  friend ByteSet operator&(ByteSet left, const ByteSet& right) { return left &= right; }
  friend ByteSet operator|(ByteSet left, const ByteSet& right) { return left |= right; }
  bool operator==(const ByteSet&) const = default;

 private:
  std::array<std::uint64_t, 4> words_{};
};

}  // namespace tocsin
