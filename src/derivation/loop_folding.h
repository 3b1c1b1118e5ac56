#pragma once

#include <vector>

#include "derivation/byte_annotator.h"
#include "filter/safe_path.h"

namespace tocsin {

// Divides the bytes of one request into numbers, loops and single bytes. Stops after more than
// kMaxPathElementCount elements.
[[nodiscard]] std::vector<PathElement> fold_elements(const ByteAnnotator& annotator,
                                                     const RequestSpan& request);

}  // namespace tocsin
