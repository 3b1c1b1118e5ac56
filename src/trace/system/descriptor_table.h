#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "sandbox/linux/replay/replica.h"
#include "trace/system/system_call_table.h"

namespace tocsin {

// The device and inode of a file or a pipe. All sockets share the default value.
using FileId = std::pair<std::uint64_t, std::uint64_t>;

// Caches what the descriptors of a replica refer to. A duplicate keeps its file open, so an entry
// must not outlive the service's descriptor.
class DescriptorTable {
 public:
  // Client stands for any socket on the traced session's port, the listener included.
  enum class Peer : std::uint8_t { Client, RandomDevice, Other, Unknown };
  struct Entry {
    Peer peer = Peer::Unknown;
    FileId file_id;
    FileDescriptor
        duplicate;  // Invalid for a lingering socket, whose close could block the tracer.
  };

  DescriptorTable(const Replica& replica, std::size_t listener_index)
      : replica_(replica),
        listener_(list_replica_listeners(replica.get_spec()).at(listener_index)) {}

  [[nodiscard]] Protocol get_client_protocol() const { return listener_.protocol; }
  // The result is valid until the next call.
  [[nodiscard]] const Entry& get_entry(int task_id, std::uint64_t descriptor);
  // Call before and after each system call that the tracee runs.
  void remove_closed_entries(const SystemCall& call);
  // Call when a task ends or replaces its program.
  void clear() { entries_.clear(); }

 private:
  const Replica& replica_;
  PrivateListener listener_;
  std::map<std::pair<int, int>, Entry> entries_;  // By descriptor and process ID.
  Entry unknown_entry_;
};

}  // namespace tocsin
