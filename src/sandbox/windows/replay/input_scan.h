#pragma once

#include <map>

#include "common/time.h"
#include "platform/windows/win32.h"

namespace tocsin {

// What a process has yet to take from its sockets.
struct UnreadInput {
  bool has_data = false;
  bool has_connection = false;
  bool has_end = false;  // A socket whose peer has ended its input is still open.
};

// Polls the sockets of another process. A service that polls them between timed waits, or lacks CPU
// time, looks idle before it has read its input.
class InputScanner {
 public:
  // Omits what a socket has held for longer than a service's polling interval can be.
  [[nodiscard]] UnreadInput scan_sockets(HANDLE process);
  // Call it for each new input.
  void restart_timeouts();

 private:
  struct Event {
    TimePoint first_time;
    bool is_ignored = false;
  };

  FileDescriptor driver_;
  std::map<std::pair<std::uintptr_t, ULONG>, Event> events_;  // By handle and AFD event.
};

}  // namespace tocsin
