#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "common/result.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

struct ReplicaSpec;  // Each operating system has its own definition.

// A ReplicaSpec on its way from a service's monitor to its workers. The agent can read and change
// only the settings. Copies share the rest.
class OpaqueReplicaSpec {
 public:
  OpaqueReplicaSpec();
  OpaqueReplicaSpec(ReplicaSpec spec);  // NOLINT(google-explicit-constructor)
  operator ReplicaSpec() const;         // NOLINT(google-explicit-constructor)

  // The command, identity and paths, from which a candidate build is derived. No file content.
  [[nodiscard]] nlohmann::json describe_build() const;
  // Writes a few bytes only, so it does not block on an idle channel.
  [[nodiscard]] Result<> send_to_worker(int channel) const;

  ReplicaSettings settings;

 private:
  std::shared_ptr<const ReplicaSpec> spec_;
};

}  // namespace tocsin
