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
constexpr Duration kRelayPollInterval = milliseconds(1);
constexpr Duration kDrainPollInterval = milliseconds(5);
constexpr Duration kResetLingerPeriod = seconds(1);

std::uint64_t generate_request_id() {
  static std::uint64_t last_id = 0;
  return ++last_id;
}

}  // namespace

ConnectionTracker::ConnectionTracker(ServiceContext& service, RelayClient& relay,
                                     std::size_t listener_index, const FlowLocation& location,
                                     ReplyWaitBudget& reply_wait_budget, Handlers handlers)
    : service_(service),
      relay_(relay),
      listener_index_(listener_index),
      location_(location),
      reply_wait_budget_(reply_wait_budget),
      handlers_(std::move(handlers)),
      timer_(service.resources.loop, [this] { handle_timeout(); }) {}

void ConnectionTracker::add_packet(QueuedPacket packet) {
  if (phase_ > Phase::Querying) return;
  unqueried_bytes_ += packet.get_header().payload_length;
  // If the socket has input that the stream lacks, a hole is none, and the segment is readable.
  // TCP ignores what it has already received, such as the garbage byte of a keepalive probe.
  if (!connection_ || !has_socket() || unqueried_bytes_ > kMaxUnqueriedBytes ||
      packet.is_urgent() || connection_->may_have_started_tls() ||
      connection_->get_stream().is_beyond_hole(packet.get_header().sequence) ||
      connection_->get_stream().may_repeat_received_input(packet.get_header().sequence))
    query_socket();
  query_interval_ = kIdleQueryInterval;
  if (phase_ == Phase::Following) return forward_packet(std::move(packet));
  waiting_packets_.push_back(std::move(packet));
}

void ConnectionTracker::forward_packet(QueuedPacket packet) {
  if (!connection_->get_stream().is_beyond_hole(packet.get_header().sequence) ||
      (has_socket() && (packet.is_reset() || handlers_.has_spare_memory())))
    connection_->add_packet(std::move(packet), socket_);
}

void ConnectionTracker::add_reset(QueuedPacket packet) {
  if (!waiting_packets_.empty()) return waiting_packets_.push_back(std::move(packet));
  connection_ ? connection_->add_packet(std::move(packet), socket_) : packet.accept();
  query_socket();
}

void ConnectionTracker::add_reply(const CapturedRecord& record) {
  if (drain_ && drain_->add_reply(record.data)) reply_wait_budget_.return_token();
  if (!connection_) return;
  connection_->add_reply(record);
  connection_->get_stream().acknowledge(record.header.sequence);
  if (connection_->get_stream().count_used_bytes() == 0) unqueried_bytes_ = 0;
}

void ConnectionTracker::query_socket() {
  query_interval_ = kMinQueryInterval;
  if (phase_ != Phase::Following) return;
  phase_ = Phase::Querying;
  queried_end_ = connection_ ? connection_->get_stream().find_unacknowledged_end() : std::nullopt;
  relay_.query_connection(location_, request_id_ = generate_request_id());
  timer_.start(kQueryTimeout);
}

void ConnectionTracker::release_received_input() {
  if (!connection_ || !connection_->get_stream().find_unacknowledged_end() || has_discarded_input())
    return;
  const Duration interval = query_interval_;
  query_socket();
  query_interval_ = interval;
}

void ConnectionTracker::handle_socket_state(std::uint64_t request_id,
                                            const ConnectionState& socket) {
  if (phase_ != Phase::Querying || request_id != request_id_) return;
  phase_ = Phase::Following;
  socket_ = socket;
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
  if (has_socket()) stream.acknowledge(socket.receive_next);
  for (QueuedPacket& packet : std::exchange(waiting_packets_, {}))
    forward_packet(std::move(packet));
  if (stream.is_end_acknowledged() && !connection_->awaits_reply()) return handlers_.on_end();
  timer_.start(query_interval_);
}

// These are retransmissions, and the FIN for a socket that the service has closed.
void ConnectionTracker::accept_packets_without_input(const ConnectionState& socket) {
  for (QueuedPacket& packet : std::exchange(waiting_packets_, {})) {
    const PacketHeader& header = packet.get_header();
    const std::uint32_t end =
        header.sequence + header.payload_length + ((header.tcp_flags & kTcpFin) != 0 ? 1 : 0);
    const bool has_input = has_socket() ? static_cast<std::int32_t>(end - socket.receive_next) > 0
                                        : header.payload_length > 0;
    const bool is_reset = (header.tcp_flags & kTcpReset) != 0;
    (is_reset ? !waiting_packets_.empty() : has_input || packet.is_urgent())
        ? waiting_packets_.push_back(std::move(packet))
        : packet.accept();
  }
}

void ConnectionTracker::adopt_connection(ConnectionState socket) {
  // A SYN cookie is valid only in a packet at the start of the stream.
  if (!has_socket()) {
    socket.receive_next = waiting_packets_.front().get_header().sequence;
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
  phase_ = Phase::Draining;
  drain_start_time_ = get_current_time();
  start_drain();
  last_verdict_number_ = relay_.get_last_request_number();
  timer_.start();
  if (socket_.kind != kFullConnection) rejected_packet_ = connection_->take_held_segment();
  waiting_packets_.clear();
  connection_.reset();
}

void ConnectionTracker::start_drain() {
  using Expectation = ReplyDrain::Expectation;
  Expectation expectation = connection_->get_reply_expectation();
  std::optional<PendingReplies> pending_replies;
  // In a flood, each waiting connection would take one of the service's workers.
  if (service_.screening.is_flooded(drain_start_time_)) {
    expectation = std::min(expectation, Expectation::PossibleReply);
  } else if (expectation != Expectation::PossibleReply &&
             !connection_->get_pending_replies().empty() &&
             reply_wait_budget_.try_take_tokens(drain_start_time_)) {
    pending_replies = connection_->get_pending_replies();
  }
  drain_.emplace(expectation, pending_replies, drain_start_time_);
}

void ConnectionTracker::continue_reset() {
  const TimePoint current_time = get_current_time();
  if (current_time < drain_start_time_ + service_.settings.hold_timeout && relay_.has_channel()) {
    if (!relay_.has_handled_request(last_verdict_number_)) return timer_.start(kRelayPollInterval);
    const std::optional<SocketStatus> socket = relay_.query_socket(location_);
    const bool is_connected = socket && socket->kind == SocketStatus::Kind::Connection;
    if (drain_ && !drain_->is_finished(is_connected ? *socket : SocketStatus(), current_time))
      return timer_.start(kDrainPollInterval);
  }
  phase_ = Phase::Reset;
  send_reset();
  timer_.start(kResetLingerPeriod);
}

// The kernel ends a handshake silently. The listener then answers a bare acknowledgement with a
// reset, unless that has a SYN cookie and so creates a socket.
void ConnectionTracker::send_reset() {
  relay_.reset_connection(location_);
  if (!rejected_packet_) return;
  std::exchange(rejected_packet_, std::nullopt)->accept_prefix(0);
  relay_.reset_connection(location_);
}

void ConnectionTracker::handle_timeout() {
  if (phase_ == Phase::Reset) return handlers_.on_end();
  if (is_reset_pending()) return continue_reset();
  if (relay_.get_diagnostics_socket(location_) < 0) return handlers_.on_end();
  const Duration interval = std::min(2 * query_interval_, kMaxQueryInterval);
  phase_ = Phase::Following;
  query_socket();
  query_interval_ = interval;
}

void ConnectionTracker::repeat_packets() {
  if (is_reset_pending()) send_reset();
  if (connection_) connection_->repeat_packets();
  for (QueuedPacket& packet : std::exchange(waiting_packets_, {})) packet.repeat();
}

void ConnectionTracker::abandon_connection() {
  if (is_reset_pending() || has_unapproved_passed_input()) send_reset();
}

bool ConnectionTracker::has_held_input() const {
  return phase_ > Phase::Querying || !waiting_packets_.empty() ||
         (connection_ && connection_->has_held_packet());
}

std::size_t ConnectionTracker::count_used_bytes() const {
  return connection_ ? connection_->count_used_bytes() : 0;
}

}  // namespace tocsin
