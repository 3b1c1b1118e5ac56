#pragma once

#include "platform/linux/confinement/seccomp.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Implements ReplicaPoolOptions::confine_caller. The spec's open files are replaced by their
// read-only counterparts in the new root, since /proc/self/fd could reopen the originals writable.
// Returns the socket of the launcher that creates the caller's sandboxes.
[[nodiscard]] Result<FileDescriptor> confine_pool_owner(ReplicaSpec& spec,
                                                        const SeccompProgram& replica_policy);

}  // namespace tocsin
