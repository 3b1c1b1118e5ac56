#pragma once

#include <cstdint>

#include "common/bytes.h"
#include "common/time.h"

namespace tocsin::overlay {

// The SplitMix64 finaliser: a fast bijection that is not cryptographic.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// The first 64 bits of SHA-256. A peer cannot produce a second input for an honest host's key.
[[nodiscard]] std::uint64_t compute_key(ByteView input);

// SplitMix64. Its 8 bytes of state and fixed distributions keep simulations small and portable.
class RandomGenerator {
 public:
  explicit RandomGenerator(std::uint64_t seed) : state_(mix_bits(seed)) {}

  std::uint64_t draw_integer() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  // Uniform in [0, count). Requires count > 0.
  std::uint64_t draw_index(std::uint64_t count) { return draw_integer() % count; }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_integer() >> 11) * 0x1p-53; }
  // Uniform in [0, maximum].
  Duration draw_duration(Duration maximum) { return Duration(draw_index(maximum.count() + 1)); }

 private:
  std::uint64_t state_;
};

}  // namespace tocsin::overlay
