#pragma once

#include <functional>

#include "guard/guard.pb.h"
#include "guard/proxy/stream_socket.h"

namespace tocsin {

// The guard's end of the channel to the agent. It never blocks the data path.
class AgentChannel {
 public:
  struct Handlers {
    std::function<void(const guard_wire::Command&)> on_command;
    std::function<void()> on_close;
  };

  AgentChannel(EventLoop& loop, Handlers handlers);

  [[nodiscard]] Result<> open(FileDescriptor socket) { return socket_.open(std::move(socket)); }
  // Does nothing while the channel is closed.
  void send_report(const guard_wire::Report& report);
  // Returns the descriptor of the command that is being handled. Call it once for each command that
  // declares one.
  [[nodiscard]] FileDescriptor take_descriptor();

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  // Reports that nothing waits for are sent only while this holds, which bounds the unsent data.
  [[nodiscard]] bool has_capacity() const {
    return is_open() && socket_.get_unsent_bytes() < kMaxOptionalBytes;
  }

 private:
  static constexpr std::size_t kMaxOptionalBytes = std::size_t{1} << 20;

  void transfer_messages();
  [[nodiscard]] bool receive_input();
  [[nodiscard]] Result<> deliver_commands();

  Handlers handlers_;
  StreamSocket socket_;
  EventLoop::Timer continuation_timer_;
  Bytes input_;
  std::vector<FileDescriptor> descriptors_;
};

}  // namespace tocsin
