#include "supervisor/linux/supervisor.h"

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/network/service_socket.h"
#include "platform/random.h"
#include "supervisor/linux/build_flag.h"
#include "supervisor/linux/service_run.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinLaunchInterval = 10ms;
constexpr Duration kMaxLaunchInterval = 2s;

// Linux takes ephemeral ports from 32768..60999 by default, and operators rarely configure ports
// above that range, so a reservation there is unlikely to take a port that another program is about
// to use.
Result<FileDescriptor> reserve_private_port(Protocol protocol) {
  constexpr std::uint64_t kFirstPort = 61000;
  for (int attempt = 0; attempt < 32; ++attempt) {
    const auto port =
        static_cast<std::uint16_t>(kFirstPort + generate_random_uint64() % (65536 - kFirstPort));
    if (auto reservation = reserve_port(protocol, port)) return reservation;
  }
  return reserve_port(protocol, 0);
}

class Supervisor {
 public:
  Supervisor(AgentLink link, std::vector<std::string> exec_command, SeccompProgram policy)
      : link_(std::move(link)),
        exec_command_(std::move(exec_command)),
        policy_(std::move(policy)) {}

  Result<int> run_event_loop() {
    adopt_orphans();
    while (!result_ && !link_.is_lost()) {
      std::array<pollfd, 2> entries = {link_.get_poll_entry(),
                                       {signals_.get_descriptor(), POLLIN, 0}};
      poll_descriptors(entries, std::min(link_.get_poll_timeout(), get_service_timeout()));
      if (entries[1].revents != 0) handle_signal(signals_.take_signal().value_or(SIGCHLD));
      if (run_) run_->process_events();
      if (run_ && run_->get_end()) {
        const ServiceEnd end = *run_->get_end();
        if (end.was_ready && end.has_crashed) idle_init_ = run_->release_init_process();
        handle_end(end);
      }
      if (auto request = link_.exchange_messages((entries[0].revents & ~POLLOUT) != 0)) {
        std::visit([&](auto& body) { handle_request(body); }, *request);
      }
      if (!run_ && !result_ && get_service_timeout() <= Duration::zero()) {
        if (const Result<> started = start_service(); !started)
          handle_end({started.error().message, 1});
      }
    }
    return result_.value_or(0);
  }

 private:
  [[nodiscard]] Duration get_service_timeout() const {
    if (run_) return run_->get_poll_timeout();
    return settings_ ? launch_time_ + launch_interval_ - get_current_time() : Duration::max();
  }

  void handle_signal(int signal_number) {
    if (signal_number == SIGCHLD) return;
    is_stopping_ |= signal_number == SIGTERM || signal_number == SIGINT || signal_number == SIGQUIT;
    if (run_) {
      run_->forward_signal(signal_number);
    } else if (is_stopping_) {
      result_ = 0;
    }
  }

  void handle_request(SupervisorSettings& settings) {
    is_isolated_ = link_.has_same_user_as_agent();
    if (run_ && settings.replica != settings_->replica) run_->apply_settings(settings.replica);
    settings_ = std::move(settings);
  }

  // A running service is not given up because of an agent's new configuration.
  void handle_request(const SupervisorRefusal& refusal) {
    if (!settings_) result_ = make_error("the agent refused this supervisor: {}", refusal.reason);
  }

  void handle_request(RestartRequest /*request*/) {
    if (run_) handle_end({"the agent restarted the service", 0, true, true});
  }

  void handle_end(ServiceEnd end) {
    if (run_) previous_recorder_ = run_->get_recorder();
    run_.reset();
    if (!exec_command_.empty() && (is_stopping_ || !end.was_ready || !end.has_crashed)) {
      if (end.exit_status != 0) fmt::print(stderr, "tocsin exec: {}\n", end.reason);
      // A service manager counts death by its own SIGTERM as success, but not status 143.
      result_ = is_stopping_ && end.exit_status == 128 + SIGTERM ? 0 : end.exit_status;
    }
    const bool was_healthy =
        end.was_ready &&
        (end.has_crashed || get_current_time() - launch_time_ > kMaxLaunchInterval);
    launch_interval_ =
        was_healthy ? kMinLaunchInterval
                    : std::clamp(2 * launch_interval_, kMinLaunchInterval, kMaxLaunchInterval);
    link_.report_event(ServiceStop{std::move(end.reason)});
  }

  Result<Endpoint> choose_private_endpoint() {
    if (const auto& backend = settings_->backend) {
      const bool is_ipv6 = backend->address.find(':') != std::string::npos;
      return Endpoint{is_ipv6 || !is_loopback(*backend) ? "127.0.0.1" : backend->address,
                      backend->port};
    }
    if (!port_reservation_.is_valid()) {
      TOCSIN_ASSIGN_OR_RETURN(reservation, reserve_private_port(settings_->protocol));
      port_reservation_ = std::move(reservation);
    }
    return get_bound_endpoint(port_reservation_.get()).value();
  }

  BuildRecorder make_recorder(ReplicaSpec spec) {
    const bool has_same_settings = std::exchange(recorded_settings_, settings_) == settings_;
    if (!previous_recorder_) return {std::move(spec), settings_->private_paths, {}};
    BuildRecorder recorder = *std::exchange(previous_recorder_, std::nullopt);
    if (!has_same_settings || !recorder.is_current() ||
        recorder.get_spec().program != spec.program) {
      return {std::move(spec), settings_->private_paths, recorder.get_late_libraries()};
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
    if (settings.backend) spec.port = endpoint.port;
    ServiceLaunch launch{{spec.program, substitute_port(spec.arguments, endpoint.port),
                          substitute_port(spec.environment, endpoint.port)},
                         spec.working_directory};
    if (!settings.backend && launch.invocation.arguments == spec.arguments &&
        launch.invocation.environment == spec.environment) {
      return make_error("service={} sets no backend, and its command lacks \"{{port}}\"",
                        settings.name);
    }
    if (is_isolated_) launch.isolation.emplace(settings.private_paths);

    BuildRecorder recorder = make_recorder(std::move(spec));
    if (!recorder.is_complete()) build_flag_.clear();
    if (std::exchange(previous_launch_, launch) != launch || !recorder.is_complete())
      idle_init.reset();
    TOCSIN_ASSIGN_OR_RETURN(
        launched, idle_init ? idle_init->relaunch_service() : launch_service(launch, policy_));
    run_.emplace(std::move(launched), is_isolated_, PrivatePort(settings.protocol, endpoint),
                 std::move(recorder), hasher_,
                 [this](ServiceEvent event) { report_event(std::move(event)); });
    return {};
  }

  void report_event(ServiceEvent event) {
    if (auto* service = std::get_if<RunningService>(&event))
      service->build_flag = build_flag_.set_build(service->build_id);
    link_.report_event(std::move(event));
  }

  AgentLink link_;
  const std::vector<std::string> exec_command_;
  const SeccompProgram policy_;
  const SignalReceiver signals_{SIGCHLD, SIGTERM, SIGINT,  SIGQUIT,
                                SIGHUP,  SIGUSR1, SIGUSR2, SIGWINCH};

  std::optional<SupervisorSettings> settings_;
  bool is_isolated_ = true;  // A service with a user of its own is kept apart by file permissions.
  FileDescriptor port_reservation_;
  BuildHasher hasher_;
  BuildFlag build_flag_;
  std::optional<BuildRecorder> previous_recorder_;
  std::optional<SupervisorSettings> recorded_settings_;
  ServiceLaunch previous_launch_;
  std::unique_ptr<IdleInitProcess> idle_init_;  // Only between a crash and the next launch.

  std::optional<ServiceRun> run_;
  TimePoint launch_time_;
  Duration launch_interval_{};
  bool is_stopping_ = false;
  std::optional<Result<int>> result_;
};

}  // namespace

Result<int> run_supervisor(AgentLink link, std::vector<std::string> exec_command) {
  // The soft limit also bounds the descriptors that all of the user's processes have in flight.
  raise_descriptor_limit();
  TOCSIN_ASSIGN_OR_RETURN(policy, compile_live_policy());
  return Supervisor(std::move(link), std::move(exec_command), std::move(policy)).run_event_loop();
}

}  // namespace tocsin
