#include "guard/proxy/client_session.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {
namespace {

// An exploit that succeeds may keep its connection open, so a sampled session is reported soon
// after its input and not only when it closes. The delay doubles with each report.
constexpr Duration kMinShadowDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxShadowDelay = std::chrono::seconds(1);

}  // namespace

ClientSession::ClientSession(ServiceContext& service, std::size_t listener_index,
                             const SocketAddress& client)
    : service_(service),
      inspector_(service, *this, client, get_current_time(), listener_index),
      resume_timer_(service.resources.loop, [this] { resume_transfer(); }),
      wait_order_(inspector_.get_session().session_id),
      backend_generation_(service.backend_generation),
      hold_timer_(service.resources.loop, [this] { handle_hold_timeout(); }),
      shadow_timer_(service.resources.loop, [this] { send_shadow_sample(); }) {
  ++service_.open_session_count;
  ++service_.counters.session_count;
  if (service_.draw_shadow_sample()) shadow_delay_ = kMinShadowDelay;
}

ClientSession::~ClientSession() {
  if (shadow_timer_.is_pending()) send_shadow_sample();
  set_wait_reason(WaitReason::None);
  end_history();
  --service_.open_session_count;
  service_.resources.memory_budget.schedule_review();
}

void ClientSession::set_listener_index(std::size_t listener_index) {
  inspector_.get_session().listener_index = static_cast<std::uint8_t>(listener_index);
}

void ClientSession::set_wait_reason(WaitReason reason) {
  if (reason == WaitReason::Screening &&
      inspector_.get_state() == SessionInspector::State::NeedsScreening) {
    request_screening();
  }
  if (reason != WaitReason::None) hold_timer_.start_if_idle(service_.settings.hold_timeout);
  // The flag may have been set since the inspector read it.
  if (reason == WaitReason::Gate &&
      (service_.gate.is_build_flag_clear() ||
       service_.gate.admit_client(service_.settings, inspector_.get_session().client.address(),
                                  get_current_time()) != Admission::Hold)) {
    service_.watch_build_flag();
  }
  if (std::exchange(wait_reason_, reason) == reason) return;

  if (reason == WaitReason::None) hold_timer_.cancel();
  if (reason == WaitReason::Gate) ++service_.counters.held_count;
  if (reason == WaitReason::Gate || reason == WaitReason::Backend) {
    service_.waiting_sessions.emplace(wait_order_, &resume_timer_);
  } else {
    service_.waiting_sessions.erase(wait_order_);
  }
}

ClientSession::WaitReason ClientSession::get_inspector_wait_reason() const {
  switch (inspector_.get_state()) {
    case SessionInspector::State::NeedsGate:
      return WaitReason::Gate;
    case SessionInspector::State::NeedsScreening:
    case SessionInspector::State::AwaitsVerdict:
      return WaitReason::Screening;
    default:
      return WaitReason::None;
  }
}

bool ClientSession::must_screen_input(TimePoint current_time) {
  return inspector_.is_screening_enforced(current_time) &&
         !service_.screening.may_skip(inspector_.get_session(), current_time);
}

SocketAddress ClientSession::get_backend_address() const {
  const std::uint16_t port = get_listener().backend_port;
  return {service_.backend->address(), port != 0 ? port : service_.backend->port()};
}

std::span<const ServiceRoute> ClientSession::get_routes() const {
  if (service_.routes.empty()) return {};
  const auto entry = service_.routes.find({get_listener().protocol, get_backend_address().port()});
  if (entry == service_.routes.end()) return {};
  return entry->second;
}

std::optional<SocketAddress> ClientSession::select_backend_address(
    const asio::ip::address& destination) {
  const std::span<const ServiceRoute> routes = get_routes();
  if (routes.empty()) return get_backend_address();
  const asio::ip::address listen_address =
      unmap_address(to_socket_address(get_listener().listen).value_or(SocketAddress()).address());
  const bool is_wildcard = listen_address.is_unspecified();
  auto backend =
      select_route(routes, get_backend_address(), is_wildcard ? destination : listen_address,
                   listen_address.is_loopback());
  if (backend) inspector_.get_session().socket_index = find_socket_index(routes, *backend);
  return backend;
}

bool ClientSession::take_backend_change() {
  return std::exchange(backend_generation_, service_.backend_generation) !=
         service_.backend_generation;
}

void ClientSession::forward_input(ByteView input) {
  send_to_backend(input);
  LoggedSession& session = inspector_.get_session();
  if (session.replies.get_input_bytes() == 0) service_.log.retain_sources(session, input);
  session.replies.add_input(input.size());
  record_progress();
  service_.resources.memory_budget.schedule_review();
  if (shadow_delay_) shadow_timer_.start_if_idle(*shadow_delay_);
}

void ClientSession::report_block(const BugId& bug_id, ByteView frame, bool is_screened) {
  service_.report_block(bug_id, inspector_.get_session().client, frame, is_screened);
}

bool ClientSession::should_skip_screening(Admission admission, TimePoint current_time) {
  return service_.screening.should_skip(inspector_.get_session(), admission == Admission::Screen,
                                        current_time);
}

void ClientSession::report_unscreened_frame() {
  service_.screening.observe_frame(inspector_.get_session());
}

void ClientSession::report_output(ByteView output) {
  service_.screening.add_live_reply(inspector_.get_session(), output);
}

void ClientSession::end_history() { service_.screening.end_session(inspector_.get_session()); }

void ClientSession::request_screening() {
  ScreeningInput input = inspector_.start_screening(get_current_time());
  LoggedSession& session = inspector_.get_session();
  if (session.record.empty() && !input.messages.empty())
    service_.log.retain_sources(session, input.messages.front());
  service_.screening.submit_input(session, std::move(input),
                                  [this](const ScreeningDecision& decision) {
                                    is_shed_ |= decision.action == ScreeningAction::Shed;
                                    inspector_.apply_decision(decision);
                                    resume_timer_.start();
                                  });
}

void ClientSession::handle_hold_timeout() {
  ++service_.counters.hold_timeout_count;
  if (const std::optional<Duration> delay = drop_expired_input()) {
    hold_timer_.start(*delay);
    return resume_timer_.start();
  }
  abort_session();
}

void ClientSession::send_shadow_sample() {
  service_.send_shadow_sample(service_.log, inspector_.get_session());
  shadow_delay_ = std::min(2 * *shadow_delay_, kMaxShadowDelay);
}

}  // namespace tocsin
