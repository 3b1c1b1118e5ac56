#pragma once

#include <span>

#include "binding/text_fields.h"

namespace tocsin::binding {

struct Substitution {
  ByteRange range;
  Bytes value;
};

// Returns the message with each range replaced, and sets the ranges to those of the new values.
// They must be sorted and must not overlap.
// Where a length changes, so do the numbers in the message that are the length of
// - the value, which follows them directly;
// - the frame or the HTTP body around it;
// - the rest of the message.
[[nodiscard]] Bytes apply_substitutions(ByteView message, std::span<Substitution> substitutions);

}  // namespace tocsin::binding
