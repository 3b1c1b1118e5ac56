#include "supervisor/service_monitor.h"

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>

#include "platform/linux/process/process_control.h"
#include "platform/random.h"
#include "sandbox/linux/confinement/descriptor_message.h"
#include "supervisor/linux/event_dispatch.h"
#include "supervisor/linux/instance_lock.h"
#include "supervisor/linux/protocol.h"
#include "supervisor/linux/spawned_supervisor.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr const char* kSupervisorProgram = "tocsin-supervisor";
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kPredecessorPollInterval = 10ms;
constexpr Duration kMessagePollInterval = 2ms;

class Client final : public ServiceMonitor {
 public:
  Client(asio::io_context& io_context, SupervisorSettings settings, Handlers handlers)
      : io_context_(io_context),
        settings_(std::move(settings)),
        handlers_(std::make_shared<const Handlers>(std::move(handlers))),
        channel_(io_context),
        retry_timer_(io_context),
        update_timer_(io_context),
        message_timer_(io_context),
        predecessor_timer_(io_context) {}

  ~Client() override { release_supervisor(); }

  void update_replica_settings(const ReplicaSettings& settings) override {
    settings_.replica = settings;
    if (channel_.is_open()) std::ignore = send_agent_request(channel_.native_handle(), settings_);
  }

  void set_stop_timeout(Duration timeout) override {
    if (std::exchange(settings_.stop_timeout, timeout) != timeout)
      update_replica_settings(settings_.replica);
  }

  bool restart_service(bool is_forced) override {
    return channel_.is_open() &&
           send_agent_request(channel_.native_handle(), RestartRequest{is_forced});
  }

  void set_execution_filters(const ExecutionFilterSet& filters) override {
    if (filter_update_ && filter_update_->filters == filters) return;
    filter_update_ = {.filters = filters};
    send_filter_update();
  }

  void add_execution_filter(const BugId& bug_id, const ExecutionFilter& filter) override {
    if (!filter_update_) filter_update_.emplace();
    filter_update_->filters.filters[bug_id] = filter;
    filter_update_->update_id = generate_random_uint64();
    filter_report_.reset();
    const FilterUpdate addition{filter_update_->update_id,
                                {{{bug_id, filter}}, filter_update_->filters.allowed_programs},
                                /*keeps_other_filters=*/true};
    if (!has_sent_filters_ || !send_agent_request(channel_.native_handle(), addition))
      send_filter_update();
  }

  void send_exec_decision(const ExecDecision& decision) override {
    if (channel_.is_open()) std::ignore = send_agent_request(channel_.native_handle(), decision);
  }

  [[nodiscard]] const std::map<BugId, std::string>* get_filter_failures() const override {
    return filter_report_ ? &filter_report_->failures : nullptr;
  }

  [[nodiscard]] int get_installer_process_id() const override {
    return process_ ? process_->get_process_id() : 0;
  }

  Result<> spawn_supervisor() {
    TOCSIN_ASSIGN_OR_RETURN(spawned,
                            SpawnedSupervisor::spawn(io_context_, kSupervisorProgram, settings_));
    process_ = std::move(spawned);
    open_channel(process_->take_channel());
    return {};
  }

 private:
  using Method = void (Client::*)();

  auto bind_method(Method method) {
    return [this, method, lifetime = std::weak_ptr(lifetime_)](std::error_code error) {
      if (!error && !lifetime.expired()) (this->*method)();
    };
  }

  void call_when_readable(asio::posix::stream_descriptor& descriptor, Method method) {
    descriptor.async_wait(asio::posix::descriptor_base::wait_read, bind_method(method));
  }

  void call_after_delay(Method method) {
    retry_timer_.expires_after(kRetryDelay);
    retry_timer_.async_wait(bind_method(method));
  }

  // A spawned supervisor then stops the service.
  void release_supervisor() {
    channel_.close();
    process_.reset();
  }

  void open_channel(FileDescriptor socket) {
    settings_.has_stopping_predecessor = has_stopping_supervisor(settings_.instance_directory);
    if (settings_.has_stopping_predecessor) wait_for_predecessors();
    // If the supervisor has already gone, receive_event reports it.
    std::ignore = send_agent_request(socket.get(), settings_);
    channel_.assign(socket.release());
    channel_.non_blocking(true);
    call_when_readable(channel_, &Client::receive_event);
  }

  // A reload can rename a service, so any stopping one may be using the same data.
  void wait_for_predecessors() {
    predecessor_timer_.expires_after(kPredecessorPollInterval);
    predecessor_timer_.async_wait(bind_method(&Client::check_predecessors));
  }

  void check_predecessors() {
    if (!channel_.is_open()) return;
    settings_.has_stopping_predecessor = has_stopping_supervisor(settings_.instance_directory);
    if (settings_.has_stopping_predecessor ||
        !send_agent_request(channel_.native_handle(), settings_)) {
      wait_for_predecessors();
    }
  }

  void send_filter_update() {
    filter_report_.reset();
    has_sent_filters_ = false;
    if (!filter_update_ || !has_started_) return;
    filter_update_->update_id = generate_random_uint64();
    if (send_agent_request(channel_.native_handle(), *filter_update_)) {
      has_sent_filters_ = true;
    } else {
      update_timer_.expires_after(kRetryDelay);
      update_timer_.async_wait(bind_method(&Client::send_filter_update));
    }
  }

  void resume_receiving() {
    if (channel_.is_open()) receive_event();
  }

  void receive_event() {
    if (!wait_until_readable(channel_.native_handle(), Duration::zero())) {
      return call_when_readable(channel_, &Client::receive_event);
    }
    if (!has_complete_message(channel_.native_handle())) {
      message_timer_.expires_after(kMessagePollInterval);
      return message_timer_.async_wait(bind_method(&Client::resume_receiving));
    }
    Result<ServiceEvent> event = receive_service_event(channel_.native_handle());
    if (!event) return handle_loss(event.error());
    if (const auto* stop = std::get_if<ServiceStop>(&*event)) stop_reason_ = stop->reason + "; ";
    if (auto* service = std::get_if<RunningService>(&*event)) {
      stop_reason_.clear();
      service->replica_spec =
          remove_private_directories(service->replica_spec, settings_.private_paths);
      if (!std::exchange(has_started_, true)) send_filter_update();
    }
    if (const auto* report = std::get_if<FilterReport>(&*event)) {
      if (filter_update_ && report->update_id == filter_update_->update_id) {
        filter_report_ = *report;
      }
    }
    call_when_readable(channel_, &Client::receive_event);
    dispatch_event(*event);
  }

  void handle_loss(const Error& error) {
    release_supervisor();
    has_started_ = has_sent_filters_ = false;
    filter_report_.reset();
    call_after_delay(&Client::respawn_supervisor);
    dispatch_event(ServiceStop{std::exchange(stop_reason_, "") +
                               "the service's supervisor was lost: " + error.message});
  }

  void respawn_supervisor() {
    if (const Result<> spawned = spawn_supervisor(); !spawned) handle_loss(spawned.error());
  }

  void dispatch_event(const ServiceEvent& event) const { tocsin::dispatch_event(handlers_, event); }

  asio::io_context& io_context_;
  SupervisorSettings settings_;
  const std::shared_ptr<const Handlers> handlers_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  asio::posix::stream_descriptor channel_;
  asio::steady_timer retry_timer_;
  asio::steady_timer update_timer_;
  asio::steady_timer message_timer_;
  asio::steady_timer predecessor_timer_;
  std::optional<FilterUpdate> filter_update_;
  std::optional<FilterReport> filter_report_;  // Of filter_update_, from the connected supervisor.
  bool has_started_ = false;                   // That supervisor has reported a start.
  bool has_sent_filters_ = false;              // All of filter_update_, to that supervisor.
  std::unique_ptr<SpawnedSupervisor> process_;
  std::string stop_reason_;  // A supervisor can exit just after it has reported one.
};

}  // namespace

Result<std::unique_ptr<ServiceMonitor>> ServiceMonitor::create(asio::io_context& io_context,
                                                               SupervisorSettings settings,
                                                               Handlers handlers) {
  TOCSIN_RETURN_IF_ERROR(resolve_private_paths(settings));
  auto client = std::make_unique<Client>(io_context, std::move(settings), std::move(handlers));
  TOCSIN_RETURN_IF_ERROR(client->spawn_supervisor());
  return client;
}

}  // namespace tocsin
