#pragma once

#include <poll.h>

#include <optional>

#include "platform/linux/network/reply_port_tracker.h"
#include "sandbox/linux/confinement/sandbox_init.h"
#include "tls/stream.h"

namespace tocsin {

// The client's end of one connection or UDP flow to a replica. It never blocks.
class ReplayConnection {
 public:
  // `socket` is connected or connecting to `server`. It and `sockets` must outlive
  // this object. The preamble precedes a stream, or each datagram.
  ReplayConnection(const ReplayDescriptors& sockets, int socket, Endpoint server,
                   const PrivateListener& listener, Bytes preamble, TlsParameters tls_parameters);

  // UDP only, for a socket that is not connected.
  void track_reply_port() { reply_port_tracker_.emplace(server_); }
  // Returns the flow to the port of the tracked reply, which takes over the socket.
  [[nodiscard]] std::optional<ReplayConnection> follow_reply_port();

  void send_message(ByteView message);
  // TCP only: sends FIN after the messages.
  void end_output();
  // A TLS flight that answers the service waits for this call. If it arrived before the service is
  // idle, that would handle the request at another stack depth than in other runs.
  void send_withheld_flight();
  [[nodiscard]] bool has_withheld_flight() const { return !withheld_flight_.empty(); }
  // Continues to send, and appends what the service has sent. Returns true if any data moved.
  bool transfer_data(Bytes& reply);

  // Returns std::nullopt while data is on its way between the two sockets.
  [[nodiscard]] std::optional<std::uint64_t> count_unread_bytes();
  [[nodiscard]] pollfd get_poll_entry() const;
  [[nodiscard]] Protocol get_protocol() const { return listener_.protocol; }
  [[nodiscard]] bool has_certificate_request() const {
    return tls_ && tls_->has_certificate_request();
  }
  [[nodiscard]] bool has_certificate_refusal() const {
    return has_certificate_request() && (has_reply_stream_ended_ || !tls_->get_error().empty());
  }
  [[nodiscard]] bool is_reset() const { return is_reset_; }

 private:
  bool send_stream_data();

  const ReplayDescriptors& sockets_;
  int socket_;
  Endpoint server_;
  PrivateListener listener_;
  Bytes preamble_;
  TlsParameters tls_parameters_;
  std::optional<tls::Stream> tls_;
  std::optional<ReplyPortTracker> reply_port_tracker_;

  Bytes unsent_data_;
  Bytes withheld_flight_;
  std::uint64_t sent_sequence_bytes_ = 0;  // FIN counts as one byte.
  std::uint64_t received_bytes_ = 0;
  bool is_half_close_unsent_ = false;
  bool is_probe_in_flight_ = false;
  bool is_reset_ = false;
  bool has_reply_stream_ended_ = false;
};

}  // namespace tocsin
