#pragma once

#include "sandbox/replica_gap.h"
#include "sandbox/windows/replay/replica.h"

namespace tocsin {

// Records the paths that a replica looks up, and that its copy of the build lacks.
class LookupObserver final : public ReplicaExtension {
 public:
  // What the audit is about. Seed data and libraries are no gap of a proof.
  enum class Subject : std::uint8_t { Start, Refutation, Proof };

  // `replica` must outlive the observer.
  LookupObserver(Debugger& debugger, const Replica& replica, Subject subject);

  void handle_module(const LoadedModule& module) override;

  // Its paths are those that the live service would have used. Requires the replica's lock.
  [[nodiscard]] ReplayAudit get_audit() const;

 private:
  void record_lookup(DWORD64 CONTEXT::*attributes_register, const StoppedThread& thread);
  [[nodiscard]] Path find_root_directory(HANDLE handle) const;
  void add_library_path(const Path& path, const Path& original_path);
  void audit_lookup(const Path& path, const Path& original_path, ACCESS_MASK access);
  void add_unknown_path(const Path& original_path);
  [[nodiscard]] bool has_code_file(const Path& original_directory) const;

  const TargetProcess& process_;
  Breakpoints& breakpoints_;
  const Replica& replica_;
  Subject subject_;
  std::vector<Path> library_paths_;
  ReplayAudit audit_;  // Without library_paths.
};

}  // namespace tocsin
