#pragma once

#include <vector>

#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/settings_encoding.h"

namespace tocsin {

// Appends the spec's open files to `descriptors`, which must accompany the message.
[[nodiscard]] sandbox_wire::Spec encode_replica_spec(const ReplicaSpec& spec,
                                                     std::vector<int>& descriptors);
// Checks that no path of the spec leads out of the replica's root. No I/O.
[[nodiscard]] Result<ReplicaSpec> decode_replica_spec(const sandbox_wire::Spec& message,
                                                      std::vector<FileDescriptor> descriptors);

}  // namespace tocsin
