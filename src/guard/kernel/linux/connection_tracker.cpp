#include "guard/kernel/linux/connection_tracker.h"

#include <algorithm>

namespace tocsin {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// A query shows which input need no longer be kept for comparison with retransmissions.
constexpr std::size_t kMaxUnqueriedBytes = std::size_t{256} << 10;
// Queries also find the connections that have ended without a record. Their interval doubles.
constexpr Duration kMinQueryInterval = milliseconds(10);
constexpr Duration kIdleQueryInterval = seconds(1);
constexpr Duration kMaxQueryInterval = seconds(30);
constexpr Duration kQueryTimeout = seconds(5);
constexpr Duration kReplyGracePeriod = milliseconds(20);
constexpr Duration kResetLingerPeriod = seconds(1);

std::uint64_t generate_request_id() {
  static std::uint64_t last_id = 0;
  return ++last_id;
}

}  // namespace

ConnectionTracker::ConnectionTracker(ServiceContext& service, RelayClient& relay,
                                     std::size_t listener_index, const FlowLocation& location,
                                     Handlers handlers)
    : service_(service),
      relay_(relay),
      listener_index_(listener_index),
      location_(location),
      handlers_(std::move(handlers)),
      timer_(service.resources.loop, [this] { handle_timeout(); }) {}

void ConnectionTracker::add_packet(QueuedPacket packet, ByteView payload) {
  if (phase_ > Phase::Querying) return;
  unqueried_bytes_ += payload.size();
  // If the socket has input that the stream lacks, a hole is none, and the segment is readable.
  if (!connection_ || !has_socket_ || unqueried_bytes_ > kMaxUnqueriedBytes ||
      connection_->get_stream().is_beyond_hole(packet.get_header().sequence))
    query_socket();
  query_interval_ = kIdleQueryInterval;
  if (phase_ == Phase::Following) return connection_->add_packet(std::move(packet), payload);
  waiting_packets_.push_back({std::move(packet), Bytes(payload)});
}

void ConnectionTracker::add_reset(QueuedPacket packet) {
  if (!waiting_packets_.empty()) return waiting_packets_.push_back({std::move(packet)});
  connection_ ? connection_->add_packet(std::move(packet), {}) : packet.accept();
  query_socket();
}

void ConnectionTracker::add_reply(const CapturedRecord& record) {
  if (!connection_) return;
  connection_->add_reply(record);
  connection_->get_stream().acknowledge(record.header.sequence);
  if (connection_->get_stream().count_used_bytes() == 0) unqueried_bytes_ = 0;
}

void ConnectionTracker::query_socket() {
  query_interval_ = kMinQueryInterval;
  if (phase_ != Phase::Following) return;
  phase_ = Phase::Querying;
  relay_.query_connection(location_, request_id_ = generate_request_id());
  timer_.start(kQueryTimeout);
}

void ConnectionTracker::handle_socket_state(std::uint64_t request_id,
                                            const ConnectionState& socket) {
  if (phase_ != Phase::Querying || request_id != request_id_) return;
  phase_ = Phase::Following;
  has_socket_ = socket.kind != kNoConnection;
  unqueried_bytes_ = 0;
  if (connection_ && !connection_->matches_socket(socket)) {
    connection_->repeat_packets();
    connection_.reset();
  }
  if (!connection_) {
    accept_packets_without_input(socket);
    if (waiting_packets_.empty()) return handlers_.on_end();
    adopt_connection(socket);
  }
  ScreenedStream& stream = connection_->get_stream();
  if (has_socket_) stream.acknowledge(socket.receive_next);
  for (auto& [packet, payload] : std::exchange(waiting_packets_, {})) {
    if (has_socket_ || !stream.is_beyond_hole(packet.get_header().sequence))
      connection_->add_packet(std::move(packet), payload);
  }
  if (stream.is_end_acknowledged() && !connection_->awaits_reply()) return handlers_.on_end();
  timer_.start(query_interval_);
}

// These are retransmissions, and the FIN for a socket that the service has closed.
void ConnectionTracker::accept_packets_without_input(const ConnectionState& socket) {
  for (WaitingPacket& entry : std::exchange(waiting_packets_, {})) {
    const PacketHeader& header = entry.packet.get_header();
    const std::uint32_t end =
        header.sequence + header.payload_length + ((header.tcp_flags & kTcpFin) != 0 ? 1 : 0);
    const bool has_input = has_socket_ ? static_cast<std::int32_t>(end - socket.receive_next) > 0
                                       : header.payload_length > 0;
    const bool is_reset = (header.tcp_flags & kTcpReset) != 0;
    (is_reset ? !waiting_packets_.empty() : has_input)
        ? waiting_packets_.push_back(std::move(entry))
        : entry.packet.accept();
  }
}

void ConnectionTracker::adopt_connection(ConnectionState socket) {
  // A SYN cookie is valid only in a packet at the start of the stream.
  if (!has_socket_) {
    socket.receive_next = waiting_packets_.front().packet.get_header().sequence;
    socket.initial_sequence = socket.receive_next;
  }
  connection_ = std::make_unique<ScreenedConnection>(
      service_, relay_, listener_index_, location_, socket,
      [this](ScreenedConnection::Outcome outcome) { handle_outcome(outcome); });
  if (socket.kind != kFullConnection) return;
  std::vector<CapturedSession> sessions = handlers_.read_history(socket);
  std::erase_if(sessions, [&](const CapturedSession& session) {
    return session.initial_sequence != socket.initial_sequence;
  });
  // Of conflicting versions, neither is known to be the service's.
  connection_->add_history(sessions.size() == 1 ? &sessions.front() : nullptr);
}

void ConnectionTracker::handle_outcome(ScreenedConnection::Outcome outcome) {
  if (outcome == ScreenedConnection::Outcome::EndAccepted) return query_socket();
  if (outcome == ScreenedConnection::Outcome::TimedOut) {
    abandon_connection();
    return handlers_.on_end();
  }
  phase_ = Phase::Resetting;
  timer_.start(connection_->awaits_reply() ? kReplyGracePeriod : Duration());
  waiting_packets_.clear();
  connection_.reset();
}

void ConnectionTracker::handle_timeout() {
  if (phase_ == Phase::Reset) return handlers_.on_end();
  if (phase_ == Phase::Resetting) {
    phase_ = Phase::Reset;
    relay_.reset_connection(location_);
    return timer_.start(kResetLingerPeriod);
  }
  if (relay_.get_diagnostics_socket(location_) < 0) return handlers_.on_end();
  const Duration interval = std::min(2 * query_interval_, kMaxQueryInterval);
  phase_ = Phase::Following;
  query_socket();
  query_interval_ = interval;
}

void ConnectionTracker::repeat_packets() {
  if (phase_ == Phase::Resetting) relay_.reset_connection(location_);
  if (connection_) connection_->repeat_packets();
  for (WaitingPacket& entry : std::exchange(waiting_packets_, {})) entry.packet.repeat();
}

void ConnectionTracker::abandon_connection() {
  if (phase_ == Phase::Resetting ||
      (connection_ && connection_->get_stream().has_unapproved_passed_input()))
    relay_.reset_connection(location_);
}

std::size_t ConnectionTracker::count_used_bytes() const {
  return connection_ ? connection_->get_stream().count_used_bytes() : 0;
}

}  // namespace tocsin
