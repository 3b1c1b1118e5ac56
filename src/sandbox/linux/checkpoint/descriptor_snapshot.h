#pragma once

#include <ctime>
#include <map>
#include <optional>
#include <vector>

#include "platform/linux/process/ptrace.h"

namespace tocsin {

// The descriptors that one stopped process has before any input. It holds duplicates of some, so it
// must not outlive the process.
class DescriptorSnapshot {
 public:
  // Returns std::nullopt if a descriptor has queued data or an event that a run would consume for
  // good.
  [[nodiscard]] static std::optional<DescriptorSnapshot> create(int process_id);

  [[nodiscard]] bool contains(int descriptor) const { return entries_.contains(descriptor); }
  // Whether restore_files undoes or detects this transfer on one of the descriptors.
  [[nodiscard]] bool record_transfer(const SystemCall& call);

  // Likewise for an epoll_ctl call on an entry that is older than the run, or a timerfd_settime.
  [[nodiscard]] bool record_control_call(const SystemCall& call);
  [[nodiscard]] bool is_closed_socket(int descriptor) const;

  // Returns the calls that close the descriptors which the process has opened since.
  [[nodiscard]] std::vector<SystemCall> plan_closing() const;
  // Truncates logs, sets timers back, and discards waiting connections and edge-triggered events.
  // Fails if other data is still queued, or if an epoll instance has other entries.
  [[nodiscard]] bool restore_files();

 private:
  enum class Kind : std::uint8_t {
    Other,
    Device,         // /dev/null, /dev/zero or a random device.
    Log,            // A file that can only be appended to.
    LockPipe,       // A pipe that holds one byte while its lock is free, as in libuv.
    ClosedSocket,   // One end of a pair whose other end is closed. The JVM copies it over sockets.
    Timer,          // A timerfd.
    Queue,          // A pipe, Unix socket or eventfd, which is empty between runs.
    Epoll,          // Also empty.
    NetworkSocket,  // Also empty, and unable to carry a descriptor.
  };

  struct Entry {
    Kind kind = Kind::Other;
    FileDescriptor duplicate;
    std::uint64_t log_size = 0;
    std::uint64_t log_offset = 0;
    bool is_written = false;
    Bytes epoll_entries{};
    itimerspec timer{};
  };

  explicit DescriptorSnapshot(int process_id) : process_id_(process_id) {}
  [[nodiscard]] bool add_descriptor(int descriptor);

  [[nodiscard]] static bool restore_file(Entry& entry);

  int process_id_;
  std::map<int, Entry> entries_;
};

// Empties the listen queues of stopped processes.
void discard_waiting_connections(const std::vector<int>& process_ids);

}  // namespace tocsin
