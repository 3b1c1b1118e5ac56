#pragma once

#include <map>
#include <set>
#include <string>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Returns a sandbox's scratch directories to their initial state between replicas. It deletes files
// instead of mounting a new tmpfs, because every unmount takes a kernel-wide lock and waits for an
// RCU grace period.
class ScratchSpace {
 public:
  // Records the initial state. The caller is inside the replica root, and `spec` outlives this.
  explicit ScratchSpace(const ReplicaSpec& spec);

  // Deletes what replicas created and writes the seed data and data files. No replica process may
  // exist. Fails if a replica removed, moved or changed an initial directory; the sandbox must then
  // be discarded.
  [[nodiscard]] Result<> restore_content() const;

 private:
  struct InitialDirectory {
    FileMetadata metadata;
    std::set<std::string> entry_paths;
  };

  void record_directory(const Path& path);
  [[nodiscard]] Result<> restore_directory(const Path& path, const InitialDirectory& initial) const;

  const ReplicaSpec& spec_;
  std::map<std::string, InitialDirectory> directories_;
};

}  // namespace tocsin
