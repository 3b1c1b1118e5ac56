#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>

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
  // True if both start the same replicas, so that a verdict of one holds for the other.
  [[nodiscard]] bool is_equivalent(const OpaqueReplicaSpec& other) const;
  // The same after a restart of the service or the host, unless the replicas differ in more than
  // their build and the sizes of data files. It can be large. Absent if replicas share more of the
  // host's files than can be examined in a few milliseconds.
  [[nodiscard]] std::optional<Bytes> encode_fingerprint() const;
  // True if the build is that of `earlier` with further libraries.
  [[nodiscard]] bool extends_build(const OpaqueReplicaSpec& earlier) const;
  // Writes a few bytes only, so it does not block on an idle channel.
  [[nodiscard]] Result<> send_to_worker(int channel) const;
  // The rest of the spec, which may be large. The caller queues it next on that channel.
  [[nodiscard]] std::vector<Bytes> encode_remaining_messages() const;

  ReplicaSettings settings;

 private:
  std::shared_ptr<const ReplicaSpec> spec_;
};

// Of the paths that one replay has looked up in vain.
inline constexpr std::size_t kMaxReportedPathCount = 256;

// Returns those of the paths at which this host may have a shared library, one for each file name.
[[nodiscard]] std::vector<std::string> select_libraries(const std::vector<std::string>& paths);

}  // namespace tocsin
