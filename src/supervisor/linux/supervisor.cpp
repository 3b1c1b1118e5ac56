#include "supervisor/linux/supervisor.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/network/private_port_ranges.h"
#include "platform/linux/network/service_socket.h"
#include "platform/random.h"
#include "supervisor/linux/build_flag.h"
#include "supervisor/linux/listener_lock.h"
#include "supervisor/linux/notification_relay.h"
#include "supervisor/linux/orphaned_connections.h"
#include "supervisor/linux/service_manager.h"
#include "supervisor/linux/service_run.h"
#include "supervisor/linux/stop_command.h"
#include "supervisor/linux/stored_listeners.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinLaunchInterval = 10ms;
constexpr Duration kMaxLaunchInterval = 2s;
// The time in which a wrapper may start its server again, before the supervisor does.
constexpr Duration kMaxServerAbsence = 5s;
constexpr Duration kMaxRelaunchDuration = 90s;  // The default of TimeoutStartSec=.
// Longer than the gap between two commands of ExecStop=.
constexpr Duration kStopCommandGap = 500ms;
constexpr Duration kStopCommandPollInterval = 20ms;
constexpr Duration kStopSocketScanInterval = 250ms;
constexpr Duration kListenerLockPollInterval = 20ms;
// For processes that ignore SIGTERM, before a KillMode= that is unknown here applies to them.
constexpr Duration kDrainTimeout = 3s;
// See SuccessExitStatus= in systemd.service(5).
constexpr std::array kCleanExitSignals = {SIGHUP, SIGINT, SIGTERM, SIGPIPE};
const ServiceEnd kRequestedRestart{"the agent restarted the service", 0, true, true};

class Supervisor {
 public:
  Supervisor(AgentLink link, std::vector<std::string> exec_command)
      : link_(std::move(link)), exec_command_(std::move(exec_command)) {}

  Result<int> run_event_loop() {
    TOCSIN_RETURN_IF_ERROR(start_proxy());
    adopt_orphans();
    if (!is_spawned()) {
      print_diagnostic("tocsin exec: the service starts once the agent answers at socket=" +
                       link_.get_socket_path().native());
    }
    while (!result_) {
      const Duration notification_timeout = suspend_unit_timeouts();
      std::array<pollfd, 4> entries = {link_.get_poll_entry(),
                                       {signals_.get_descriptor(), POLLIN, 0},
                                       {notifications_.get_descriptor(), POLLIN, 0},
                                       {proxy_.get_descriptor(), POLLIN, 0}};
      if (proxy_.has_ended() && !is_released_) {
        handle_proxy_loss();
        continue;
      }
      poll_descriptors(entries, std::min({link_.get_poll_timeout(), get_service_timeout(),
                                          orphans_.get_poll_timeout(), signals_.get_poll_timeout(),
                                          notification_timeout, publish_stop_command_sockets(),
                                          expire_listener_lock()}));
      orphans_.close_expired_connections();
      if (entries[3].revents != 0) proxy_.receive_messages();
      if (entries[1].revents != 0 || proxy_.has_signal()) signals_.receive_signals();
      while (const auto signal = signals_.take_signal()) handle_signal(*signal);
      if (entries[2].revents != 0) relay_notifications();
      if (run_) advance_run();
      if (auto request = link_.exchange_messages((entries[0].revents & ~POLLOUT) != 0)) {
        std::visit([&](auto& body) { handle_request(body); }, *request);
      }
      if (link_.is_lost() && !std::exchange(has_lost_agent_, true)) handle_agent_loss();
      if (!run_ && !result_ && get_service_timeout() <= Duration::zero() &&
          try_acquire_listener_lock()) {
        if (const Result<> started = start_service(); !started)
          handle_end({started.error().message, 1});
      }
    }
    return result_.value_or(0);
  }

  // The signal that killed the service of `tocsin exec`, or 0.
  [[nodiscard]] int get_fatal_signal() const { return fatal_signal_; }

 private:
  [[nodiscard]] bool is_spawned() const { return exec_command_.empty(); }
  [[nodiscard]] bool has_service_manager() const {
    return !is_spawned() && is_started_by_service_manager();
  }

  [[nodiscard]] bool is_main_process() const { return !is_spawned() && is_unit_main_process(); }

  // The end of a run waits for all children, so inherited ones need a proxy outside a unit too.
  Result<> start_proxy() {
    if (is_spawned() || (!is_main_process() && waitpid(-1, nullptr, WNOHANG) < 0)) return {};
    TOCSIN_RETURN_IF_ERROR(proxy_.fork_supervisor(signals_.get_descriptor()));
    if (!is_main_process()) set_parent_death_signal();
    return {};
  }

  [[nodiscard]] bool is_waiting_for_predecessor() const {
    return settings_->has_stopping_predecessor && launch_time_ == TimePoint();
  }

  // The listener of the unit's previous run gets stop_timeout to close.
  [[nodiscard]] bool try_acquire_listener_lock() {
    if (!is_main_process() || launch_time_ != TimePoint()) return true;
    const TimePoint time = get_current_time();
    if (!listener_lock_deadline_) listener_lock_deadline_ = time + settings_->stop_timeout;
    if (time < *listener_lock_deadline_ && listener_lock_.has_other_holder()) {
      listener_lock_poll_time_ = time + kListenerLockPollInterval;
      return false;
    }
    listener_lock_deadline_.reset();
    listener_lock_.acquire();
    return true;
  }

  // A job that never closes an inherited listener must not delay each later run. Returns the time
  // until the next call.
  [[nodiscard]] Duration expire_listener_lock() {
    if (!listener_lock_expiry_time_) return Duration::max();
    const Duration timeout = *listener_lock_expiry_time_ - get_current_time();
    if (timeout > Duration::zero()) return timeout;
    listener_lock_expiry_time_.reset();
    listener_lock_.release();
    return Duration::max();
  }

  // systemd's timers run on while the service cannot start, and while it stops or restarts inside
  // the unit. Returns the time until the next call.
  [[nodiscard]] Duration suspend_unit_timeouts() {
    if (!settings_ || is_waiting_for_predecessor() || listener_lock_deadline_) {
      notifications_.extend_start_timeout();
      return notifications_.get_extension_timeout();
    }
    const ServiceProcesses* const processes = run_ ? &run_->get_processes() : nullptr;
    const bool is_ending = processes && processes->get_main_end() && !processes->is_terminating();
    const bool is_relaunching =
        get_current_time() < relaunch_deadline_ && !(processes && processes->has_listened());
    return kill_time_ || is_ending || is_relaunching ? notifications_.reset_watchdog()
                                                     : Duration::max();
  }

  // No event announces ExecStop=, and the agent may be absent. Returns the time until the next
  // call.
  [[nodiscard]] Duration publish_stop_command_sockets() {
    if (!run_ || is_spawned()) return Duration::max();
    const TimePoint time = get_current_time();
    if (time >= stop_socket_scan_time_) {
      if (!has_service_manager()) return Duration::max();
      stop_socket_scan_time_ = time + kStopSocketScanInterval;
      build_flag_.set_stop_command_sockets(list_stop_command_sockets(run_->get_task_ids()));
    }
    return stop_socket_scan_time_ - time;
  }

  [[nodiscard]] Duration get_service_timeout() const {
    if (run_) {
      return std::min(run_->get_poll_timeout(),
                      kill_time_ ? *kill_time_ - get_current_time() : Duration::max());
    }
    if (!settings_ || is_waiting_for_predecessor() || signals_.has_waiting_signal())
      return Duration::max();
    return std::max(launch_time_ + launch_interval_, listener_lock_poll_time_) - get_current_time();
  }

  [[nodiscard]] std::optional<FileDescriptor> replace_listener(int descriptor) {
    // With its own placeholder, a service could use the privileges of the next launch for a bind.
    if (is_listener_placeholder(descriptor)) return FileDescriptor();
    if (!run_ || !run_->is_private_listener(descriptor)) return std::nullopt;
    return stored_listeners_.get_placeholder(descriptor, run_->get_port());
  }

  void relay_notifications() {
    notifications_.relay_messages(
        is_restarting_,
        [this](int process_id) {
          return run_ && run_->get_processes().is_main_or_server(process_id);
        },
        [this](int socket) { return replace_listener(socket); });
    if (run_ && !is_isolated_)
      run_->get_processes().set_announced_process(notifications_.get_announced_main_id());
  }

  void advance_run() {
    // This precedes the task events: if a stop signal has ended the main process, it was sent to
    // the supervisor first, and has been received by now.
    if (!signals_.has_waiting_signal()) stop_defunct_service();
    run_->process_events([this] { relay_notifications(); });
    release_held_clients();
    if (is_released_ && !run_->get_processes().has_listener()) listener_lock_.release();
    if (run_->get_processes().has_daemonised() && !is_spawned() &&
        !std::exchange(has_notified_readiness_, true)) {
      relay_notifications();
      notifications_.notify_readiness();  // As Type=forking would have.
    }
    if (run_->get_end()) {
      const ServiceEnd end = is_restarting_ ? kRequestedRestart : *run_->get_end();
      if (!is_restarting_ && end.was_ready && end.has_crashed)
        idle_init_ = run_->release_init_process();
      handle_end(end);
    } else if (kill_time_ && get_current_time() >= *kill_time_) {
      if (run_->terminate_unsignalled_server()) {
        kill_time_ = get_current_time() + settings_->stop_timeout;
        return;
      }
      print_diagnostic(fmt::format("tocsin-supervisor: killing service={} after stop_timeout={}ms",
                                   settings_->name, to_milliseconds(settings_->stop_timeout)));
      handle_end(is_restarting_ ? kRequestedRestart : run_->get_main_end());
    }
  }

  // ExecStop= may still need the remaining processes. It may also wait for the supervisor's end,
  // so it gets only stop_timeout. A crash is restarted without delay unless that command is
  // certain.
  [[nodiscard]] bool must_wait_for_stop_command() {
    if (!has_service_manager()) return false;
    const TimePoint time = get_current_time();
    if (!stop_command_deadline_) {
      stop_command_deadline_ = time + settings_->stop_timeout;
      stop_command_time_ = time;
    }
    if (time >= *stop_command_deadline_) return false;
    const StopCommandState state = read_stop_command_state();
    if (run_->get_processes().is_ending_by_crash()) return state == StopCommandState::Running;
    if (state != StopCommandState::Absent) stop_command_time_ = time;
    return time < stop_command_time_ + kStopCommandGap;
  }

  // True if the unit ends with the main process, and systemd can stop the remaining processes.
  [[nodiscard]] bool can_release_processes() {
    const ServiceProcesses& processes = run_->get_processes();
    if (!processes.get_main_end() || !is_main_process() || is_restarting_ ||
        !(processes.is_terminating() || processes.needs_termination())) {
      return false;
    }
    if (!main_end_time_) main_end_time_ = get_current_time();
    // Without Tocsin, a server that has outlived its wrapper may have been $MAINPID, by PIDFile=.
    if (processes.get_server_id() != 0 && get_unit_kill_mode() != "control-group") return false;
    if (kill_time_) return false;  // They have had the supervisor's signal.
    if (processes.is_ending_by_crash() || processes.get_main_end().value().has_crashed)
      return read_stop_command_state() == StopCommandState::Running;
    if (!get_unit_kill_mode().empty()) return true;
    // A unit that states no mode may rely on the supervisor's SIGTERM, unless that has no effect.
    if (!processes.is_terminating() || processes.is_termination_deferred())
      return read_stop_command_state() != StopCommandState::Absent;
    return get_current_time() - *main_end_time_ >= kDrainTimeout &&
           processes.is_termination_ignored();
  }

  // Without Tocsin, a survivor's listener makes the next instance's bind fail. That instance gets
  // another private port, so it must not start yet. ExecStop= may be waiting for $MAINPID.
  [[nodiscard]] bool must_wait_for_listener() const {
    return get_unit_kill_mode() == "process" && run_->get_processes().has_listener() &&
           get_current_time() - main_end_time_.value() < settings_->stop_timeout &&
           read_stop_command_state() != StopCommandState::Running;
  }

  // From now on the supervisor only traces the remaining processes, which would die without it.
  void release_processes() {
    is_released_ = true;
    is_stopping_ = true;
    is_restarting_ = false;
    kill_time_.reset();
    link_.mark_released();
    port_reservations_ = {};
    if (!run_) return;
    listener_lock_expiry_time_ = get_current_time() + settings_->stop_timeout;
    run_->get_processes().release_processes();
  }

  // SIGKILL for $MAINPID is meant for the main process alone.
  void handle_proxy_loss() {
    const bool was_terminating = run_ && run_->get_processes().is_terminating();
    release_processes();
    if (!run_) {
      result_ = 0;
      return;
    }
    const ServiceProcesses& processes = run_->get_processes();
    if (!processes.has_listened()) return handle_end(run_->get_main_end());
    link_.report_stop("the unit's main process was killed");
    processes.forward_signal({SIGKILL});
    // systemd might leave a wrapper's server running beside the next instance.
    if (get_unit_kill_mode() == "control-group") return;
    signal_process(processes.get_server_id(), was_terminating ? SIGKILL : SIGTERM);
  }

  void handle_agent_loss() {
    if (!is_stopping_) handle_signal({SIGTERM});
    // In these modes systemd ends the remaining processes, which may first finish their requests.
    if (get_unit_kill_mode() == "control-group" || get_unit_kill_mode() == "mixed") return;
    // Processes that get no more execution filters must get no more input.
    if (is_released_ && run_) run_->get_processes().reset_private_sockets();
  }

  void stop_defunct_service() {
    if (is_released_) return;
    if (can_release_processes()) {
      if (must_wait_for_listener()) return run_->postpone_termination(kStopCommandPollInterval);
      const ServiceEnd end = select_unit_end(run_->get_main_end());
      link_.report_event(
          ServiceStop{end.reason, /*is_partial=*/run_->get_processes().has_listener()});
      release_processes();
      return proxy_.request_exit(end.exit_status, end.signal_number);
    }
    const ServiceProcesses& processes = run_->get_processes();
    if (processes.is_termination_deferred() && processes.get_main_id() == 0 &&
        (processes.get_server_id() != 0 || !processes.get_main_end() ||
         !must_wait_for_stop_command())) {
      return run_->begin_termination(/*is_signalled=*/false);
    }
    if (processes.needs_termination()) {
      if (must_wait_for_stop_command()) return run_->postpone_termination(kStopCommandPollInterval);
      const TaskEvent& event = processes.get_main_end().value().event;
      const bool was_killed = event.kind == TaskEventKind::Killed &&
                              std::ranges::count(kCleanExitSignals, event.value) == 0;
      if ((processes.is_ending_by_crash() || was_killed) && has_service_manager() &&
          get_unit_kill_mode() == "mixed")
        return run_->abandon_processes();
      // With KillSignal=SIGINT or SIGQUIT the other processes are stopping already.
      if (broadcast_stop_time_ &&
          get_current_time() - *broadcast_stop_time_ < settings_->stop_timeout) {
        run_->begin_termination(/*is_signalled=*/true);
      }
      return stop_service();
    }
    restart_after_outage();
  }

  void restart_after_outage() {
    const ServiceProcesses& processes = run_->get_processes();
    const std::optional<TimePoint> outage_time = processes.get_outage_time();
    if (!outage_time && !processes.get_main_end()) stop_command_deadline_.reset();
    if (!outage_time || processes.is_terminating() || !processes.has_listened()) return;
    // A server that has closed its listener may be in a stop procedure of its own.
    const bool has_server = processes.get_server_id() != 0;
    // ExecStop= is invisible here, and the unit may allow it far more than stop_timeout.
    // Nor is there a limit on the time in which a main process replaces its server.
    const bool is_running =
        has_server || (processes.get_main_id() != 0 && !processes.has_server_crashed());
    if (notifications_.has_announced_stop() || (is_running && has_service_manager())) return;
    if (get_current_time() - *outage_time <
        (has_server ? settings_->stop_timeout : kMaxServerAbsence))
      return;
    if (must_wait_for_stop_command()) return;
    is_restarting_ = true;
    if (is_spawned() || !has_server) return stop_service();
    run_->request_termination();  // Its caller may allow it far more than stop_timeout.
  }

  void handle_signal(const ReceivedSignal& signal) {
    const bool is_interrupt = signal.number == SIGINT || signal.number == SIGQUIT;
    // A service may survive those two, so alone they are not final for `tocsin exec`.
    const bool is_final = signal.number == SIGTERM || signal.is_unit_stop;
    if (is_final || (is_interrupt && (is_spawned() || !run_))) {
      is_stopping_ = true;
      stop_signal_deadline_ = get_current_time() + (run_ ? settings_->stop_timeout : Duration());
      if (!run_) result_ = 0;
    }
    if (!run_) return;
    if (is_spawned() && is_stopping_) return stop_service();
    if (is_interrupt && signal.is_broadcast) broadcast_stop_time_ = get_current_time();
    forwarded_signals_.insert(signal.number);
    // After a requested restart the service has had its SIGTERM.
    if (signal.number != SIGTERM || !is_restarting_) run_->forward_signal(signal);
    if (!is_final) return;
    is_restarting_ = false;
    // The service manager has its own timeout. A lone SIGTERM may come from ExecStop=.
    if (is_main_process() && !signal.is_broadcast &&
        !(signal.is_unit_stop && get_unit_kill_mode().empty()) &&
        run_->get_processes().has_listened()) {
      return run_->get_processes().begin_deferred_termination();
    }
    run_->begin_termination(signal.is_broadcast);
  }

  // The manager's broadcast can reach the service before handle_signal runs. Released processes
  // count only while listener_lock_ keeps the unit's next run from starting. A service may survive
  // SIGTERM.
  [[nodiscard]] bool is_stop_in_progress() {
    if (is_released_) return listener_lock_expiry_time_.has_value();
    return get_current_time() < stop_signal_deadline_ || kill_time_ ||
           signals_.has_queued_stop_signal() ||
           (has_service_manager() && read_stop_command_state() == StopCommandState::Running);
  }

  void stop_service() {
    if (kill_time_) return;
    kill_time_ = get_current_time() + settings_->stop_timeout;
    run_->get_processes().set_timer_limit(settings_->stop_timeout);
    run_->request_termination();
  }

  // A process of the service, such as a wrapper's client, may be asking the server to save. The
  // guard cannot tell it from other clients, so all reach this run again, through gate and filters.
  void release_held_clients() {
    if (!run_->take_guard_connection() || !is_restarting_) return;
    if (!std::exchange(has_released_clients_, true) && running_report_)
      link_.report_event(*running_report_);
  }

  void report_run_event(const ServiceEvent& event) {
    const auto* const report = std::get_if<RunningService>(&event);
    if (std::holds_alternative<ServiceStop>(event)) running_report_.reset();
    if (report != nullptr) running_report_ = *report;
    if (!is_restarting_ || !is_state_event(event) || (report != nullptr && has_released_clients_))
      link_.report_event(event);
    if (is_released_ && std::holds_alternative<RunningService>(event))
      link_.report_event(ServiceStop{"the unit's main process has ended", /*is_partial=*/true});
  }

  void handle_request(SupervisorSettings& settings) {
    is_isolated_ = link_.has_same_user_as_agent();
    if (run_ && (settings.replica != settings_->replica || !settings.replica.seed_data.empty()))
      run_->apply_settings(settings.replica);
    settings_ = std::move(settings);
    if (is_waiting_for_predecessor())
      link_.report_stop("the previous instance of this or another service is still stopping");
  }

  // A running service is not given up because of an agent's new configuration.
  void handle_request(const SupervisorRefusal& refusal) {
    if (!settings_) result_ = make_error("the agent refused this supervisor: {}", refusal.reason);
    if (is_released_) link_.close_permanently();
  }

  void handle_request(RestartRequest request) {
    if (!run_) return;
    if (request.is_forced) return handle_end(kRequestedRestart);
    if (is_stopping_ || has_released_clients_) return;
    link_.report_stop(kRequestedRestart.reason);  // New clients wait for the next run.
    is_restarting_ = true;
    stop_service();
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

  [[nodiscard]] bool was_run_healthy(const ServiceEnd& end) const {
    return end.was_ready &&
           (end.has_crashed || get_current_time() - launch_time_ > kMaxLaunchInterval);
  }

  // The restart after a crash may have failed for lack of the unit's own steps, such as
  // ExecStartPre=. The unit then ends with that crash, so that Restart= applies to it.
  [[nodiscard]] ServiceEnd select_unit_end(const ServiceEnd& end) const {
    const bool is_failure = !is_stopping_ && !was_run_healthy(end) && end.signal_number == 0;
    return is_failure ? crash_end_.value_or(end) : end;
  }

  void handle_end(ServiceEnd end) {
    relay_notifications();
    if (!is_stopping_ && has_service_manager())
      is_stopping_ = read_stop_command_state() == StopCommandState::Running;
    if (run_) previous_recorder_ = run_->get_recorder();
    if (run_) previous_socket_counts_ = run_->get_socket_counts();
    auto sockets = run_ && !is_stopping_ ? run_->release_sockets() : std::vector<FileDescriptor>();
    run_.reset();
    running_report_.reset();
    has_released_clients_ = false;
    orphans_.adopt_sockets(std::move(sockets));
    kill_time_.reset();
    stop_command_deadline_.reset();
    main_end_time_.reset();
    relaunch_deadline_ = get_current_time() + kMaxRelaunchDuration;
    was_restart_requested_ = std::exchange(is_restarting_, false);
    if (is_stopping_) result_ = 0;
    broadcast_stop_time_.reset();
    // The service manager expects the unit to end after its own signal, such as a watchdog's.
    const bool was_signalled = std::exchange(forwarded_signals_, {}).contains(end.signal_number);
    is_stopping_ |= notifications_.has_announced_stop();
    const bool needs_unit_restart =
        notifications_.needs_unit_restart(end.exit_status, end.signal_number);
    if (!is_spawned() && (is_stopping_ || was_signalled || needs_unit_restart || !end.was_ready ||
                          !end.has_crashed)) {
      if (end.exit_status != 0) print_diagnostic("tocsin exec: " + end.reason);
      const ServiceEnd unit_end = select_unit_end(end);
      result_ = unit_end.exit_status;
      fatal_signal_ = unit_end.signal_number;
    }
    crash_end_ = end.has_crashed && end.exit_status != 0 ? std::optional(end) : std::nullopt;
    launch_interval_ = was_run_healthy(end) ? kMinLaunchInterval
                                            : std::clamp(2 * launch_interval_, kMinLaunchInterval,
                                                         kMaxLaunchInterval);
    link_.report_stop(std::move(end.reason));
  }

  Result<Endpoint> choose_private_endpoint() {
    const auto has_same_ports = [&](const SupervisorSettings& previous) {
      return previous.protocol == settings_->protocol && previous.backend == settings_->backend &&
             previous.replica.extra_listeners == settings_->replica.extra_listeners;
    };
    if (recorded_settings_ && !has_same_ports(*recorded_settings_)) {
      port_reservations_ = {};
      chosen_endpoint_.reset();
    }
    if (settings_->backend) return *settings_->backend;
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
    if (!previous_recorder_) return {std::move(spec), settings_->private_paths, {}};
    BuildRecorder recorder = *std::exchange(previous_recorder_, std::nullopt);
    const bool has_same_files = recorder.is_current(/*keeps_data_files=*/!was_restart_requested_) &&
                                recorder.get_command_program() == spec.program;
    if (!has_same_settings || !has_same_files) {
      // A client can change the settings, by making the agent request its library.
      const bool is_installation = was_restart_requested_ || !has_same_files;
      BuildRecorder successor(
          std::move(spec), settings_->private_paths, recorder.get_late_libraries(),
          is_installation ? std::nullopt : std::optional(recorder.get_installation_time()));
      successor.inherit_tls_keys(recorder);
      return successor;
    }
    if (was_restart_requested_) recorder.accept_installed_files();
    recorder.apply_settings(spec.settings);  // A listed directory may have new files.
    return recorder;
  }

  Result<> start_service() {
    launch_time_ = get_current_time();
    std::unique_ptr<IdleInitProcess> idle_init = std::move(idle_init_);
    const SupervisorSettings& settings = *settings_;
    TOCSIN_ASSIGN_OR_RETURN(endpoint, choose_private_endpoint());
    TOCSIN_ASSIGN_OR_RETURN(spec, is_spawned()
                                      ? describe_command(settings.command, settings.environment,
                                                         settings.working_directory)
                                      : describe_command(exec_command_));
    spec.protocol = settings.protocol;
    spec.settings = settings.replica;
    const std::uint16_t service_port =
        settings.service_port != 0 ? settings.service_port : endpoint.port;
    const bool has_fixed_port = settings.backend || settings.service_port != 0;
    if (has_fixed_port || settings.replica.skips_wrappers) spec.port = service_port;
    ServiceLaunch launch{expand_command(spec, service_port), spec.working_directory};
    launch.service_port = service_port;
    stored_listeners_.forget_sockets();
    PrivatePort port(settings.protocol, endpoint, settings.replica.extra_listeners, service_port);
    launch.translates_packet_info = settings.translates_packet_info;
    launch.serves_tftp = settings.translates_packet_info && port.has_udp_service_port(kTftpPort);
    launch.translates_port =
        service_port != endpoint.port ||
        std::ranges::any_of(settings.replica.extra_listeners, &PrivateListener::service_port);
    if (!has_fixed_port && launch.invocation.arguments == spec.arguments &&
        launch.invocation.environment == spec.environment) {
      return make_error("service={} sets no backend, and its command lacks \"{{port}}\"",
                        settings.name);
    }
    launch.invocation.environment = notifications_.adapt_environment(launch.invocation.environment);
    const bool can_notify =
        std::ranges::count(launch.invocation.environment,
                           "NOTIFY_SOCKET=" + notifications_.get_address().text) != 0;
    if (is_isolated_) {
      launch.isolation = {settings.private_paths, settings.private_links,
                          list_agent_directories(settings.private_paths, settings.private_links,
                                                 launch.invocation, launch.working_directory)};
    }

    BuildRecorder recorder = make_recorder(std::move(spec));
    if (!recorder.is_complete()) build_flag_.clear();
    if (std::exchange(previous_launch_, launch) != launch || !recorder.is_complete())
      idle_init.reset();
    TOCSIN_ASSIGN_OR_RETURN(
        launched, idle_init
                      ? idle_init->relaunch_service()
                      : compile_live_policy(launch.translates_port, launch.translates_packet_info,
                                            can_notify, launch.serves_tftp)
                            .and_then([&](const SeccompProgram& policy) {
                              return launch_service(launch, policy);
                            }));
    if (settings.accepts_ipv6_clients) port.accept_ipv6_clients();
    if (settings.has_only_ipv4_listeners) port.prefer_ipv4_clients();
    if (settings.expects_proxy_header) port.expect_proxy_header();
    port.reserve_endpoints(port_reservations_);
    run_.emplace(std::move(launched), is_isolated_, std::move(port), std::move(recorder), hasher_,
                 build_flag_, [this](const ServiceEvent& event) { report_run_event(event); });
    if (launch.translates_packet_info) run_->translate_packet_info();
    run_->set_notification_address(notifications_.get_address());
    if (has_service_manager()) run_->get_processes().enable_timer_waits();
    if (!is_isolated_) run_->get_processes().set_pid_file(get_unit_pid_file());
    if (is_unit_without_main_process()) run_->get_processes().keep_run_until_last_process();
    if (has_service_manager())
      run_->set_queued_signal_query([this] { return signals_.list_queued_signals(); });
    run_->set_stop_query([this] { return is_stop_in_progress(); });
    run_->expect_sockets(previous_socket_counts_);
    run_->set_filters(filter_update_);
    return {};
  }

  AgentLink link_;
  const std::vector<std::string> exec_command_;
  MainProcessProxy proxy_;
  SignalRelay signals_{has_service_manager(), proxy_};
  NotificationRelay notifications_{!is_spawned(), proxy_};
  StoredListeners stored_listeners_;

  std::optional<SupervisorSettings> settings_;
  bool is_isolated_ = true;  // A service with a user of its own is kept apart by file permissions.
  PortReservations port_reservations_;
  std::optional<Endpoint> chosen_endpoint_;  // Without `backend`.
  FilterUpdate filter_update_;
  BuildHasher hasher_;
  BuildFlag build_flag_;
  std::optional<BuildRecorder> previous_recorder_;
  std::optional<SupervisorSettings> recorded_settings_;
  ServiceLaunch previous_launch_;
  std::unique_ptr<IdleInitProcess> idle_init_;  // Only between a crash and the next launch.

  ListenerLock listener_lock_;
  std::optional<TimePoint> listener_lock_deadline_;  // Set while the first launch waits for it.
  TimePoint listener_lock_poll_time_;
  std::optional<TimePoint> listener_lock_expiry_time_;

  OrphanedConnections orphans_;
  std::optional<ServiceRun> run_;
  TimePoint launch_time_;
  Duration launch_interval_{};
  std::optional<TimePoint> kill_time_;  // Set once the service has been asked to stop.
  std::optional<TimePoint> broadcast_stop_time_;
  std::optional<TimePoint> main_end_time_;
  std::optional<TimePoint> stop_command_deadline_;
  TimePoint stop_socket_scan_time_;
  TimePoint stop_command_time_;  // When ExecStop= may last have been running.
  TimePoint stop_signal_deadline_;
  TimePoint relaunch_deadline_;  // Until then the next run's start is exempt from the watchdog.
  std::optional<ServiceEnd> crash_end_;  // Of the previous run, if that crashed.
  std::set<int> forwarded_signals_;      // During this run.
  SocketCounts previous_socket_counts_;
  bool has_notified_readiness_ = false;
  bool is_restarting_ = false;
  bool was_restart_requested_ = false;  // The previous run was ended by a graceful RestartRequest.
  std::optional<RunningService> running_report_;  // The last one, unless a ServiceStop followed.
  bool has_released_clients_ = false;             // During this restart.
  bool is_stopping_ = false;
  bool is_released_ = false;
  bool has_lost_agent_ = false;
  std::optional<Result<int>> result_;
  int fatal_signal_ = 0;
};

}  // namespace

Result<int> run_supervisor(AgentLink link, std::vector<std::string> exec_command) {
  // The soft limit also bounds the descriptors that all of the user's processes have in flight.
  raise_descriptor_limit();
  auto supervisor = std::make_unique<Supervisor>(std::move(link), std::move(exec_command));
  Result<int> exit_status = supervisor->run_event_loop();
  const int fatal_signal = supervisor->get_fatal_signal();
  supervisor.reset();
  if (fatal_signal != 0) raise_fatal_signal(fatal_signal);
  return exit_status;
}

}  // namespace tocsin
