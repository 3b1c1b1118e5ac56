#pragma once

#include <functional>

#include "guard/proxy/stream_socket.h"
#include "screening/screening.pb.h"

namespace tocsin {

// The guard's end of the channel to one tocsin-screener. The requests of one iteration of the event
// loop are sent together. The screener is untrusted: an invalid message closes the channel.
class ScreenerChannel {
 public:
  struct Handlers {
    std::function<void(const screening_wire::ResultBatch&)> on_results;
    std::function<void()> on_close;  // It may destroy the channel.
  };

  ScreenerChannel(EventLoop& loop, Handlers handlers);

  [[nodiscard]] Result<> open(FileDescriptor socket) { return socket_.open(std::move(socket)); }
  // The caller fills in the request. One that is not urgent waits briefly for one that is.
  [[nodiscard]] screening_wire::Request& add_request(bool is_urgent);

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] std::size_t get_unsent_bytes() const { return socket_.get_unsent_bytes(); }

 private:
  void send_batch();
  void transfer_messages();
  [[nodiscard]] bool deliver_results();

  Handlers handlers_;
  StreamSocket socket_;
  EventLoop::Timer send_timer_;
  screening_wire::RequestBatch batch_;
  bool is_batch_urgent_ = false;
  screening_wire::ResultBatch results_;
  Bytes input_;
};

}  // namespace tocsin
