#pragma once

#include <span>

#include "platform/child_process.h"
#include "platform/linux/confinement/namespaces.h"
#include "sandbox/linux/spec/spec_discovery.h"

namespace tocsin {

inline constexpr const char* kRecorderOption = "--record-spec";

struct RecorderOptions {
  int server_id = 0;  // Files are read with the present user and groups of this process.
  UserIdentity agent_identity;
  DiscoveryOptions discovery;
  std::optional<UserIdentity> server_identity{};  // Replaces that of server_id.
};

// Runs discover_replica_spec in a child process, which has the service's mounts and user, and no
// more. The agent gains no root by it: for a root service, the paths that its settings name are
// read with the agent's own user. Destruction kills the child.
class SpecRecorder {
 public:
  [[nodiscard]] static Result<SpecRecorder> start(const ReplicaSpec& spec,
                                                  const RecorderOptions& options);

  // Readable once receive_spec has a result.
  [[nodiscard]] int get_descriptor() const { return channel_.get(); }
  [[nodiscard]] Result<ReplicaSpec> receive_spec() const;

 private:
  SpecRecorder(ChildProcess process, FileDescriptor channel)
      : process_(std::move(process)), channel_(std::move(channel)) {}

  ChildProcess process_;
  FileDescriptor channel_;
};

// The child's main function, for the arguments after kRecorderOption.
[[nodiscard]] Result<> run_spec_recorder(std::span<const std::string> arguments);

}  // namespace tocsin
