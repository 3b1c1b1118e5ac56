#pragma once

#include "platform/namespaces.h"
#include "platform/seccomp.h"
#include "sandbox/replica_spec.h"

// PID 1 of a sandbox. It confines itself once and then starts one replica after another. Replicas
// inherit its namespaces, limits and seccomp filter, but not its capabilities, so they can neither
// inspect nor change it.
namespace tocsin {

// What one replay needs. The sockets are in the sandbox's network.
struct ReplayDescriptors {
  FileDescriptor client;
  FileDescriptor diagnostics;
  FileDescriptor delivery_probe;  // UDP only: a socket that is connected to itself.
  FileDescriptor output;          // The service's stdout and stderr.
};

// Runs in a process that has just entered new namespaces, and exits when `channel` closes.
[[noreturn]] void run_sandbox_init(const ReplicaSpec& spec, const SeccompProgram& policy,
                                   UserIdentity outer_identity, const Path& writable_proc,
                                   int channel);

// Asks the init process to remove every trace of the last replica and to start another.
[[nodiscard]] Result<> request_replica(int channel);
// Blocks for the answer, which precedes the replica's start. An error is final for the sandbox.
[[nodiscard]] Result<ReplayDescriptors> receive_replay_descriptors(int channel,
                                                                   int init_process_id);

}  // namespace tocsin
