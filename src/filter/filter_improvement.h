#pragma once

#include "filter/filter.h"

namespace tocsin {

// Combines a bug's filter with one from a later proof, so that whoever sent the first alert does
// not choose the filter for good. Returns std::nullopt if `candidate` adds nothing. Each
// improvement is substantial, which bounds their number.
[[nodiscard]] std::optional<Filter> improve_filter(const Filter& current, const Filter& candidate);

}  // namespace tocsin
