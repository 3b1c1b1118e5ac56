#pragma once

#include "execution_filter/execution_filter.h"
#include "execution_filter/linux/code/module_image.h"

namespace tocsin {

// Returns the checks for a violation, which have not been tried yet, or why no template fits. Only
// code locations are taken from the violation: an attacker chooses its lengths and addresses.
[[nodiscard]] Result<std::vector<ExecutionCheck>> select_checks(const Violation& violation,
                                                                BuildImages& images);

}  // namespace tocsin
