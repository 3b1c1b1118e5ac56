#pragma once

#include <cstddef>

#include "common/replay_script.h"
#include "filter/filter.h"
#include "verifier/verdict.h"

// Conversions between a session and its input, which is the concatenation of its messages.
namespace tocsin {

struct InputRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

// Returns the script with `input`, which has the same number of bytes, in its messages.
[[nodiscard]] ReplayScript replace_input(ReplayScript script, ByteView input);

// Both require a location or range that lies inside the session.
[[nodiscard]] InputRange to_input_range(const Session& session, const InputLocation& location);
[[nodiscard]] InputLocation to_input_location(const Session& session, const InputRange& range);

[[nodiscard]] std::size_t count_overlapping_bytes(const InputRange& left, const InputRange& right);

// Returns the filter that blocks exactly the script's input. A script with bindings or several
// connections is a template for input, so its filter matches nothing.
[[nodiscard]] Filter make_script_filter(const Bug& bug, const ReplayScript& script);

}  // namespace tocsin
