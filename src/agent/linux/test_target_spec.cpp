#include "agent/test_target_spec.h"

#include "config/private_paths.h"
#include "platform/child_process.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

Result<OpaqueReplicaSpec> make_test_target_spec(const Config& config) {
  TOCSIN_ASSIGN_OR_RETURN(
      spec, describe_command({get_sibling_path("tocsin-test-target").string(), "{port}"}, {}, "/"));
  spec.environment.clear();
  return add_command_files(spec, list_private_paths(config));
}

}  // namespace tocsin
