#pragma once

#include "trace/trace.h"

namespace tocsin {

// Returns a trace whose expressions depend only on the input bytes that matter for a safe path:
// - A test of a literal byte that is used as data becomes a constant. For example, strchr returns
//   its pointer through a conditional move on the delimiter. This only narrows the path condition.
// - A table entry that a hash selected becomes a constant, so that the comparison of the key with
//   the entry remains. This omits the condition on the hash.
[[nodiscard]] Trace simplify_trace(Trace trace, ByteView input);

}  // namespace tocsin
