#pragma once

#include "platform/files.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Returns the first base64 line of the private key in a PEM file, or an empty string. It identifies
// a copy whatever its line endings.
[[nodiscard]] Bytes read_key_text(const Path& path);

// Replaces the service's certificate and key, and each copied file that contains the key, with the
// throwaway pair of spec.settings.tls. They are then no part of the build's identity, so hosts with
// their own certificates still run the same build. known_keys accumulates the keys of
// successive calls, because a running service may still use the one that a renewal has replaced.
[[nodiscard]] ReplicaSpec substitute_tls_files(ReplicaSpec spec,
                                               std::set<Bytes>* known_keys = nullptr);

}  // namespace tocsin
