#pragma once

#include <cstdint>
#include <vector>

#include "filter/filter_set.h"

namespace tocsin {

// Hashed properties of one input, found without knowledge of its protocol.
struct InputFeatures {
  // The length of the input or of one of its fields, and a hash of what identifies that field.
  struct FieldLength {
    std::uint32_t field_hash = 0;
    std::uint8_t size_class = 0;  // Half octaves.
  };

  std::vector<FieldLength> lengths;
  std::vector<std::uint32_t> tokens;  // Words, punctuation and the sizes of earlier frames.
  std::vector<std::uint32_t> trigrams;
};

[[nodiscard]] constexpr std::uint32_t combine_hashes(std::uint32_t left, std::uint32_t right) {
  const std::uint64_t product = ((std::uint64_t{left} << 32 | right) + 1) * 0x9e3779b97f4a7c15;
  return static_cast<std::uint32_t>(((product ^ product >> 32) * 0x9e3779b97f4a7c15) >> 32);
}

// `history` holds the frames before `input`. Unless is_answered, `input` continues the last of
// them. Reads only the first and last kilobytes of a long input.
[[nodiscard]] InputFeatures extract_features(const SessionView& history, bool is_answered,
                                             ByteView input);

}  // namespace tocsin
