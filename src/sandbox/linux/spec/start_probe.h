#pragma once

#include <functional>
#include <vector>

#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

// Stands in for systemd. With kAcceptOption as its first argument, it runs the service's program
// for each client, and the start of one such instance counts as a part of its own.
inline constexpr const char* kActivatorPath = "/usr/bin/systemd-socket-activate";
inline constexpr const char* kAcceptOption = "--accept";

struct ProbedStart {
  std::vector<PathAccess> accesses;                 // Distinct, in the order of the calls.
  std::vector<FileDescriptor> extracted_libraries;  // Those that it wrote and then mapped as code.
  std::vector<ReplicaGap> gaps;                     // Distinct; see read_start_gap.
  bool is_ready = false;                            // It waits for input on every listener.
  bool has_announced_readiness = false;             // With sd_notify.
  bool has_stalled = false;                         // It ran on without becoming ready.
  // If it has stalled with every task blocked: the listeners that it had opened.
  std::vector<PrivateListener> open_listeners;
};

// Starts one confined replica, which gets no input. Kills it once it waits for input, fails, or has
// used no new path for stall_timeout. An error means that no sandbox can be created. The caller
// must be single-threaded and have no other child.
[[nodiscard]] Result<ProbedStart> probe_replica_start(const ReplicaSpec& spec,
                                                      Duration stall_timeout);

// Runs the spec's command in a sandbox until it ends. If its status is 0, passes the sandbox's root
// directory to read_result. The caller meets the requirements of probe_replica_start.
[[nodiscard]] Result<> run_confined_command(
    const ReplicaSpec& spec, const std::function<Result<>(const Path& root)>& read_result);

}  // namespace tocsin
