#pragma once

#include "sandbox/linux/spec/replica_spec.h"

// The protocol of sd_listen_fds(3), by which a service manager passes listening sockets.
namespace tocsin {

// Describes the sockets that a process with `environment` has received. Returns none unless it
// still has them all, or if they are from the manager's descriptor store.
[[nodiscard]] std::vector<ActivatedSocket> read_activated_sockets(
    int task_id, int process_id, const std::vector<std::string>& environment);

// Like spawn_program. The child creates the sockets, so its tracer sees each bind and listen.
[[nodiscard]] Result<int> spawn_activated_program(ProgramInvocation invocation,
                                                  std::span<const ActivatedSocket> sockets);

}  // namespace tocsin
