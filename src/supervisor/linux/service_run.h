#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "effects/linux/live_effects.h"
#include "supervisor/linux/build_flag.h"
#include "supervisor/linux/build_identity.h"
#include "supervisor/linux/build_recorder.h"
#include "supervisor/linux/crash_monitor.h"
#include "supervisor/linux/live_filters.h"
#include "supervisor/linux/live_ports.h"
#include "supervisor/linux/partial_io_resumer.h"
#include "supervisor/linux/protocol.h"
#include "supervisor/linux/reload_signals.h"
#include "supervisor/linux/service_launcher.h"
#include "supervisor/linux/service_processes.h"
#include "supervisor/linux/steering_programs.h"
#include "supervisor/linux/timeout_restorer.h"
#include "supervisor/linux/unguarded_ports.h"

namespace tocsin {

struct ServiceEnd {
  std::string reason;
  bool was_ready = false;
  bool has_crashed = false;  // The process whose end ended the service had faulted.
};

// What a run had opened when it was ready, which its successor is expected to open again.
struct SocketCounts {
  std::size_t port_count = 0;   // 0: all that are configured.
  std::size_t route_count = 0;  // The maximum: a service may close its sockets before it exits.
  std::size_t probe_count = 0;  // A start script's tests of the port.
};

// Monitors one run of a live service, from its launch until its server crashes or its last process
// exits. Every syscall is observed while a new build starts and briefly after a reload signal. At
// other times a task stops only for signals, new tasks, exec, bind, listen and library loads.
class ServiceRun {
 public:
  using EventSink = std::function<void(const ServiceEvent&)>;

  // `launched` is isolated. `hasher` and build_flag must outlive the run. It is not ready before it
  // has opened expected_counts again, unless that takes too long.
  ServiceRun(LaunchedService launched, LivePorts ports, BuildRecorder recorder, BuildHasher& hasher,
             BuildFlag& build_flag, const SocketCounts& expected_counts, EventSink report_event);
  ServiceRun(const ServiceRun&) = delete;
  ServiceRun& operator=(const ServiceRun&) = delete;
  // Kills and reaps every process of the service.
  ~ServiceRun();

  // Handles pending task events and timers without blocking.
  void process_events();
  // The longest time that may pass before the next process_events if no SIGCHLD arrives.
  [[nodiscard]] Duration get_poll_timeout() const;
  void apply_settings(const ReplicaSettings& settings);
  void set_filters(const FilterUpdate& update) { filters_.set_filters(update); }
  void apply_decision(const ExecDecision& decision) {
    filters_.get_exec_check().apply_decision(decision);
  }
  [[nodiscard]] SocketCounts get_socket_counts() const {
    return is_ready() ? counts_ : expected_counts_;
  }
  // See ServiceProcesses. The run then lasts until no process is left.
  void request_termination(Duration stop_timeout);
  [[nodiscard]] bool terminate_unsignalled_server() {
    return processes_.terminate_unsignalled_server();
  }
  // Keeps the namespaces of an ended run for a restart. The result then reaps the remaining
  // processes. Null if the init process has ended.
  [[nodiscard]] std::unique_ptr<IdleInitProcess> release_init_process();
  // Returns duplicates of the service's private TCP sockets. Call it just before the destructor.
  [[nodiscard]] std::vector<FileDescriptor> release_sockets();

  [[nodiscard]] const std::optional<ServiceEnd>& get_end() const { return end_; }
  // The end of a run whose remaining processes are about to be killed.
  [[nodiscard]] ServiceEnd get_main_end() const;
  [[nodiscard]] const ServiceProcesses& get_processes() const { return processes_; }
  [[nodiscard]] const BuildRecorder& get_recorder() const { return recorder_; }

 private:
  enum class Phase : std::uint8_t {
    Launching,  // The launcher's own syscalls are not observed.
    Starting,
    Settling,  // The service listens, and is ready once it accepts input or is idle.
    Ready
  };
  enum class Outage : std::uint8_t { None, FirstPort, AllPorts };

  void handle_event(const TaskEvent& event);
  void handle_init_event(const TaskEvent& event);
  void handle_service_event(const TaskEvent& event);
  void handle_termination(const TaskEvent& event);
  // Returns false if the signal must not be delivered.
  [[nodiscard]] bool handle_signal(const TaskEvent& event);
  [[nodiscard]] bool handle_reload_signal(const TaskEvent& event, bool is_resent);
  void observe_reload(int stopped_task_id);
  [[nodiscard]] ServiceEnd describe_end(const ProcessEnd& end) const;
  void resume_startup();
  void follow_server();
  void report_listener_change();
  // Returns true if the task has been resumed, and repeats its call once it is patched.
  bool patch_before_confinement(const TaskEvent& event);
  void handle_seccomp_stop(int task_id, const Registers& registers);
  void handle_socket_call(int task_id, const Registers& registers);
  // Returns true if the port is guarded.
  bool handle_bind(int task_id, const Registers& registers, int socket);
  void handle_startup_timeout();
  void check_ports();
  void begin_settling();
  void handle_syscall_stop(int task_id, const Registers& registers);
  void handle_exec(const TaskEvent& event);
  void handle_fatal_stop(int task_id);
  void retain_sockets(int task_id, int process_id);
  void report_crash(const ServiceCrash& crash);
  void schedule_build_report();
  void report_build();
  [[nodiscard]] Duration get_report_timeout() const;
  [[nodiscard]] bool is_tracing_syscalls() const;
  [[nodiscard]] bool is_ready() const { return phase_ == Phase::Ready; }
  [[nodiscard]] bool is_tracing_datagrams() const;
  [[nodiscard]] bool has_expected_sockets() const;
  [[nodiscard]] std::size_t count_open_routes() const;
  [[nodiscard]] std::vector<std::string> list_port_warnings() const;

  FileDescriptor error_socket_;
  int init_process_id_;  // 0 once it has been reaped.
  std::set<int> task_ids_;
  std::map<int, int> creator_ids_by_task_;
  // Until the init process reports its fork, a stopped task may belong to the previous run.
  std::optional<std::map<int, TaskEvent>> early_events_{std::in_place};
  bool is_init_released_ = false;
  LivePorts ports_;
  UnguardedPorts unguarded_ports_;
  ServiceProcesses processes_;
  std::vector<BackendRoute> reported_routes_;
  std::vector<std::string> reported_warnings_;
  TimePoint port_check_time_ = TimePoint::max();
  std::vector<FileDescriptor> retained_sockets_;  // From the main process's fatal stop on.
  BuildRecorder recorder_;
  BuildHasher& hasher_;
  BuildFlag& build_flag_;
  EventSink report_event_;
  CrashMonitor crash_monitor_;
  TimeoutRestorer timeout_restorer_;
  PartialIoResumer partial_io_resumer_;
  SteeringPrograms steering_programs_;
  TracedEffects effects_;
  LiveFilters filters_{task_ids_, report_event_};

  Phase phase_ = Phase::Launching;
  bool has_peeked_ = false;  // The service has used MSG_PEEK on a client's input.
  bool has_pending_events_ = false;
  SocketCounts expected_counts_;
  SocketCounts counts_;
  std::size_t syscall_stop_count_ = 0;
  std::optional<TimePoint> startup_deadline_;  // Passing it is reported, and the run continues.
  TimePoint listen_time_;
  int listening_task_id_ = 0;  // It has opened the latest listener of the start.
  TimePoint reload_end_time_;
  std::optional<TimePoint> build_report_time_;
  std::map<int, BuildRecorder::ExecCall> exec_calls_by_task_;  // Until they succeed.
  ReloadDelay reload_delay_;
  int recorded_server_id_ = 0;
  int reported_main_id_ = 0;
  Outage reported_outage_ = Outage::None;
  std::optional<ServiceEnd> end_;
};

}  // namespace tocsin
