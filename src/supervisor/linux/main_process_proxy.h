#pragma once

#include <sys/signalfd.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// Splits `tocsin exec` into two processes. The original one, the proxy, is what a service manager
// knows as $MAINPID: it receives the signals, sends the notifications and keeps inherited children.
// Its child is the supervisor, without which no process of the service can live. So $MAINPID can
// end, or be killed, while the service's other processes run on.
// Unless request_exit comes first, the proxy ends when and as the supervisor does.
class MainProcessProxy {
 public:
  // Returns only in the child. All signals must be blocked; signal_descriptor is their signalfd.
  [[nodiscard]] Result<> fork_supervisor(int signal_descriptor);

  // Reads the proxy's messages without blocking.
  void receive_messages();
  // Afterwards take_signal knows every signal that was sent to the proxy before this call.
  void flush_signals();
  [[nodiscard]] std::optional<signalfd_siginfo> take_signal();
  [[nodiscard]] bool has_signal() const { return !signals_.empty(); }
  // Sends on a connected socket with the proxy's credentials, or the caller's without a proxy.
  void send_datagram(int socket, ByteView text, std::vector<int> descriptors);
  // The proxy dies of signal_number, or exits with exit_status if that is 0.
  void request_exit(int exit_status, int signal_number);

  [[nodiscard]] bool is_started() const { return is_started_; }
  [[nodiscard]] bool has_ended() const { return is_started_ && !socket_.is_valid(); }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

 private:
  void send_request(ByteView request, const std::vector<int>& descriptors);

  FileDescriptor socket_;
  bool is_started_ = false;
  int unacknowledged_count_ = 0;
  std::deque<signalfd_siginfo> signals_;
};

}  // namespace tocsin
