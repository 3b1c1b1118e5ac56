#pragma once

#include <optional>

#include "platform/linux/process/process_control.h"
#include "supervisor/linux/live_isolation.h"
#include "supervisor/settings.h"

namespace tocsin {

// The descriptor on which tocsin-launcher finds cgroup.procs of the service's cgroup.
inline constexpr int kCgroupDescriptor = 5;

// PID 1 of an isolated `command` service on the kernel path. It runs the command in the service's
// cgroup, stays outside that itself, and never traces it. A run ends with its main process: the
// command, or after a successful exit the oldest process that it has left. The other processes are
// then stopped, and the next run starts.
class InitProcess {
 public:
  // The caller is PID 1 of new user, mount and PID namespaces.
  InitProcess(SupervisorSettings settings, int channel);

  // Returns once the channel has closed and the service has stopped.
  [[nodiscard]] Result<> run_service();

 private:
  enum class State : std::uint8_t { Waiting, Running, Stopping };

  [[nodiscard]] Result<ProgramInvocation> prepare_invocation(std::string& working_directory) const;
  [[nodiscard]] Result<> execute_command() const;
  [[nodiscard]] Result<> start_run();
  void stop_run(Duration timeout);
  void reap_children();
  void receive_request();
  void set_timer(Duration delay);

  SupervisorSettings settings_;
  int channel_;  // -1 once it has closed.
  SignalReceiver signals_;
  FileDescriptor timer_;  // Waiting: the next start. Stopping: SIGKILL.
  FileDescriptor poller_;
  State state_ = State::Waiting;
  int main_process_id_ = 0;
  TimePoint start_time_;
  Duration restart_delay_{};
};

}  // namespace tocsin
