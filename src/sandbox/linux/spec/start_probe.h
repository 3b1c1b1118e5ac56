#pragma once

#include <vector>

#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

struct PathAccess {
  Path path;  // Absolute.
  AccessKind kind = AccessKind::Lookup;
  int error_number = 0;  // 0 if the call succeeded.

  auto operator<=>(const PathAccess&) const = default;
};

// Starts one confined replica, which gets no input, and kills it once it waits for input or fails.
// Returns its distinct calls with a path, in order. An error means that no sandbox can be created.
// The caller must be single-threaded and have no other child.
[[nodiscard]] Result<std::vector<PathAccess>> probe_replica_start(const ReplicaSpec& spec);

}  // namespace tocsin
