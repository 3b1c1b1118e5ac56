#pragma once

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Replaces the service's certificate and key, and each copied file that contains the key, with the
// throwaway pair of spec.settings.tls. They are then no part of the build's identity, so hosts with
// their own certificates still run the same build.
[[nodiscard]] ReplicaSpec substitute_tls_files(ReplicaSpec spec);

}  // namespace tocsin
