#pragma once

#include "platform/file_descriptor.h"

namespace tocsin {

// Without Tocsin, the listener of a process that outlives its unit's run makes the next run's bind
// fail. That run gets another private port, so its supervisor waits for this lock instead.
//
// It is a record lock on the directory of the unit's control group, at the offset of the holder's
// process ID. It needs no agent, and the lock of a process outside the unit does not count.
class ListenerLock {
 public:
  ListenerLock();

  void acquire() const;
  void release() const;
  [[nodiscard]] bool has_other_holder() const;

 private:
  FileDescriptor directory_;
};

}  // namespace tocsin
