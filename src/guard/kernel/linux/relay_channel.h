#pragma once

#include <deque>

#include "common/bytes.h"
#include "network_hooks/linux/relay_protocol.h"
#include "platform/event_loop.h"

namespace tocsin {

// Sends a guard's requests to the loader: in order, and together at the end of the event loop's
// iteration. Requests are numbered modulo 2^32.
class RelayChannel {
 public:
  explicit RelayChannel(EventLoop& loop) : send_timer_(loop, [this] { send_messages(); }) {}

  void open(FileDescriptor socket);
  // Unsent requests are lost.
  void close();
  // The loader reports its progress there.
  void set_control(const ServiceControl* control) { control_ = control; }

  // Does nothing while the channel is closed.
  void add_request(RelayRequest request, ByteView packet = {});

  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }
  [[nodiscard]] std::uint32_t get_last_number() const { return last_number_; }
  // The loader has carried out the requests up to this one.
  [[nodiscard]] std::uint32_t get_handled_number() const;
  // For how long the loader has had a request and carried out none.
  [[nodiscard]] Duration get_stall_time() const;

 private:
  void send_messages();

  FileDescriptor socket_;
  const ServiceControl* control_ = nullptr;
  std::deque<Bytes> messages_;
  bool can_extend_last_message_ = false;
  std::uint32_t first_number_ = 0;
  std::uint32_t last_number_ = 0;
  std::uint32_t progress_number_ = 0;  // The handled number at progress_time_.
  TimePoint progress_time_;
  EventLoop::Timer send_timer_;
};

[[nodiscard]] inline bool is_number_reached(std::uint32_t number, std::uint32_t reached_number) {
  return static_cast<std::int32_t>(reached_number - number) >= 0;
}

}  // namespace tocsin
