#include "supervisor/linux/supervisor.h"

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/network/service_socket.h"
#include "platform/private_files.h"
#include "platform/random.h"
#include "supervisor/linux/build_flag.h"
#include "supervisor/linux/orphaned_connections.h"
#include "supervisor/linux/service_run.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinLaunchInterval = 10ms;
constexpr Duration kMaxLaunchInterval = 2s;
const ServiceEnd kRequestedRestart{"the agent restarted the service", 0, true, true};

// Linux takes ephemeral ports from 32768..60999 by default, and operators rarely configure ports
// above that range, so a reservation there is unlikely to take a port that another program is about
// to use.
Result<std::array<FileDescriptor, 2>> reserve_private_port() {
  constexpr std::uint64_t kFirstPort = 61000;
  for (int attempt = 0; attempt < 64; ++attempt) {
    const auto port =
        static_cast<std::uint16_t>(kFirstPort + generate_random_uint64() % (65536 - kFirstPort));
    auto tcp = reserve_port(Protocol::Tcp, attempt < 32 ? port : 0);
    if (!tcp) continue;
    auto udp = reserve_port(Protocol::Udp, get_bound_endpoint(tcp->get()).value().port);
    if (udp) return std::array{std::move(*tcp), std::move(*udp)};
  }
  return make_system_error("cannot reserve a private port");
}

class Supervisor {
 public:
  Supervisor(AgentLink link, std::vector<std::string> exec_command)
      : link_(std::move(link)), exec_command_(std::move(exec_command)) {}

  Result<int> run_event_loop() {
    adopt_orphans();
    while (!result_) {
      std::array<pollfd, 2> entries = {link_.get_poll_entry(),
                                       {signals_.get_descriptor(), POLLIN, 0}};
      poll_descriptors(entries, std::min({link_.get_poll_timeout(), get_service_timeout(),
                                          orphans_.get_poll_timeout()}));
      orphans_.close_expired_connections();
      if (entries[1].revents != 0) handle_signal(signals_.take_signal().value_or(SIGCHLD));
      if (run_) run_->process_events();
      if (run_ && run_->get_end()) {
        const ServiceEnd end = is_restarting_ ? kRequestedRestart : *run_->get_end();
        if (!is_restarting_ && end.was_ready && end.has_crashed)
          idle_init_ = run_->release_init_process();
        handle_end(end);
      }
      if (auto request = link_.exchange_messages((entries[0].revents & ~POLLOUT) != 0)) {
        std::visit([&](auto& body) { handle_request(body); }, *request);
      }
      if (link_.is_lost() && !is_stopping_) handle_signal(SIGTERM);
      if (run_ && kill_time_ && get_current_time() >= *kill_time_) {
        fmt::print(stderr, "tocsin-supervisor: killing service={} after stop_timeout={}ms\n",
                   settings_->name, to_milliseconds(settings_->stop_timeout));
        handle_end(kRequestedRestart);
      }
      if (!run_ && !result_ && get_service_timeout() <= Duration::zero() && acquire_lock()) {
        if (const Result<> started = start_service(); !started)
          handle_end({started.error().message, 1});
      }
    }
    return result_.value_or(0);
  }

 private:
  [[nodiscard]] Duration get_service_timeout() const {
    if (run_) {
      return std::min(run_->get_poll_timeout(),
                      kill_time_ ? *kill_time_ - get_current_time() : Duration::max());
    }
    return settings_ ? launch_time_ + launch_interval_ - get_current_time() : Duration::max();
  }

  void handle_signal(int signal_number) {
    if (signal_number == SIGCHLD) return;
    is_stopping_ |= signal_number == SIGTERM || signal_number == SIGINT || signal_number == SIGQUIT;
    if (run_ && is_stopping_ && exec_command_.empty()) {
      stop_service();
    } else if (run_ && signal_number == SIGTERM) {
      run_->request_termination();  // The service manager has its own timeout.
    } else if (run_) {
      run_->forward_signal(signal_number);
    } else if (is_stopping_) {
      result_ = 0;
    }
  }

  void stop_service() {
    if (kill_time_) return;
    kill_time_ = get_current_time() + settings_->stop_timeout;
    run_->request_termination();
  }

  // Returns false while the service's previous supervisor exists.
  bool acquire_lock() {
    const std::string& path = settings_->lock_directory;
    // A full disk must not keep the service from starting.
    if (lock_.is_valid() || path.empty() || !create_private_directory(path)) return true;
    if (auto lock = lock_directory(path)) lock_ = std::move(*lock);
    launch_time_ = get_current_time();
    if (!lock_.is_valid() &&
        std::exchange(launch_interval_, kMinLaunchInterval) == Duration::zero())
      link_.report_stop("the service's previous instance is still stopping");
    return lock_.is_valid();
  }

  void handle_request(SupervisorSettings& settings) {
    is_isolated_ = link_.has_same_user_as_agent();
    if (run_ && (settings.replica != settings_->replica || !settings.replica.seed_data.empty()))
      run_->apply_settings(settings.replica);
    settings_ = std::move(settings);
  }

  // A running service is not given up because of an agent's new configuration.
  void handle_request(const SupervisorRefusal& refusal) {
    if (!settings_) result_ = make_error("the agent refused this supervisor: {}", refusal.reason);
  }

  void handle_request(RestartRequest request) {
    if (!run_) return;
    if (request.is_forced) return handle_end(kRequestedRestart);
    is_restarting_ = true;
    stop_service();
  }

  void handle_request(FilterUpdate& update) {
    if (update.keeps_other_filters) update.filters.filters.merge(filter_update_.filters.filters);
    filter_update_ = std::move(update);
    if (run_) return run_->set_filters(filter_update_);
    link_.report_event(FilterReport{filter_update_.update_id});
  }

  void handle_end(ServiceEnd end) {
    if (run_) previous_recorder_ = run_->get_recorder();
    auto sockets = run_ && !is_stopping_ ? run_->release_sockets() : std::vector<FileDescriptor>();
    run_.reset();
    orphans_.adopt_sockets(std::move(sockets));
    kill_time_.reset();
    is_restarting_ = false;
    if (is_stopping_) result_ = 0;
    if (!exec_command_.empty() && (is_stopping_ || !end.was_ready || !end.has_crashed)) {
      if (end.exit_status != 0) fmt::print(stderr, "tocsin exec: {}\n", end.reason);
      // A service manager counts death by SIGTERM as success, but not status 143.
      result_ = end.exit_status == 128 + SIGTERM ? 0 : end.exit_status;
    }
    const bool was_healthy =
        end.was_ready &&
        (end.has_crashed || get_current_time() - launch_time_ > kMaxLaunchInterval);
    launch_interval_ =
        was_healthy ? kMinLaunchInterval
                    : std::clamp(2 * launch_interval_, kMinLaunchInterval, kMaxLaunchInterval);
    link_.report_stop(std::move(end.reason));
  }

  Result<Endpoint> choose_private_endpoint() {
    if (settings_->backend) return *settings_->backend;
    if (!port_reservations_[0].is_valid()) {
      TOCSIN_ASSIGN_OR_RETURN(reservations, reserve_private_port());
      port_reservations_ = std::move(reservations);
    }
    return get_bound_endpoint(port_reservations_[0].get()).value();
  }

  BuildRecorder make_recorder(ReplicaSpec spec) {
    const bool has_same_settings = std::exchange(recorded_settings_, settings_) == settings_;
    if (!previous_recorder_) return {std::move(spec), settings_->private_paths, {}};
    BuildRecorder recorder = *std::exchange(previous_recorder_, std::nullopt);
    if (!has_same_settings || !recorder.is_current() ||
        recorder.get_command_program() != spec.program) {
      BuildRecorder successor(std::move(spec), settings_->private_paths,
                              recorder.get_late_libraries());
      successor.inherit_tls_keys(recorder);
      return successor;
    }
    recorder.apply_settings(spec.settings);  // A listed directory may have new files.
    return recorder;
  }

  Result<> start_service() {
    launch_time_ = get_current_time();
    std::unique_ptr<IdleInitProcess> idle_init = std::move(idle_init_);
    const SupervisorSettings& settings = *settings_;
    TOCSIN_ASSIGN_OR_RETURN(endpoint, choose_private_endpoint());
    TOCSIN_ASSIGN_OR_RETURN(spec, exec_command_.empty()
                                      ? describe_command(settings.command, settings.environment,
                                                         settings.working_directory)
                                      : describe_command(exec_command_));
    spec.protocol = settings.protocol;
    spec.settings = settings.replica;
    const std::uint16_t service_port =
        settings.service_port != 0 ? settings.service_port : endpoint.port;
    const bool has_fixed_port = settings.backend || settings.service_port != 0;
    if (has_fixed_port || settings.replica.skips_wrappers) spec.port = service_port;
    ServiceLaunch launch{{spec.program, substitute_port(spec.arguments, service_port),
                          substitute_port(spec.environment, service_port)},
                         spec.working_directory};
    launch.translates_port =
        service_port != endpoint.port ||
        std::ranges::any_of(settings.replica.extra_listeners, &PrivateListener::service_port);
    if (!has_fixed_port && launch.invocation.arguments == spec.arguments &&
        launch.invocation.environment == spec.environment) {
      return make_error("service={} sets no backend, and its command lacks \"{{port}}\"",
                        settings.name);
    }
    if (is_isolated_) launch.isolation.emplace(settings.private_paths);

    BuildRecorder recorder = make_recorder(std::move(spec));
    if (!recorder.is_complete()) build_flag_.clear();
    if (std::exchange(previous_launch_, launch) != launch || !recorder.is_complete())
      idle_init.reset();
    TOCSIN_ASSIGN_OR_RETURN(launched, idle_init ? idle_init->relaunch_service()
                                                : compile_live_policy(launch.translates_port)
                                                      .and_then([&](const SeccompProgram& policy) {
                                                        return launch_service(launch, policy);
                                                      }));
    run_.emplace(
        std::move(launched), is_isolated_,
        PrivatePort(settings.protocol, endpoint, settings.replica.extra_listeners, service_port),
        std::move(recorder), hasher_, build_flag_,
        [this](const ServiceEvent& event) { link_.report_event(event); });
    run_->set_filters(filter_update_);
    return {};
  }

  AgentLink link_;
  const std::vector<std::string> exec_command_;
  const SignalReceiver signals_{SIGCHLD, SIGTERM, SIGINT,  SIGQUIT,
                                SIGHUP,  SIGUSR1, SIGUSR2, SIGWINCH};

  std::optional<SupervisorSettings> settings_;
  bool is_isolated_ = true;  // A service with a user of its own is kept apart by file permissions.
  FileDescriptor lock_;
  std::array<FileDescriptor, 2> port_reservations_;  // TCP and UDP.
  FilterUpdate filter_update_;
  BuildHasher hasher_;
  BuildFlag build_flag_;
  std::optional<BuildRecorder> previous_recorder_;
  std::optional<SupervisorSettings> recorded_settings_;
  ServiceLaunch previous_launch_;
  std::unique_ptr<IdleInitProcess> idle_init_;  // Only between a crash and the next launch.

  OrphanedConnections orphans_;
  std::optional<ServiceRun> run_;
  TimePoint launch_time_;
  Duration launch_interval_{};
  std::optional<TimePoint> kill_time_;  // Set once the service has been asked to stop.
  bool is_restarting_ = false;
  bool is_stopping_ = false;
  std::optional<Result<int>> result_;
};

}  // namespace

Result<int> run_supervisor(AgentLink link, std::vector<std::string> exec_command) {
  // The soft limit also bounds the descriptors that all of the user's processes have in flight.
  raise_descriptor_limit();
  return Supervisor(std::move(link), std::move(exec_command)).run_event_loop();
}

}  // namespace tocsin
