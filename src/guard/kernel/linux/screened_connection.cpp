#include "guard/kernel/linux/screened_connection.h"

#include <algorithm>

namespace tocsin {
namespace {

constexpr Duration kReadPollInterval = std::chrono::milliseconds(1);
// A service that only peeks at its input is not awaited for longer.
constexpr std::uint32_t kMaxReadPollCount = 5000;

}  // namespace

ScreenedConnection::ScreenedConnection(ServiceContext& service, RelayClient& relay,
                                       std::size_t listener_index, const FlowLocation& location,
                                       const ConnectionState& socket,
                                       std::function<void(Outcome)> on_outcome)
    : PacketSession(service, relay, listener_index, location),
      adopted_socket_(socket),
      stream_(socket.receive_next),
      on_outcome_(std::move(on_outcome)) {}

void ScreenedConnection::add_history(const CapturedSession* session) {
  const std::uint32_t initial_sequence = adopted_socket_.initial_sequence;
  const std::int64_t received_bytes = adopted_socket_.receive_next - initial_sequence;
  std::vector<SessionEvent> history;
  std::int64_t history_end = 0;
  for (const SessionEvent& event : session ? std::span(session->events) : std::span(history)) {
    if (event.type != SessionEvent::Type::Input) {
      if (event.type == SessionEvent::Type::Reply || history_end < received_bytes)
        history.push_back(event);
      continue;
    }
    const std::int64_t length =
        std::clamp<std::int64_t>(received_bytes - event.offset, 0, std::ssize(event.bytes));
    stream_.add_passed_segment(static_cast<std::uint32_t>(initial_sequence + event.offset + length),
                               ByteView(event.bytes).substr(length));
    if (length == 0) continue;
    history.push_back({event.type, event.bytes.substr(0, length), event.time});
    history_end = event.offset + length;
  }
  if (history_end < received_bytes) history.push_back({SessionEvent::Type::Gap});
  record_events(history, inspector_);
  if (inspector_.get_session().has_capture_gap) ++service_.counters.capture_gap_count;
}

bool ScreenedConnection::matches_socket(const ConnectionState& socket) const {
  // With a SYN cookie, the socket appears only when the first packet has been accepted.
  if (socket.kind == kNoConnection)
    return adopted_socket_.kind == kNoConnection && has_held_packet();
  return socket.initial_sequence == adopted_socket_.initial_sequence &&
         stream_.matches_socket(socket.receive_next);
}

void ScreenedConnection::add_packet(QueuedPacket packet, ByteView payload) {
  if (has_conflict_) return;
  const PacketHeader& header = packet.get_header();
  if ((header.tcp_flags & kTcpReset) != 0) {
    if (!has_held_packet()) return packet.accept();
    held_packets_.emplace(held_packets_.rbegin()->first, std::move(packet));
    return;
  }
  const auto [action, release_offset] =
      stream_.add_segment(header.sequence, payload, (header.tcp_flags & kTcpFin) != 0);
  if (action == ScreenedStream::Action::Pass) packet.accept();
  if (action == ScreenedStream::Action::Hold)
    held_packets_.emplace(release_offset, std::move(packet));
  has_conflict_ = action == ScreenedStream::Action::Conflict;
  // The packets that have arrived together form one batch.
  resume_timer_.start();
}

void ScreenedConnection::repeat_packets() {
  for (auto& [release_offset, packet] : std::exchange(held_packets_, {})) packet.repeat();
}

void ScreenedConnection::resume_transfer() {
  if (has_conflict_) {
    ++service_.counters.conflict_count;
    return on_outcome_(Outcome::Rejected);
  }
  const bool was_end_approved = stream_.has_ended() && has_inspected_end_ && !has_held_packet();
  const WaitReason reason = screen_input();
  accept_approved_packets();
  if (inspector_.get_session().has_rejected_input) return on_outcome_(Outcome::Rejected);
  set_wait_reason(reason);
  if (!was_end_approved && stream_.has_ended() && !has_held_packet())
    on_outcome_(Outcome::EndAccepted);
}

ScreenedConnection::WaitReason ScreenedConnection::screen_input() {
  if (inspector_.get_session().has_rejected_input) return WaitReason::None;
  const TimePoint current_time = get_current_time();
  stream_.take_input([this](ByteView input) { inspector_.hold_input(input); });
  if (inspector_.get_state() == SessionInspector::State::AwaitsVerdict)
    return WaitReason::Screening;
  if (has_held_packet() && !service_.has_backend()) return WaitReason::Backend;
  if (inspector_.has_approved_frame() && must_await_service_read(current_time)) {
    resume_timer_.start(kReadPollInterval);
    return WaitReason::Backend;
  }
  // Held packets are not acknowledged, so the client may be unable to complete a request.
  for (std::size_t held_bytes = SIZE_MAX; inspector_.get_held_bytes() < held_bytes;) {
    held_bytes = inspector_.get_held_bytes();
    stream_.has_ended() ? inspector_.end_input() : inspector_.flush_partial_frame();
    inspector_.release_frames(current_time);
    if (inspector_.get_state() != SessionInspector::State::Idle) return get_inspector_wait_reason();
  }
  // Deferred input has a deadline.
  if (inspector_.get_held_bytes() > 0) resume_timer_.start(service_.settings.partial_frame_timeout);
  return stream_.awaits_end_approval() ? screen_end_of_input(current_time) : WaitReason::None;
}

ScreenedConnection::WaitReason ScreenedConnection::screen_end_of_input(TimePoint current_time) {
  if (inspector_.is_gate_closed(current_time)) return WaitReason::Gate;
  const LoggedSession& session = inspector_.get_session();
  if (!std::exchange(has_inspected_end_, true) && !session.record.empty() &&
      inspector_.is_screening_enforced(current_time) &&
      service_.screening.must_screen_end(session, current_time)) {
    inspector_.hold_end_of_input();
    return WaitReason::Screening;
  }
  stream_.approve_end();
  return WaitReason::None;
}

// The replica has read each batch by itself. Two harmless ones can be an exploit if the service
// reads them together.
bool ScreenedConnection::must_await_service_read(TimePoint current_time) {
  const LoggedSession& session = inspector_.get_session();
  const bool has_unread_input =
      !session.record.empty() &&
      (!session.is_answered || service_.screening.must_screen_end(session, current_time)) &&
      count_unread_tcp_bytes(relay_.get_diagnostics_socket(location_),
                             get_service_endpoint(location_.flow).data(),
                             session.client.data()) > 0;
  read_poll_count_ = has_unread_input ? read_poll_count_ + 1 : 0;
  return has_unread_input && read_poll_count_ <= kMaxReadPollCount;
}

void ScreenedConnection::accept_approved_packets() {
  while (has_held_packet() && stream_.is_approved(held_packets_.begin()->first))
    held_packets_.extract(held_packets_.begin()).mapped().accept();
}

}  // namespace tocsin
