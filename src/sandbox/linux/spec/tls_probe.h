#pragma once

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// True if a file of the spec has a PEM key or a PKCS #12 key store.
[[nodiscard]] bool has_private_key(const ReplicaSpec& spec);

// Sends a ClientHello to each TCP listener of a replica, and sets uses_tls for those that answer in
// TLS. A spec whose replica does not start stays unchanged. The caller must be single-threaded and
// have no other child.
[[nodiscard]] ReplicaSpec mark_tls_listeners(ReplicaSpec spec);

}  // namespace tocsin
