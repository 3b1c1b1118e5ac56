#pragma once

#include "platform/file_descriptor.h"
#include "platform/linux/confinement/seccomp.h"
#include "sandbox/linux/spec/replica_spec.h"

// Creates the init processes of sandboxes.
//
// The host's mounts lie beneath the root of a confined pool owner. No path leads to them, but their
// presence would let it mount a writable /proc of its own. So it cannot mount at all, and asks a
// launcher process for its sandboxes. Invariants:
// - The launcher's only input is a descriptor, to which an init process reports.
// - The owner can trace neither the launcher nor an init process that can still mount, because
//   they are in the parent of its user namespace.
namespace tocsin {

// For an owner that is not confined. Returns the ID of a new child that serves `channel`.
[[nodiscard]] Result<int> fork_sandbox_init(const ReplicaSpec& spec,
                                            const SeccompProgram& replica_policy, int channel);

// Forks the launcher and returns its socket. The caller is PID 1 and has every capability. Before
// its first request it must move to a child user namespace, which every sandbox then lies below.
// `writable_proc` is for the sandboxes' ID maps.
[[nodiscard]] Result<FileDescriptor> start_sandbox_launcher(const ReplicaSpec& spec,
                                                            const SeccompProgram& replica_policy,
                                                            const SeccompProgram& owner_policy,
                                                            int writable_proc);

// Together, these are like fork_sandbox_init; `channel` must stay open in between. They exit if the
// launcher has ended, because the caller cannot replace it.
void request_sandbox_init(int launcher_socket, int channel);
[[nodiscard]] Result<int> receive_init_process_id(int launcher_socket);

}  // namespace tocsin
