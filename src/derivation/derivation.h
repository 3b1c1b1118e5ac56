#pragma once

#include <string_view>

#include "common/session.h"
#include "filter/filter.h"
#include "trace/trace.h"

// From the trace of a session to an input filter.

namespace tocsin {

// `session` is proven to commit the violation (type, code location), and `trace` is its trace.
// Never fails: the result is an exact match if the trace does not show the violation, and only
// screens if the path depends on time, randomness or the end of the input.
[[nodiscard]] Filter derive_filter(const Trace& trace, const Session& session, ViolationType type,
                                   std::string_view code_location);

}  // namespace tocsin
