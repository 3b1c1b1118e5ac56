#pragma once

#include <functional>
#include <vector>

#include "common/replay_script.h"
#include "verifier/session_input.h"

// Divides an input into the parts that minimisation tries to overwrite with filler. Syntax,
// lengths and padding hold no data and are left out, because each needed part costs a replay. No
// I/O.
namespace tocsin {

using InputOffsets = std::vector<std::size_t>;  // Into the concatenated messages, ascending.

struct BlankableParts {
  Bytes filler;  // For each input byte, the one that overwrites it.
  // A service may need two values to be equal, so one entry holds all occurrences of a value.
  std::vector<InputOffsets> values;
  // Logins before the last message, commands, constants, and numbers that may be lengths.
  std::vector<InputOffsets> likely_needed_values;
  // Those of likely_needed_values of which the proof may need only a piece.
  std::vector<InputOffsets> divisible_values;
  // For each message with the header of a compression format: the short runs of text after it. All
  // are needed, except those of any fields that follow the compressed data.
  std::vector<std::vector<InputOffsets>> compressed_words;
  // Runs of bytes that look random, of UTF-16 text and of punctuation. They can overlap the other
  // parts.
  std::vector<InputOffsets> binary_values;
  // Those of keywords that are not constants, and of binary data.
  std::vector<InputOffsets> words;
};

// Lists only bytes that differ from their filler and are outside bindings and
// protected_ranges. is_constant says whether a word of a keyword is part of the service's code.
[[nodiscard]] BlankableParts list_blankable_parts(const ReplayScript& script,
                                                  const std::vector<InputRange>& protected_ranges,
                                                  const std::function<bool(ByteView)>& is_constant);

}  // namespace tocsin
