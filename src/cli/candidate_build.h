#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/config.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {

// Describes a build of `service` that is not running, from the files now on disk.
//
// running_build is the agent's reply to "service_describe", or null. The candidate inherits its
// environment, directory and files. A candidate_command of one word is a file: it replaces the
// running build's file of the same name, or else the program, and the arguments stay.
[[nodiscard]] Result<OpaqueReplicaSpec> make_candidate_spec(
    const Config& config, const ServiceConfig& service, const nlohmann::json& running_build,
    const std::vector<std::string>& candidate_command);

}  // namespace tocsin
