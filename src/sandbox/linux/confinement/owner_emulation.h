#pragma once

#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// A sandbox has one real user, and some daemons refuse to start unless their files have the right
// owners. This makes the stat calls of a start report the host's owners, and those that chown has
// set. The result grants nothing.
class OwnerEmulation {
 public:
  explicit OwnerEmulation(const ReplicaSpec& spec) : owners_by_path_(spec.emulated_owners) {}

  // Call at each Syscall stop.
  void observe_syscall_stop(int task_id);

 private:
  void record_owner(const Path& path, FileOwner owner);
  void report_owner(int task_id, const Path& path, std::uint64_t owner_address) const;

  std::map<std::string, FileOwner> owners_by_path_;
};

}  // namespace tocsin
