#include "supervisor/service_monitor.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "platform/clock.h"
#include "platform/windows/network/winsock.h"
#include "supervisor/windows/background_stop.h"
#include "supervisor/windows/hosted_monitor.h"
#include "supervisor/windows/receive_queue_monitor.h"
#include "supervisor/windows/service_run.h"

namespace tocsin {
namespace {

constexpr Duration kStartupPollInterval = std::chrono::milliseconds(5);
// A run that was ready is restarted at once, because a worm decides how long it lasts.
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(5);

class DebuggingMonitor final : public ServiceMonitor {
 public:
  DebuggingMonitor(asio::io_context& io_context, SupervisorSettings settings, Handlers handlers)
      : io_context_(io_context),
        settings_(std::move(settings)),
        handlers_(std::move(handlers)),
        timer_(io_context),
        exec_timer_(io_context) {
    start_timer(Duration::zero(), &DebuggingMonitor::start_first_run);
  }
  ~DebuggingMonitor() override { end_run(settings_.stop_timeout); }

  void update_replica_settings(const ReplicaSettings& settings) override {
    settings_.replica = settings;
    if (!run_) return;
    run_->update_replica_settings(settings_);
    link_->post_event(BuildChange{});
  }

  void set_stop_timeout(Duration timeout) override { settings_.stop_timeout = timeout; }

  bool restart_service(bool is_forced) override {
    if (const auto run = is_forced ? stopping_run_.lock() : nullptr) run->kill_service();
    end_run(is_forced ? Duration::zero() : settings_.stop_timeout);
    link_->post_event(ServiceEnd{"it was restarted"});
    return true;
  }

  void add_execution_filter(const BugId& bug_id, const ExecutionFilter& filter) override {
    filters_.filters[bug_id] = filter;
    set_execution_filters(filters_);
  }

  void set_execution_filters(const ExecutionFilterSet& filters) override {
    filters_ = filters;
    if (run_) run_->set_filters(filters);
    failures_ = run_ ? run_->get_filter_failures() : std::map<BugId, std::string>();
    link_->post_call([this] { call_if_set(handlers_.on_filter_report); });
  }

  void send_exec_decision(const ExecDecision& decision) override {
    if (run_) run_->apply_decision(decision);
    resume_released_threads();
  }

  [[nodiscard]] const std::map<BugId, std::string>* get_filter_failures() const override {
    return &failures_;
  }

 private:
  // Carries the events of one run to the event loop, until the monitor abandons that run.
  class EventLink : public std::enable_shared_from_this<EventLink> {
   public:
    explicit EventLink(DebuggingMonitor& monitor) : monitor_(&monitor) {}

    void post_call(std::function<void()> function) {
      const std::lock_guard lock(mutex_);
      if (monitor_ == nullptr) return;
      asio::post(monitor_->io_context_,
                 [self = shared_from_this(), function = std::move(function)] {
                   if (self->is_open()) function();
                 });
    }
    void post_event(ServiceEvent event) {
      post_call([this, event = std::move(event)] {
        std::visit([this](const auto& value) { monitor_->handle_event(value); }, event);
      });
    }
    // Only the event loop calls these two.
    [[nodiscard]] bool is_open() const { return monitor_ != nullptr; }
    void close() {
      const std::lock_guard lock(mutex_);
      monitor_ = nullptr;
    }

   private:
    std::mutex mutex_;
    DebuggingMonitor* monitor_;
  };

  // A reload can rename a service, so any stopping one may be using the same data.
  void start_first_run() {
    if (!has_stopping_service()) return start_run();
    start_timer(kMinRetryDelay, &DebuggingMonitor::start_first_run);
    call_if_set(handlers_.on_stopped,
                "the previous instance of this or another service is still stopping");
  }

  void start_run() {
    if (const Result<> result = create_run(); !result)
      return handle_event(ServiceEnd{result.error().message});
    start_time_ = get_current_time();
    settle_deadline_.reset();
    poll_startup();
  }

  Result<> create_run() {
    TOCSIN_ASSIGN_OR_RETURN(spec, describe_command(settings_));
    TOCSIN_ASSIGN_OR_RETURN(
        port, settings_.backend ? settings_.backend->port : find_free_port(settings_.protocol));
    PortPlan ports = plan_live_ports(spec, port);
    run_ = std::make_shared<ServiceRun>(std::move(spec), std::move(ports),
                                        std::bind_front(&EventLink::post_event, link_));
    run_->set_filters(filters_);
    run_->start_command(settings_.lock_directory, port);
    return {};
  }

  void poll_startup() {
    if (!settle_deadline_ && run_->has_opened_port())
      settle_deadline_ = get_current_time() + kMaxSettleTime;
    if (settle_deadline_ && (run_->is_idle() || get_current_time() > *settle_deadline_)) {
      is_ready_ = true;
      retry_delay_ = {};
      return handle_event(BuildChange{});
    }
    const Duration timeout = settings_.replica.limits.startup_timeout;
    const bool is_late = get_current_time() - start_time_ > timeout;
    start_timer(is_late ? kMinRetryDelay : kStartupPollInterval, &DebuggingMonitor::poll_startup);
    if (is_late)
      call_if_set(handlers_.on_stopped,
                  fmt::format("it did not open its port within startup_timeout={}ms",
                              to_milliseconds(timeout)));
  }

  void end_run(Duration stop_timeout) {
    std::exchange(link_, std::make_shared<EventLink>(*this))->close();
    is_ready_ = false;
    // Until that run has ended, its successors fail to start.
    if (stopping_run_.expired()) stopping_run_ = run_;
    if (run_) stop_in_background(std::exchange(run_, nullptr), stop_timeout);
  }

  void handle_event(const BuildChange& /*change*/) {
    if (!is_ready_) return;
    failures_ = run_->get_filter_failures();
    RunningService service = run_->describe_service();
    service.build_flag =
        queue_monitor_.watch_sockets(service.process_id, run_->get_datagram_ports());
    call_if_set(handlers_.on_ready, service);
  }
  void handle_event(const ServiceCrash& crash) const { call_if_set(handlers_.on_crash, crash); }
  void handle_event(const ServiceExec& exec) const { call_if_set(handlers_.on_exec, exec); }
  void handle_event(const ExecutionFilterHit& hit) const {
    call_if_set(handlers_.on_filter_hit, hit);
  }
  void handle_event(const ExecQuery& query) {
    resume_released_threads();
    call_if_set(handlers_.on_exec_query, query);
  }
  void handle_event(const ServiceEnd& end) {
    end_run(Duration::zero());
    start_timer(retry_delay_, &DebuggingMonitor::start_run);
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    call_if_set(handlers_.on_stopped, end.reason);
  }

  void resume_released_threads() {
    if (!run_) return;
    // A call that shares an open query pauses without an event.
    const TimePoint release_time = run_->resume_released_threads();
    if (release_time == TimePoint::max()) return;
    exec_timer_.expires_after(std::min(release_time - get_current_time(), ExecGate::kRunTimeout));
    exec_timer_.async_wait([this, link = link_](std::error_code error) {
      if (!error && link->is_open()) resume_released_threads();
    });
  }

  void start_timer(Duration delay, void (DebuggingMonitor::*handler)()) {
    timer_.expires_after(delay);
    timer_.async_wait([this, handler, link = link_](std::error_code error) {
      if (!error && link->is_open()) (this->*handler)();
    });
  }

  asio::io_context& io_context_;
  SupervisorSettings settings_;
  Handlers handlers_;
  asio::steady_timer timer_;
  asio::steady_timer exec_timer_;
  ExecutionFilterSet filters_;
  std::map<BugId, std::string> failures_;
  std::shared_ptr<EventLink> link_ = std::make_shared<EventLink>(*this);
  std::shared_ptr<ServiceRun> run_;
  std::weak_ptr<ServiceRun> stopping_run_;
  ReceiveQueueMonitor queue_monitor_;
  TimePoint start_time_;
  std::optional<TimePoint> settle_deadline_;
  Duration retry_delay_{};
  bool is_ready_ = false;
};

}  // namespace

Result<std::unique_ptr<ServiceMonitor>> ServiceMonitor::create(asio::io_context& io_context,
                                                               SupervisorSettings settings,
                                                               Handlers handlers) {
  if (!settings.windows_service.empty())
    return create_hosted_monitor(io_context, std::move(settings), std::move(handlers));
  return std::make_unique<DebuggingMonitor>(io_context, std::move(settings), std::move(handlers));
}

}  // namespace tocsin
