#pragma once

#include "sandbox/windows/spec/replica_spec.h"

namespace tocsin {

// Fills spec.substituted_files for the certificate, the key, and each listed or seed file that
// contains a key, and removes those from configuration_files.
[[nodiscard]] Result<> substitute_tls_files(ReplicaSpec& spec);

}  // namespace tocsin
