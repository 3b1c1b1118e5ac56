#pragma once

#include "common/result.h"

namespace tocsin {

// Restarts the unit that runs the service with this main process under `tocsin exec`. Returns false
// if there is no such unit, or if the caller is not root.
[[nodiscard]] Result<bool> restart_service_unit(int process_id);

}  // namespace tocsin
