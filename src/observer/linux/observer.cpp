#include "observer/linux/observer.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/stop_reasons.h"
#include "common/template_unit.h"
#include "observer/linux/activated_server.h"
#include "observer/linux/attached_filters.h"
#include "observer/linux/build_tracker.h"
#include "observer/linux/crash_decoding.h"
#include "observer/linux/effect_decoding.h"
#include "observer/linux/listener_selection.h"
#include "observer/linux/recent_input.h"
#include "platform/available_data.h"
#include "platform/clock.h"
#include "platform/heap.h"
#include "platform/linux/process/procfs.h"
#include "process_hooks/linux/event_ring.h"
#include "process_hooks/linux/process_hooks.h"
#include "supervisor/linux/agent_link.h"
#include "supervisor/linux/build_flag.h"
#include "supervisor/linux/unusual_events.h"
#include "tls_hooks/linux/library_probes.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using Cause = BuildTracker::Cause;

// No event reports the bind of a UDP socket or a dlopen. Scans look for them often after an event,
// and ever more rarely afterwards.
constexpr Duration kMinBindScanInterval = 2ms;
constexpr Duration kMinScanInterval = 100ms;
constexpr Duration kMaxScanInterval = 5s;
constexpr int kScanTimeRatio = 2000;  // Periodic scans take at most 1/2000 of a core.
// Lets a server finish reading its configuration after a signal.
constexpr Duration kReloadDelay = 100ms;
constexpr Duration kMinReloadInterval = 2s;
// A crash handler may fault again, or raise the signal again.
constexpr Duration kMinCrashInterval = 1s;
// A restart is shorter than the first, and a client can cause the second kind of stop.
constexpr Duration kReleaseDelay = 300ms;
constexpr Duration kReleaseDelayAfterFailure = 2min;
// After this many successful runs have ended before a first report, no process counts as lasting.
constexpr std::size_t kMaxMissedRunCount = 3;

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
    filters_->get_exec_check().is_named_by_input =
        std::bind_front(is_named_by_recent_input, options_.pin_directory, options_.service_id);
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
      filters_->get_exec_check().set_agent_connected(!agent_.is_lost());
      filters_->process_events();
      if (recorder.revents != 0) builds_.finish_recording();
      has_recorded_ |= recorder.revents != 0;
      if (server.revents != 0 && server_) server_->pidfd.reset();
      if (server.revents != 0) predecessor_.record_exit();
      if (recorder.revents != 0 || server.revents != 0) schedule_scan();
      if (get_scan_timeout() > Duration::zero()) continue;
      // No event can arrive any more. The loader starts a successor, as after a crash.
      if (ProcessHooks::has_other_layout(options_.pin_directory)) return;
      scan_service();
      filters_->process_events();
      if (should_release_files()) return agent_.report_stop(std::string(kReleasedStopReason));
      if (std::exchange(has_recorded_, false)) release_free_heap();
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
  // A server that starts its own successor names inherited descriptors in the environment, as nginx
  // does. Replicas lack those, so they keep the predecessor's launch.
  struct Predecessor {
    Launch launch;
    int session_id = 0;  // systemd gives each start its own.
    TimePoint exit_time = TimePoint::max();

    void record_exit() { exit_time = std::min(exit_time, get_current_time()); }
    [[nodiscard]] bool has_started(const ServiceProcess& process, const Launch& successor) const {
      constexpr Duration kClockTick = 10ms;
      return getsid(process.process_id) == session_id &&
             process.start_time - kClockTick < exit_time &&
             successor.command.program == launch.command.program &&
             successor.command.arguments == launch.command.arguments;
    }
  };
  // What the agent was last told about a service that listens.
  struct Report {
    std::shared_ptr<const BuildTracker::Build> build;
    int process_id = 0;
    std::vector<std::string> port_warnings;
    TimePoint start_time;

    bool operator==(const Report&) const = default;
  };

  void accept_agent() {
    FileDescriptor socket = accept_pending_connection(listener_.get());
    if (!socket.is_valid()) return;
    agent_.replace_connection(std::move(socket));
    reported_build_.reset();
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
    if (event.type == kExecEvent || event.type == kFailedExecEvent)
      handle_exec(reinterpret_cast<const ExecEvent&>(event));
    if (auto effect = server_ ? decode_effect_event(event) : std::nullopt)
      report_activity(std::move(*effect));
    if (event.type == kFailureEvent && static_cast<int>(event.process_id) == last_server_id_)
      failure_time_ = get_current_time();
    if (event.type == kFailureEvent || event.type == kCrashEvent) missed_run_ids_.clear();
    if (event.type == kListenerEvent || has_gap) schedule_scan();
    if (!server_ || (event.type != kSignalEvent && event.type != kHangupEvent)) return;
    if (event.type == kHangupEvent && static_cast<int>(event.process_id) == server_->process_id)
      builds_.accept_installed_files();
    reload_time_ =
        std::min(reload_time_, std::max(get_current_time() + kReloadDelay, earliest_reload_time_));
  }

  // A crash needs no mark, because the kernel freezes the capture.
  void report_activity(ServiceEvent event) {
    if (unusual_events_.add_event(event))
      mark_capture_event(options_.pin_directory, options_.service_id);
    agent_.report_event(std::move(event));
  }

  void handle_crash(const CrashEvent& event) {
    const ServiceCrash crash = decode_crash_event(event);
    const bool is_repeated = crash.process_id == crashed_process_id_ &&
                             (!crash.transfer || has_reported_transfer_) &&
                             crash.time - failure_time_ < kMinCrashInterval;
    has_reported_transfer_ = crash.transfer || (is_repeated && has_reported_transfer_);
    crashed_process_id_ = crash.process_id;
    failure_time_ = crash_time_ = crash.time;
    if (!is_repeated) agent_.report_event(crash);
  }

  void handle_exec(const ExecEvent& event) {
    const auto process_id = static_cast<int>(event.header.process_id);
    if (event.header.type == kExecEvent) {
      launches_.record_exec(event);
      if (std::string run_id = get_invocation_id(event);
          !run_id.empty() && missed_run_ids_.size() < kMaxMissedRunCount)
        missed_run_ids_.insert(std::move(run_id));
      if (!server_ || process_id == server_->process_id) schedule_scan();
    }
    // systemd starts such a program for each client, who has no influence on that.
    if (!server_ || std::ranges::count(activated_programs_, event.path) != 0) return;
    report_activity(ServiceExec{TimePoint(Duration(event.header.time_ns)),
                                process_id,
                                {event.path, get_exec_arguments(event)}});
  }

  // A service that opens a listener for each session spends at most a tenth of a core on scans.
  void schedule_scan() {
    tcp_sockets_.clear();
    activity_time_ = get_current_time();
    scan_time_ = std::min(scan_time_, std::max(activity_time_, earliest_scan_time_));
  }

  [[nodiscard]] Duration get_scan_timeout() const {
    if (!settings_ || is_detached_) return Duration::max();
    return std::min(scan_time_, reload_time_) - get_current_time();
  }

  void scan_service() {
    const Duration initial_cpu_time = read_process_cpu_time(0);
    start_time_ = ring_->read_start_time();
    if (const Result<> found = is_systemd_server_ ? follow_socket_unit() : follow_server(); !found)
      report_stop(found.error().message);
    const Duration cost = read_process_cpu_time(0) - initial_cpu_time;
    const TimePoint time = get_current_time();
    const Duration idle_time = time - activity_time_;
    earliest_scan_time_ = server_ ? time + 10 * cost : time;
    if (server_) {
      scan_time_ = time + std::clamp(2 * idle_time, kMinScanInterval,
                                     std::max(kMaxScanInterval, kScanTimeRatio * cost));
    } else {
      const Duration min_interval = may_await_bind() ? kMinBindScanInterval : kMinScanInterval;
      scan_time_ = time + std::clamp(idle_time / 8, min_interval, kMaxScanInterval / 5);
    }
  }

  // The build's open files would keep their volume busy. The loader starts a successor without
  // them.
  [[nodiscard]] bool should_release_files() const {
    if (has_process_ || last_server_id_ == 0 || is_systemd_server_ || agent_.is_lost() ||
        !predecessor_.launch.activated_sockets.empty() || filters_->is_tracing())
      return false;
    const bool has_failed = failure_time_ > listen_time_ || ring_->has_server_failed();
    return get_current_time() - empty_time_ >=
           (has_failed ? kReleaseDelayAfterFailure : kReleaseDelay);
  }

  // Whether a stopped service may become ready without a listener event.
  [[nodiscard]] bool may_await_bind() const {
    if (!has_process_) return is_systemd_server_;
    if (settings_.value().service_port != 0) return settings_.value().protocol == Protocol::Udp;
    return !had_tcp_listener_;
  }

  // Fails unless the service listens.
  Result<> follow_server() {
    const bool is_reload_due = get_current_time() >= reload_time_;
    if (is_reload_due) {
      reload_time_ = TimePoint::max();
      earliest_reload_time_ = get_current_time() + kMinReloadInterval;
    }
    const std::vector<ServiceProcess> processes = sample_processes(options_.cgroup_directory);
    if (std::exchange(has_process_, !processes.empty())) empty_time_ = get_current_time();
    has_server_family_ =
        std::ranges::count(processes, last_family_, &ServiceProcess::arguments_address) != 0;
    if (!has_process_) {
      check_missed_runs();
      return is_systemd_server_ ? follow_socket_unit() : make_error("{}", kNoProcessStopReason);
    }
    const std::vector<ListeningSocket> all_sockets =
        find_listening_sockets(processes, &tcp_sockets_, &udp_sockets_);
    TOCSIN_ASSIGN_OR_RETURN(sockets,
                            select_listeners(all_sockets, settings_.value(), ephemeral_ports_));
    had_tcp_listener_ = std::ranges::count(sockets, Protocol::Tcp, &ListeningSocket::protocol) != 0;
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
      if (predecessor_.has_started(process, launch)) launch = predecessor_.launch;
      server_ = {family, 0, {}, std::move(launch)};
      // A client can cause a failure or a re-execution, so neither installs its files.
      const bool is_own_restart =
          failure_time_ > listen_time_ || process.process_id == last_server_id_;
      cause = is_own_restart ? Cause::RestartAfterCrash : Cause::Start;
      listen_time_ = get_current_time();
    }
    last_server_id_ = process.process_id;
    last_family_ = family;
    if (std::exchange(server_->process_id, process.process_id) != process.process_id) {
      server_->pidfd =
          FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process.process_id, 0)));
      predecessor_ = {server_->launch, getsid(process.process_id)};
      ring_->set_server(process.process_id);
      // Until now its own helpers counted as starts.
      const TimePoint start_time = ring_->read_start_time();
      if (server_->pidfd.is_valid() &&
          !wait_until_readable(server_->pidfd.get(), Duration::zero())) {
        start_time_ = start_time;
      } else {
        ring_->record_server_end();
      }
    }
    ServerSnapshot snapshot{process.process_id, process.start_time, server_->launch};
    for (const auto& [protocol, endpoint, task_id] : sockets)
      snapshot.listeners.push_back({endpoint.address, endpoint, protocol});
    snapshot.mapped_code = list_mapped_code(processes, family);
    if (snapshot.mapped_code.empty()) return make_error("the service is exiting");
    follow_build(snapshot, cause, describe_unlisted_ports(all_sockets, sockets, ephemeral_ports_));
    return {};
  }

  // The gate opens only after a report, so a unit that exits when idle gets no input until then.
  void check_missed_runs() {
    if (has_reported_ || missed_run_ids_.size() < kMaxMissedRunCount) return;
    missed_run_ids_.clear();
    server_.reset();
    is_systemd_server_ = describe_activated_server(options_.unit, settings_.value()).has_value();
  }

  // Each run reads its files anew, and none installs one.
  Result<> follow_socket_unit() {
    TOCSIN_ASSIGN_OR_RETURN(snapshot, describe_activated_server(options_.unit, settings_.value()));
    const Cause cause = server_ ? Cause::RestartAfterCrash : Cause::Start;
    if (!server_) listen_time_ = get_current_time();
    if (!server_) ring_->set_server(0);  // The run for each client is no new start.
    server_ = Server{};
    snapshot.start_time = listen_time_;
    activated_programs_ = snapshot.listed_files;
    follow_build(snapshot, cause);
    return {};
  }

  void follow_build(const ServerSnapshot& snapshot, Cause cause,
                    std::vector<std::string> port_warnings = {}) {
    builds_.follow_server(snapshot, cause);
    server_start_time_ = start_time_;
    if (const auto build = builds_.get_build()) {
      report_server({build, snapshot.process_id, std::move(port_warnings), start_time_});
      return;
    }
    if (cause >= Cause::RestartAfterCrash) build_flag_.suspend();
    // The reason of the last stop no longer holds. Before any report the agent assumes this one.
    if (const auto* reason = std::get_if<std::string>(&state_); reason && !reason->empty())
      report_stop_reason(std::string(kUnrecordedStopReason));
  }

  void report_server(const Report& report, bool has_ended = false) {
    const auto build_flag = build_flag_.set_build(report.build->build_id);
    if (has_ended) build_flag_.clear();
    if (agent_.is_accepted()) reported_build_ = report.build;
    if (std::exchange(state_, report) == State(report)) return;
    has_reported_ = true;
    filters_->set_build(report.build->spec);
    agent_.report_event(RunningService{
        report.build->build_id, report.build->spec, report.build->listeners.front().backend,
        report.process_id, build_flag, report.build->listeners, report.build->unprotected_ports,
        TOCSIN_VERSION, tls_probes_.follow_build(report.build->spec), report.port_warnings,
        report.start_time});
  }

  void report_stop(const std::string& reason) {
    server_.reset();
    predecessor_.record_exit();
    filters_->get_exec_check().expect_start();
    // A service that has closed its listeners to drain still gets the input of its connections.
    if (!std::exchange(has_server_family_, false)) build_flag_.clear();
    report_crashed_build();
    report_stop_reason(reason);
  }

  // The analysis of a crash needs the build. Its recording may have outlasted the server, or the
  // agent may be new, and there may be no next start.
  void report_crashed_build() {
    const auto& build = builds_.get_build();
    if (build && build != reported_build_.lock() && crash_time_ > listen_time_ &&
        agent_.is_accepted() && !is_systemd_server_ && !build_flag_.has_flag())
      report_server({build, last_server_id_, {}, server_start_time_}, /*has_ended=*/true);
  }

  void report_stop_reason(const std::string& reason) {
    if (std::exchange(state_, reason) != State(reason)) agent_.report_stop(reason);
  }

  using State = std::variant<std::string, Report>;  // The first is the reason of a stop.

  const ObserverOptions options_;
  bool is_systemd_server_ = is_template_unit(options_.unit);  // See describe_activated_server.
  const PortRange ephemeral_ports_ = read_ephemeral_ports();
  FileDescriptor listener_;
  AgentLink agent_{FileDescriptor()};
  LaunchHistory launches_;
  BuildTracker builds_;
  BuildFlag build_flag_;
  UnusualEvents unusual_events_;
  LibraryProbes tls_probes_{options_.pin_directory, options_.service_id};
  std::unique_ptr<EventRing> ring_;
  std::unique_ptr<AttachedFilters> filters_;
  std::optional<SupervisorSettings> settings_;
  std::optional<Server> server_;
  Predecessor predecessor_;  // The latest server, also after its end.
  TcpSocketCache tcp_sockets_;
  SocketCache udp_sockets_;
  std::vector<std::string> activated_programs_;
  State state_;
  std::weak_ptr<const BuildTracker::Build> reported_build_;  // To the present agent.
  bool is_detached_ = false;
  bool has_recorded_ = false;             // Since the latest scan.
  bool has_process_ = false;              // At the latest scan.
  bool has_server_family_ = false;        // One of those processes was in last_family_.
  bool had_tcp_listener_ = false;         // When the service last listened.
  bool has_reported_ = false;             // Any server.
  std::set<std::string> missed_run_ids_;  // Since the latest failure. Used until has_reported_.
  std::uint64_t lost_event_count_ = 0;
  std::uint64_t last_family_ = 0;  // The arguments_address of the latest server.
  int crashed_process_id_ = 0;
  bool has_reported_transfer_ = false;  // With that process's crash.
  TimePoint failure_time_;  // Of the latest crash, failed exit, or hit that ended a process.
  TimePoint crash_time_;
  TimePoint server_start_time_;  // start_time_ at the latest scan that has found a server.
  int last_server_id_ = 0;       // Also after its end.
  TimePoint listen_time_;        // When the latest server was found.
  TimePoint start_time_;     // See RunningService. The latest scan has seen that start's result.
  TimePoint empty_time_;     // Of the first scan that has found no process, unless has_process_.
  TimePoint activity_time_;  // Of the latest reason for a scan.
  TimePoint scan_time_;
  TimePoint earliest_scan_time_;
  TimePoint earliest_reload_time_;
  TimePoint reload_time_ = TimePoint::max();
};

}  // namespace

Result<> run_observer(const ObserverOptions& options, FileDescriptor listener) {
  set_close_on_exec(listener.get());
  listen(listener.get(), SOMAXCONN);  // SO_PEERCRED names the process that has last called it.
  TOCSIN_RETURN_IF_ERROR(enter_directory("/"));
  Observer observer(options, std::move(listener));
  TOCSIN_RETURN_IF_ERROR(observer.attach());
  observer.run_until_detached();
  return {};
}

}  // namespace tocsin
