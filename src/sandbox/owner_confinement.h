#pragma once

#include "sandbox/replica_spec.h"

namespace tocsin {

// Implements ReplicaPoolOptions::confine_caller. The spec's open files are replaced by their
// read-only counterparts in the new root, since /proc/self/fd could reopen the originals writable.
[[nodiscard]] Result<> confine_pool_owner(ReplicaSpec& spec);

}  // namespace tocsin
