#pragma once

#include <variant>

#include "call_policy/exec_gate.h"
#include "execution_filter/windows/enforcer.h"
#include "supervisor/events.h"
#include "supervisor/settings.h"

namespace tocsin {

// The service has loaded another module or has a new route. See ServiceRun::describe_service.
struct BuildChange {};
struct ServiceEnd {
  std::string reason;
};
using ServiceEvent =
    std::variant<BuildChange, ServiceCrash, ServiceExec, ExecutionFilterHit, ExecQuery, ServiceEnd>;

// Describes `settings.command` without its code files.
[[nodiscard]] Result<ReplicaSpec> describe_command(const SupervisorSettings& settings);

// A service that is never idle counts as ready this long after it has opened its port.
inline constexpr Duration kMaxSettleTime = std::chrono::seconds(2);
// A debugger otherwise changes the layout of the heap.
inline constexpr std::string_view kNormalHeapVariable = "_NO_DEBUG_HEAP=1";

// One run of a live service under the debug API. Destruction kills it.
class ServiceRun final : private Debugger::Observer {
 public:
  // on_event runs on another thread, and must not call this object. A `spec` without arguments is
  // completed from the process. The run starts with start_command, or through get_debugger.
  ServiceRun(ReplicaSpec spec, PortPlan ports, std::function<void(ServiceEvent)> on_event);
  ~ServiceRun() override { debugger_.stop_process(); }

  void start_command(const Path& lock_path, std::uint16_t private_port);
  [[nodiscard]] Debugger& get_debugger() { return debugger_; }

  [[nodiscard]] bool has_opened_port();
  // Whether the process has told the service control manager that it is stopping.
  [[nodiscard]] bool has_reported_stop();
  [[nodiscard]] bool is_idle();
  // Requires an open port. From then on the service counts as ready.
  [[nodiscard]] RunningService describe_service();
  [[nodiscard]] DatagramPorts get_datagram_ports();
  void update_replica_settings(const SupervisorSettings& settings);
  void set_filters(const ExecutionFilterSet& filters);
  [[nodiscard]] std::map<BugId, std::string> get_filter_failures();
  void apply_decision(const ExecDecision& decision);
  // Resumes the threads whose paused calls are decided or overdue. Returns when to call it again.
  [[nodiscard]] TimePoint resume_released_threads();

  // Sends Ctrl-Break, and waits up to `timeout` for the service to exit.
  void request_stop(Duration timeout);
  // Also ends the wait of request_stop.
  void kill_service();

 private:
  [[nodiscard]] Result<LaunchedProcess> launch_service(const Path& lock_path, LaunchOptions options,
                                                       DWORD creation_flags);
  void read_start_parameters();
  void handle_status_report(const StoppedThread& thread);
  void handle_module(const LoadedModule& module) override;
  void handle_fault(const StoppedThread& thread, const EXCEPTION_RECORD& exception,
                    bool is_first_chance) override;
  void handle_exit(const std::string& reason) override;
  bool handle_exec(const ObservedExec& call, StoppedThread& thread);

  ReplicaSpec spec_;
  std::function<void(ServiceEvent)> on_event_;
  FileDescriptor predecessor_lock_;
  Debugger debugger_{*this};
  ServiceHooks hooks_;
  IdleScanner scanner_{debugger_.get_process()};
  ExecutionFilterEnforcer enforcer_;
  ExecGate exec_gate_;
  CallFilters call_filters_;
  std::set<std::string> loaded_paths_;
  std::optional<ServiceCrash> handled_fault_;  // It counts as a crash if the service then exits.
  std::string program_path_;
  bool has_reported_stop_ = false;
  bool is_ready_ = false;
  bool is_ending_ = false;
};

}  // namespace tocsin
