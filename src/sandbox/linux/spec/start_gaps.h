#pragma once

#include <optional>

#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/replica_gap.h"

// What a service consults while it starts, and replicas lack. It can decide any later request.
namespace tocsin {

// At the exit of a syscall of the live start or of a replica's. The caller must see the host's
// files. Returns the TCP server that the call connects to, or the host's data that it looks up,
// lists or opens for update. ReplicaSpec::unlisted_files has the files that are opened read-only.
[[nodiscard]] std::optional<ReplicaGap> read_start_gap(const ReplicaSpec& spec, int task_id,
                                                       const Registers& registers);

// These return the first recorded gap that the complete `spec` does not fill.
[[nodiscard]] std::optional<ReplicaGap> find_start_file_gap(const ReplicaSpec& spec);
[[nodiscard]] std::optional<ReplicaGap> find_start_back_end_gap(const ReplicaSpec& spec);

// `destination` is a result of read_destination.
[[nodiscard]] bool has_stub(const ReplicaSpec& spec, const std::string& destination);

}  // namespace tocsin
