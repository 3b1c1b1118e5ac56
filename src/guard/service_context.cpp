#include "guard/service_context.h"

#include "guard/control/guard_wire.h"
#include "platform/clock.h"
#include "platform/random.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxShadowBytesPerSecond = std::size_t{4} << 20;
// The charge per sample, beyond its bytes, limits samples to about 1,000 per second.
constexpr std::size_t kShadowSampleOverheadBytes = 4096;
constexpr std::size_t kSessionOverheadBytes = 2048;
constexpr Duration kSuppressedEventDelay = std::chrono::milliseconds(250);
// Directives follow the wall clock, which can be stepped.
constexpr std::int64_t kExpiryPollIntervalMs = 1000;
constexpr Duration kBuildFlagPollInterval = std::chrono::milliseconds(20);

}  // namespace

ServiceContext::ServiceContext(const GuardResources& shared_resources,
                               GuardServiceSettings initial_settings)
    : InspectionContext{std::move(initial_settings)},
      resources(shared_resources),
      screening(resources.loop, resources.agent, *this,
                {[this](const BugId& bug_id, const SocketAddress& client, ByteView input) {
                   report_block(bug_id, client, input, true);
                 },
                 [this] { return kernel_path; }}),
      shadow_generator_(generate_random_uint64()),
      shadow_limiter_(kMaxShadowBytesPerSecond) {}

void ServiceContext::wake_waiting_sessions() {
  if (!waiting_sessions.empty()) screening.handle_backlog_release();
  for (const auto& [session_id, timer] : waiting_sessions) timer->start();
}

void ServiceContext::check_observe_expiry() {
  if (settings.mode != GuardMode::Observe || settings.observe_expiry_unix_ms == 0) return;
  const std::int64_t unix_time_ms = get_unix_time_ms();
  if (settings.observe_expiry_unix_ms <= unix_time_ms) {
    settings.mode = GuardMode::Enforce;
    return;
  }
  observe_timer_.start(std::chrono::milliseconds(
      std::min(settings.observe_expiry_unix_ms - unix_time_ms, kExpiryPollIntervalMs)));
}

void ServiceContext::watch_build_flag() { build_flag_timer_.start_if_idle(kBuildFlagPollInterval); }

void ServiceContext::poll_build_flag() {
  if (waiting_sessions.empty()) return;
  if (gate.is_build_flag_clear()) return watch_build_flag();
  wake_waiting_sessions();
}

void ServiceContext::report_block(const BugId& bug_id, const SocketAddress& client, ByteView frame,
                                  bool is_screened) {
  const bool is_forwarded = settings.mode == GuardMode::Observe;
  ++(is_forwarded ? counters.would_block_count : counters.blocked_count);
  last_block_time = get_current_time();
  screening.record_block(client.address());
  const auto event = blocks.record_block({.bug_id = bug_id,
                                          .client = to_endpoint(client),
                                          .time_unix_ns = get_unix_time_ns(),
                                          .sample = Bytes(frame.substr(0, kMaxBlockSampleBytes)),
                                          .is_screened = is_screened,
                                          .is_forwarded = is_forwarded},
                                         get_current_time());
  if (event) send_block_event(*event);
  if (blocks.has_suppressed_event()) block_timer_.start_if_idle(kSuppressedEventDelay);
}

void ServiceContext::send_suppressed_events() {
  while (const auto event = blocks.take_suppressed_event(get_current_time()))
    send_block_event(*event);
  if (blocks.has_suppressed_event()) block_timer_.start(kSuppressedEventDelay);
}

void ServiceContext::send_block_event(const BlockEvent& event) {
  if (!resources.agent.has_capacity()) return;
  guard_wire::Report report;
  report.set_service(settings.name);
  *report.mutable_block() = encode_message(event);
  resources.agent.send_report(report);
}

bool ServiceContext::is_client_allowed(const asio::ip::address& client) const {
  return settings.allow.empty() || contains_address(settings.allow, client);
}

void ServiceContext::count_overflows(int descriptor, std::uint32_t& counted_overflows) {
  const std::uint32_t overflow_count = count_dropped_datagrams(descriptor);
  counters.dropped_datagram_count +=
      overflow_count - std::exchange(counted_overflows, overflow_count);
}

bool ServiceContext::draw_shadow_sample() {
  if (kernel_path != nullptr) return false;  // The kernel draws them.
  return std::bernoulli_distribution(settings.shadow_share)(shadow_generator_);
}

void ServiceContext::send_shadow_sample(const SessionLog& session_log,
                                        const LoggedSession& session) {
  const std::size_t cost = session.record.get_view().bytes.size() + kShadowSampleOverheadBytes;
  if (session.record.empty() || !resources.agent.has_capacity() ||
      !shadow_limiter_.admit_event(get_current_time(), cost)) {
    return;
  }
  guard_wire::Report report;
  report.set_service(settings.name);
  *report.mutable_shadow_sample() = encode_message(session_log.describe_session(session));
  resources.agent.send_report(report);
}

std::size_t ServiceContext::count_used_bytes() const {
  return log.get_allocated_bytes() + open_session_count * kSessionOverheadBytes +
         (kernel_path != nullptr ? kernel_path->count_used_bytes() : 0);
}

void ServiceContext::set_memory_limit(std::size_t limit_bytes) {
  limit_bytes = std::clamp(limit_bytes, kMinMemoryLimitBytes, kMaxMemoryLimitBytes);
  if (std::exchange(memory_limit_bytes_, limit_bytes) == limit_bytes) return;
  if (kernel_path != nullptr) kernel_path->enforce_memory_limit();
  log.set_memory_limit(limit_bytes / 2);
}

GuardServiceStatus ServiceContext::get_status() const {
  GuardServiceStatus status{.name = settings.name,
                            .gate = gate.get_state(settings.gate_policy, get_current_time()),
                            .has_backend = backend.has_value(),
                            .listen_error = listen_error,
                            .open_session_count = open_session_count,
                            .waiting_session_count = waiting_sessions.size(),
                            .session_log_bytes = log.get_allocated_bytes(),
                            .counters = counters};
  screening.fill_status(status);
  if (kernel_path != nullptr) kernel_path->fill_status(status);
  return status;
}

}  // namespace tocsin
