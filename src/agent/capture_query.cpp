#include "agent/capture_query.h"

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kGuardPollInterval = std::chrono::milliseconds(100);
constexpr Duration kGuardTimeout = std::chrono::minutes(10);

struct CaptureQuery : std::enable_shared_from_this<CaptureQuery> {
  explicit CaptureQuery(const HostContext& context)
      : guard(context.guard), timer(context.io_context) {}

  // A guard that is missing, or that has yet to map the capture, gives no sessions.
  void request_sessions(bool is_guard_ready) {
    guard.get_recent_sessions(service, [self = shared_from_this(),
                                        is_guard_ready](std::vector<ObservedSession> sessions) {
      if (self->owner.expired()) return;
      if (sessions.empty() && !is_guard_ready) return self->request_status();
      self->handler(std::move(sessions));
    });
  }

  void request_status() {
    guard.get_status(std::bind_front(&CaptureQuery::handle_status, shared_from_this()));
  }

  void handle_status(const Result<std::vector<GuardServiceStatus>>& statuses) {
    if (owner.expired()) return;
    const auto has_capture = [&](const GuardServiceStatus& status) {
      return status.name == service && status.session_log_bytes > 0;
    };
    if ((statuses && std::ranges::any_of(*statuses, has_capture)) || get_current_time() > deadline)
      return request_sessions(/*is_guard_ready=*/true);
    timer.expires_after(kGuardPollInterval);
    timer.async_wait([self = shared_from_this()](std::error_code /*error*/) {
      if (!self->owner.expired()) self->request_status();
    });
  }

  GuardClient& guard;
  asio::steady_timer timer;
  TimePoint deadline = get_current_time() + kGuardTimeout;
  std::string service;
  std::weak_ptr<void> owner;
  std::function<void(std::vector<ObservedSession>)> handler;
};

}  // namespace

void query_kernel_capture(const HostContext& context, std::string service,
                          std::weak_ptr<void> owner,
                          std::function<void(std::vector<ObservedSession>)> handler) {
  const auto query = std::make_shared<CaptureQuery>(context);
  query->service = std::move(service);
  query->owner = std::move(owner);
  query->handler = std::move(handler);
  query->request_sessions(/*is_guard_ready=*/false);
}

}  // namespace tocsin
