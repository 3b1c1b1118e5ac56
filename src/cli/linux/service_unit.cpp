#include "cli/service_unit.h"

#include "adoption/linux/wrapped_unit.h"
#include "platform/linux/confinement/namespaces.h"

namespace tocsin {

Result<bool> restart_service_unit(int process_id) {
  if (get_effective_identity().user_id != 0) return false;
  const std::string unit_name = find_supervised_unit(process_id);
  if (unit_name.empty()) return false;
  TOCSIN_RETURN_IF_ERROR(restart_unit(unit_name));
  return true;
}

}  // namespace tocsin
