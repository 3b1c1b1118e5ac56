#include "supervisor/linux/service_run.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "execution_filter/linux/patching/service_confinement.h"
#include "platform/clock.h"
#include "platform/inet_socket.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/network/service_socket.h"
#include "sandbox/linux/replay/blocked_tasks.h"
#include "sandbox/linux/replay/call_analysis.h"
#include "supervisor/linux/orphaned_connections.h"
#include "supervisor/linux/self_connection.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

// A service that listens is ready once it accepts input or is idle, or after this time.
constexpr Duration kMaxReadyDelay = 1s;
// A service that is not seen to wait on a restored listener counts as listening after this time.
constexpr Duration kMaxRestoredListenDelay = 5s;
constexpr Duration kRestoredListenerPollInterval = 10ms;
constexpr Duration kReloadObservationTime = 500ms;
// One dlopen can map several libraries.
constexpr Duration kBuildReportDelay = 20ms;
// Bounds the slowdown of a start or a reload to a few seconds.
constexpr std::size_t kMaxSyscallStopCount = 100'000;
constexpr int kMaxEventBatchCount = 256;
constexpr std::uint16_t kFirstUnprivilegedPort = 1024;

bool is_input_syscall(int task_id, const Registers& registers, PrivatePort& port) {
  constexpr std::array<std::uint64_t, 5> kNumbers = {SYS_accept, SYS_accept4, SYS_recvfrom,
                                                     SYS_recvmsg, SYS_recvmmsg};
  if (std::ranges::find(kNumbers, registers.orig_rax) == kNumbers.end()) return false;
  const FileDescriptor socket = duplicate_task_descriptor(
      task_id, read_status_number(task_id, "Tgid"), static_cast<int>(registers.rdi));
  return port.is_private_socket(socket.get());
}

bool is_message_syscall(const Registers& registers) {
  constexpr std::array<std::uint64_t, 6> kNumbers = {SYS_recvfrom, SYS_recvmsg,  SYS_recvmmsg,
                                                     SYS_sendmsg,  SYS_sendmmsg, SYS_getsockopt};
  return std::ranges::count(kNumbers, registers.orig_rax) != 0;
}

bool is_peek(const Registers& registers) {
  return ((registers.orig_rax == SYS_recvmsg ? registers.rdx : registers.r10) & MSG_PEEK) != 0;
}

bool is_fatal_signal(int task_id, int signal_number) {
  constexpr std::array kSignals = {SIGSEGV, SIGBUS,  SIGILL, SIGFPE,
                                   SIGABRT, SIGTRAP, SIGSYS, SIGTERM};
  return std::ranges::count(kSignals, signal_number) != 0 &&
         !has_signal_handler(task_id, signal_number) &&
         (read_signal_set(task_id, "SigIgn") >> (signal_number - 1) & 1) == 0;
}

}  // namespace

ServiceRun::ServiceRun(LaunchedService launched, bool is_isolated, PrivatePort port,
                       BuildRecorder recorder, BuildHasher& hasher, BuildFlag& build_flag,
                       EventSink report_event)
    : error_socket_(std::move(launched.error_socket)),
      init_process_id_(is_isolated ? launched.process_id : 0),
      is_isolated_(is_isolated),
      port_(std::move(port)),
      processes_(task_ids_, port_, recorder.get_protocol()),
      recorder_(std::move(recorder)),
      hasher_(hasher),
      build_flag_(build_flag),
      report_event_(std::move(report_event)) {
  filters_.set_fatal_hit_handler([this](int task_id) { handle_fatal_stop(task_id); });
  if (is_isolated) {
    early_events_.emplace();
  } else {
    task_ids_.insert(launched.process_id);
    processes_.set_main_process(launched.process_id);
  }
  startup_deadline_ = get_current_time() + recorder_.get_spec().settings.limits.startup_timeout;
}

ServiceRun::~ServiceRun() {
  for (const int task_id : task_ids_) kill_tracee(task_id);
  if (is_init_released_) return;
  signal_process(init_process_id_, SIGKILL);
  while (const auto event = wait_for_task_event(0)) {
    if (!event->is_termination()) signal_process(event->task_id, SIGKILL);
  }
}

std::unique_ptr<IdleInitProcess> ServiceRun::release_init_process() {
  if (init_process_id_ == 0) return nullptr;
  is_init_released_ = true;
  return std::make_unique<IdleInitProcess>(
      LaunchedService{init_process_id_, std::move(error_socket_)});
}

void ServiceRun::process_events(const std::function<void()>& before_main_end) {
  has_pending_events_ = true;
  for (int count = 0; count < kMaxEventBatchCount && has_pending_events_ && !end_; ++count) {
    const auto event = poll_task_event(0);
    has_pending_events_ = event.has_value();
    if (event && event->is_termination() && event->task_id == processes_.get_main_id())
      before_main_end();
    if (event) handle_event(*event);
    if (const auto deferred = filters_.take_deferred_event()) handle_service_event(*deferred);
  }
  filters_.report_progress();
  timeout_keeper_.expire_calls(task_ids_);
  reload_delay_.send_due_signal();
  processes_.check_listener();
  if (!end_ && processes_.have_survivors_stalled()) abandon_processes();
  follow_server();
  if (is_ready_ && !end_) report_listener_change();
  if (routes_.take_due_check() && is_ready_ && !end_ && !build_report_time_ &&
      !processes_.is_terminating() && routes_.list_routes() != reported_routes_) {
    report_build();
  }
  if (restore_time_ && !end_) poll_restored_listeners();
  if (startup_deadline_ && get_current_time() >= *startup_deadline_) {
    startup_deadline_.reset();
    report_event_(ServiceStop{"the service runs but " + port_.describe_missing_listener()});
  }
  if (end_ || !build_report_time_) return;
  if (get_current_time() >= *build_report_time_ ||
      (!is_ready_ && has_expected_sockets() &&
       BlockedTaskScanner().scan_tasks({task_ids_.begin(), task_ids_.end()}, {}))) {
    report_build();
  }
}

Duration ServiceRun::get_poll_timeout() const {
  if (has_pending_events_ || end_) return Duration::zero();
  return std::min({get_report_timeout(), timeout_keeper_.get_poll_timeout(),
                   filters_.get_poll_timeout(), processes_.get_poll_timeout(),
                   reload_delay_.get_poll_timeout(), routes_.get_poll_timeout()});
}

Duration ServiceRun::get_report_timeout() const {
  if (restore_time_) return kRestoredListenerPollInterval;
  if (startup_deadline_) return *startup_deadline_ - get_current_time();
  if (!build_report_time_) return Duration::max();
  if (is_ready_) return *build_report_time_ - get_current_time();
  return get_scan_interval(get_current_time() - listen_time_);
}

void ServiceRun::apply_settings(const ReplicaSettings& settings) {
  recorder_.apply_settings(settings);
  if (is_ready_) report_build();
}

void ServiceRun::report_listener_change() {
  const bool has_outage = processes_.get_outage_time().has_value();
  const bool had_outage = std::exchange(is_outage_reported_, has_outage);
  const bool was_partial =
      std::exchange(is_outage_partial_, has_outage && processes_.has_other_listener());
  if (has_outage && (!had_outage || (was_partial && !is_outage_partial_)))
    report_event_(ServiceStop{"the service has stopped listening", is_outage_partial_});
  const int main_id = processes_.get_main_id();
  const bool has_new_main = main_id != 0 && main_id != reported_main_id_;
  if (!has_outage && !build_report_time_ && (had_outage || has_new_main)) report_build();
}

void ServiceRun::forward_signal(const ReceivedSignal& signal) {
  processes_.update_main_process(signal);
  // A service that reads its signals from a descriptor has no signal-delivery stop.
  const std::uint64_t blocked_signals = read_signal_set(processes_.get_main_id(), "SigBlk");
  if (is_ready_ && can_request_reload(signal.number) &&
      (blocked_signals >> (signal.number - 1) & 1) != 0) {
    if (signal.number == SIGHUP) recorder_.accept_installed_files();
    observe_reload(0);
  }
  if (signal.is_broadcast) return;
  if (!signal.is_from_manager) forwarded_signals_.insert(signal.number);
  processes_.forward_signal(signal);
}

void ServiceRun::begin_termination(bool is_signalled) {
  if (!has_executed_) end_ = {"the service was stopped before it started"};
  processes_.begin_termination(is_signalled);
}

void ServiceRun::request_termination() {
  if (!has_executed_) end_ = {"the service was stopped before it started"};
  processes_.request_termination();
}

void ServiceRun::expect_sockets(const SocketCounts& counts) {
  expected_counts_ = counts;
  routes_.expect_routes(counts.routes, startup_deadline_.value_or(TimePoint()));
}

bool ServiceRun::has_expected_sockets() const {
  return counts_.probe_count >= expected_counts_.probe_count && has_expected_routes();
}

bool ServiceRun::has_expected_routes() const {
  return routes_.count_open_routes() >= expected_counts_.route_count;
}

bool ServiceRun::is_tracing_syscalls() const {
  if (!has_executed_ || syscall_stop_count_ >= kMaxSyscallStopCount) return false;
  if (is_ready_) return get_current_time() < reload_end_time_;
  return !recorder_.is_complete() || port_.is_listening();
}

void ServiceRun::handle_event(const TaskEvent& event) {
  if (event.task_id != init_process_id_) timeout_keeper_.observe_event(event);
  if (event.task_id != init_process_id_ && is_ready_) transfer_keeper_.observe_event(event);
  if (event.is_termination()) return handle_termination(event);
  // A new task's events can precede its parent's, so it may already have been reaped.
  if (event.is_task_creation() && is_unreaped_task(event.value)) task_ids_.insert(event.value);
  if (event.task_id == init_process_id_) return handle_init_event(event);
  if (filters_.defer_event(event)) return;
  if (!early_events_) return handle_service_event(event);
  (*early_events_)[event.task_id] = event;
}

void ServiceRun::handle_init_event(const TaskEvent& event) {
  resume_task(event.task_id);  // This discards any signal that the service sent to it.
  if (!event.is_task_creation()) return;
  processes_.set_main_process(event.value);
  const auto early_event = std::exchange(early_events_, std::nullopt)->extract(event.value);
  if (early_event) handle_service_event(early_event.mapped());
}

void ServiceRun::handle_service_event(const TaskEvent& event) {
  task_ids_.insert(event.task_id);
  if (patch_before_confinement(event) || filters_.handle_event(event)) return;
  TaskEvent resumed_event = event;
  if (event.kind == TaskEventKind::Signal) {
    if (!handle_signal(event)) resumed_event.value = 0;
  } else if (event.kind == TaskEventKind::Exec) {
    handle_exec(event);
  } else if (event.is_task_creation() && (restore_time_ || !port_.is_listening())) {
    recorder_.record_task_creation(event.task_id, event.value);
  } else if (event.kind == TaskEventKind::Interrupted) {
    restart_interrupted_syscall(event.task_id);
    notification_translator_.follow_thread(event.task_id, *notification_address_);
  } else if (event.kind == TaskEventKind::Seccomp || event.kind == TaskEventKind::Syscall) {
    const auto registers = read_registers(event.task_id);
    if (!registers) return;
    if (event.kind == TaskEventKind::Seccomp) handle_seccomp_stop(event.task_id, *registers);
    if (event.kind == TaskEventKind::Syscall) handle_syscall_stop(event.task_id, *registers);
  }
  const bool should_stop = is_tracing_syscalls() || crash_monitor_.is_following(event.task_id) ||
                           timeout_keeper_.is_following(event.task_id) ||
                           transfer_keeper_.is_following(event.task_id) ||
                           processes_.is_following(event.task_id) ||
                           notification_translator_.is_following(event.task_id) ||
                           reply_socket_binder_.is_following(event.task_id) ||
                           (packet_info_ && packet_info_->is_following(event.task_id));
  resume_transparently(resumed_event,
                       should_stop ? ResumeMode::StopAtSyscall : ResumeMode::Continue);
}

bool ServiceRun::patch_before_confinement(const TaskEvent& event) {
  if (event.kind != TaskEventKind::Seccomp || !filters_.is_waiting_for_build() ||
      !recorder_.is_complete()) {
    return false;
  }
  std::optional<Registers> registers = read_registers(event.task_id);
  if (!registers || !is_seccomp_installation(*registers)) return false;
  registers->rip -= kSyscallInstruction.size();
  skip_syscall(event.task_id, *registers, static_cast<std::int64_t>(registers->orig_rax));
  filters_.set_build(recorder_.get_spec());
  resume_task(event.task_id);
  return true;
}

void ServiceRun::handle_termination(const TaskEvent& event) {
  const bool is_init = event.task_id == init_process_id_;
  if (is_init) init_process_id_ = 0;
  filters_.handle_event(event);
  if (early_events_) early_events_->erase(event.task_id);
  if (task_ids_.erase(event.task_id) == 0 && !is_init) return;
  if (const auto crash = crash_monitor_.observe_termination(event.task_id)) report_crash(*crash);
  const bool has_hit_filter = filters_.remove_process(event.task_id);
  const bool has_faulted = crash_monitor_.remove_process(event.task_id) || has_hit_filter;
  exec_calls_by_task_.erase(event.task_id);
  notification_translator_.remove_task(event.task_id);
  if (packet_info_) packet_info_->remove_task(event.task_id);
  reply_socket_binder_.remove_task(event.task_id);
  const bool is_main = event.task_id == processes_.get_main_id();
  const bool had_listened = processes_.has_listened();
  const std::optional<ProcessEnd> end =
      is_init ? ProcessEnd{event} : processes_.observe_termination(event, has_faulted);
  if (!end) {
    if (had_listened && !processes_.has_listened() && !processes_.is_terminating())
      resume_startup();
    // They would keep the survivors' connections open.
    if (is_main && !processes_.is_ending_by_crash()) retained_sockets_.clear();
    return follow_server();
  }
  end_ = describe_end(*end);
}

// The listener was only a start script's test of the port, so the server's start is still to come.
void ServiceRun::resume_startup() {
  if (std::exchange(is_ready_, false)) report_event_(ServiceStop{"the service is still starting"});
  ++counts_.probe_count;
  is_outage_reported_ = false;
  build_report_time_.reset();
  restore_time_.reset();
  build_flag_.clear();
  port_.forget_first_listener();
  recorder_.mark_incomplete();
  startup_deadline_ = get_current_time() + recorder_.get_spec().settings.limits.startup_timeout;
}

ServiceEnd ServiceRun::describe_end(const ProcessEnd& end) const {
  std::string reason = receive_available(error_socket_.get(), Protocol::Tcp).data;
  if (reason.empty()) reason = "the service " + describe_termination(end.event);
  return {reason, get_exit_status(end.event), is_ready_, end.has_crashed,
          end.event.kind == TaskEventKind::Killed ? end.event.value : 0};
}

ServiceEnd ServiceRun::get_main_end() const {
  return describe_end(
      processes_.get_main_end().value_or(ProcessEnd{{0, TaskEventKind::Killed, SIGKILL}}));
}

void ServiceRun::follow_server() {
  const int server_id = processes_.get_server_id();
  if (server_id == 0 || std::exchange(recorded_server_id_, server_id) == server_id) return;
  if (is_ready_ && recorder_.record_successor(server_id)) schedule_build_report();
}

bool ServiceRun::handle_signal(const TaskEvent& event) {
  if (const auto crash = crash_monitor_.observe_signal(event)) report_crash(*crash);
  const bool is_resent = reload_delay_.take_resent_signal(event.task_id, event.value);
  if (forwarded_signals_.contains(event.value) &&
      is_thread_of_process(event.task_id, processes_.get_main_id())) {
    forwarded_signals_.erase(event.value);
  }
  if (event.value == SIGTERM && defer_overtaking_termination(event.task_id)) return false;
  if (!is_resent && reload_delay_.defer_later_signal(event.task_id, event.value)) return false;
  if (event.value == SIGTERM &&
      processes_.is_repeated_termination(
          read_status_number(event.task_id, "Tgid"),
          read_signal_sender(event.task_id) == (is_isolated_ ? 0 : getpid()))) {
    return false;
  }
  if (event.value == SIGTERM) processes_.follow_wrapper(event.task_id);
  if (is_fatal_signal(event.task_id, event.value)) handle_fatal_stop(event.task_id);
  return !is_ready_ || !can_request_reload(event.value) || handle_reload_signal(event, is_resent);
}

// ExecStop= signals $MAINPID, so its signal takes longer than the manager's direct SIGTERM.
bool ServiceRun::defer_overtaking_termination(int task_id) {
  const int main_id = processes_.get_main_id();
  if (!list_queued_signals_ || !is_thread_of_process(task_id, main_id)) return false;
  std::set<int> earlier_signals = list_queued_signals_();
  const std::uint64_t deliverable_signals =
      read_signal_set(task_id, "ShdPnd") & ~read_signal_set(task_id, "SigBlk");
  std::set<int> sent_signals = reload_delay_.get_resent_signals();
  sent_signals.insert(forwarded_signals_.begin(), forwarded_signals_.end());
  for (const int number : sent_signals) {
    if ((deliverable_signals >> (number - 1) & 1) != 0) earlier_signals.insert(number);
  }
  // The true order is unknown, so a signal that would kill the process must not precede SIGTERM.
  std::erase_if(earlier_signals, [&](int number) {
    return !can_request_reload(number) || !has_signal_handler(task_id, number);
  });
  return !earlier_signals.empty() && reload_delay_.defer_termination(main_id, earlier_signals);
}

// Services use most signals among their own processes too, so those count only from outside.
bool ServiceRun::handle_reload_signal(const TaskEvent& event, bool is_resent) {
  const std::optional<int> sender_id = read_signal_sender(event.task_id);
  const bool is_external =
      sender_id && (is_isolated_ ? *sender_id == 0 : !task_ids_.contains(*sender_id));
  if (!is_external && event.value != SIGHUP) return true;
  const int process_id = read_status_number(event.task_id, "Tgid");
  const bool is_request =
      processes_.is_main_or_server(process_id) && has_signal_handler(event.task_id, event.value);
  if (is_request && !processes_.is_terminating() && recorder_.has_outdated_build_file()) {
    build_flag_.suspend();
    build_report_time_ = get_current_time() + 2 * ReloadDelay::kDrainTime;
    if (!is_resent && reload_delay_.defer_signal(process_id, event.value)) return false;
  }
  if (is_request && is_external && event.value == SIGHUP) recorder_.accept_installed_files();
  if (is_request || event.value == SIGHUP) observe_reload(event.task_id);
  return true;
}

void ServiceRun::observe_reload(int stopped_task_id) {
  reload_end_time_ = get_current_time() + kReloadObservationTime;
  syscall_stop_count_ = 0;
  for (const int task_id : task_ids_) {
    if (task_id != stopped_task_id) interrupt_task(task_id);
  }
}

// Only if the run ends with this process: a duplicate would keep a survivor's connections open.
void ServiceRun::handle_fatal_stop(int task_id) {
  if (processes_.is_ending_by_crash())
    return retain_sockets(task_id, read_status_number(task_id, "Tgid"));
  const int main_id = processes_.get_main_id();
  const auto is_main_task = [&](int id) { return read_status_number(id, "Tgid") == main_id; };
  if (retained_sockets_.empty() && is_main_task(task_id) &&
      (!processes_.is_terminating() || std::ranges::all_of(task_ids_, is_main_task)))
    retain_sockets(task_id, main_id);
}

std::vector<FileDescriptor> ServiceRun::release_sockets() {
  for (const int task_id : task_ids_) {
    if (read_status_number(task_id, "Tgid") == task_id) retain_sockets(task_id, task_id);
  }
  // Input that is still queued may have been executed, unless its connection was never accepted.
  std::erase_if(retained_sockets_, [this](const FileDescriptor& socket) {
    return has_peeked_ && !is_listening_socket(socket.get());
  });
  return std::move(retained_sockets_);
}

bool ServiceRun::is_private_listener(int socket) {
  sockaddr peer{};
  socklen_t length = sizeof(peer);
  return port_.is_private_socket(socket) && getpeername(socket, &peer, &length) != 0;
}

void ServiceRun::retain_sockets(int task_id, int process_id) {
  for (const int descriptor : list_task_descriptors(task_id)) {
    if (retained_sockets_.size() >= get_descriptor_limit() / 4) return;
    FileDescriptor socket = duplicate_task_descriptor(task_id, process_id, descriptor);
    if (get_socket_protocol(socket.get()) == Protocol::Tcp && port_.is_private_socket(socket.get()))
      retained_sockets_.push_back(std::move(socket));
  }
}

void ServiceRun::report_crash(const ServiceCrash& crash) {
  if (is_ready_ && build_report_time_) report_build();  // The fault may be in the new library.
  report_event_(crash);
}

void ServiceRun::handle_exec(const TaskEvent& event) {
  has_executed_ = true;
  if (event.value != event.task_id) task_ids_.erase(event.value);
  const auto call = exec_calls_by_task_.extract(event.value);
  processes_.observe_exec(event.task_id);
  if (!is_ready_) return recorder_.record_launch(event.task_id);
  if (!call) return;
  call.mapped().is_by_server = processes_.is_main_or_server(event.task_id);
  call.mapped().is_by_orphan = processes_.is_root_process(event.task_id);
  if (!recorder_.record_late_exec(event.task_id, call.mapped())) return;
  build_flag_.clear();
  schedule_build_report();
}

void ServiceRun::handle_seccomp_stop(int task_id, const Registers& registers) {
  if (registers.orig_rax == SYS_mmap) {
    const bool has_changed =
        recorder_.record_library(task_id, static_cast<int>(registers.r8), !is_ready_);
    if (has_changed && is_ready_) schedule_build_report();
  } else if (registers.orig_rax == SYS_setsockopt) {
    steering_programs_.defer_program(task_id, registers);
  } else if (registers.orig_rax == SYS_socket && static_cast<int>(registers.rdi) != AF_UNIX) {
    reply_socket_binder_.follow_task(task_id);
  } else if (registers.orig_rax == SYS_socket) {
    notification_translator_.follow_task(task_id);
  } else if (registers.orig_rax == SYS_connect || registers.orig_rax == SYS_sendto) {
    translate_notification_address(task_id, registers, *notification_address_);
    if (registers.orig_rax == SYS_connect && query_stop_ &&
        redirect_self_connection(task_id, registers, port_, query_stop_))
      has_guard_connection_ = true;
  } else if (is_message_syscall(registers)) {
    has_peeked_ =
        has_peeked_ || (is_peek(registers) && is_input_syscall(task_id, registers, port_));
    if (packet_info_ && registers.orig_rax != SYS_recvfrom)
      packet_info_->observe_call(task_id, registers);
  } else if (auto call = read_exec_call(task_id, registers)) {
    if (processes_.discard_port_probe()) resume_startup();
    if (!is_ready_) return recorder_.record_exec_call(task_id, *call);
    exec_calls_by_task_[task_id] = {read_task_link(task_id, "exe"), call->path, call->arguments};
    report_event_(
        ServiceExec{get_current_time(), read_status_number(task_id, "Tgid"), std::move(*call)});
  } else if (registers.orig_rax != SYS_prctl && registers.orig_rax != SYS_seccomp &&
             registers.orig_rax != SYS_rt_sigaction && registers.orig_rax != SYS_mlockall) {
    handle_bind_or_listen(task_id, registers);
  }
}

void ServiceRun::handle_bind_or_listen(int task_id, const Registers& registers) {
  const int process_id = read_status_number(task_id, "Tgid");
  if (!is_ready_ && read_task_memory(task_id, registers.rsp, 1).empty() && errno == EPERM) {
    end_ = {
        "the service has changed its user, and the supervisor cannot observe it; add "
        "CapabilityBoundingSet=CAP_SYS_PTRACE CAP_KILL to its unit",
        1};
    return skip_syscall(task_id, registers, -EPERM);
  }
  const bool is_performed = port_.handle_syscall(task_id, process_id, registers);
  if (registers.orig_rax == SYS_bind && !is_performed && packet_info_ &&
      packet_info_->redirect_transfer_bind(task_id, process_id, registers)) {
    return;
  }
  if (registers.orig_rax == SYS_getsockname && !is_performed && packet_info_ &&
      packet_info_->translate_transfer_name(task_id, process_id, registers)) {
    return;
  }
  if (registers.orig_rax == SYS_bind)
    steering_programs_.attach_deferred_program(task_id, registers);
  if (registers.orig_rax == SYS_listen || (registers.orig_rax == SYS_bind && is_performed)) {
    const FileDescriptor socket =
        duplicate_task_descriptor(task_id, process_id, static_cast<int>(registers.rdi));
    routes_.add_socket(socket.get());
    processes_.observe_socket(process_id, socket.get(), registers.orig_rax == SYS_listen);
    follow_server();
  }
  if (is_ready_) return;
  if (port_.is_listening() && !has_executed_) {
    startup_deadline_.reset();
    restore_time_ = get_current_time();
  } else if (port_.is_listening() && !build_report_time_ && !restore_time_) {
    record_listening(task_id);
  }
  if (startup_deadline_ && port_.has_only_ipv4_sockets())
    startup_deadline_ = std::min(*startup_deadline_, get_current_time() + kMaxReadyDelay);
  if (is_performed || registers.orig_rax != SYS_bind) return;
  const Bytes address = read_bind_address(task_id, registers);
  // Its user namespace takes from the service the right to bind low ports that the agent has.
  const auto endpoint = decode_socket_address(address);
  if (is_isolated_ && endpoint && endpoint->port != 0 && endpoint->port < kFirstUnprivilegedPort) {
    const auto socket =
        duplicate_task_descriptor(task_id, process_id, static_cast<int>(registers.rdi));
    skip_syscall(task_id, registers, -bind_socket_address(socket.get(), address));
  }
}

void ServiceRun::record_listening(int task_id) {
  recorder_.record_listener(task_id);
  startup_deadline_.reset();
  restore_time_.reset();
  listen_time_ = get_current_time();
  build_report_time_ = listen_time_ + kMaxReadyDelay;
}

// The service calls no listen for a restored listener. Its first wait on one stands for that call.
void ServiceRun::poll_restored_listeners() {
  const TimePoint time = get_current_time();
  if (!has_executed_ || time < restore_poll_time_) return;
  restore_poll_time_ = time + kRestoredListenerPollInterval;
  if (time - restore_time_.value() >= kMaxRestoredListenDelay)
    return record_listening(processes_.get_server_id());
  if (const int task_id = processes_.find_accepting_task()) record_listening(task_id);
}

void ServiceRun::handle_syscall_stop(int task_id, const Registers& registers) {
  crash_monitor_.observe_syscall_stop(task_id, registers);
  processes_.observe_syscall_stop(task_id, registers);
  notification_translator_.observe_syscall_stop(task_id, registers, *notification_address_);
  if (packet_info_) packet_info_->observe_syscall_stop(task_id, registers);
  reply_socket_binder_.observe_syscall_stop(task_id, registers);
  if (!is_tracing_syscalls()) return;
  ++syscall_stop_count_;
  if (restore_time_ && is_input_syscall(task_id, registers, port_)) record_listening(task_id);
  if (!is_ready_ && recorder_.is_complete()) {  // listen has returned.
    if (restore_time_) return;
    if ((expected_counts_.route_count == 0 && has_expected_sockets()) ||
        (is_input_syscall(task_id, registers, port_) && has_expected_routes()))
      report_build();
    // Input can arrive before the report, since the guard stays open while the agent is away.
    if (!is_ready_ && filters_.is_waiting_for_build()) filters_.set_build(recorder_.get_spec());
    return;
  }
  if (is_syscall_entry(registers)) {
    // The start must end before any input is read, or a client could influence the build.
    if (!is_ready_ && port_.is_listening() && is_input_syscall(task_id, registers, port_)) {
      report_build();
    }
  } else if (!is_ready_) {
    recorder_.record_startup_syscall(task_id, registers);
  } else if (is_tracing_syscalls() && recorder_.record_reload_syscall(task_id, registers)) {
    reload_end_time_ = get_current_time() + kReloadObservationTime;
    schedule_build_report();
  }
}

void ServiceRun::schedule_build_report() {
  if (build_flag_.has_flag())
    build_flag_.clear_if_changed(hasher_.compute_build_id(recorder_.get_spec()));
  build_report_time_ = get_current_time() + kBuildReportDelay;
}

void ServiceRun::report_build() {
  is_ready_ = true;
  build_report_time_.reset();
  recorder_.mark_complete();
  ReplicaSpec spec = recorder_.get_spec();
  filters_.set_build(spec);
  const BuildId build_id = hasher_.compute_build_id(spec);
  reported_routes_ = routes_.list_routes();
  counts_.route_count = std::max(counts_.route_count, routes_.count_open_routes());
  counts_.routes = routes_.list_own_routes();
  if (is_outage_reported_) return;
  reported_main_id_ = processes_.get_main_id();
  report_event_(RunningService{build_id, std::move(spec), port_.get_endpoint(), reported_main_id_,
                               build_flag_.set_build(build_id), /*accepts_filter_updates=*/true,
                               reported_routes_});
}

}  // namespace tocsin
