#pragma once

#include "sandbox/replica_spec.h"

namespace tocsin {

// Implements ReplicaPoolOptions::confine_caller. The spec's open files are replaced by their
// read-only counterparts in the new root, since /proc/self/fd could reopen the originals writable.
// Returns a writable /proc for sandboxes' ID maps. The mounted one is read-only, which makes the
// kernel refuse any new writable one: through that, a root agent's worker could write /proc/sys.
[[nodiscard]] Result<FileDescriptor> confine_pool_owner(ReplicaSpec& spec);

}  // namespace tocsin
