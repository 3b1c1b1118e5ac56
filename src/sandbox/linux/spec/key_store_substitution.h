#pragma once

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

[[nodiscard]] bool is_key_store(ByteView content);

// Gives the spec a substitute for each PKCS #12 key store among its unlisted_files. It has a
// throwaway key of the same type, under the same alias and password. The password must be in the
// spec's command, environment or configuration, or be Java's default. Not thread-safe.
void substitute_key_stores(ReplicaSpec& spec);

}  // namespace tocsin
