#pragma once

#include <string>
#include <vector>

#include "sandbox/linux/replay/replica.h"

namespace tocsin {

// True if a program or library of the build imports dlopen or dlmopen. The files that the C library
// loads by itself are in every replica.
[[nodiscard]] bool can_load_libraries(const ReplicaSpec& spec);

// Collects the paths that a replica looks up in vain. Each may be a library that the live service
// has not loaded yet. A plug-in directory that the replica lists counts too: it has only the loaded
// ones.
class AbsentPathObserver final : public StopHandler {
 public:
  // With includes_mapped_files, it also collects the libraries that the replica maps from a runtime
  // directory.
  AbsentPathObserver(const ReplicaSpec& build, bool includes_mapped_files)
      : build_(build), includes_mapped_files_(includes_mapped_files) {}

  StopAction handle_event(const TaskEvent& event) override;
  // Distinct, in the order of the calls.
  [[nodiscard]] std::vector<std::string> take_paths() { return std::move(paths_); }

 private:
  [[nodiscard]] std::optional<Path> read_absent_path(int task_id) const;

  const ReplicaSpec& build_;
  bool includes_mapped_files_;
  std::vector<std::string> paths_;
};

}  // namespace tocsin
