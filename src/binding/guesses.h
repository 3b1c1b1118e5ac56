#pragma once

#include <cstdint>

namespace tocsin::binding {

// A guess is a change to a client's input that the replica may or may not need. A short number that
// repeats one of a reply may be a handle, or else a length or a count, and a request that resembles
// the replica login may be an exploit. Each guess is one bit, which follows from its position in
// the request and so is the same in every run.
using GuessSet = std::uint64_t;

inline constexpr GuessSet kLoginGuess = GuessSet{1} << 63;
inline constexpr GuessSet kNumberGuesses = ~kLoginGuess;

// How one run treats the guesses of a connection.
struct Guesses {
  GuessSet literal = 0;  // The client's bytes stay.
  GuessSet shifted = 0;  // The number becomes one near the replica's.
  GuessSet applied = 0;  // Output: those that have changed the input.
  // Output: those whose two decimal numbers have a common divisor, which the service may require.
  GuessSet aligned = 0;
  bool keeps_alignment = false;  // The shift is by that divisor.
};

}  // namespace tocsin::binding
