#include "cli/service_unit.h"

namespace tocsin {

// The agent starts every service itself.
Result<bool> restart_service_unit(int /*process_id*/) { return false; }

}  // namespace tocsin
