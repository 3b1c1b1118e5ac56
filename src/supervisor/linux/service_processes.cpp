#include "supervisor/linux/service_processes.h"

#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "platform/clock.h"
#include "platform/files.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"
#include "supervisor/linux/input_wait.h"
#include "supervisor/linux/orphaned_connections.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 200ms;
// After a clean exit of the main process, the time in which another one may begin to listen.
constexpr Duration kSuccessorTimeout = 2s;
// A process that exits with 0 before its listener has passed this many checks only tested the port.
constexpr int kMinServerCheckCount = 2;

std::string read_command_name(int process_id) {
  return read_file(fmt::format("/proc/{}/comm", process_id)).value_or("");
}

bool is_process(int task_id) { return read_status_number(task_id, "Tgid") == task_id; }

bool ignores_signal(int task_id, int signal_number) {
  return (read_signal_set(task_id, "SigIgn") >> (signal_number - 1) & 1) != 0;
}

}  // namespace

void ServiceProcesses::observe_exec(int process_id) {
  if (launch_session_id_ == 0) launch_session_id_ = getsid(process_id);
  executed_ids_.insert(process_id);
  if (has_listened_ && inspect_sockets(process_id).has_connection)
    inheriting_process_ids_.insert(process_id);
  const std::string executable =
      is_main_or_server(process_id) ? read_task_link(process_id, "exe") : "";
  if (process_id == main_id_) main_executable_ = executable;
  if (process_id == server_id_) server_executable_ = executable;
}

void ServiceProcesses::observe_socket(int process_id, int socket, bool is_listen_call) {
  if (is_listen_call == (get_socket_protocol(socket) == Protocol::Tcp) &&
      ports_.is_private_socket(socket) && !ports_.is_first_port_socket(socket)) {
    extra_watch_.add_socket(socket);
  }
  if (is_listen_call != (protocol_ == Protocol::Tcp) || !ports_.is_first_port_socket(socket))
    return;
  // Workers may open further sockets on the port.
  if (server_id_ == 0 || !watch_.is_listening()) {
    server_id_ = process_id;
    record_server_identity();
    has_server_crashed_ = false;
  }
  watch_.add_socket(socket);
  const bool is_first = !std::exchange(has_listened_, true);
  if (is_first) outage_time_.reset();
  if (has_daemonised_ && phase_ == Phase::Running && (is_first || main_id_ == 0)) {
    main_id_ = find_root_ancestor(server_id_);
    main_end_.reset();
  }
  next_check_time_ = get_current_time() + (outage_time_ ? 10ms : kCheckInterval);
}

std::optional<ProcessEnd> ServiceProcesses::observe_termination(const TaskEvent& event,
                                                                bool has_faulted) {
  const ProcessEnd end{event, has_faulted && get_exit_status(event) != 0};
  const bool is_main = event.task_id == main_id_;
  const bool is_server = event.task_id == server_id_;
  if (is_main) main_id_ = 0;
  if (is_main) main_end_ = end;
  if (task_ids_.empty()) return main_end_.value_or(end);
  creation_numbers_.erase(event.task_id);
  executed_ids_.erase(event.task_id);
  inheriting_process_ids_.erase(event.task_id);
  ignoring_ids_.erase(event.task_id);
  receiver_ids_.erase(event.task_id);
  if (overdue_ids_.erase(event.task_id) != 0 && is_server) {
    for (const int process_id : overdue_ids_) terminate_process(process_id);
  }
  if (is_server) {
    has_server_crashed_ = end.has_crashed;
    server_id_ = get_exit_status(event) == 0 && !is_terminating() ? find_successor() : 0;
    if (server_id_ == 0 && !is_main && get_exit_status(event) == 0 &&
        passed_check_count_ < kMinServerCheckCount && !watch_.is_listening()) {
      has_listened_ = false;
      outage_time_ = get_current_time();
    }
  }
  if (is_terminating()) {
    if (terminated_ids_.erase(event.task_id) != 0 || is_main) terminate_root_processes();
  } else if (is_main) {
    if (has_server_crashed_ && (is_server || !watch_.is_listening())) {
      handle_crash();
    } else {
      handle_main_end(end, is_server || main_executable_ == server_executable_);
    }
  }
  if (is_server && server_id_ != 0 && !read_task_link(server_id_, "exe").empty())
    record_server_identity();
  return std::nullopt;
}

bool ServiceProcesses::discard_port_probe() {
  const auto has_client = [this](int task_id) {
    return is_process(task_id) && inspect_sockets(task_id).has_connection;
  };
  if (server_id_ == 0 || is_terminating() || passed_check_count_ >= kMinServerCheckCount ||
      watch_.has_open_socket() || has_other_listener() ||
      std::ranges::any_of(task_ids_, has_client))
    return false;
  server_id_ = 0;
  server_executable_.clear();
  has_listened_ = false;
  outage_time_ = get_current_time();
  return true;
}

void ServiceProcesses::handle_crash() {
  phase_ = Phase::Crashed;
  termination_time_ = get_current_time();
  outage_time_ = termination_time_;
  std::ranges::copy_if(task_ids_, std::inserter(ignoring_ids_, ignoring_ids_.end()),
                       [](int id) { return ignores_signal(id, SIGTERM); });
}

// A process's new children inherit the disposition. One that was signalled may have changed it.
bool ServiceProcesses::ignores_termination(int task_id) const {
  while (task_ids_.contains(task_id) && !ignoring_ids_.contains(task_id) &&
         !terminated_ids_.contains(task_id)) {
    task_id = read_status_number(task_id, is_process(task_id) ? "PPid" : "Tgid");
  }
  return ignoring_ids_.contains(task_id);
}

void ServiceProcesses::check_remaining_processes() {
  if (!is_terminating()) return;
  stall_detector_.sample_tasks(task_ids_, ports_,
                               std::bind_front(&ServiceProcesses::ignores_termination, this));
  // One silent client must not delay the restart. Its worker can still save afterwards.
  if (stall_detector_.is_idle()) reset_private_sockets();
}

void ServiceProcesses::reset_private_sockets() {
  for (const int task_id : task_ids_) {
    if (!is_process(task_id)) continue;
    for (const int descriptor : list_task_descriptors(task_id)) {
      const FileDescriptor socket = duplicate_task_descriptor(task_id, task_id, descriptor);
      if (ports_.is_private_socket(socket.get())) reset_tcp_connection(socket.get());
    }
  }
}

void ServiceProcesses::record_server_identity() {
  server_executable_ = read_task_link(server_id_, "exe");
  server_name_ = read_command_name(server_id_);
  server_session_id_ = getsid(server_id_);
}

void ServiceProcesses::handle_main_end(const ProcessEnd& end, bool was_server) {
  const bool is_clean = get_exit_status(end.event) == 0;
  // A launcher can give up waiting for a daemon that is healthy but slow to start.
  const bool has_left_daemon = end.event.kind == TaskEventKind::Exited && !was_server &&
                               server_id_ != 0 && getsid(server_id_) != launch_session_id_;
  termination_time_ = get_current_time() + (is_clean ? kSuccessorTimeout : Duration::zero());
  if (!is_clean && !has_left_daemon) return;
  has_daemonised_ = true;
  if (server_id_ != 0) {
    main_id_ = find_root_ancestor(server_id_);
  } else if (has_listened_) {
    return;
  } else if (const std::vector<int> roots = list_root_processes(); roots.size() == 1) {
    main_id_ = roots.front();
  }
  main_executable_ = read_task_link(main_id_, "exe");
  main_end_.reset();
}

bool ServiceProcesses::has_server_name(int process_id) const {
  return Path(read_task_link(process_id, "exe")).filename() ==
             Path(server_executable_).filename() ||
         read_command_name(process_id) == server_name_;
}

ServiceProcesses::HeldSockets ServiceProcesses::inspect_sockets(int process_id) const {
  HeldSockets sockets;
  for (const int descriptor : list_task_descriptors(process_id)) {
    const FileDescriptor socket = duplicate_task_descriptor(process_id, process_id, descriptor);
    if (!ports_.is_private_socket(socket.get())) continue;
    if (is_listening_socket(socket.get()) || get_socket_protocol(socket.get()) == Protocol::Udp) {
      sockets.listener_descriptors.insert(descriptor);
    } else {
      sockets.has_connection = true;
    }
  }
  return sockets;
}

// A background job or a session's process can inherit the listener without ever accepting on it.
bool ServiceProcesses::can_succeed_server(int process_id) const {
  if (!is_process(process_id) || read_task_state(process_id) == 'Z') return false;
  const Path executable = read_task_link(process_id, "exe");
  if (executable.empty()) return true;  // It is not dumpable, so its descriptors are hidden too.
  const HeldSockets sockets = inspect_sockets(process_id);
  if (sockets.listener_descriptors.empty()) return false;
  if (has_server_name(process_id)) {
    return !sockets.has_connection || executed_ids_.contains(process_id) ||
           getsid(process_id) != launch_session_id_;
  }
  // Another program must use the listener, or be a daemon that may still be starting.
  const bool uses_listener = std::ranges::any_of(task_ids_, [&](int task_id) {
    return is_thread_of_process(task_id, process_id) &&
           is_waiting_for_input(task_id, sockets.listener_descriptors);
  });
  if (uses_listener) return true;
  if (sockets.has_connection) return !inheriting_process_ids_.contains(process_id);
  return getsid(process_id) != server_session_id_;
}

// A server that was still starting when its launcher exited has kSuccessorTimeout to use the
// listener.
void ServiceProcesses::select_late_successor() {
  if (!main_end_ || is_terminating() || !has_daemonised_ || server_id_ != 0 ||
      get_exit_status(main_end_->event) != 0) {
    return;
  }
  server_id_ = find_successor();
  if (server_id_ == 0) return;
  record_server_identity();
  main_id_ = server_id_;
  main_executable_ = server_executable_;
  main_end_.reset();
}

// Returns 0 if there is none. A master precedes its workers, and a new master the old one's
// workers.
int ServiceProcesses::find_successor() const {
  if (!watch_.is_listening()) return 0;
  std::vector<int> candidates = list_root_processes();
  std::stable_partition(candidates.begin(), candidates.end(),
                        [this](int id) { return executed_ids_.contains(id); });
  std::stable_partition(candidates.begin(), candidates.end(),
                        [this](int id) { return has_server_name(id); });
  const auto successor = std::ranges::find_if(
      candidates, std::bind_front(&ServiceProcesses::can_succeed_server, this));
  return successor == candidates.end() ? 0 : *successor;
}

bool ServiceProcesses::is_root_process(int task_id) const {
  return is_process(task_id) && !task_ids_.contains(read_status_number(task_id, "PPid"));
}

int ServiceProcesses::find_root_ancestor(int process_id) const {
  const int parent_id = read_status_number(process_id, "PPid");
  // A parent that has exited no longer is one, even before it is reaped.
  return task_ids_.contains(parent_id) ? find_root_ancestor(parent_id) : process_id;
}

std::vector<int> ServiceProcesses::list_root_processes() const {
  std::vector<int> process_ids;
  std::ranges::copy_if(task_ids_, std::back_inserter(process_ids),
                       std::bind_front(&ServiceProcesses::is_root_process, this));
  std::ranges::sort(process_ids, {}, std::bind_front(&ServiceProcesses::get_creation_number, this));
  return process_ids;
}

std::uint64_t ServiceProcesses::get_creation_number(int task_id) const {
  const auto entry = creation_numbers_.find(task_id);
  return entry == creation_numbers_.end() ? UINT64_MAX : entry->second;
}

void ServiceProcesses::request_termination(Duration stop_timeout) {
  stall_detector_.set_timer_limit(stop_timeout);
  if (phase_ == Phase::Running) {
    phase_ = Phase::Terminating;
    return terminate_root_processes();
  }
  if (phase_ != Phase::Crashed) return;
  phase_ = Phase::TerminatingAfterCrash;
  // As systemd does after a crash, and without the delay of one generation after another.
  for (const int task_id : task_ids_) {
    if (is_process(task_id)) terminate_process(task_id);
  }
}

bool ServiceProcesses::terminate_unsignalled_server() {
  if (std::exchange(has_checked_unsignalled_server_, true)) return false;
  if (server_id_ == 0 || server_id_ == main_id_ || receiver_ids_.contains(server_id_) ||
      terminated_ids_.contains(server_id_)) {
    return false;
  }
  // The wrappers' other commands have had no signal either. One in a pipeline ends with its input.
  for (const int task_id : task_ids_) {
    const bool is_other_command = is_process(task_id) && find_server_branch(task_id) == 0 &&
                                  task_ids_.contains(read_status_number(task_id, "PPid")) &&
                                  find_server_branch(read_status_number(task_id, "PPid")) != 0 &&
                                  !receiver_ids_.contains(task_id) &&
                                  !read_task_link(task_id, "fd/0").starts_with("pipe:");
    if (task_id == server_id_ || is_other_command) overdue_ids_.insert(task_id);
  }
  terminate_process(server_id_);  // The others follow at its end, since it may flush into them.
  return true;
}

void ServiceProcesses::terminate_root_processes() {
  for (const int process_id : list_root_processes()) terminate_process(process_id);
}

void ServiceProcesses::terminate_process(int process_id) {
  if (!terminated_ids_.insert(process_id).second) return;
  signal_process(process_id, SIGTERM);
  signal_process(process_id, SIGCONT);
}

int ServiceProcesses::find_server_branch(int process_id) const {
  for (int child_id = server_id_; task_ids_.contains(child_id);) {
    const int parent_id = read_status_number(child_id, "PPid");
    if (parent_id == process_id) return child_id;
    child_id = parent_id;
  }
  return 0;
}

void ServiceProcesses::follow_wrapper(int task_id) {
  if (!is_terminating() || find_server_branch(task_id) == 0) return;
  followed_wrapper_id_ = task_id;
}

void ServiceProcesses::observe_syscall_stop(int task_id, const Registers& registers) {
  const std::uint64_t number = registers.orig_rax;
  if (!is_following(task_id) || !is_syscall_entry(registers) || number == SYS_rt_sigreturn ||
      number == SYS_rt_sigprocmask || number == SYS_rt_sigaction) {
    return;
  }
  followed_wrapper_id_ = 0;
  const int child_id = find_server_branch(task_id);
  if (number != SYS_wait4 || (registers.rdx & WNOHANG) != 0 || child_id == 0 ||
      read_status_number(task_id, "Threads") != 1) {
    return;
  }
  // A later command is the foreground one, unless it continues a pipeline.
  const auto is_later_command = [&](int id) {
    return get_creation_number(id) > get_creation_number(child_id) &&
           read_status_number(id, "PPid") == task_id && is_process(id) &&
           !read_task_link(id, "fd/0").starts_with("pipe:");
  };
  if (std::ranges::any_of(task_ids_, is_later_command)) return;
  // The foreground command may also have just ended, and the trap then sends a second SIGTERM.
  overdue_ids_.insert(child_id);
  terminate_process(child_id);
}

bool ServiceProcesses::is_repeated_termination(int process_id, bool is_from_supervisor) {
  return !receiver_ids_.insert(process_id).second &&
         (is_from_supervisor || overdue_ids_.contains(process_id)) &&
         terminated_ids_.contains(process_id) && process_id != main_id_;
}

bool ServiceProcesses::needs_termination() const {
  return main_end_ && !is_terminating() && get_current_time() >= termination_time_;
}

// A reload may close the listener for a moment, so one failed check does not count.
void ServiceProcesses::check_listener() {
  if (!has_listened_ || get_current_time() < next_check_time_) return;
  next_check_time_ = get_current_time() + kCheckInterval;
  if (is_ending_by_crash()) return check_remaining_processes();
  select_late_successor();
  failed_check_count_ = watch_.is_listening() ? 0 : std::min(failed_check_count_ + 1, 2);
  if (failed_check_count_ == 0) {
    outage_time_.reset();
    passed_check_count_ = std::min(passed_check_count_ + 1, kMinServerCheckCount);
    if (server_id_ != 0) server_session_id_ = getsid(server_id_);  // A daemon may call setsid late.
  }
  if (failed_check_count_ == 2 && !outage_time_) outage_time_ = get_current_time();
}

Duration ServiceProcesses::get_poll_timeout() const {
  TimePoint time = has_listened_ ? next_check_time_ : TimePoint::max();
  if (main_end_ && !is_terminating()) time = std::min(time, termination_time_);
  return time == TimePoint::max() ? Duration::max() : time - get_current_time();
}

}  // namespace tocsin
