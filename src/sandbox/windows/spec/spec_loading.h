#pragma once

#include "sandbox/windows/spec/replica_spec.h"

// A worker has no right to read a build's files, so its broker adds their content to the spec.
namespace tocsin {

struct LoadedSpec {
  Bytes encoding;
  std::string staging_directory;
  std::vector<std::string> private_paths;
};

// Blocks until the result of OpaqueReplicaSpec::send_to_worker has arrived, and reads the files
// that it lists. A failure to read one becomes ReplicaSpec::setup_error.
[[nodiscard]] Result<LoadedSpec> load_replica_spec(int socket);

// Opens no file.
[[nodiscard]] Result<ReplicaSpec> decode_replica_spec(const Bytes& encoding);

}  // namespace tocsin
