#include "sandbox/linux/replay/replay_connection.h"

#include "platform/linux/network/replica_network.h"
#include "platform/linux/process/cpu_affinity.h"

namespace tocsin {

ReplayConnection::ReplayConnection(const ReplayDescriptors& sockets, int socket, Endpoint server,
                                   const PrivateListener& listener, Bytes preamble,
                                   TlsParameters tls_parameters)
    : sockets_(sockets),
      socket_(socket),
      server_(std::move(server)),
      listener_(listener),
      preamble_(std::move(preamble)),
      tls_parameters_(std::move(tls_parameters)) {}

std::optional<ReplayConnection> ReplayConnection::follow_reply_port() {
  const std::optional<Endpoint> endpoint =
      reply_port_tracker_ ? reply_port_tracker_->get_reply_endpoint() : std::nullopt;
  if (!endpoint || !connect_to_ipv4(socket_, *endpoint)) return std::nullopt;
  has_reply_stream_ended_ = true;
  return ReplayConnection(sockets_, socket_, *endpoint, listener_, "", {});
}

void ReplayConnection::send_message(ByteView message) {
  if (listener_.protocol == Protocol::Udp) {
    // A datagram that cannot be sent, for example an oversized one, could not reach the live
    // service either. The kernel may defer loopback delivery, but keeps the order of one CPU.
    const CpuPinning pinning({});
    if (reply_port_tracker_) {
      reply_port_tracker_->send_message(socket_, Bytes(preamble_).append(message));
    } else {
      send_available(socket_, Bytes(preamble_).append(message));
    }
    is_probe_in_flight_ = send_available(sockets_.delivery_probe.get(), "+") == 1;
    return;
  }
  unsent_data_ += std::exchange(preamble_, {});
  if (listener_.uses_tls) {
    if (!tls_) tls_ = tls::Stream::connect(tls::make_client_request(tls_parameters_, message));
    tls_->write_plaintext(message);
  } else {
    unsent_data_ += message;
  }
  send_stream_data();
}

void ReplayConnection::end_output() {
  if (tls_) tls_->end_output();
  is_half_close_unsent_ = true;
  send_stream_data();
}

void ReplayConnection::send_withheld_flight() {
  unsent_data_ += std::exchange(withheld_flight_, {});
  send_stream_data();
}

bool ReplayConnection::send_stream_data() {
  const std::uint64_t previous_bytes = sent_sequence_bytes_;
  if (tls_ && !has_withheld_flight()) unsent_data_ += tls_->take_ciphertext();
  if (!unsent_data_.empty()) {
    const auto sent_bytes = send_available(socket_, unsent_data_);
    is_reset_ = !sent_bytes;
    unsent_data_.erase(0, sent_bytes.value_or(Bytes::npos));
    sent_sequence_bytes_ += sent_bytes.value_or(0);
  }
  if (is_half_close_unsent_ && unsent_data_.empty() && send_end_of_stream(socket_)) {
    is_half_close_unsent_ = false;
    ++sent_sequence_bytes_;
  }
  return sent_sequence_bytes_ != previous_bytes;
}

bool ReplayConnection::transfer_data(Bytes& reply) {
  AvailableData received;
  if (!has_reply_stream_ended_) {
    received = reply_port_tracker_ ? reply_port_tracker_->receive_replies(socket_)
                                   : receive_available(socket_, listener_.protocol);
  }
  has_reply_stream_ended_ |= received.is_end_of_stream;
  received_bytes_ += received.data.size();
  const bool is_in_handshake = tls_ && !tls_->is_established();
  if (!received.data.empty()) reply += tls_ ? tls_->decrypt(received.data) : received.data;
  if (is_in_handshake) withheld_flight_ += tls_->take_ciphertext();
  return send_stream_data() || !received.data.empty() || received.is_end_of_stream;
}

std::optional<std::uint64_t> ReplayConnection::count_unread_bytes() {
  if (is_probe_in_flight_) {
    if (receive_available(sockets_.delivery_probe.get(), Protocol::Udp).data.empty()) {
      return std::nullopt;
    }
    is_probe_in_flight_ = false;
  }
  const auto server =
      query_server_socket(sockets_.diagnostics.get(), socket_, server_, listener_.protocol);
  // Input that the service leaves unread can close the window on the rest for good.
  if (server && server->unread_bytes > 0) return server->unread_bytes;
  const bool is_undelivered =
      !unsent_data_.empty() || is_half_close_unsent_ ||
      (server && (server->is_in_handshake || server->received_bytes < sent_sequence_bytes_));
  const bool is_reply_undelivered =
      server && (server->unsent_bytes > 0 ||
                 (server->has_unacknowledged_segment && server->sent_bytes > received_bytes_));
  if (is_undelivered || is_reply_undelivered) return std::nullopt;
  return 0;
}

pollfd ReplayConnection::get_poll_entry() const {
  const bool has_unsent = !unsent_data_.empty() || is_half_close_unsent_;
  const auto events =
      static_cast<short>((has_reply_stream_ended_ ? 0 : POLLIN) | (has_unsent ? POLLOUT : 0));
  return {events == 0 ? -1 : socket_, events, 0};
}

}  // namespace tocsin
