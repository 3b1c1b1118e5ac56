#pragma once

#include "execution_filter/execution_filter.h"
#include "sandbox/windows/debug/target_process.h"

namespace tocsin {

// Chooses the checks for a violation from the modules of a replica. Fails if no template fits.
[[nodiscard]] Result<std::vector<ExecutionCheck>> select_checks(const Violation& violation,
                                                                const ImagesByName& images);

}  // namespace tocsin
