#include "guard/proxy/tcp_connection.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kProxyHeaderTimeout = seconds(5);
constexpr Duration kMinRetryDelay = milliseconds(5);
constexpr Duration kMaxRetryDelay = milliseconds(250);
// The longest delay between a stopping service's first close and its listener's.
constexpr Duration kRestartDetectionPeriod = milliseconds(100);
// Limits the runs that one connection without data can end by merely being accepted.
constexpr std::uint8_t kMaxReconnectCount = 8;
constexpr Duration kMinIdleDuration = seconds(1);
// Without a view of the accept queue. Windows refuses what exceeds it, and the guard retries.
constexpr std::size_t kAssumedBacklogCount = 64;
// On the loopback interface, a handshake that takes this long has lost its SYN to a full queue.
constexpr Duration kConnectTimeout = milliseconds(10);
// With SO_REUSEPORT, a query describes one listener, and an existing connection may have another.
constexpr std::size_t kDeferredBacklogSampleCount = 16;
// Input that crashes a service that only peeks at it would otherwise be resent forever.
constexpr std::uint8_t kMaxResendCount = 4;

// After a block, new sessions start in Phase::FirstInput for this long.
constexpr Duration kAttackPeriod = seconds(10);
// A client that is silent for this long may be waiting for a greeting.
constexpr Duration kFirstInputTimeout = milliseconds(50);

// Closing a socket that has unread input resets it, which can destroy replies in transit. So the
// input that follows a proven exploit is read and discarded for this long.
constexpr Duration kLingerTimeout = seconds(5);

// How long the input that precedes a client's reset waits for a service that reads none of it.
constexpr Duration kResetDeliveryTimeout = seconds(5);

// Some services abandon their replies at the end of their input. After a block they receive it only
// once they have been silent this long. HTTP answers every request, so waiting longer is justified.
constexpr Duration kReplyGracePeriod = milliseconds(20);
constexpr Duration kHttpReplyGracePeriod = seconds(1);

// Splicing needs more system calls than copying, so it follows only a read of this length.
constexpr std::size_t kMinSpliceBytes = std::size_t{32} << 10;

// A stalled connection keeps one read in each direction, so reads shrink as connections multiply.
constexpr std::size_t kReadBudgetBytes = std::size_t{64} << 20;
constexpr std::size_t kMinReadBytes = std::size_t{16} << 10;

constexpr Duration kReadPollInterval = milliseconds(1);
constexpr std::uint32_t kMaxReadPollCount = 5000;

// Threads migrate, so the peers' CPUs are read again after this many replies.
constexpr int kCpuSampleReplyCount = 16;

}  // namespace

TcpConnection::TcpConnection(ServiceContext& service, std::size_t listener_index,
                             TcpConnectionGroup& group, const SocketAddress& peer)
    : ClientSession(service, listener_index, peer),
      group_(group),
      connect_entry_(resume_timer_),
      client_(service.resources.loop, [this] { resume_transfer(); }),
      backend_(service.resources.loop, [this] { resume_transfer(); }),
      idle_timer_(service.resources.loop, [this] { run_idle_action(); }),
      phase_(contains_address(service.settings.trusted_proxies, peer.address())
                 ? Phase::ProxyHeader
                 : Phase::Connecting) {}

Result<> TcpConnection::start(FileDescriptor client, std::function<void()> on_finish) {
  on_finish_ = std::move(on_finish);
  TOCSIN_RETURN_IF_ERROR(client_.open(std::move(client)));
  if (phase_ == Phase::ProxyHeader) {
    idle_timer_.start(kProxyHeaderTimeout);
  } else {
    start_client_stream({});
    // The client's first readiness event continues from here.
    if (phase_ == Phase::Connecting) std::ignore = establish_backend();
  }
  return {};
}

void TcpConnection::start_client_stream(ByteView input) {
  if (get_listener().uses_tls) {
    phase_ = Phase::Handshake;
    client_.start_tls(tls::Stream::accept(service_.tls_context, /*defers_protocol=*/true),
                      service_.resources.workers, input);
    idle_timer_.start(kHandshakeTimeout);
  } else {
    phase_ = choose_first_phase();
    if (!input.empty()) inspector_.hold_input(input);
  }
}

bool TcpConnection::accept_client_stream() {
  if (phase_ == Phase::ProxyHeader && !read_proxy_header()) {
    ++service_.counters.denied_count;
    abort_session();
    return false;
  }
  if (phase_ == Phase::FailedHandshake) {
    if (close_unused_backend()) on_finish_();
    return false;
  }
  if (phase_ != Phase::Handshake) return phase_ != Phase::ProxyHeader;
  if (const tls::ProtocolOffer* offer = client_.get_pending_offer();
      offer != nullptr && !client_.is_broken()) {
    continue_negotiation(*offer);
    return false;
  }
  if (is_closing_unused_backend_) {
    if (!close_unused_backend()) return false;
    is_closing_unused_backend_ = false;
    resume_timer_.cancel();  // establish_backend would treat it as a retry delay.
  }
  client_.flush();
  client_.continue_handshake(get_buffer());
  if (!client_.is_in_handshake() && client_.get_tls()->is_established()) {
    inspector_.get_session().tls = client_.get_tls()->get_parameters();
    backend_.release_finished();
    phase_ = backend_.is_open() ? Phase::Relaying : choose_first_phase();
    return true;
  }
  if (!client_.is_in_handshake()) {
    ++service_.counters.tls_failure_count;
    client_.end_output(false);  // A reset could destroy the TLS alert.
    phase_ = Phase::FailedHandshake;
    if (close_unused_backend()) on_finish_();
  } else if (client_.is_readable()) {
    resume_timer_.start();
  }
  return false;
}

TcpConnection::Phase TcpConnection::choose_first_phase() const {
  const bool is_under_attack = get_current_time() < service_.last_block_time + kAttackPeriod;
  return is_under_attack && !group_.greets_clients ? Phase::FirstInput : Phase::Connecting;
}

// Forwards nothing: the phase ends before the inspector could release a frame.
TcpConnection::WaitReason TcpConnection::inspect_first_input() {
  if (inspector_.get_state() != SessionInspector::State::Idle &&
      get_inspector_wait_reason() != WaitReason::Gate) {
    return get_inspector_wait_reason();
  }
  // Screening needs the session's socket_index.
  if (service_.backend) std::ignore = update_backend_address();
  if (inspector_.needs_input()) inspector_.hold_input(client_.receive(get_buffer()));
  if (client_.has_input_ended()) inspector_.end_input();
  const TimePoint current_time = get_current_time();
  if (inspector_.has_approved_frame() || !must_screen_input(current_time) ||
      (client_.has_input_ended() && inspector_.get_held_bytes() == 0)) {
    phase_ = Phase::Connecting;
    return WaitReason::None;
  }
  inspector_.release_frames(current_time);
  if (client_.is_readable() && inspector_.needs_input()) resume_timer_.start();
  return get_inspector_wait_reason();
}

void TcpConnection::resume_transfer() {
  if (!accept_client_stream()) return;
  if (client_.is_readable()) keepalive_.record_client_input();
  // establish_backend starts it again if the connection is still pending.
  if (phase_ == Phase::Connecting && backend_.is_open()) resume_timer_.cancel();

  relay_output();
  WaitReason reason = phase_ == Phase::FirstInput ? inspect_first_input() : WaitReason::None;
  if (phase_ == Phase::Connecting) reason = establish_backend();
  if (restart_deadline_) {
    reason = WaitReason::Backend;
  } else if (phase_ == Phase::Relaying && !is_discarding_input()) {
    reason = relay_input();
  }
  if (is_discarding_input()) {
    discard_input();
  } else if (get_inspector_wait_reason() == WaitReason::Screening) {
    reason = WaitReason::Screening;
  }

  if (client_.is_input_truncated() && is_input_complete()) return forward_reset(backend_);
  if (is_output_complete() && !must_defer_end_of_output(reason) && !relay_end_of_output())
    return forward_reset(client_);
  if (is_input_complete() && !is_terminated() && !restart_deadline_ &&
      !backend_.has_output_ended()) {
    reason = relay_end_of_input();
  }
  const bool is_service_done =
      is_input_complete() && (backend_.has_output_ended() || is_terminated());
  if (is_service_done && client_.has_output_ended() && client_.is_flushed()) return on_finish_();
  if (client_.is_broken() && is_input_complete() && reason == WaitReason::None)
    return forward_reset(backend_);

  set_wait_reason(reason);
  update_idle_timer(reason != WaitReason::None);
}

void TcpConnection::abort_session() {
  client_.abort();
  backend_.abort();
  on_finish_();
}

bool TcpConnection::relay_end_of_output() {
  const bool is_blocked = is_terminated() && !is_shed_;
  if (backend_.is_input_truncated() || (!is_blocked && (is_terminated() || has_delayed_input_)))
    return false;
  client_.end_output((is_blocked && !backend_.is_open()) || backend_.has_received_close_notify());
  // The service may have ended its output, and then refused further input.
  return !backend_.is_broken() || is_blocked || is_input_complete();
}

// The end of the output can be an acknowledgement. If input was waiting in the guard then, the end
// is passed on only if the service still accepts that input; otherwise has_delayed_input_ stays
// set.
bool TcpConnection::must_defer_end_of_output(WaitReason reason) {
  if (client_.has_output_ended()) return false;
  const bool has_waiting_input =
      reason != WaitReason::None && (inspector_.get_held_bytes() > 0 || client_.is_readable());
  has_delayed_input_ |= has_waiting_input;
  if (!has_delayed_input_ || is_discarding_input()) return false;
  if (has_waiting_input) return true;
  has_delayed_input_ = !backend_.is_acknowledged();
  if (has_delayed_input_) resume_timer_.start_if_idle(increase_retry_delay());
  return has_delayed_input_;
}

// A reset discards the send queue, and no event reports that the queue is empty, so it is polled.
void TcpConnection::forward_reset(const StreamSocket& receiver) {
  if (receiver.is_broken() || receiver.is_acknowledged()) return abort_session();
  set_wait_reason(WaitReason::None);
  const std::size_t byte_count = count_unacknowledged_bytes(receiver.get_descriptor());
  if (std::exchange(unacknowledged_bytes_, byte_count) != byte_count) {
    retry_delay_ = {};
    idle_action_ = IdleAction::Close;
    idle_timer_.start(&receiver == &client_ ? service_.settings.half_close_timeout
                                            : kResetDeliveryTimeout);
  }
  resume_timer_.start_if_idle(increase_retry_delay());
}

Result<> TcpConnection::read_proxy_header() {
  proxy_header_ += client_.receive(get_buffer());
  TOCSIN_ASSIGN_OR_RETURN(header, parse_proxy_header(proxy_header_));
  if (!header) {
    if (client_.has_input_ended()) return make_error("the PROXY header is truncated");
    return {};
  }
  SocketAddress& client = inspector_.get_session().client;
  if (header->addresses) {
    client = header->addresses->client;
    proxied_server_ = header->addresses->server;
  }
  if (!service_.is_client_allowed(client.address())) {
    return make_error("client={} is not allowed", client.address().to_string());
  }
  start_client_stream(ByteView(proxy_header_).substr(header->size));
  // An unchanged header keeps its TLV fields and its checksum.
  const bool is_passed_on = header->addresses && is_version_2_header(proxy_header_) &&
                            service_.settings.client_address == ClientAddressMode::ProxyV2;
  proxy_header_.substr(0, is_passed_on ? header->size : 0).swap(proxy_header_);
  return {};
}

bool TcpConnection::update_backend_address() {
  const std::optional<SocketAddress> address =
      service_.routes.empty()
          ? get_backend_address()
          : select_backend_address(get_local_address(client_.get_descriptor()).address());
  if (address) {
    backend_address_ = *address;
  } else {
    connect_entry_.leave_queue();
  }
  return address.has_value();
}

TcpConnection::WaitReason TcpConnection::establish_backend() {
  if (!backend_.is_open()) {
    const bool is_gate_closed = inspector_.is_gate_closed(get_current_time());
    if (is_gate_closed || !service_.has_backend()) {
      connect_entry_.leave_queue();
      return is_gate_closed ? WaitReason::Gate : WaitReason::Backend;
    }
    if (resume_timer_.is_pending()) return WaitReason::Backend;
    if (!update_backend_address() || !reserve_backlog_slot()) return WaitReason::Backend;
    std::ignore = take_backend_change();
    const Result<> result =
        start_connect(Protocol::Tcp, backend_address_).and_then([this](FileDescriptor descriptor) {
          enable_reset_on_close(descriptor.get());
          return backend_.open(std::move(descriptor));
        });
    connect_time_ = get_current_time();
    result ? resume_timer_.start(kConnectTimeout) : schedule_reconnect();
  } else if (!backend_.is_writable()) {
    check_connect_progress();
  } else {
    // Connecting to an unused port in the ephemeral range can connect a socket to itself.
    if (get_local_address(backend_.get_descriptor()) == backend_address_) {
      schedule_reconnect();
      return WaitReason::Backend;
    }
    const bool has_preamble = sends_proxy_header(service_.settings) || client_.get_tls() != nullptr;
    if (has_preamble && !reserve_deferred_backlog_slot()) return WaitReason::Backend;
    phase_ = Phase::Relaying;
    connect_time_ = get_current_time();
    set_dispatch_groups(0, 0);
    keepalive_.start_mirroring(backend_address_);
    if (sends_proxy_header(service_.settings)) send_proxy_header();
    if (client_.get_tls() != nullptr)
      backend_.start_tls(start_backend_handshake(), service_.resources.workers);
    return WaitReason::None;
  }
  return WaitReason::Backend;
}

void TcpConnection::send_proxy_header() {
  if (!proxy_header_.empty()) return backend_.send(proxy_header_);
  const SocketAddress server =
      proxied_server_.value_or(get_local_address(client_.get_descriptor()));
  backend_.send(encode_proxy_header(service_.settings.client_address,
                                    {inspector_.get_session().client, server}));
}

// The kernel completes the guard's side of a connection that overflows the accept queue, and then
// retransmits with an exponential back-off.
bool TcpConnection::reserve_backlog_slot() {
  connect_entry_.select_queue(group_.connect_queues[backend_address_]);
  if (std::exchange(group_.backlog_address, backend_address_) != backend_address_)
    group_.free_backlog_count = 0;
  if (std::exchange(group_.backend_generation, service_.backend_generation) !=
      service_.backend_generation)
    group_.free_backlog_count = 0;
  if (group_.free_backlog_count == 0 && !connect_entry_.has_predecessor()) {
    const bool is_observable = service_.diagnostics_socket.is_valid();
    group_.free_backlog_count =
        count_free_backlog_slots(service_.diagnostics_socket.get(), backend_address_.data(),
                                 ++group_.backlog_query_count)
            .value_or(is_observable ? 1 : kAssumedBacklogCount);
  }
  if (group_.free_backlog_count == 0 || connect_entry_.has_predecessor()) {
    connect_entry_.wait_in_queue();
    return false;
  }
  --group_.free_backlog_count;
  connect_entry_.leave_queue();
  return true;
}

// With TCP_DEFER_ACCEPT a connection enters the accept queue with its first data. Input that the
// guard has delayed would arrive there at once.
bool TcpConnection::reserve_deferred_backlog_slot() {
  const int diagnostics = service_.diagnostics_socket.get();
  if (backend_.get_output_bytes() > 0 ||
      get_current_time() < inspector_.get_session().start_time + kReleasePollInterval ||
      !is_tcp_handshake_pending(diagnostics, backend_address_.data(),
                                get_local_address(backend_.get_descriptor()).data())) {
    connect_entry_.leave_queue();
    return true;
  }
  connect_entry_.join_at_front();
  // A stalled listener delays the connections of the others only for kMaxRetryDelay.
  const bool is_overdue = get_current_time() > connect_time_ + kMaxRetryDelay;
  bool has_room = !connect_entry_.has_predecessor();
  for (std::size_t count = is_overdue ? 1 : kDeferredBacklogSampleCount; has_room && count > 0;
       --count) {
    has_room = count_free_backlog_slots(diagnostics, backend_address_.data(),
                                        ++group_.backlog_query_count) != 0;
  }
  group_.free_backlog_count = 0;
  has_room ? connect_entry_.leave_queue() : connect_entry_.wait_in_queue();
  return has_room;
}

// With SO_REUSEPORT the source port selects the listener, whose queue may be full. The kernel would
// repeat the SYN to the same one, after an exponential back-off.
void TcpConnection::check_connect_progress() {
  if (const Duration delay = connect_time_ + kConnectTimeout - get_current_time();
      delay > Duration())
    return resume_timer_.start(delay);
  if (!is_tcp_handshake_pending(service_.diagnostics_socket.get(),
                                get_local_address(backend_.get_descriptor()).data(),
                                backend_address_.data()))
    return;
  backend_.abort();
  group_.free_backlog_count = 0;
  connect_entry_.join_at_front();
  connect_entry_.wait_in_queue();
}

void TcpConnection::schedule_reconnect() {
  connect_entry_.leave_queue();
  backend_.abort();
  restart_deadline_.reset();
  has_handled_backend_end_ = has_delayed_input_ = false;
  phase_ = Phase::Connecting;
  ++service_.counters.connect_failure_count;
  resume_timer_.start(increase_retry_delay());
}

Duration TcpConnection::increase_retry_delay() {
  return retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
}

// The supervisor keeps the connections of a run that has ended, and signals each with the end of
// its output or with urgent data. The kernel then shows how much of the input was read.
void TcpConnection::handle_backend_end() {
  if (has_handled_backend_end_) return;
  const auto read_bytes =
      backend_.is_broken()
          ? std::nullopt
          : count_orphan_read_bytes(service_.diagnostics_socket.get(), backend_address_.data(),
                                    get_local_address(backend_.get_descriptor()).data());
  if (!read_bytes) {
    if (!backend_.has_input_ended()) return;
    has_handled_backend_end_ = has_exchanged_data_ || is_terminated();
    if (!has_handled_backend_end_) handle_unused_backend_end();
    return;
  }
  if (has_exchanged_data_) {
    if (*read_bytes > input_offset_ || has_relayed_output_ || resend_count_ == kMaxResendCount ||
        !inspector_.can_rewind_input()) {
      has_handled_backend_end_ = true;
      return backend_.break_connection(*read_bytes < backend_.get_output_bytes() ||
                                       inspector_.get_held_bytes() > 0 || client_.is_readable());
    }
    ++resend_count_;
    inspector_.rewind_input(get_current_time());
  }
  has_exchanged_data_ = has_inspected_end_ = false;
  schedule_reconnect();
}

// A service that closes an unused connection may be stopping, or may have finished with the client.
void TcpConnection::handle_unused_backend_end() {
  const bool has_failed_to_resume =
      backend_.get_tls() != nullptr && backend_.get_tls()->has_failed_to_resume();
  const bool has_lost_listener =
      service_.diagnostics_socket.is_valid() &&
      !count_free_backlog_slots(service_.diagnostics_socket.get(), backend_address_.data());
  const bool is_unaccepted =
      backend_.get_read_error() == SocketError::Failed || has_failed_to_resume;
  // The end of the client's stream is input too, and the service may have acted on it.
  const bool is_restart = !backend_.has_output_ended() && reconnect_count_ < kMaxReconnectCount &&
                          (has_lost_listener || take_backend_change());
  if (is_unaccepted || is_restart) {
    // A connection that has been idle for a while cannot have caused the restart.
    if (!is_unaccepted && get_current_time() < connect_time_ + kMinIdleDuration) ++reconnect_count_;
    has_inspected_end_ = false;
    return schedule_reconnect();
  }
  const TimePoint current_time = get_current_time();
  if (!restart_deadline_) restart_deadline_ = current_time + kRestartDetectionPeriod;
  if (current_time < *restart_deadline_)
    return resume_timer_.start(*restart_deadline_ - current_time);
  restart_deadline_.reset();
  has_handled_backend_end_ = true;
  has_delayed_input_ |= inspector_.get_held_bytes() > 0 || client_.is_readable();
}

void TcpConnection::relay_output() {
  client_.flush();
  if (!client_.is_flushed() ||
      !(backend_.is_readable() || backend_.has_urgent_byte() || restart_deadline_))
    return;
  if (const std::size_t length = transfer_output(); length > 0) {
    if (++reply_count_ % kCpuSampleReplyCount == 0) {
      set_dispatch_groups(get_incoming_cpu(client_.get_descriptor()),
                          get_incoming_cpu(backend_.get_descriptor()));
    }
    if (!std::exchange(has_relayed_output_, true)) group_.greets_clients = !has_exchanged_data_;
    is_output_bulk_ = length >= kMinSpliceBytes;
    inspector_.get_session().is_answered = true;
    service_.counters.output_bytes += length;
    has_exchanged_data_ = true;
    record_transfer();
    // A download outlasts a hold of nothing but the end of its request.
    if (client_.has_input_ended() && inspector_.get_held_bytes() == 0) record_progress();
  }
  if (backend_.has_input_ended() || (backend_.has_urgent_data() && !backend_.is_readable()))
    handle_backend_end();
  if (backend_.has_urgent_byte() && client_.is_flushed() && backend_.forward_urgent_byte(client_))
    has_exchanged_data_ = has_relayed_output_ = true;
  if (backend_.is_readable() && client_.is_flushed()) resume_timer_.start();
}

// Waking a thread on an idle CPU is a third of the cost of a short send. An event on one socket
// leads to a send on the other, so events are grouped by its receiver, which then wakes only once.
void TcpConnection::set_dispatch_groups(int client_cpu, int service_cpu) {
  client_.set_dispatch_group(static_cast<std::uint8_t>(2 * service_cpu));
  backend_.set_dispatch_group(static_cast<std::uint8_t>(2 * client_cpu + 1));
}

std::size_t TcpConnection::transfer_output() {
  // The log needs the start of each reply.
  if (is_output_bulk_ && inspector_.get_session().is_answered && client_.get_tls() == nullptr) {
    const auto [length, unsent, is_source_reset] = service_.resources.splice_pipe.move_data(
        backend_.get_descriptor(), client_.get_descriptor(), get_buffer());
    if (is_source_reset) backend_.record_reset();
    client_.send(unsent);
    if (length > 0) return length;
  }
  const ByteView output = backend_.receive(get_buffer());
  client_.send(output);
  if (!output.empty()) inspector_.add_output(output);
  return output.size();
}

TcpConnection::WaitReason TcpConnection::relay_input() {
  backend_.flush();
  if (!backend_.is_flushed()) return WaitReason::None;
  if (inspector_.has_approved_frame() && must_await_service_read()) {
    resume_timer_.start(kReadPollInterval);
    return WaitReason::Backend;
  }
  if (has_exchanged_data_ || !may_send_input()) {
    connect_entry_.leave_queue();
  } else if (!reserve_deferred_backlog_slot()) {
    return WaitReason::Backend;
  }
  if (inspector_.get_held_frame_count() > 0) inspector_.release_frames(get_current_time());

  const auto can_read = [this] {
    return client_.is_readable() && backend_.is_flushed() &&
           inspector_.get_state() == SessionInspector::State::Idle;
  };
  if (can_read()) {
    // Input waits in the kernel while the gate is closed. add_input checks the gate again, because
    // the process can be paused between this check and the read.
    if (inspector_.is_gate_closed(get_current_time()) && !client_.has_peer_closed())
      return WaitReason::Gate;
    const ByteView input = client_.receive(get_buffer());
    inspector_.add_input(input, get_current_time());
    record_transfer();
    if (can_read()) resume_timer_.start();
  }
  if (client_.has_input_ended() && inspector_.get_held_bytes() > 0) {
    inspector_.end_input();
    inspector_.release_frames(get_current_time());
  }
  return client_.has_urgent_byte() ? relay_urgent_input() : get_inspector_wait_reason();
}

// Only the service knows whether it reads the byte as part of its stream, so no replica can show
// that the byte is harmless.
TcpConnection::WaitReason TcpConnection::relay_urgent_input() {
  if (inspector_.get_held_bytes() > 0 || !backend_.is_flushed()) return get_inspector_wait_reason();
  const TimePoint current_time = get_current_time();
  if (inspector_.is_gate_closed(current_time)) return WaitReason::Gate;
  if (must_screen_input(current_time)) {
    client_.break_connection(/*is_input_truncated=*/true);
  } else if (client_.forward_urgent_byte(backend_)) {
    has_exchanged_data_ = true;
    resend_count_ = kMaxResendCount;  // The inspector cannot repeat it.
    resume_timer_.start();
  }
  return WaitReason::None;
}

bool TcpConnection::may_send_input() {
  const TimePoint current_time = get_current_time();
  return !inspector_.is_gate_closed(current_time) &&
         (inspector_.has_approved_frame() ||
          ((client_.is_readable() || inspector_.get_held_frame_count() > 0) &&
           !must_screen_input(current_time)));
}

// The replica has read each batch by itself. Two harmless ones can be an exploit if the service
// reads them together. A service that peeks at its input is not awaited for long.
bool TcpConnection::must_await_service_read() {
  const bool has_unread_input =
      has_exchanged_data_ && service_.backend && !inspector_.get_session().record.empty() &&
      (!inspector_.get_session().is_answered ||
       service_.screening.must_screen_end(inspector_.get_session(), get_current_time())) &&
      count_unread_tcp_bytes(service_.diagnostics_socket.get(), backend_address_.data(),
                             get_local_address(backend_.get_descriptor()).data()) > 0;
  read_poll_count_ = has_unread_input ? read_poll_count_ + 1 : 0;
  return has_unread_input && read_poll_count_ <= kMaxReadPollCount;
}

TcpConnection::WaitReason TcpConnection::relay_end_of_input() {
  LoggedSession& session = inspector_.get_session();
  const TimePoint current_time = get_current_time();
  if (inspector_.is_gate_closed(current_time) && !backend_.has_input_ended())
    return WaitReason::Gate;
  if (!std::exchange(has_inspected_end_, true) && !session.record.empty() &&
      !backend_.has_input_ended() && inspector_.is_screening_enforced(current_time) &&
      service_.screening.must_screen_end(session, current_time)) {
    inspector_.hold_end_of_input();
  }
  if (get_inspector_wait_reason() == WaitReason::Screening) return WaitReason::Screening;
  backend_.end_output(client_.has_received_close_notify());
  if (!backend_.has_input_ended())
    session.last_input_time = current_time;  // Some bugs fire on this.
  return WaitReason::None;
}

void TcpConnection::send_to_backend(ByteView input) {
  if (!has_exchanged_data_) input_offset_ = backend_.get_output_bytes();
  backend_.send(input);
  has_exchanged_data_ = has_moved_data_ = true;
}

void TcpConnection::discard_input() {
  connect_entry_.leave_queue();
  backend_.flush();
  std::ignore = client_.receive(get_buffer());
  client_.discard_urgent_byte();
  if (client_.is_readable()) resume_timer_.start();
}

std::span<char> TcpConnection::get_buffer() const {
  return service_.resources.transfer_buffer.first(std::clamp(
      kReadBudgetBytes / service_.open_session_count, kMinReadBytes, kTransferBufferBytes));
}

bool TcpConnection::is_terminated() const {
  return inspector_.get_state() == SessionInspector::State::Terminated;
}

bool TcpConnection::is_discarding_input() const {
  // Until handle_backend_end has decided, the input may still be needed for another connection.
  const bool has_lost_backend =
      backend_.is_broken() && (has_exchanged_data_ || has_handled_backend_end_);
  return is_terminated() || (phase_ == Phase::Relaying && has_lost_backend);
}

bool TcpConnection::is_input_complete() const {
  return client_.has_input_ended() && (phase_ == Phase::Relaying || is_terminated()) &&
         backend_.is_flushed() && (inspector_.get_held_bytes() == 0 || backend_.is_broken());
}

bool TcpConnection::is_output_complete() const {
  return (phase_ == Phase::FirstInput ? is_terminated() : backend_.has_input_ended()) &&
         !restart_deadline_ && client_.is_flushed();
}

std::pair<TcpConnection::IdleAction, Duration> TcpConnection::choose_idle_action() const {
  const GuardServiceSettings& settings = service_.settings;
  if (inspector_.get_held_bytes() > 0 && !is_discarding_input() && backend_.is_flushed()) {
    return {IdleAction::FlushPartialFrame, settings.partial_frame_timeout};
  }
  if (client_.is_broken() && !backend_.is_flushed())
    return {IdleAction::Close, kResetDeliveryTimeout};
  // A peer that is slow to read is not idle. TCP itself detects one that has gone.
  if (!client_.is_flushed() || !backend_.is_flushed()) return {IdleAction::None, {}};
  if (is_terminated() && is_output_complete()) return {IdleAction::EndLinger, kLingerTimeout};
  if (phase_ == Phase::FirstInput) return {IdleAction::Connect, kFirstInputTimeout};
  if (is_terminated() && !backend_.has_output_ended()) {
    // In a flood, the grace periods would occupy the service's workers.
    if (!has_exchanged_data_ || service_.screening.is_flooded(get_current_time()))
      return {IdleAction::EndInput, {}};
    const bool expects_reply =
        get_listener().framing == Framing::Http && !inspector_.get_session().is_answered;
    return {IdleAction::EndInput, expects_reply ? kHttpReplyGracePeriod : kReplyGracePeriod};
  }
  // The end of the client's input starts no timeout, because the service may still be working.
  if (backend_.has_input_ended() || client_.is_broken() || is_discarding_input()) {
    return {IdleAction::Close, settings.half_close_timeout};
  }
  return {IdleAction::None, {}};
}

void TcpConnection::update_idle_timer(bool is_waiting) {
  const auto [action, delay] =
      is_waiting ? std::pair<IdleAction, Duration>() : choose_idle_action();
  if (action == IdleAction::None) {
    idle_timer_.cancel();
  } else if (has_moved_data_ || action != idle_action_) {
    idle_timer_.start(delay);
  }
  idle_action_ = action;
  has_moved_data_ = false;
}

void TcpConnection::run_idle_action() {
  const IdleAction action = std::exchange(idle_action_, IdleAction::None);
  if (action == IdleAction::EndInput) {
    // A service that sees an error, not the end of the stream, usually discards a partial request.
    if (is_shed_ || !service_.screening.is_at_request_boundary(inspector_.get_session()))
      backend_.break_connection(is_shed_);
    backend_.end_output();
  } else if (action == IdleAction::CloseUnusedBackend) {
    is_closing_unused_backend_ = true;
    idle_timer_.start(kHandshakeTimeout - kUnusedBackendTimeout);
  } else if (action == IdleAction::Connect) {
    phase_ = Phase::Connecting;
  } else if (action == IdleAction::FlushPartialFrame) {
    inspector_.flush_partial_frame();
  } else if (phase_ == Phase::Handshake) {
    phase_ = Phase::FailedHandshake;
  } else {
    return on_finish_();
  }
  resume_transfer();
}

}  // namespace tocsin
