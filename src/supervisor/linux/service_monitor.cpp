#include "supervisor/service_monitor.h"

#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <list>

#include "platform/child_process.h"
#include "platform/clock.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/network/local_socket.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/process/process_control.h"
#include "platform/random.h"
#include "sandbox/linux/confinement/descriptor_message.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "supervisor/linux/authentication.h"
#include "supervisor/linux/build_identity.h"
#include "supervisor/linux/event_dispatch.h"
#include "supervisor/linux/instance_lock.h"
#include "supervisor/linux/path_aliases.h"
#include "supervisor/linux/protocol.h"
#include "supervisor/linux/spawned_supervisor.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr const char* kSupervisorProgram = "tocsin-supervisor";
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMinWarningInterval = 10s;
constexpr Duration kPredecessorPollInterval = 10ms;
constexpr Duration kMessagePollInterval = 2ms;
// Bounds the time for which the supervisor of an earlier run can delay the current one.
constexpr Duration kConfirmationTimeout = 5s;
constexpr std::size_t kMaxReleasedClientCount = 64;

class Client final : public ServiceMonitor {
 public:
  Client(asio::io_context& io_context, SupervisorSettings settings, Handlers handlers)
      : io_context_(io_context),
        settings_(std::move(settings)),
        handlers_(std::make_shared<const Handlers>(std::move(handlers))),
        listener_(io_context),
        channel_(io_context),
        retry_timer_(io_context),
        update_timer_(io_context),
        message_timer_(io_context),
        predecessor_timer_(io_context),
        confirmation_timer_(io_context) {}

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
    if (!channel_.is_open() || has_released_supervisor() ||
        !send_agent_request(channel_.native_handle(), RestartRequest{is_forced})) {
      return false;
    }
    if (!is_forced) return true;
    has_forced_restart_ = true;
    for (const auto& client : released_clients_) client->kill_released_processes();
    return true;
  }

  void set_execution_filters(const ExecutionFilterSet& filters) override {
    if (is_refused_ || (filter_update_ && filter_update_->filters == filters)) return;
    for (const auto& client : released_clients_) client->set_execution_filters(filters);
    filter_update_ = {.filters = filters};
    send_filter_update();
  }

  void add_execution_filter(const BugId& bug_id, const ExecutionFilter& filter) override {
    if (is_refused_) return;
    for (const auto& client : released_clients_) client->add_execution_filter(bug_id, filter);
    start_confirmation_timer();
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
    for (const auto& client : released_clients_) client->send_exec_decision(decision);
    // A supervisor of an earlier version asks nothing, and would take this for a broken channel.
    if (has_received_query_) std::ignore = send_agent_request(channel_.native_handle(), decision);
  }

  [[nodiscard]] const std::map<BugId, std::string>* get_filter_failures() const override {
    if (!filter_report_) return nullptr;
    if (released_clients_.empty()) return &filter_report_->failures;
    merged_failures_ = filter_report_->failures;
    for (const auto& client : released_clients_) {
      if (client->is_refused_) continue;
      const auto* failures = client->get_filter_failures();
      if (failures == nullptr) return nullptr;
      merged_failures_.insert(failures->begin(), failures->end());
    }
    return &merged_failures_;
  }

  Result<> spawn_supervisor() {
    TOCSIN_ASSIGN_OR_RETURN(spawned,
                            SpawnedSupervisor::spawn(io_context_, kSupervisorProgram, settings_));
    process_ = std::move(spawned);
    open_channel(process_->take_channel());
    return {};
  }

  Result<> listen_for_supervisor(const Path& socket_directory) {
    if (!settings_.user.empty()) {
      TOCSIN_ASSIGN_OR_RETURN(user_id, find_user_id(settings_.user));
      service_user_id_ = user_id;
    }
    std::error_code ignored_error;  // listen_local_socket reports the missing directory.
    std::filesystem::create_directories(socket_directory, ignored_error);
    TOCSIN_ASSIGN_OR_RETURN(
        socket,
        listen_local_socket(get_supervisor_socket_path(socket_directory, settings_.name), 0666));
    listener_.assign(socket.release());
    listener_.non_blocking(true);
    call_when_readable(listener_, &Client::accept_supervisor);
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

  [[nodiscard]] bool has_released_supervisor() {
    return channel_.is_open() &&
           (has_bound_peer(channel_.native_handle()) ||
            (proxy_id_ != 0 && find_proxy_id(channel_.native_handle()) != proxy_id_));
  }

  // The processes that a unit's earlier run has left keep their connections while they have the
  // current build, and confirm each update of its filters.
  void add_released_client(FileDescriptor socket) {
    const auto entry = released_clients_.emplace(released_clients_.end());
    const auto report_filter_change = [this] { dispatch_event(FilterReport{}); };
    Handlers handlers{.on_ready = [this](const RunningService&) { refuse_other_builds(); },
                      .on_crash = handlers_->on_crash,
                      .on_exec = handlers_->on_exec,
                      .on_stopped =
                          [this, entry, report_filter_change](const std::string&) {
                            if ((*entry)->channel_.is_open()) return;
                            released_clients_.erase(entry);
                            report_filter_change();
                          },
                      .on_filter_hit = handlers_->on_filter_hit,
                      .on_filter_report = report_filter_change,
                      .on_exec_query = handlers_->on_exec_query};
    *entry = std::make_unique<Client>(io_context_, settings_, std::move(handlers));
    (*entry)->has_successor_ = true;
    (*entry)->filter_update_ = filter_update_;
    (*entry)->open_channel(std::move(socket));
    (*entry)->start_confirmation_timer();
    if (has_forced_restart_) (*entry)->kill_released_processes();  // It was reconnecting then.
  }

  void kill_released_processes() {
    if (!send_agent_request(channel_.native_handle(), RestartRequest{/*is_forced=*/true}))
      shutdown(channel_.native_handle(), SHUT_RDWR);
  }

  void refuse_other_builds() {
    for (const auto& client : released_clients_) {
      if (build_id_ && client->build_id_ && client->build_id_ != build_id_ &&
          !is_same_installation(client->replica_spec_, replica_spec_)) {
        client->refuse_supervisor("the service runs another build");
      }
    }
  }

  // The supervisor then resets its processes' connections, and closes the channel.
  void refuse_supervisor(std::string reason) {
    if (std::exchange(is_refused_, true)) return;
    filter_update_.reset();
    if (!send_agent_request(channel_.native_handle(), SupervisorRefusal{std::move(reason)}))
      shutdown(channel_.native_handle(), SHUT_RDWR);
  }

  [[nodiscard]] bool is_update_pending() const { return filter_update_ && !filter_report_; }

  void start_confirmation_timer() {
    if (!has_successor_ || std::exchange(is_confirmation_timer_running_, true)) return;
    confirmation_timer_.expires_after(kConfirmationTimeout);
    confirmation_timer_.async_wait(bind_method(&Client::handle_confirmation_timeout));
  }

  void handle_confirmation_timeout() {
    if (!std::exchange(is_confirmation_timer_running_, false) || !is_update_pending()) return;
    refuse_supervisor("it has not confirmed an update of the execution filters");
    dispatch_event(FilterReport{});
  }

  void accept_supervisor() {
    // The previous supervisor has gone, and its last events are still unread.
    pollfd hangup{channel_.native_handle(), 0, 0};
    if (poll_descriptors({&hangup, 1}, Duration::zero()))
      return call_after_delay(&Client::accept_supervisor);
    FileDescriptor socket = accept_pending_connection(listener_.native_handle());
    if (!socket.is_valid()) return call_after_delay(&Client::accept_supervisor);
    call_when_readable(listener_, &Client::accept_supervisor);
    Result<> accepted = authenticate_supervisor(socket.get(), service_user_id_);
    const bool is_released = accepted && has_bound_peer(socket.get());
    if (accepted && !is_released && has_released_supervisor()) {
      const std::weak_ptr lifetime = lifetime_;
      handle_loss(Error{"its unit has started again"});
      if (lifetime.expired()) return;
    }
    if (is_released && channel_.is_open() && released_clients_.size() < kMaxReleasedClientCount)
      return add_released_client(std::move(socket));
    if (accepted && channel_.is_open()) accepted = make_error("another supervisor is connected");
    if (accepted) return open_channel(std::move(socket));
    std::ignore = send_agent_request(socket.get(), SupervisorRefusal{accepted.error().message});
    if (is_released || get_current_time() < next_warning_time_) return;
    next_warning_time_ = get_current_time() + kMinWarningInterval;
    spdlog::warn("service={}: refused a supervisor: {}", settings_.name, accepted.error().message);
  }

  void open_channel(FileDescriptor socket) {
    settings_.has_stopping_predecessor = has_stopping_supervisor(settings_.instance_directory);
    if (settings_.has_stopping_predecessor) wait_for_predecessors();
    // If the supervisor has already gone, receive_event reports it.
    std::ignore = send_agent_request(socket.get(), settings_);
    proxy_id_ = find_proxy_id(socket.get());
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
    start_confirmation_timer();
    filter_report_.reset();
    has_sent_filters_ = false;
    if (!filter_update_ || !accepts_filter_updates_.has_value()) return;
    filter_update_->update_id = generate_random_uint64();
    if (!*accepts_filter_updates_) {
      filter_report_.emplace();
      for (const auto& [bug_id, filter] : filter_update_->filters.filters) {
        filter_report_->failures[bug_id] =
            "its supervisor is of version 0.3.0; restart the service";
      }
    } else if (send_agent_request(channel_.native_handle(), *filter_update_)) {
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
    has_received_query_ |= std::holds_alternative<ExecQuery>(*event);
    if (const auto* stop = std::get_if<ServiceStop>(&*event)) stop_reason_ = stop->reason + "; ";
    if (auto* service = std::get_if<RunningService>(&*event)) {
      stop_reason_.clear();
      build_id_ = service->build_id;
      service->replica_spec =
          remove_private_directories(service->replica_spec, settings_.private_paths);
      if (settings_.command.empty()) replica_spec_ = service->replica_spec;
      refuse_other_builds();
      if (!std::exchange(accepts_filter_updates_, service->accepts_filter_updates).has_value())
        send_filter_update();
    }
    if (const auto* report = std::get_if<FilterReport>(&*event)) {
      if (filter_update_ && report->update_id == filter_update_->update_id) {
        filter_report_ = *report;
        is_confirmation_timer_running_ = false;
      }
    }
    call_when_readable(channel_, &Client::receive_event);
    dispatch_event(*event);
  }

  void handle_loss(const Error& error) {
    release_supervisor();
    has_forced_restart_ = false;
    accepts_filter_updates_.reset();
    has_sent_filters_ = has_received_query_ = false;
    filter_report_.reset();
    if (!settings_.command.empty()) call_after_delay(&Client::respawn_supervisor);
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
  asio::posix::stream_descriptor listener_;
  asio::posix::stream_descriptor channel_;
  asio::steady_timer retry_timer_;
  asio::steady_timer update_timer_;
  asio::steady_timer message_timer_;
  asio::steady_timer predecessor_timer_;
  asio::steady_timer confirmation_timer_;
  std::optional<FilterUpdate> filter_update_;
  std::optional<FilterReport> filter_report_;   // Of filter_update_, from the connected supervisor.
  std::optional<bool> accepts_filter_updates_;  // Known once that supervisor has reported a start.
  bool has_sent_filters_ = false;               // All of filter_update_, to that supervisor.
  bool has_received_query_ = false;             // From that supervisor.
  std::unique_ptr<SpawnedSupervisor> process_;
  std::optional<std::uint32_t> service_user_id_;
  int proxy_id_ = 0;         // A supervisor that has outlived its proxy yields to the next one.
  std::string stop_reason_;  // `tocsin exec` exits just after it has reported one.
  std::optional<BuildId> build_id_;  // The latest that a supervisor has reported on channel_.
  OpaqueReplicaSpec replica_spec_;   // Of build_id_, under `tocsin exec`.
  bool has_forced_restart_ = false;  // Since the supervisor on channel_ connected.
  std::list<std::unique_ptr<Client>> released_clients_;
  mutable std::map<BugId, std::string> merged_failures_;  // With those of released_clients_.
  bool has_successor_ = false;  // This object is an element of another's released_clients_.
  bool is_refused_ = false;
  bool is_confirmation_timer_running_ = false;
  TimePoint next_warning_time_;
};

}  // namespace

Result<std::unique_ptr<ServiceMonitor>> ServiceMonitor::create(asio::io_context& io_context,
                                                               SupervisorSettings settings,
                                                               const Path& socket_directory,
                                                               Handlers handlers) {
  TOCSIN_RETURN_IF_ERROR(resolve_private_paths(settings));
  // A service could create a missing directory, and then the sockets that a reload adds. Only root
  // can create the default one.
  if (std::error_code error; !is_within_directory(socket_directory.native(), "/run/tocsin"))
    std::filesystem::create_directories(socket_directory, error);
  const bool is_spawned = !settings.command.empty();
  auto client = std::make_unique<Client>(io_context, std::move(settings), std::move(handlers));
  TOCSIN_RETURN_IF_ERROR(is_spawned ? client->spawn_supervisor()
                                    : client->listen_for_supervisor(socket_directory));
  return client;
}

Error exec_supervisor(const Path& socket_directory, const std::string& service_name,
                      const std::vector<std::string>& command) {
  const Path program = get_sibling_path(kSupervisorProgram);
  std::vector<std::string> arguments = {program,
                                        get_supervisor_socket_path(socket_directory, service_name)};
  arguments.insert(arguments.end(), command.begin(), command.end());
  return exec_program({program, arguments, get_environment()});
}

}  // namespace tocsin
