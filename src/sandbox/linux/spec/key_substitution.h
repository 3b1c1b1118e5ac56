#pragma once

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// True for a small file whose first PEM block is a private key, a certificate or DH parameters.
[[nodiscard]] bool is_pem_file(int descriptor);

[[nodiscard]] bool has_key_name(const Path& path);
// Returns a certificate and a key block that stand for a file with unknown content.
// substitute_private_keys treats the block like an encrypted key.
[[nodiscard]] Bytes make_unreadable_key();

// Replaces each PEM or OpenSSH private key in the spec's files by a throwaway key of the same type,
// and puts that key into the certificates of the original. These files are then no part of the
// build's identity. Seed data and the pair of spec.settings.tls stay. A process generates one key
// of each type, so repeating the call changes nothing. Not thread-safe.
void substitute_private_keys(ReplicaSpec& spec);

}  // namespace tocsin
