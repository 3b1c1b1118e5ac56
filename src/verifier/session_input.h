#pragma once

#include <cstddef>

#include "common/session.h"
#include "filter/specific_filter.h"

// Conversions between a session and its input, which is the concatenation of its messages.
namespace tocsin {

struct InputRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

// Splits input at the message boundaries of `layout`, which has the same number of bytes.
[[nodiscard]] Session split_input(ByteView input, const Session& layout);

// Both require a location or range that lies inside the session.
[[nodiscard]] InputRange to_input_range(const Session& session, const InputLocation& location);
[[nodiscard]] InputLocation to_input_location(const Session& session, const InputRange& range);

[[nodiscard]] std::size_t count_overlapping_bytes(const InputRange& left, const InputRange& right);

}  // namespace tocsin
