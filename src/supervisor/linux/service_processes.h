#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "platform/linux/network/listener_watch.h"
#include "supervisor/linux/live_ports.h"
#include "supervisor/linux/stall_detector.h"

namespace tocsin {

struct ProcessEnd {
  TaskEvent event;
  bool has_crashed = false;
};

// Tracks two processes of one run, which are often the same, and decides when the run ends.
// - The *server* listens on the private port.
// - The *main process* stands for the service, which ends with it. It starts as the
//   command's process, and passes to the server's topmost ancestor if it daemonises.
// Invariant: the run ends with processes left only if the server has crashed and they have
// stalled. They get SIGTERM at most once, and the caller decides how long to wait.
class ServiceProcesses {
 public:
  // Both must outlive this object.
  ServiceProcesses(const std::set<int>& task_ids, const LivePorts& ports, Protocol protocol)
      : task_ids_(task_ids), ports_(ports), protocol_(protocol) {}

  void set_main_process(int process_id) { main_id_ = process_id; }
  // Call at the parent's event, so that siblings are in order.
  void observe_task_creation(int task_id) { creation_numbers_[task_id] = ++creation_count_; }
  void observe_exec(int process_id);
  // Call after a bind, and before a listen.
  void observe_socket(int process_id, int socket, bool is_listen_call);
  // The task has left task_ids. Returns the end of the run, if it has come.
  [[nodiscard]] std::optional<ProcessEnd> observe_termination(const TaskEvent& event,
                                                              bool has_faulted);
  // Call before an execve. Returns true if the supposed server runs, but has only tested the port.
  [[nodiscard]] bool discard_port_probe();
  // Updates get_outage_time if kCheckInterval has passed.
  void check_listener();

  // From now on no process replaces the main one, and each process without a parent in the service
  // gets SIGTERM, because a wrapper script does not pass it on. After a crash, a sleep that is
  // shorter than stop_timeout is no stall.
  void request_termination(Duration stop_timeout);
  // Sends SIGTERM to a server to which its wrapper has passed none on, and to its siblings. Returns
  // false if there is none, and after the first call: a wrapper could start its server again
  // without end.
  [[nodiscard]] bool terminate_unsignalled_server();
  // Call when SIGTERM is about to be delivered. Returns true if it is the supervisor's, and the
  // process has had one from its parent, or the reverse if the supervisor has acted for that
  // parent.
  [[nodiscard]] bool is_repeated_termination(int process_id, bool is_from_supervisor);
  // A shell defers its trap until its foreground command ends. So the syscalls of a server's
  // wrapper are followed after SIGTERM: if it only resumes its wait, that command gets SIGTERM.
  void follow_wrapper(int task_id);
  [[nodiscard]] bool is_following(int task_id) const { return task_id == followed_wrapper_id_; }
  void observe_syscall_stop(int task_id, const Registers& registers);

  [[nodiscard]] int get_main_id() const { return main_id_; }
  [[nodiscard]] int get_server_id() const { return server_id_; }
  [[nodiscard]] bool is_main_or_server(int process_id) const {
    return process_id != 0 && (process_id == main_id_ || process_id == server_id_);
  }
  [[nodiscard]] bool is_root_process(int task_id) const;
  [[nodiscard]] bool is_terminating() const {
    return phase_ == Phase::Terminating || phase_ == Phase::TerminatingAfterCrash;
  }
  // A start script's test of the port does not count once it has exited.
  [[nodiscard]] bool has_listened() const { return has_listened_; }
  // True from a crash that ends the run until the remaining processes have ended.
  [[nodiscard]] bool is_ending_by_crash() const {
    return phase_ == Phase::Crashed || phase_ == Phase::TerminatingAfterCrash;
  }
  [[nodiscard]] bool are_remaining_processes_stalled() const {
    return stall_detector_.is_stalled();
  }
  // True if the server runs, and a listener other than the first is open.
  [[nodiscard]] bool has_other_listener() const {
    return server_id_ != 0 && !is_ending_by_crash() && extra_watch_.is_listening();
  }
  [[nodiscard]] const std::optional<ProcessEnd>& get_main_end() const { return main_end_; }
  // True if the main process has ended without a successor, and the others must be stopped.
  [[nodiscard]] bool needs_termination() const;
  // The time since which the service, having listened, does not.
  [[nodiscard]] std::optional<TimePoint> get_outage_time() const { return outage_time_; }
  [[nodiscard]] Duration get_poll_timeout() const;

 private:
  enum class Phase : std::uint8_t { Running, Crashed, Terminating, TerminatingAfterCrash };

  struct HeldSockets {
    std::set<int> listener_descriptors;
    bool has_connection = false;
  };

  [[nodiscard]] HeldSockets inspect_sockets(int process_id) const;
  void record_server_identity();
  void handle_main_end(const ProcessEnd& end, bool was_server);
  void handle_crash();
  void check_remaining_processes();
  void reset_private_sockets();
  [[nodiscard]] bool ignores_termination(int task_id) const;
  void select_late_successor();
  [[nodiscard]] int find_successor() const;
  [[nodiscard]] bool has_server_name(int process_id) const;
  // The child of process_id that is the server or its ancestor, or 0.
  [[nodiscard]] int find_server_branch(int process_id) const;
  [[nodiscard]] bool can_succeed_server(int process_id) const;
  [[nodiscard]] int find_root_ancestor(int process_id) const;
  // IDs wrap around, so they do not show the order. A task without its parent's event is the last.
  [[nodiscard]] std::uint64_t get_creation_number(int task_id) const;
  [[nodiscard]] std::vector<int> list_root_processes() const;  // The oldest is first.
  void terminate_root_processes();
  void terminate_process(int process_id);

  const std::set<int>& task_ids_;
  const LivePorts& ports_;
  Protocol protocol_;
  ListenerWatch watch_;
  ListenerWatch extra_watch_;  // The listeners after the first.

  std::map<int, std::uint64_t> creation_numbers_;
  std::uint64_t creation_count_ = 0;

  Phase phase_ = Phase::Running;
  int main_id_ = 0;    // 0 if there is none.
  int server_id_ = 0;  // Likewise.
  std::string main_executable_;
  std::string server_executable_;  // Empty until the service listens.
  std::string server_name_;        // From /proc/PID/comm, which does not resolve symlinks.
  int server_session_id_ = 0;
  int launch_session_id_ = 0;
  std::set<int> executed_ids_;            // The processes that have called execve since their fork.
  std::set<int> inheriting_process_ids_;  // They held a client's connection at their execve.
  bool has_listened_ = false;
  bool has_server_crashed_ = false;
  bool has_daemonised_ = false;

  std::optional<ProcessEnd> main_end_;  // Only without a successor.
  TimePoint termination_time_;          // With main_end_.
  bool has_checked_unsignalled_server_ = false;
  StallDetector stall_detector_;
  std::set<int> ignoring_ids_;  // The processes that ignored SIGTERM at the time of that crash.
  int followed_wrapper_id_ = 0;
  std::set<int> terminated_ids_;  // The supervisor has sent them SIGTERM.
  std::set<int> receiver_ids_;    // They have received SIGTERM from anyone.
  std::set<int> overdue_ids_;     // The supervisor has sent it in place of a wrapper.

  TimePoint next_check_time_;
  int failed_check_count_ = 0;
  int passed_check_count_ = 0;  // At most kMinServerCheckCount.
  std::optional<TimePoint> outage_time_;
};

}  // namespace tocsin
