#pragma once

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// The probes in the TLS libraries of one service. They are pinned, so they outlive this object.
// Needs root. Any number of processes may use one pin directory.
//
// A probe traps in every process of the machine that maps its file, and removing one blocks all
// others for up to 160 ms. So the services share one for each site. Each has its own pin of it, and
// the kernel removes the probe with the last pin.
class LibraryProbes {
 public:
  LibraryProbes(Path pin_directory, std::uint32_t service_id)
      : pin_directory_(std::move(pin_directory)), service_id_(service_id) {}

  // Replaces the probes by those for the code of `build`, or by none if it has neither a TLS
  // listener nor a private key.
  // Creates the service's SecretTable. Returns why no secret is exported, or an empty string.
  [[nodiscard]] std::string follow_build(const ReplicaSpec& build);

 private:
  using CodeFiles = std::map<std::string, std::shared_ptr<const FileDescriptor>>;

  [[nodiscard]] Result<> replace_probes(const CodeFiles& files) const;

  Path pin_directory_;
  std::uint32_t service_id_;
  std::optional<CodeFiles> probed_files_;
  Result<> result_;
};

}  // namespace tocsin
