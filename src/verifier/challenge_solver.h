#pragma once

#include <bitset>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "verifier/sink_model.h"

namespace tocsin {

// The values that one sink byte may take.
using SinkAlphabet = std::bitset<256>;
using RandomSource = std::function<std::uint64_t()>;

struct Challenge {
  Bytes input;                             // As long as the unmodified input.
  Bytes expected_sink;                     // The model's prediction for that input.
  std::vector<std::uint8_t> varying_bits;  // Per sink byte: those that the random choices affect.
  // The sum of log2(distinct outcomes) over the random choices, capped by the number of varying
  // bits.
  double random_bit_count = 0;
};

// At most this many input bytes are chosen at random for one challenge.
inline constexpr std::size_t kMaxRandomisedByteCount = 64;

// Modifies the model's input so that sink byte i is a random member of alphabets[i]. Sink bytes
// that do not depend on the input are exempt. Returns std::nullopt if changes to one or two input
// bytes at a time cannot bring every sink byte into its alphabet.
[[nodiscard]] std::optional<Challenge> solve_challenge(SinkModel& model,
                                                       const std::vector<SinkAlphabet>& alphabets,
                                                       const RandomSource& generate_random);

}  // namespace tocsin
