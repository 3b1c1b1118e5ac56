#pragma once

#include <vector>

#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

struct PathAccess {
  Path path;  // Absolute.
  AccessKind kind = AccessKind::Lookup;
  int error_number = 0;       // 0 if the call succeeded.
  bool is_path_only = false;  // An open with O_PATH, which cannot list a directory.

  auto operator<=>(const PathAccess&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct ProbedStart {
  std::vector<PathAccess> accesses;                 // Distinct, in the order of the calls.
  std::vector<FileDescriptor> extracted_libraries;  // Those that it wrote and then mapped as code.
  std::vector<ReplicaGap> gaps;                     // Distinct; see read_start_gap.
  bool has_stalled = false;                         // It ran on without becoming ready.
  // If it has stalled with every task blocked: the listeners that it had opened.
  std::vector<PrivateListener> open_listeners;
};

// Starts one confined replica, which gets no input. Kills it once it waits for input, fails, or has
// used no new path for stall_timeout. An error means that no sandbox can be created. The caller
// must be single-threaded and have no other child.
[[nodiscard]] Result<ProbedStart> probe_replica_start(const ReplicaSpec& spec,
                                                      Duration stall_timeout);

}  // namespace tocsin
