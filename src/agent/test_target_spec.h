#pragma once

#include "config/config.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {

// Describes replicas of tocsin-test-target, which lies beside the running executable.
[[nodiscard]] Result<OpaqueReplicaSpec> make_test_target_spec(const Config& config);

}  // namespace tocsin
