#include "sandbox/windows/confinement/self_test.h"
#include "sandbox/windows/helper_process.h"

namespace tocsin {

Result<ConfinementFactory> select_tested_confinement(const Path& staging_directory) {
  TOCSIN_RETURN_IF_ERROR(require_confinement(make_app_container, staging_directory));
  return make_app_container;
}

}  // namespace tocsin
