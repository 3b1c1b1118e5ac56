#pragma once

#include "sandbox/windows/replay/replica.h"

namespace tocsin {

// Records the paths that a replica looks up, and that its copy of the build lacks.
class LookupObserver final : public ReplicaExtension {
 public:
  // `replica` must outlive the observer.
  LookupObserver(Debugger& debugger, const Replica& replica);

  void handle_module(const LoadedModule& /*module*/) override {}

  // Returns the paths that the live service would have used. Requires the replica's lock.
  [[nodiscard]] std::vector<std::string> list_absent_paths() const;

 private:
  void record_lookup(DWORD64 CONTEXT::*attributes_register, const StoppedThread& thread);
  [[nodiscard]] Path find_root_directory(HANDLE handle) const;
  void add_path(const Path& path);

  const TargetProcess& process_;
  const Replica& replica_;
  std::vector<Path> paths_;
};

}  // namespace tocsin
