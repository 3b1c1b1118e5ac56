#pragma once

#include <optional>

#include "execution_filter/execution_filter.h"
#include "execution_filter/linux/code/module_image.h"

// Nearly every rebuild moves most functions without changing them. Their checks follow them.
namespace tocsin {

// Adds the signature of each checked function, unless another function of its module has the same.
// Signatures are stored, so the algorithm must not change.
void add_function_signatures(BuildImages& images, ExecutionFilter& filter);

// Returns a check of `filter` for the position of its function in `images`, if they have it.
[[nodiscard]] std::optional<ExecutionCheck> relocate_check(BuildImages& images,
                                                           const ExecutionFilter& filter,
                                                           ExecutionCheck check);

}  // namespace tocsin
