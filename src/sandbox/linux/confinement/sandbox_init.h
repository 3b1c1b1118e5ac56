#pragma once

#include <functional>

#include "platform/files.h"
#include "platform/linux/confinement/seccomp.h"
#include "sandbox/linux/spec/replica_spec.h"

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
  int init_channel = -1;          // These two are for request_client_sockets.
  int init_process_id = 0;
};

// Runs in a new PID 1, and exits when `channel` closes. `enter_sandbox` must leave it in the
// replica's root and namespaces.
[[noreturn]] void run_sandbox_init(const ReplicaSpec& spec, const SeccompProgram& policy,
                                   int channel, const std::function<Result<>()>& enter_sandbox);
// Blocks for the result of `enter_sandbox`. Only after a success can the init process be traced.
[[nodiscard]] Result<> receive_init_status(int channel);

// Asks the init process to remove every trace of the last replica and to start another.
[[nodiscard]] Result<> request_replica(int channel);
// Blocks for the answer, which precedes the replica's start. An error is final for the sandbox.
[[nodiscard]] Result<ReplayDescriptors> receive_replay_descriptors(int channel,
                                                                   int init_process_id);
// Blocks for a few more sockets like ReplayDescriptors::client, while a replica runs.
[[nodiscard]] Result<std::vector<FileDescriptor>> request_client_sockets(int channel,
                                                                         int init_process_id,
                                                                         Protocol protocol);
// Blocks for the result of StubServer::restart_recording, while a replica runs.
[[nodiscard]] Result<Bytes> exchange_stub_recording(const ReplayDescriptors& descriptors,
                                                    bool is_failing);
// Likewise for StubServer::end_silent_connections.
[[nodiscard]] Result<bool> request_end_of_silent_stubs(const ReplayDescriptors& descriptors);

}  // namespace tocsin
