#pragma once

#include "config/config.h"

namespace tocsin {

// Stores digests of the services' keys and certificates in data_directory, and gives each service
// those that are no longer configured, as TlsFiles::former_digests. Requires load_tls_identities.
void update_tls_history(Config& config);

}  // namespace tocsin
