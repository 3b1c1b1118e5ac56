#pragma once

#include <cstdint>
#include <functional>

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

struct DiscoveryOptions {
  std::vector<std::string> private_paths;
  std::int64_t start_time_ns = 0;       // See is_installed_file.
  std::int64_t deployment_time_ns = 0;  // See ReplicaSpecBuilder::set_deployment_time.
  // If a replica opens only some of the spec's listeners within startup_timeout, the result has
  // only those. The others belong to sessions, as FTP's data ports do, or to other programs.
  bool selects_listeners = false;
  Path worker_root{};  // See ReplicaSpecBuilder::set_worker_root.
  // Calls its argument with the permissions that apply to the paths of the agent's settings.
  std::function<Result<>(const std::function<Result<>()>&)> run_as_agent =
      [](const std::function<Result<>()>& function) { return function(); };
};

// Completes the spec of a running service whose start nobody observed. It starts a replica, adds
// what that replica looked for in vain and the host has, and repeats until nothing is added.
// - The open Code files of `spec` are the running ones. They stay, even if replaced on disk.
// - It adds code and configuration, also what add_nearby_files expects requests to need, and no
//   data's content. A program or library that is_installed_file rejects for start_time_ns is data.
// - spec.interface_names are those of the service's network. The result has the needed ones.
// - Files are read with the caller's permissions. The caller meets those of probe_replica_start.
// A replica that still fails is no error: the pool that starts it reports why.
[[nodiscard]] Result<ReplicaSpec> discover_replica_spec(const ReplicaSpec& spec,
                                                        const DiscoveryOptions& options);

}  // namespace tocsin
