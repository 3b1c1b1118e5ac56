#pragma once

#include <cstdint>

#include "common/bytes.h"

// Non-cryptographic hashes. Their values are stored in filters, so they must not change within a
// format version.

namespace tocsin {

template <typename... Values>
[[nodiscard]] constexpr std::uint64_t hash_values(std::uint64_t seed, Values... values) {
  for (const std::uint64_t value : {static_cast<std::uint64_t>(values)...}) {
    seed = (seed + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
    seed = (seed ^ (seed >> 29) ^ value) * 0x94d049bb133111eb;
    seed ^= seed >> 32;
  }
  return seed;
}

[[nodiscard]] constexpr std::uint64_t hash_bytes(ByteView bytes) {
  std::uint64_t hash = 0;
  for (const char byte : bytes) hash = hash_values(hash, static_cast<std::uint8_t>(byte));
  return hash;
}

}  // namespace tocsin
