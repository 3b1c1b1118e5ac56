#pragma once

#include <mutex>
#include <thread>

#include "platform/shared_flag.h"
#include "sandbox/windows/debug/service_hooks.h"

namespace tocsin {

// Keeps the ReceiveQueueTable of one service current, so that the guard releases held datagrams at
// the pace of the service. Its thread exists only once the service has had a UDP socket, and polls
// a socket only while the guard has sent to it. It holds no socket between two polls.
class ReceiveQueueMonitor {
 public:
  // Replaces the sockets. Returns the flag for the guard, which is null if no table is needed or
  // can be created.
  [[nodiscard]] std::shared_ptr<const SharedFlag> watch_sockets(int process_id,
                                                                DatagramPorts ports);

 private:
  void run_thread(const std::stop_token& stop_token);
  // Returns whether an entry had unread bytes.
  bool update_table(const FileDescriptor& driver);

  std::shared_ptr<SharedFlag> flag_;
  std::mutex mutex_;  // For the next two.
  FileDescriptor process_;
  DatagramPorts ports_;
  std::jthread thread_;
};

}  // namespace tocsin
