#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "sandbox/linux/spec/private_port.h"
#include "supervisor/linux/build_flag.h"
#include "supervisor/linux/build_identity.h"
#include "supervisor/linux/build_recorder.h"
#include "supervisor/linux/crash_monitor.h"
#include "supervisor/linux/live_filters.h"
#include "supervisor/linux/notification_address.h"
#include "supervisor/linux/packet_info_translator.h"
#include "supervisor/linux/protocol.h"
#include "supervisor/linux/reload_signals.h"
#include "supervisor/linux/reply_socket_binder.h"
#include "supervisor/linux/route_table.h"
#include "supervisor/linux/service_launcher.h"
#include "supervisor/linux/service_processes.h"
#include "supervisor/linux/steering_programs.h"
#include "supervisor/linux/timeout_keeper.h"
#include "supervisor/linux/transfer_keeper.h"

namespace tocsin {

struct ServiceEnd {
  std::string reason;
  int exit_status = 0;
  bool was_ready = false;
  bool has_crashed = false;  // The process whose end ended the service had faulted.
  int signal_number = 0;     // That killed it, if any.
};

struct SocketCounts {
  std::size_t route_count =
      0;  // The maximum: a service may close its sockets long before it exits.
  std::size_t probe_count = 0;  // A start script's tests of the port.
  std::vector<BackendRoute> routes;
};

// Monitors one run of a live service, from its launch until its server crashes or its last process
// exits. Every syscall is observed while a new build starts and briefly after a reload signal. At
// other times a task stops only for signals, new tasks, exec, bind, listen and library loads.
class ServiceRun {
 public:
  using EventSink = std::function<void(const ServiceEvent&)>;

  // `hasher` and build_flag must outlive the run.
  ServiceRun(LaunchedService launched, bool is_isolated, PrivatePort port, BuildRecorder recorder,
             BuildHasher& hasher, BuildFlag& build_flag, EventSink report_event);
  ServiceRun(const ServiceRun&) = delete;
  ServiceRun& operator=(const ServiceRun&) = delete;
  // Kills and reaps every process of the service.
  ~ServiceRun();

  // Handles pending task events and timers without blocking. It calls before_main_end before it
  // handles the end of the main process, which may have announced a successor.
  void process_events(const std::function<void()>& before_main_end);
  // The longest time that may pass before the next process_events if no SIGCHLD arrives.
  [[nodiscard]] Duration get_poll_timeout() const;
  void apply_settings(const ReplicaSettings& settings);
  void set_filters(const FilterUpdate& update) { filters_.set_filters(update); }
  void apply_decision(const ExecDecision& decision) {
    filters_.get_exec_check().apply_decision(decision);
  }
  // For a service that was launched with translates_packet_info.
  void translate_packet_info() { packet_info_.emplace(port_); }
  // Call it before process_events. `address` must outlive this object.
  void set_notification_address(const NotificationAddress& address) {
    notification_address_ = &address;
  }
  // For a restart: the run is not ready before it has as many sockets again, or kMaxReadyDelay
  // passes. Clients of a socket that is still missing then wait for it, up to startup_timeout.
  void expect_sockets(const SocketCounts& counts);
  [[nodiscard]] SocketCounts get_socket_counts() const {
    return is_ready_ ? counts_ : expected_counts_;
  }
  // `query` returns the signals that have been sent, and have not yet reached forward_signal.
  void set_queued_signal_query(std::function<std::set<int>()> query) {
    list_queued_signals_ = std::move(query);
  }
  // `query` returns true while the service is being stopped; see self_connection.h.
  void set_stop_query(std::function<bool()> query) { query_stop_ = std::move(query); }
  // True if, since the last call, the stopping service has connected to its port at the guard.
  [[nodiscard]] bool take_guard_connection() { return std::exchange(has_guard_connection_, false); }
  void forward_signal(const ReceivedSignal& signal);
  // See ServiceProcesses. The run then lasts until no process is left.
  void begin_termination(bool is_signalled);
  void request_termination();
  void postpone_termination(Duration delay) { processes_.postpone_termination(delay); }
  [[nodiscard]] bool terminate_unsignalled_server() {
    return processes_.terminate_unsignalled_server();
  }
  // Ends the run without waiting for the processes that have outlived the main one.
  void abandon_processes() { end_ = get_main_end(); }
  // Keeps the namespaces of an ended run for a restart. The result then reaps the remaining
  // processes. Null without isolation.
  [[nodiscard]] std::unique_ptr<IdleInitProcess> release_init_process();
  // Returns duplicates of the service's private TCP sockets. Call it just before the destructor.
  [[nodiscard]] std::vector<FileDescriptor> release_sockets();

  // True for an unconnected socket at a private port.
  [[nodiscard]] bool is_private_listener(int socket);
  [[nodiscard]] const std::optional<ServiceEnd>& get_end() const { return end_; }
  // The end of a run whose remaining processes are about to be killed.
  [[nodiscard]] ServiceEnd get_main_end() const;
  [[nodiscard]] const ServiceProcesses& get_processes() const { return processes_; }
  [[nodiscard]] ServiceProcesses& get_processes() { return processes_; }
  [[nodiscard]] PrivatePort& get_port() { return port_; }
  [[nodiscard]] const BuildRecorder& get_recorder() const { return recorder_; }
  [[nodiscard]] const std::set<int>& get_task_ids() const { return task_ids_; }

 private:
  void handle_event(const TaskEvent& event);
  void handle_init_event(const TaskEvent& event);
  void handle_service_event(const TaskEvent& event);
  void handle_termination(const TaskEvent& event);
  // Returns false if the signal must not be delivered.
  [[nodiscard]] bool handle_signal(const TaskEvent& event);
  [[nodiscard]] bool defer_overtaking_termination(int task_id);
  [[nodiscard]] bool handle_reload_signal(const TaskEvent& event, bool is_resent);
  void observe_reload(int stopped_task_id);
  [[nodiscard]] ServiceEnd describe_end(const ProcessEnd& end) const;
  void resume_startup();
  void follow_server();
  void report_listener_change();
  // Returns true if the task has been resumed, and repeats its call once it is patched.
  bool patch_before_confinement(const TaskEvent& event);
  void handle_seccomp_stop(int task_id, const Registers& registers);
  void handle_bind_or_listen(int task_id, const Registers& registers);
  void record_listening(int task_id);
  void poll_restored_listeners();
  void handle_syscall_stop(int task_id, const Registers& registers);
  void handle_exec(const TaskEvent& event);
  void handle_fatal_stop(int task_id);
  void retain_sockets(int task_id, int process_id);
  void report_crash(const ServiceCrash& crash);
  void schedule_build_report();
  void report_build();
  [[nodiscard]] Duration get_report_timeout() const;
  [[nodiscard]] bool is_tracing_syscalls() const;
  [[nodiscard]] bool has_expected_sockets() const;
  [[nodiscard]] bool has_expected_routes() const;

  FileDescriptor error_socket_;
  int init_process_id_;  // 0 without isolation, and once the init process has been reaped.
  bool is_isolated_;
  std::set<int> task_ids_;
  // Until the init process reports its fork, a stopped task may belong to the previous run.
  std::optional<std::map<int, TaskEvent>> early_events_;
  bool is_init_released_ = false;
  PrivatePort port_;
  ServiceProcesses processes_;
  RouteTable routes_{port_};
  std::vector<BackendRoute> reported_routes_;
  std::vector<FileDescriptor> retained_sockets_;  // From the main process's fatal stop on.
  BuildRecorder recorder_;
  BuildHasher& hasher_;
  BuildFlag& build_flag_;
  EventSink report_event_;
  CrashMonitor crash_monitor_;
  TimeoutKeeper timeout_keeper_;
  TransferKeeper transfer_keeper_;
  SteeringPrograms steering_programs_;
  std::optional<PacketInfoTranslator> packet_info_;
  ReplySocketBinder reply_socket_binder_;
  const NotificationAddress* notification_address_ = nullptr;
  NotificationSendTranslator notification_translator_;
  LiveFilters filters_{task_ids_, report_event_};

  bool has_executed_ = false;  // The launcher's own syscalls come before, and are not observed.
  bool is_ready_ = false;
  bool has_peeked_ = false;  // The service has used MSG_PEEK on a client's input.
  bool has_pending_events_ = false;
  SocketCounts expected_counts_;
  SocketCounts counts_;
  std::size_t syscall_stop_count_ = 0;
  std::optional<TimePoint> startup_deadline_;  // Passing it is reported, and the run continues.
  TimePoint listen_time_;
  // Set from the launcher's listen on restored listeners until the service itself uses one.
  std::optional<TimePoint> restore_time_;
  TimePoint restore_poll_time_;
  TimePoint reload_end_time_;
  std::optional<TimePoint> build_report_time_;
  std::map<int, BuildRecorder::ExecCall> exec_calls_by_task_;  // Until they succeed.
  ReloadDelay reload_delay_;
  std::function<std::set<int>()> list_queued_signals_;
  std::function<bool()> query_stop_;
  bool has_guard_connection_ = false;
  std::set<int> forwarded_signals_;  // Until their delivery.
  int recorded_server_id_ = 0;
  int reported_main_id_ = 0;
  bool is_outage_reported_ = false;
  bool is_outage_partial_ = false;
  std::optional<ServiceEnd> end_;
};

}  // namespace tocsin
