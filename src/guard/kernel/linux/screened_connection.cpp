#include "guard/kernel/linux/screened_connection.h"

#include <algorithm>

#include "guard/kernel/linux/service_policy.h"
#include "guard/kernel/linux/tls_sessions.h"

namespace tocsin {
namespace {

constexpr Duration kReadPollInterval = std::chrono::milliseconds(1);
// A service that only peeks at its input is not awaited for longer.
constexpr std::uint32_t kMaxReadPollCount = 5000;
constexpr std::int64_t kMaxHandshakeBytes = 64 << 10;  // Of the client.
constexpr Duration kSecretTimeout = std::chrono::seconds(3);
constexpr Duration kCoveragePollInterval = std::chrono::milliseconds(100);

bool can_service_read(const ServiceContext& service) {
  return service.has_backend() || is_service_draining(service);
}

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
  const std::int64_t received_bytes =
      session ? find_stream_offset(*session, adopted_socket_.receive_next)
              : adopted_socket_.receive_next - initial_sequence;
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
    history.push_back({event.type, event.bytes.substr(0, length), event.time, event.offset});
    history_end = event.offset + length;
  }
  if (history_end < received_bytes) history.push_back({SessionEvent::Type::Gap});
  if (tls_) {
    history = tls_->decrypt_history(history, session ? session->first_reply : "", received_bytes);
  } else {
    follow_tls_upgrade(history, received_bytes);
  }
  record_events(history, inspector_);
  forwarded_frame_count_ = inspector_.get_session().record.get_view().total_frame_count;
  if (inspector_.get_session().has_capture_gap) ++service_.counters.capture_gap_count;
}

void ScreenedConnection::follow_tls_upgrade(std::vector<SessionEvent>& history,
                                            std::int64_t received_bytes) {
  TlsSecrets& secrets = relay_.get_tls_secrets();
  const std::optional<TlsUpgrade> upgrade =
      secrets.has_table() ? find_tls_upgrade(history, secrets) : std::nullopt;
  if (!upgrade) return;
  const std::span tls_events = std::span(history).subspan(upgrade->hello_index);
  const std::int64_t start_offset = tls_events.front().offset;
  // Before TLS 1.3, the secret comes after the client's next flight.
  has_server_hello_ = !upgrade->is_confirmed && received_bytes - start_offset < kMaxHandshakeBytes;
  if (!upgrade->is_confirmed) return;
  std::vector<SessionEvent> plain_events =
      tls_.emplace(secrets, inspector_, service_.counters, start_offset)
          .decrypt_history(tls_events, {}, received_bytes);
  history.resize(upgrade->kept_event_count);
  std::ranges::move(plain_events, std::back_inserter(history));
}

bool ScreenedConnection::matches_socket(const ConnectionState& socket) const {
  if (may_have_started_tls()) return false;
  // With a SYN cookie, the socket appears only when the first packet has been accepted.
  if (socket.kind == kNoConnection)
    return adopted_socket_.kind == kNoConnection && has_held_packet();
  return socket.initial_sequence == adopted_socket_.initial_sequence &&
         stream_.matches_socket(socket.receive_next);
}

ReplyDrain::Expectation ScreenedConnection::get_reply_expectation() const {
  using Expectation = ReplyDrain::Expectation;
  const LoggedSession& session = inspector_.get_session();
  if (!awaits_reply()) return Expectation::None;
  if (service_.screening.expects_reply(session)) return Expectation::CertainReply;
  // A line may be only a part of a request.
  return session.ends_request && get_listener().framing != Framing::Line
             ? Expectation::Reply
             : Expectation::PossibleReply;
}

bool ScreenedConnection::check_urgent_pointer(QueuedPacket& packet, const ConnectionState& socket) {
  using UrgentAction = ScreenedStream::UrgentAction;
  if (packet.is_urgent() && socket.kind != kFullConnection) return false;
  const PacketHeader& header = packet.get_header();
  const UrgentAction action = stream_.add_urgent_pointer(
      header.sequence, header.payload_length,
      socket.has_inline_urgent_data != 0 ? std::nullopt : packet.get_urgent_sequence(),
      socket.read_next);
  if (action != UrgentAction::ClearPointer) return action == UrgentAction::Keep;
  if (packet.is_replaceable()) {
    packet.clear_urgent_pointer();
    return true;
  }
  if (!may_pass_unscreened()) return false;
  ++service_.counters.unscreened_frame_count;
  return true;
}

void ScreenedConnection::add_packet(QueuedPacket packet, const ConnectionState& socket) {
  if (has_conflict_) return;
  const PacketHeader& header = packet.get_header();
  if ((header.tcp_flags & kTcpReset) != 0) {
    if (!has_held_packet()) return packet.accept();
    held_packets_.emplace(held_packets_.rbegin()->first, std::move(packet));
    return;
  }
  if (!check_urgent_pointer(packet, socket)) return;
  record_packet(packet);
  const auto [action, release_offset] = stream_.add_segment(
      header.sequence, packet.get_payload().value(), (header.tcp_flags & kTcpFin) != 0);
  if (action == ScreenedStream::Action::Pass) packet.accept();
  // A retransmission stays behind the earlier packets, which TCP would discard after it for their
  // older timestamps.
  if (action == ScreenedStream::Action::Hold) {
    const std::int64_t last_offset = has_held_packet() ? held_packets_.rbegin()->first : 0;
    held_packets_.emplace(std::max(release_offset, last_offset), std::move(packet));
  }
  has_conflict_ = action == ScreenedStream::Action::Conflict;
  // The packets that have arrived together form one batch.
  resume_timer_.start();
}

void ScreenedConnection::repeat_packets() {
  for (auto& [release_offset, packet] : std::exchange(held_packets_, {})) packet.repeat();
}

std::optional<QueuedPacket> ScreenedConnection::take_held_segment() {
  const auto entry = std::ranges::find_if(
      held_packets_, [](const auto& held) { return held.second.get_header().payload_length > 0; });
  if (entry == held_packets_.end()) return std::nullopt;
  return std::move(held_packets_.extract(entry).mapped());
}

void ScreenedConnection::resume_transfer() {
  if (has_conflict_) {
    ++service_.counters.conflict_count;
    return on_outcome_(Outcome::Rejected);
  }
  const bool was_end_approved = stream_.has_ended() && has_inspected_end_ && !has_held_packet();
  report_released_input(has_held_packet() ? &held_packets_.begin()->second : nullptr);
  WaitReason reason = screen_input();
  accept_approved_packets();
  report_released_input(has_held_packet() ? &held_packets_.begin()->second : nullptr);
  if (tls_ && reason == WaitReason::None) reason = handle_tls_obstacle();
  if (inspector_.get_session().has_rejected_input) {
    accept_approved_prefix();
    return on_outcome_(Outcome::Rejected);
  }
  set_wait_reason(reason);
  if (!was_end_approved && stream_.has_ended() && !has_held_packet())
    on_outcome_(Outcome::EndAccepted);
}

ScreenedConnection::WaitReason ScreenedConnection::screen_input() {
  if (inspector_.get_session().has_rejected_input) return WaitReason::None;
  const TimePoint current_time = get_current_time();
  stream_.take_input([this](ByteView input) {
    tls_ ? tls_->add_ciphertext(input) : inspector_.hold_input(input);
  });
  if (tls_) advance_tls_input();
  if (inspector_.get_state() == SessionInspector::State::AwaitsVerdict)
    return WaitReason::Screening;
  if (has_held_packet() && !can_service_read(service_)) return WaitReason::Backend;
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

void ScreenedConnection::send_to_backend(ByteView input) {
  const std::uint64_t frame_count = inspector_.get_session().record.get_view().total_frame_count;
  pending_replies_.add_input(input, frame_count - std::min(frame_count, forwarded_frame_count_));
  forwarded_frame_count_ = frame_count;
  if (tls_) tls_->approve_plaintext(input.size());
  stream_.approve_input(tls_ ? tls_->take_approved_bytes() : input.size());
}

// Only execution filters then stop an exploit.
bool ScreenedConnection::may_pass_unscreened() const {
  return can_service_read(service_) && service_.screening.get_coverage().is_covered &&
         service_.gate.admit_client(service_.settings, inspector_.get_session().client.address(),
                                    get_current_time()) == Admission::Serve;
}

void ScreenedConnection::advance_tls_input() {
  tls_->advance(may_pass_unscreened());
  stream_.approve_input(tls_->take_approved_bytes());
  if (tls_->get_obstacle() != TlsInput::Obstacle::Secret) secret_wait_time_.reset();
}

ScreenedConnection::WaitReason ScreenedConnection::handle_tls_obstacle() {
  if (tls_->get_obstacle() == TlsInput::Obstacle::None || !has_held_packet() ||
      inspector_.get_held_bytes() > 0)
    return WaitReason::None;
  const TimePoint current_time = get_current_time();
  if (tls_->get_obstacle() == TlsInput::Obstacle::Undecryptable) {
    resume_timer_.start(may_pass_unscreened() ? Duration() : kCoveragePollInterval);
    return WaitReason::Backend;
  }
  // The record shares its packet with the end of the handshake, which the service must read first.
  const std::uint32_t sequence = held_packets_.begin()->second.get_header().sequence;
  if (tls_->precedes_awaited_record(sequence - adopted_socket_.initial_sequence)) {
    // After a truncation the client sends the rest again, which delays it by 200 ms or more.
    const bool is_suspect =
        service_.screening.get_policy().get_addresses().classify_address(
            inspector_.get_session().client.address(), current_time) >= AddressClass::Suspect;
    may_pass_unscreened() && !is_suspect && !tls_->is_secret_overdue() ? tls_->pass_unscreened()
                                                                       : accept_approved_prefix();
  }
  if (!secret_wait_time_) secret_wait_time_ = current_time;
  const Duration wait_duration = current_time - *secret_wait_time_;
  if (wait_duration > kSecretTimeout) tls_->abandon_decryption();
  resume_timer_.start(wait_duration / 2);
  return WaitReason::Backend;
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
                             session.client.data()) > stream_.count_trailing_urgent_bytes();
  read_poll_count_ = has_unread_input ? read_poll_count_ + 1 : 0;
  return has_unread_input && read_poll_count_ <= kMaxReadPollCount;
}

void ScreenedConnection::accept_approved_packets() {
  const auto has_approved_packet = [this] {
    return has_held_packet() && stream_.is_approved(held_packets_.begin()->first);
  };
  while (has_approved_packet()) {
    QueuedPacket packet = std::move(held_packets_.extract(held_packets_.begin()).mapped());
    while (packet.was_held() && has_approved_packet() &&
           packet.append_segment(held_packets_.begin()->second))
      held_packets_.erase(held_packets_.begin());
    packet.accept();
  }
}

// The frames before a rejected one may share its packet.
void ScreenedConnection::accept_approved_prefix() {
  for (auto entry = held_packets_.begin(); entry != held_packets_.end(); ++entry) {
    const PacketHeader& header = entry->second.get_header();
    const std::size_t byte_count = stream_.count_passable_bytes(header.sequence);
    if (byte_count > 0 && byte_count <= header.payload_length &&
        (header.tcp_flags & kTcpReset) == 0)
      return held_packets_.extract(entry).mapped().accept_prefix(byte_count);
  }
}

}  // namespace tocsin
