#include "supervisor/linux/supervisor.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/network/private_port_ranges.h"
#include "platform/linux/network/service_socket.h"
#include "supervisor/linux/agent_link.h"
#include "supervisor/linux/orphaned_connections.h"
#include "supervisor/linux/service_run.h"
#include "supervisor/linux/signal_mask.h"
#include "supervisor/linux/unusual_events.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinLaunchInterval = 10ms;
constexpr Duration kMaxLaunchInterval = 2s;
// The time in which a wrapper may start its server again, before the supervisor does.
constexpr Duration kMaxServerAbsence = 5s;

const ServiceEnd kRequestedRestart{"the agent restarted the service", true, true};

class Supervisor {
 public:
  explicit Supervisor(FileDescriptor channel) : link_(std::move(channel)) {}

  void run_event_loop() {
    while (state_ != State::Finished) {
      std::array<pollfd, 2> entries = {link_.get_poll_entry(), {signals_.get(), POLLIN, 0}};
      poll_descriptors(entries, std::min(get_service_timeout(), orphans_.get_poll_timeout()));
      orphans_.close_expired_connections();
      if (entries[1].revents != 0) receive_signals();
      if (run_) advance_run();
      if (auto request = link_.exchange_messages((entries[0].revents & ~POLLOUT) != 0))
        std::visit([&](auto& body) { handle_request(body); }, *request);
      if (link_.is_lost()) shut_down();
      if (state_ != State::Waiting || get_service_timeout() > Duration::zero()) continue;
      if (const Result<> started = start_run(); !started) handle_end({started.error().message});
    }
  }

 private:
  // run_ is set in Running, Recovering, Restarting and ShuttingDown, and kill_time_ applies to the
  // last three, in which the service has been asked to stop.
  enum class State : std::uint8_t {
    Unconfigured,  // Until the agent has sent the settings, and no predecessor is stopping.
    Waiting,       // For the time of the next launch.
    Running,
    Recovering,  // The main process has ended, and has left others.
    Restarting,  // At the agent's request, or because the service has stopped listening.
    ShuttingDown,
    Finished
  };

  [[nodiscard]] Duration get_service_timeout() const {
    if (state_ == State::Waiting) return launch_time_ + launch_interval_ - get_current_time();
    if (!run_) return Duration::max();
    if (state_ == State::Running) return run_->get_poll_timeout();
    return std::min(run_->get_poll_timeout(), kill_time_ - get_current_time());
  }

  void receive_signals() {
    for (signalfd_siginfo info{}; read(signals_.get(), &info, sizeof(info)) > 0;) {
      if (info.ssi_signo == SIGTERM || info.ssi_signo == SIGINT || info.ssi_signo == SIGQUIT)
        shut_down();
    }
  }

  void shut_down() { run_ ? stop_run(State::ShuttingDown) : void(state_ = State::Finished); }

  // A service that is stopping already gets no further signal or time.
  void stop_run(State next_state) {
    if (std::exchange(state_, next_state) != State::Running) return;
    kill_time_ = get_current_time() + settings_.stop_timeout;
    run_->request_termination(settings_.stop_timeout);
  }

  // A server that has closed its listener may be in a stop procedure of its own.
  [[nodiscard]] bool has_outage_expired() const {
    const ServiceProcesses& processes = run_->get_processes();
    const std::optional<TimePoint> outage_time = processes.get_outage_time();
    return outage_time && processes.has_listened() &&
           get_current_time() - *outage_time >=
               (processes.get_server_id() != 0 ? settings_.stop_timeout : kMaxServerAbsence);
  }

  void advance_run() {
    if (state_ == State::Running && run_->get_processes().needs_termination())
      stop_run(State::Recovering);
    if (state_ == State::Running && has_outage_expired()) stop_run(State::Restarting);
    run_->process_events();
    const bool is_restarting = state_ == State::Restarting;
    if (const std::optional<ServiceEnd>& end = run_->get_end()) {
      if (!is_restarting && end->was_ready && end->has_crashed)
        idle_init_ = run_->release_init_process();
      return handle_end(is_restarting ? kRequestedRestart : *end);
    }
    if (state_ == State::Running || get_current_time() < kill_time_) return;
    if (run_->terminate_unsignalled_server()) {
      kill_time_ = get_current_time() + settings_.stop_timeout;
      return;
    }
    std::ignore =
        write_all(STDERR_FILENO,
                  fmt::format("tocsin-supervisor: killing service={} after stop_timeout={}ms\n",
                              settings_.name, to_milliseconds(settings_.stop_timeout)));
    handle_end(is_restarting ? kRequestedRestart : run_->get_main_end());
  }

  void handle_request(SupervisorSettings& settings) {
    if (run_ && (settings.replica != settings_.replica || !settings.replica.seed_data.empty()))
      run_->apply_settings(settings.replica);
    settings_ = std::move(settings);
    if (state_ != State::Unconfigured) return;
    if (settings_.has_stopping_predecessor)
      return link_.report_stop(
          "the previous instance of this or another service is still stopping");
    state_ = State::Waiting;
  }

  void handle_request(const SupervisorRefusal& /*refusal*/) { shut_down(); }

  void handle_request(Heartbeat /*heartbeat*/) {}

  void handle_request(RestartRequest request) {
    if (!run_) return;
    if (request.is_forced) return handle_end(kRequestedRestart);
    if (state_ == State::ShuttingDown) return;
    link_.report_stop(kRequestedRestart.reason);  // New clients wait for the next run.
    stop_run(State::Restarting);
  }

  void handle_request(const ExecDecision& decision) {
    if (run_) run_->apply_decision(decision);
  }

  void handle_request(FilterUpdate& update) {
    if (update.keeps_other_filters) update.filters.filters.merge(filter_update_.filters.filters);
    filter_update_ = std::move(update);
    if (run_) return run_->set_filters(filter_update_);
    link_.report_event(FilterReport{filter_update_.update_id});
  }

  void handle_end(ServiceEnd end) {
    std::vector<FileDescriptor> sockets;
    if (run_) {
      previous_recorder_ = run_->get_recorder();
      previous_socket_counts_ = run_->get_socket_counts();
      if (state_ != State::ShuttingDown) sockets = run_->release_sockets();
    }
    run_.reset();
    orphans_.adopt_sockets(std::move(sockets));
    was_restart_requested_ = state_ == State::Restarting;
    state_ = state_ == State::ShuttingDown ? State::Finished : State::Waiting;
    const bool was_healthy =
        end.was_ready &&
        (end.has_crashed || get_current_time() - launch_time_ > kMaxLaunchInterval);
    launch_interval_ = std::clamp(was_healthy ? Duration::zero() : 2 * launch_interval_,
                                  kMinLaunchInterval, kMaxLaunchInterval);
    link_.report_stop(std::move(end.reason));
  }

  Result<Endpoint> choose_private_endpoint() {
    if (settings_.backend) return *settings_.backend;
    if (!chosen_endpoint_) {
      TOCSIN_ASSIGN_OR_RETURN(reservations, reserve_private_port());
      chosen_endpoint_ = get_bound_endpoint(reservations[0].get());
      port_reservations_.add_reservation(Protocol::Tcp, std::move(reservations[0]));
      port_reservations_.add_reservation(Protocol::Udp, std::move(reservations[1]));
    }
    return chosen_endpoint_.value();
  }

  BuildRecorder make_recorder(ReplicaSpec spec) {
    const bool has_same_settings = std::exchange(recorded_settings_, settings_) == settings_;
    if (!previous_recorder_) return {std::move(spec), settings_.private_paths, {}};
    BuildRecorder recorder = *std::exchange(previous_recorder_, std::nullopt);
    const bool has_same_files = recorder.is_current(/*keeps_data_files=*/!was_restart_requested_) &&
                                recorder.get_command_program() == spec.program;
    if (!has_same_settings || !has_same_files) {
      // A client can change the settings, by making the agent request its library.
      const bool is_installation = was_restart_requested_ || !has_same_files;
      BuildRecorder successor(
          std::move(spec), settings_.private_paths, recorder.get_late_libraries(),
          is_installation ? std::nullopt : std::optional(recorder.get_installation_time()));
      successor.inherit_tls_keys(recorder);
      return successor;
    }
    if (was_restart_requested_) recorder.accept_installed_files();
    recorder.apply_settings(spec.settings);  // A listed directory may have new files.
    return recorder;
  }

  Result<ServiceLaunch> prepare_launch(ReplicaSpec& spec, std::uint16_t service_port) const {
    spec.protocol = settings_.protocol;
    spec.settings = settings_.replica;
    const bool has_fixed_port = settings_.backend || settings_.service_port != 0;
    if (has_fixed_port || settings_.replica.skips_wrappers) spec.port = service_port;
    ServiceLaunch launch{expand_command(spec, service_port), spec.working_directory};
    if (!has_fixed_port && launch.invocation.arguments == spec.arguments &&
        launch.invocation.environment == spec.environment) {
      return make_error("service={} sets no backend, and its command lacks \"{{port}}\"",
                        settings_.name);
    }
    launch.isolation = {settings_.private_paths, settings_.private_links,
                        list_agent_directories(settings_.private_paths, settings_.private_links,
                                               launch.invocation, launch.working_directory)};
    return launch;
  }

  Result<> start_run() {
    launch_time_ = get_current_time();
    std::unique_ptr<IdleInitProcess> idle_init = std::move(idle_init_);
    TOCSIN_ASSIGN_OR_RETURN(endpoint, choose_private_endpoint());
    TOCSIN_ASSIGN_OR_RETURN(spec, describe_command(settings_.command, settings_.environment,
                                                   settings_.working_directory));
    const std::uint16_t service_port =
        settings_.service_port != 0 ? settings_.service_port : endpoint.port;
    TOCSIN_ASSIGN_OR_RETURN(launch, prepare_launch(spec, service_port));
    LivePorts ports(list_port_mappings({settings_.protocol, endpoint, service_port},
                                       settings_.replica.extra_listeners),
                    port_reservations_, settings_.proxy_header);
    BuildRecorder recorder = make_recorder(std::move(spec));
    if (!recorder.is_complete()) build_flag_.clear();
    if (std::exchange(previous_launch_, launch) != launch || !recorder.is_complete())
      idle_init.reset();
    const auto launch_with_policy = [&](const SeccompProgram& policy) {
      return launch_service(launch, policy);
    };
    const bool translates_port =
        ports.has_translated_port(Protocol::Tcp) || ports.has_translated_port(Protocol::Udp);
    TOCSIN_ASSIGN_OR_RETURN(
        launched, idle_init ? idle_init->relaunch_service()
                            : compile_live_policy(translates_port).and_then(launch_with_policy));
    run_.emplace(std::move(launched), std::move(ports), std::move(recorder), hasher_, build_flag_,
                 previous_socket_counts_, [this](const ServiceEvent& event) {
                   if (unusual_events_.add_event(event)) build_flag_.mark_event();
                   if (state_ != State::Restarting || !is_state_event(event))
                     link_.report_event(event);
                 });
    state_ = State::Running;
    run_->set_filters(filter_update_);
    return {};
  }

  AgentLink link_;
  FileDescriptor signals_ = block_all_signals();
  State state_ = State::Unconfigured;
  SupervisorSettings settings_;
  PortReservations port_reservations_;
  std::optional<Endpoint> chosen_endpoint_;  // Without `backend`.
  FilterUpdate filter_update_;
  BuildHasher hasher_;
  BuildFlag build_flag_;
  UnusualEvents unusual_events_;
  std::optional<BuildRecorder> previous_recorder_;
  SupervisorSettings recorded_settings_;
  ServiceLaunch previous_launch_;
  SocketCounts previous_socket_counts_;
  bool was_restart_requested_ = false;          // The previous run ended in State::Restarting.
  std::unique_ptr<IdleInitProcess> idle_init_;  // Only between a crash and the next launch.
  OrphanedConnections orphans_;
  std::optional<ServiceRun> run_;
  TimePoint launch_time_;
  Duration launch_interval_{};
  TimePoint kill_time_;
};

}  // namespace

void run_supervisor(FileDescriptor channel) {
  // The soft limit also bounds the descriptors that all of the user's processes have in flight.
  raise_descriptor_limit();
  adopt_orphans();
  std::make_unique<Supervisor>(std::move(channel))->run_event_loop();
}

}  // namespace tocsin
