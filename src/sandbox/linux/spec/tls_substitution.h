#pragma once

#include "sandbox/key_text.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Replaces the service's certificate and key, and each copied file that contains the key, with the
// throwaway pair of spec.settings.tls. They are then no part of the build's identity, so hosts with
// their own certificates still run the same build. known_keys accumulates the keys of
// successive calls, because a running service may still use the one that a renewal has replaced.
// Every other key is replaced as by substitute_private_keys.
[[nodiscard]] ReplicaSpec substitute_tls_files(ReplicaSpec spec,
                                               std::set<Bytes>* known_keys = nullptr);

}  // namespace tocsin
