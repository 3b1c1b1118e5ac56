#pragma once

#include <optional>

#include "execution_filter/execution_filter.h"
#include "execution_filter/linux/code/module_image.h"

// Nearly every rebuild moves most functions without changing them. Their checks follow them.
namespace tocsin {

// Returns the signature of the function at `offset`, or an empty one if another function of the
// module has the same. It is stored, so the algorithm must not change.
[[nodiscard]] FunctionSignature compute_function_signature(const ModuleImage& image,
                                                           std::uint64_t offset);

// Returns the check for the position of its function in `image`, if `image` has that function.
[[nodiscard]] std::optional<ExecutionCheck> relocate_check(const ModuleImage& image,
                                                           ExecutionCheck check);

}  // namespace tocsin
