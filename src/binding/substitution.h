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
// - the frame, the HTTP body or the HTTP chunk around it;
// - the rest of the message.
[[nodiscard]] Bytes apply_substitutions(ByteView message, std::span<Substitution> substitutions);

struct FrameLayout {
  ByteRange field;  // The length field.
  bool is_big_endian = true;
  std::size_t uncounted_bytes = 0;

  // Returns the size of the first frame of `bytes`, or 0 if it is incomplete or invalid.
  [[nodiscard]] std::size_t measure_frame(ByteView bytes) const;
};
// Returns std::nullopt unless `frame` is one binary frame with a length field.
[[nodiscard]] std::optional<FrameLayout> find_frame_layout(ByteView frame);

}  // namespace tocsin::binding
