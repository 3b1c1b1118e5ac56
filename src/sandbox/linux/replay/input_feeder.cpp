#include "sandbox/linux/replay/input_feeder.h"

#include "platform/linux/network/replica_network.h"
#include "platform/linux/process/cpu_affinity.h"

namespace tocsin {

InputFeeder::InputFeeder(const ReplayDescriptors& sockets, const ReplicaSpec& spec, Endpoint server,
                         const ReplayScript& script, bool half_close)
    : sockets_(sockets),
      spec_(spec),
      server_(std::move(server)),
      session_(script.messages),
      has_half_close_step_(half_close && spec.protocol == Protocol::Tcp),
      replies_(std::max<std::size_t>(session_.size(), 1)) {}

Result<> InputFeeder::start_first_step() {
  if (spec_.protocol == Protocol::Tcp) unsent_data_ = spec_.settings.connection_preamble;
  std::ignore = start_next_step();
  if (is_reset_)
    return make_error("the replica refused a connection to endpoint={}", to_string(server_));
  return {};
}

bool InputFeeder::has_next_step() const {
  return !is_reset_ && (sent_message_count_ < session_.size() || has_half_close_step_);
}

bool InputFeeder::start_next_step() {
  if (!has_next_step()) return false;
  is_step_answered_ = false;
  if (sent_message_count_ == session_.size()) {
    has_half_close_step_ = false;
    is_half_close_unsent_ = true;
  } else if (spec_.protocol == Protocol::Tcp) {
    unsent_data_ += session_[sent_message_count_++];
  } else {
    // A datagram that cannot be sent, for example an oversized one, could not reach the live
    // service either. The kernel may defer loopback delivery, but keeps the order of one CPU.
    const CpuPinning pinning({});
    send_available(sockets_.client.get(),
                   spec_.settings.connection_preamble + session_[sent_message_count_++]);
    is_probe_in_flight_ = send_available(sockets_.delivery_probe.get(), "+") == 1;
  }
  send_stream_data();
  return true;
}

bool InputFeeder::send_stream_data() {
  const std::uint64_t previous_bytes = sent_sequence_bytes_;
  if (!unsent_data_.empty()) {
    const auto sent_bytes = send_available(sockets_.client.get(), unsent_data_);
    is_reset_ = !sent_bytes;
    unsent_data_.erase(0, sent_bytes.value_or(Bytes::npos));
    sent_sequence_bytes_ += sent_bytes.value_or(0);
  }
  if (is_half_close_unsent_ && unsent_data_.empty() && send_end_of_stream(sockets_.client.get())) {
    is_half_close_unsent_ = false;
    ++sent_sequence_bytes_;
  }
  return sent_sequence_bytes_ != previous_bytes;
}

bool InputFeeder::transfer_data() {
  const bool has_sent = send_stream_data();
  if (has_reply_stream_ended_) return has_sent;
  const AvailableData reply = receive_available(sockets_.client.get(), spec_.protocol);
  has_reply_stream_ended_ = reply.is_end_of_stream;
  if (reply.data.empty()) return has_sent || reply.is_end_of_stream;
  is_step_answered_ = true;
  const ByteView kept =
      ByteView(reply.data).substr(0, kMaxSessionBytes - std::min(reply_bytes_, kMaxSessionBytes));
  replies_[std::max<std::size_t>(sent_message_count_, 1) - 1] += kept;
  reply_bytes_ += reply.data.size();
  return true;
}

std::optional<InputFeeder::DeliveryState> InputFeeder::read_delivery_state() {
  if (is_probe_in_flight_) {
    if (receive_available(sockets_.delivery_probe.get(), Protocol::Udp).data.empty()) {
      return std::nullopt;
    }
    is_probe_in_flight_ = false;
  }
  const auto server = query_server_socket(sockets_.diagnostics.get(), sockets_.client.get(),
                                          server_, spec_.protocol);
  const bool is_undelivered =
      !unsent_data_.empty() || is_half_close_unsent_ ||
      (server && (server->is_in_handshake || server->received_bytes < sent_sequence_bytes_));
  // Input that the service leaves unread can close the window on the rest for good.
  if (server && server->unread_bytes > 0) return {{InputProgress::Unread, server->unread_bytes}};
  const bool is_reply_undelivered =
      server && (server->unsent_bytes > 0 ||
                 (server->has_unacknowledged_segment && server->sent_bytes > reply_bytes_));
  if (is_undelivered || is_reply_undelivered) return std::nullopt;
  const bool is_answered = is_step_answered_ && has_next_step();
  return {{is_answered ? InputProgress::Answered : InputProgress::Unanswered}};
}

pollfd InputFeeder::get_poll_entry() const {
  const bool has_unsent = !unsent_data_.empty() || is_half_close_unsent_;
  const auto events =
      static_cast<short>((has_reply_stream_ended_ ? 0 : POLLIN) | (has_unsent ? POLLOUT : 0));
  return {events == 0 ? -1 : sockets_.client.get(), events, 0};
}

}  // namespace tocsin
