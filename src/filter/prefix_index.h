#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "filter/byte_set.h"

namespace tocsin {

// Finds the patterns whose first bytes can match an input, 64 patterns at a time. Patterns are
// numbered in the order of their addition. Uses 768 bytes per pattern.
class PrefixIndex {
 public:
  void add_pattern(std::span<const ByteSet> prefix) {
    if (pattern_count_ % kGroupSize == 0) groups_.emplace_back();
    const std::uint64_t bit = std::uint64_t{1} << (pattern_count_++ % kGroupSize);
    for (std::size_t offset = 0; offset < kIndexedByteCount; ++offset) {
      for (std::size_t value = 0; value < kByteValueCount; ++value) {
        if (offset >= prefix.size() || prefix[offset].contains(value))
          groups_.back()[offset][value] |= bit;
      }
    }
  }

  // Replaces the contents of pattern_indices. Requires that `input` is not empty.
  void find_candidates(ByteView input, std::vector<std::uint64_t>& pattern_indices) const {
    pattern_indices.clear();
    input = input.substr(0, kIndexedByteCount);
    for (std::size_t group_index = 0; group_index < groups_.size(); ++group_index) {
      const Group& group = groups_[group_index];
      std::uint64_t bits = ~std::uint64_t{0};
      for (std::size_t offset = 0; offset < input.size() && bits != 0; ++offset) {
        bits &= group[offset][static_cast<std::uint8_t>(input[offset])];
      }
      for (; bits != 0; bits &= bits - 1) {
        pattern_indices.push_back(group_index * kGroupSize + std::countr_zero(bits));
      }
    }
  }

 private:
  static constexpr std::size_t kIndexedByteCount = 24;
  static constexpr std::size_t kGroupSize = 64;
  using Group = std::array<std::array<std::uint64_t, kByteValueCount>, kIndexedByteCount>;

  std::vector<Group> groups_;
  std::size_t pattern_count_ = 0;
};

}  // namespace tocsin
