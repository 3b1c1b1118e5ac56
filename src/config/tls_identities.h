#pragma once

#include "config/config.h"

namespace tocsin {

// Reads and checks the certificate and key of each service that has `tls`, for the guard, and adds
// the throwaway pair for its replicas. That pair is the same for the lifetime of the process.
// load_config leaves this out, because most commands have no right to read the key.
[[nodiscard]] Result<> load_tls_identities(Config& config);
[[nodiscard]] Result<> add_replica_identity(ReplicaSettings& settings);

}  // namespace tocsin
