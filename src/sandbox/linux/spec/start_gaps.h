#pragma once

#include <optional>

#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/replica_gap.h"

// What a service consults while it starts, and replicas lack. It can decide any later request.
namespace tocsin {

// At the exit of a syscall of the live start or of a replica's. The caller must see the host's
// files. Returns the host's data that the call looks up,
// lists or opens for update. ReplicaSpec::unlisted_files has the files that are opened read-only.
[[nodiscard]] std::optional<ReplicaGap> read_start_gap(const ReplicaSpec& spec, int task_id,
                                                       const Registers& registers);

// True if a replica reads something else than the host's content from the file at the canonical
// `path`: zeros, or the state of an initialiser. Throwaway keys and seed data do not count.
[[nodiscard]] bool is_substitute_path(const ReplicaSpec& spec, const Path& path);

// Returns the first recorded gap that the complete `spec` does not fill.
[[nodiscard]] std::optional<ReplicaGap> find_start_file_gap(const ReplicaSpec& spec);

}  // namespace tocsin
