#include "observer/linux/observer.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "observer/linux/attached_filters.h"
#include "observer/linux/build_tracker.h"
#include "observer/linux/crash_decoding.h"
#include "observer/linux/listener_selection.h"
#include "platform/available_data.h"
#include "platform/clock.h"
#include "platform/linux/process/procfs.h"
#include "process_hooks/linux/event_ring.h"
#include "supervisor/linux/agent_link.h"
#include "supervisor/linux/build_flag.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using Cause = BuildTracker::Cause;

// No event reports the bind of a UDP socket or a dlopen. Scans look for them often after an event,
// and ever more rarely afterwards.
constexpr Duration kMinStoppedScanInterval = 2ms;
constexpr Duration kMinRunningScanInterval = 100ms;
constexpr Duration kMaxScanInterval = 5s;
constexpr int kScanTimeRatio = 2000;  // Periodic scans take at most 1/2000 of a core.
// Lets a server finish reading its configuration after a signal.
constexpr Duration kReloadDelay = 100ms;
constexpr Duration kMinReloadInterval = 2s;
// A crash handler may fault again, or raise the signal again.
constexpr Duration kMinCrashInterval = 1s;

class Observer {
 public:
  Observer(const ObserverOptions& options, FileDescriptor listener)
      : options_(options),
        listener_(std::move(listener)),
        launches_(options.unit),
        builds_(options.agent_identity) {}

  Result<> attach() {
    TOCSIN_ASSIGN_OR_RETURN(ring,
                            EventRing::create(options_.pin_directory, options_.service_id,
                                              std::bind_front(&Observer::handle_event, this)));
    ring_ = std::move(ring);
    TOCSIN_ASSIGN_OR_RETURN(
        filters,
        AttachedFilters::create(options_, std::bind_front(&Observer::handle_filter_event, this)));
    filters_ = std::move(filters);
    return {};
  }

  void run_until_detached() {
    while (!is_detached_ || filters_->is_tracing()) {
      std::array<pollfd, 6> entries = {{{ring_->get_descriptor(), POLLIN, 0},
                                        {filters_->get_descriptor(), POLLIN, 0},
                                        agent_.get_poll_entry(),
                                        {is_detached_ ? -1 : listener_.get(), POLLIN, 0},
                                        {builds_.get_descriptor(), POLLIN, 0},
                                        {server_ ? server_->pidfd.get() : -1, POLLIN, 0}}};
      const auto& [events, tracer, agent, listener, recorder, server] = entries;
      poll_descriptors(entries, std::min(filters_->get_poll_timeout(), get_scan_timeout()));
      ring_->consume_events();  // A crash precedes the stop that it causes.
      if (auto request = agent_.exchange_messages((agent.revents & ~POLLOUT) != 0))
        handle_request(std::move(*request));
      if (listener.revents != 0 && agent.revents == 0) accept_agent();
      filters_->process_events();
      if (recorder.revents != 0) builds_.finish_recording();
      if (server.revents != 0 && server_) server_->pidfd.reset();
      if (recorder.revents != 0 || server.revents != 0) schedule_scan();
      if (get_scan_timeout() > Duration::zero()) continue;
      scan_service();
      filters_->process_events();
    }
  }

 private:
  // The oldest process of the oldest family that has a listener.
  struct Server {
    std::uint64_t arguments_address = 0;
    int process_id = 0;
    FileDescriptor pidfd;
    Launch launch;
  };
  // What the agent was last told about a service that listens.
  struct Report {
    std::shared_ptr<const BuildTracker::Build> build;
    int process_id = 0;

    bool operator==(const Report&) const = default;
  };

  void accept_agent() {
    FileDescriptor socket = accept_pending_connection(listener_.get());
    if (socket.is_valid()) agent_.replace_connection(std::move(socket));
  }

  void handle_request(AgentRequest request) {
    if (auto* settings = std::get_if<SupervisorSettings>(&request)) {
      builds_.set_settings(*settings);
      settings_ = std::move(*settings);
      schedule_scan();
    } else if (auto* update = std::get_if<FilterUpdate>(&request); update && !is_detached_) {
      filters_->set_filters(std::move(*update));
    } else if (const auto* decision = std::get_if<ExecDecision>(&request)) {
      filters_->get_exec_check().apply_decision(*decision);
    } else if (std::holds_alternative<SupervisorRefusal>(request)) {
      is_detached_ = true;
      filters_->release();
    }
  }

  void handle_filter_event(const ServiceEvent& event) {
    const auto* hit = std::get_if<ExecutionFilterHit>(&event);
    if (hit != nullptr && hit->action == HitAction::EndedProcess)
      failure_time_ = get_current_time();
    agent_.report_event(event);
  }

  void handle_event(const ProcessEvent& event) {
    filters_->handle_event(event);
    const bool has_gap =
        std::exchange(lost_event_count_, event.lost_event_count) != event.lost_event_count;
    if (event.type == kCrashEvent) handle_crash(reinterpret_cast<const CrashEvent&>(event));
    if (event.type == kExecEvent) handle_exec(reinterpret_cast<const ExecEvent&>(event));
    if (event.type == kFailureEvent && static_cast<int>(event.process_id) == last_server_id_)
      failure_time_ = get_current_time();
    if (event.type == kListenerEvent || has_gap) schedule_scan();
    if (!server_ || (event.type != kSignalEvent && event.type != kHangupEvent)) return;
    if (event.type == kHangupEvent && static_cast<int>(event.process_id) == server_->process_id)
      builds_.accept_installed_files();
    reload_time_ =
        std::min(reload_time_, std::max(get_current_time() + kReloadDelay, earliest_reload_time_));
  }

  void handle_crash(const CrashEvent& event) {
    const ServiceCrash crash = decode_crash_event(event);
    const bool is_repeated = crash.process_id == crashed_process_id_ && !crash.transfer &&
                             crash.time - failure_time_ < kMinCrashInterval;
    crashed_process_id_ = crash.process_id;
    failure_time_ = crash.time;
    if (!is_repeated) agent_.report_event(crash);
  }

  void handle_exec(const ExecEvent& event) {
    launches_.record_exec(event);
    const auto process_id = static_cast<int>(event.header.process_id);
    if (!server_ || process_id == server_->process_id) schedule_scan();
    if (!server_) return;
    agent_.report_event(ServiceExec{TimePoint(Duration(event.header.time_ns)),
                                    process_id,
                                    {event.path, get_exec_arguments(event)}});
  }

  // A service that opens a listener for each session spends at most a tenth of a core on scans.
  void schedule_scan() {
    activity_time_ = get_current_time();
    scan_time_ = std::min(scan_time_, std::max(activity_time_, earliest_scan_time_));
  }

  [[nodiscard]] Duration get_scan_timeout() const {
    if (!settings_ || is_detached_) return Duration::max();
    return std::min(scan_time_, reload_time_) - get_current_time();
  }

  void scan_service() {
    const Duration initial_cpu_time = read_process_cpu_time(0);
    if (const Result<> found = follow_server(); !found) report_stop(found.error().message);
    const Duration cost = read_process_cpu_time(0) - initial_cpu_time;
    const TimePoint time = get_current_time();
    const Duration idle_time = time - activity_time_;
    earliest_scan_time_ = server_ ? time + 10 * cost : time;
    scan_time_ =
        time + (server_ ? std::clamp(2 * idle_time, kMinRunningScanInterval,
                                     std::max(kMaxScanInterval, kScanTimeRatio * cost))
                        : std::clamp(idle_time / 8, kMinStoppedScanInterval, kMaxScanInterval / 5));
  }

  // Fails unless the service listens.
  Result<> follow_server() {
    const bool is_reload_due = get_current_time() >= reload_time_;
    if (is_reload_due) {
      reload_time_ = TimePoint::max();
      earliest_reload_time_ = get_current_time() + kMinReloadInterval;
    }
    const std::vector<ServiceProcess> processes = sample_processes(options_.cgroup_directory);
    if (processes.empty()) return make_error("the service has no process");
    TOCSIN_ASSIGN_OR_RETURN(sockets, select_listeners(find_listening_sockets(processes),
                                                      settings_.value(), ephemeral_ports_));
    const auto has_listener = [&](const ServiceProcess& process) {
      return std::ranges::count(sockets, process.task_id, &ListeningSocket::task_id) != 0;
    };
    const std::uint64_t family = std::ranges::find_if(processes, has_listener)->arguments_address;
    const ServiceProcess& process =
        *std::ranges::find(processes, family, &ServiceProcess::arguments_address);
    Cause cause = is_reload_due ? Cause::Reload : Cause::Scan;
    if (!server_ || server_->arguments_address != family) {
      ring_->consume_events();  // The execve may be newer than the last batch.
      TOCSIN_ASSIGN_OR_RETURN(launch, launches_.find_launch(process));
      server_ = {family, 0, {}, std::move(launch)};
      // A client can cause a failure or a re-execution, so neither installs its files.
      const bool is_own_restart =
          failure_time_ > listen_time_ || process.process_id == last_server_id_;
      cause = is_own_restart ? Cause::RestartAfterCrash : Cause::Start;
      listen_time_ = get_current_time();
    }
    last_server_id_ = process.process_id;
    if (std::exchange(server_->process_id, process.process_id) != process.process_id)
      server_->pidfd =
          FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process.process_id, 0)));
    ServerSnapshot snapshot{process.process_id, process.start_time, server_->launch};
    for (const auto& [protocol, endpoint, task_id] : sockets)
      snapshot.listeners.push_back({endpoint.address, endpoint, protocol});
    snapshot.mapped_code = list_mapped_code(processes, family);
    if (snapshot.mapped_code.empty()) return make_error("the service is exiting");
    builds_.follow_server(snapshot, cause);
    if (const auto build = builds_.get_build()) {
      report_server({build, process.process_id});
    } else if (cause >= Cause::RestartAfterCrash) {
      build_flag_.suspend();
    }
    return {};
  }

  void report_server(const Report& report) {
    const auto build_flag = build_flag_.set_build(report.build->build_id);
    if (std::exchange(state_, report) == State(report)) return;
    filters_->set_build(report.build->spec);
    agent_.report_event(RunningService{
        report.build->build_id, report.build->spec, report.build->listeners.front().backend,
        report.process_id, build_flag,
        /*accepts_filter_updates=*/true, report.build->listeners, report.build->unprotected_ports});
  }

  void report_stop(const std::string& reason) {
    server_.reset();
    filters_->get_exec_check().expect_start();
    build_flag_.clear();
    if (std::exchange(state_, reason) != State(reason)) agent_.report_stop(reason);
  }

  using State = std::variant<std::string, Report>;  // The first is the reason of a stop.

  const ObserverOptions options_;
  const PortRange ephemeral_ports_ = read_ephemeral_ports();
  FileDescriptor listener_;
  AgentLink agent_{FileDescriptor()};
  LaunchHistory launches_;
  BuildTracker builds_;
  BuildFlag build_flag_;
  std::unique_ptr<EventRing> ring_;
  std::unique_ptr<AttachedFilters> filters_;
  std::optional<SupervisorSettings> settings_;
  std::optional<Server> server_;
  State state_;
  bool is_detached_ = false;
  std::uint64_t lost_event_count_ = 0;
  int crashed_process_id_ = 0;
  TimePoint failure_time_;   // Of the latest crash, failed exit, or hit that ended a process.
  int last_server_id_ = 0;   // Also after its end.
  TimePoint listen_time_;    // When the latest server was found.
  TimePoint activity_time_;  // Of the latest reason for a scan.
  TimePoint scan_time_;
  TimePoint earliest_scan_time_;
  TimePoint earliest_reload_time_;
  TimePoint reload_time_ = TimePoint::max();
};

}  // namespace

Result<> run_observer(const ObserverOptions& options, FileDescriptor listener) {
  set_close_on_exec(listener.get());
  TOCSIN_RETURN_IF_ERROR(enter_directory("/"));
  Observer observer(options, std::move(listener));
  TOCSIN_RETURN_IF_ERROR(observer.attach());
  observer.run_until_detached();
  return {};
}

}  // namespace tocsin
