#pragma once

#include <cstdint>
#include <memory>

#include "platform/files.h"

namespace tocsin {

// Makes a spawned supervisor known to its successors, whatever their names, and even to those of a
// later agent. It uses byte-range locks on an existing directory, so it needs no disk space.
//
// The supervisor holds an even byte until it exits, and its monitor holds the next byte until it is
// destroyed or the agent dies. An even byte without its neighbour therefore belongs to a supervisor
// that is stopping its service.
class InstanceLock {
 public:
  // The result holds no lock if `directory` does not exist or does not support locks.
  [[nodiscard]] static Result<std::unique_ptr<InstanceLock>> acquire(const Path& directory);
  InstanceLock(const InstanceLock&) = delete;
  InstanceLock& operator=(const InstanceLock&) = delete;
  ~InstanceLock();

  // The descriptor for the supervisor to inherit. It may be invalid.
  [[nodiscard]] FileDescriptor take_supervisor_lock() { return std::move(supervisor_lock_); }

 private:
  InstanceLock() = default;

  FileDescriptor supervisor_lock_;
  FileDescriptor monitor_lock_;
};

// Also true if a shortage of descriptors prevents the check.
[[nodiscard]] bool has_stopping_supervisor(const Path& directory);

// The descriptor on which a spawned supervisor finds its lock.
inline constexpr int kInstanceLockDescriptor = 4;

}  // namespace tocsin
