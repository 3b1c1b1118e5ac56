#include "sandbox/opaque_replica_spec.h"

#include <nlohmann/json.hpp>

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

OpaqueReplicaSpec::OpaqueReplicaSpec() : OpaqueReplicaSpec(ReplicaSpec()) {}

OpaqueReplicaSpec::OpaqueReplicaSpec(ReplicaSpec spec)
    : settings(spec.settings), spec_(std::make_shared<const ReplicaSpec>(std::move(spec))) {}

OpaqueReplicaSpec::operator ReplicaSpec() const {
  ReplicaSpec spec = *spec_;
  spec.settings = settings;
  return spec;
}

nlohmann::json OpaqueReplicaSpec::describe_build() const {
  using Json = nlohmann::json;
  const ReplicaSpec& spec = *spec_;
  Json build{{"program", spec.program},
             {"arguments", spec.arguments},
             {"environment", spec.environment},
             {"working_directory", spec.working_directory},
             {"port", spec.port},
             {"user_id", spec.user_id},
             {"group_id", spec.group_id},
             {"scratch_directories", spec.scratch_directories},
             {"runtime_directories", spec.runtime_directories},
             {"hidden_paths", spec.hidden_paths},
             {"files", Json::array()},
             {"symlinks", Json::array()}};
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Seed) build["files"].push_back(path);
  }
  for (const auto& [path, target] : spec.symlinks) build["symlinks"].push_back(path);
  return build;
}

Result<> OpaqueReplicaSpec::send_to_worker(int channel) const {
  return send_replica_spec(channel, *this);
}

}  // namespace tocsin
