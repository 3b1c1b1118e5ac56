#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "filter/expression.h"

// Concrete data paired with its symbolic origin, as scalar values and as bytes in storage.

namespace tocsin {

// An ExpressionId, or one of the two reserved identifiers below.
using Symbol = ExpressionId;
inline constexpr Symbol kConcreteSymbol = 0;
inline constexpr Symbol kNondeterministicSymbol = 1;  // Derived from time or randomness.

struct Value {
  std::uint64_t bits = 0;  // The value in the traced run; fits `width`.
  Symbol symbol = kConcreteSymbol;
  std::uint32_t width = 0;

  [[nodiscard]] bool is_concrete() const { return symbol == kConcreteSymbol; }
  [[nodiscard]] bool is_nondeterministic() const { return symbol == kNondeterministicSymbol; }
  [[nodiscard]] bool is_input_derived() const { return symbol > kNondeterministicSymbol; }
  [[nodiscard]] bool is_constant(std::uint64_t constant) const {
    return is_concrete() && bits == constant;
  }
  bool operator==(const Value&) const = default;
};

[[nodiscard]] constexpr Value make_concrete(std::uint64_t bits, unsigned width) {
  return {bits & get_width_mask(width), kConcreteSymbol, width};
}

// The origin of one stored byte: a symbol and the index of the byte within it. 0 means concrete.
using Shadow = std::uint32_t;

[[nodiscard]] constexpr Shadow make_shadow(Symbol symbol, unsigned byte_index) {
  return symbol << 3 | byte_index;
}
[[nodiscard]] constexpr Symbol get_symbol(Shadow shadow) { return shadow >> 3; }
[[nodiscard]] constexpr unsigned get_byte_index(Shadow shadow) { return shadow & 7; }
[[nodiscard]] constexpr bool is_input_derived(Shadow shadow) {
  return get_symbol(shadow) > kNondeterministicSymbol;
}
inline constexpr Shadow kNondeterministicShadow = make_shadow(kNondeterministicSymbol, 0);

// A 1-bit value occupies one byte.
[[nodiscard]] constexpr unsigned count_bytes(unsigned width) { return (width + 7) / 8; }

// Calls function(size), with a compile-time constant for the common sizes.
template <typename Function>
[[gnu::always_inline]] inline auto dispatch_size(std::size_t size, Function function) {
  if (size == 8) return function(std::integral_constant<std::size_t, 8>{});
  if (size == 4) return function(std::integral_constant<std::size_t, 4>{});
  if (size == 1) return function(std::integral_constant<std::size_t, 1>{});
  if (size == 16) return function(std::integral_constant<std::size_t, 16>{});
  return function(size);
}

// Points into parallel arrays of bytes and their shadows.
struct ShadowedPointer {
  std::uint8_t* bytes = nullptr;
  Shadow* shadows = nullptr;

  ShadowedPointer operator+(std::size_t offset) const { return {bytes + offset, shadows + offset}; }

  [[nodiscard, gnu::always_inline]] bool is_concrete(std::size_t size) const {
    return dispatch_size(size, [this](auto count) {
      Shadow combined = 0;
      for (std::size_t index = 0; index < count; ++index) combined |= shadows[index];
      return combined == 0;
    });
  }
  // Requires size <= 8.
  [[nodiscard, gnu::always_inline]] std::uint64_t load_bits(std::size_t size) const {
    std::uint64_t bits = 0;
    dispatch_size(std::min(size, sizeof(bits)),
                  [&](auto count) { std::memcpy(&bits, bytes, std::min<std::size_t>(count, 8)); });
    return bits;
  }
  // Requires size <= 8.
  [[gnu::always_inline]] void store_concrete(std::uint64_t bits, std::size_t size) const {
    dispatch_size(std::min(size, sizeof(bits)), [&](auto count) {
      std::memset(shadows, 0, count * sizeof(Shadow));
      std::memcpy(bytes, &bits, std::min<std::size_t>(count, 8));
    });
  }
  // The ranges must not overlap.
  [[gnu::always_inline]] void copy_from(ShadowedPointer source, std::size_t size) const {
    dispatch_size(size, [&](auto count) {
      std::memcpy(shadows, source.shadows, count * sizeof(Shadow));
      std::memcpy(bytes, source.bytes, count);
    });
  }
};

template <std::size_t Size>
struct ShadowedBuffer {
  alignas(32) std::array<std::uint8_t, Size> bytes{};
  alignas(32) std::array<Shadow, Size> shadows{};

  [[nodiscard]] ShadowedPointer at(std::size_t offset) {
    return {bytes.data() + offset, shadows.data() + offset};
  }
};

}  // namespace tocsin
