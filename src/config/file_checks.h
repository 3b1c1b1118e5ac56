#pragma once

#include "config/host_identity.h"

namespace tocsin {

// Checks the key, the roster, and the files and users that the services name, and loads their TLS
// identities. `config check` and a reload both use it, so they accept the same files.
[[nodiscard]] Result<HostIdentity> check_config_files(Config& config);

}  // namespace tocsin
