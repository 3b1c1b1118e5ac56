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
constexpr Duration kFirstPortCheckDelay = 5ms;
constexpr Duration kPortCheckInterval = 250ms;
constexpr Duration kReloadObservationTime = 500ms;
// One dlopen can map several libraries.
constexpr Duration kBuildReportDelay = 20ms;
// Bounds the slowdown of a start or a reload to a few seconds.
constexpr std::size_t kMaxSyscallStopCount = 100'000;
constexpr int kMaxEventBatchCount = 256;
constexpr std::uint16_t kFirstUnprivilegedPort = 1024;

bool is_input_syscall(int task_id, const Registers& registers, const LivePorts& ports) {
  constexpr std::array<std::uint64_t, 5> kNumbers = {SYS_accept, SYS_accept4, SYS_recvfrom,
                                                     SYS_recvmsg, SYS_recvmmsg};
  if (std::ranges::find(kNumbers, registers.orig_rax) == kNumbers.end()) return false;
  const FileDescriptor socket = duplicate_task_descriptor(
      task_id, read_status_number(task_id, "Tgid"), static_cast<int>(registers.rdi));
  return ports.is_private_socket(socket.get());
}

bool is_receive_syscall(const Registers& registers) {
  return registers.orig_rax == SYS_recvfrom || registers.orig_rax == SYS_recvmsg ||
         registers.orig_rax == SYS_recvmmsg;
}

bool is_fatal_signal(int task_id, int signal_number) {
  constexpr std::array kSignals = {SIGSEGV, SIGBUS,  SIGILL, SIGFPE,
                                   SIGABRT, SIGTRAP, SIGSYS, SIGTERM};
  return std::ranges::count(kSignals, signal_number) != 0 &&
         !has_signal_handler(task_id, signal_number) &&
         (read_signal_set(task_id, "SigIgn") >> (signal_number - 1) & 1) == 0;
}

}  // namespace

ServiceRun::ServiceRun(LaunchedService launched, LivePorts ports, BuildRecorder recorder,
                       BuildHasher& hasher, BuildFlag& build_flag,
                       const SocketCounts& expected_counts, EventSink report_event)
    : error_socket_(std::move(launched.error_socket)),
      init_process_id_(launched.process_id),
      ports_(std::move(ports)),
      processes_(task_ids_, ports_, recorder.get_protocol()),
      recorder_(std::move(recorder)),
      hasher_(hasher),
      build_flag_(build_flag),
      report_event_(std::move(report_event)),
      expected_counts_(expected_counts) {
  filters_.set_fatal_hit_handler([this](int task_id) { handle_fatal_stop(task_id); });
  timeout_restorer_.allows_call = partial_io_resumer_.allows_call = filters_.get_call_predicate();
  if (expected_counts_.port_count == 0 || !recorder_.is_complete())
    expected_counts_.port_count = ports_.count_ports();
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

void ServiceRun::process_events() {
  has_pending_events_ = true;
  for (int count = 0; count < kMaxEventBatchCount && has_pending_events_ && !end_; ++count) {
    const auto event = poll_prepared_event([this](const TaskEvent& next) {
      const auto creator = creator_ids_by_task_.find(next.task_id);
      prepare_child_signal(next, creator == creator_ids_by_task_.end() ? 0 : creator->second);
    });
    has_pending_events_ = event.has_value();
    if (event) handle_event(*event);
    if (const auto deferred = filters_.take_deferred_event()) handle_service_event(*deferred);
  }
  filters_.report_progress();
  timeout_restorer_.expire_calls(task_ids_);
  reload_delay_.send_due_signal();
  processes_.check_listener();
  if (!end_ && processes_.are_remaining_processes_stalled()) end_ = get_main_end();
  follow_server();
  if (is_ready() && !end_) report_listener_change();
  check_ports();
  if (startup_deadline_ && get_current_time() >= *startup_deadline_) handle_startup_timeout();
  if (end_ || !build_report_time_) return;
  if (get_current_time() >= *build_report_time_ ||
      (!is_ready() && has_expected_sockets() &&
       BlockedTaskScanner().scan_tasks({task_ids_.begin(), task_ids_.end()}, {}))) {
    report_build();
  }
}

// A port that the service no longer opens must not keep its other ports closed.
void ServiceRun::handle_startup_timeout() {
  startup_deadline_.reset();
  if (ports_.has_first_port_listened()) return begin_settling();
  expected_counts_.port_count = 1;
  report_event_(ServiceStop{"the service runs but " + ports_.describe_missing_ports().front()});
}

// No event reports that a socket was closed.
void ServiceRun::check_ports() {
  if (get_current_time() < port_check_time_) return;
  const bool can_change = !is_ready() || ports_.needs_routes() || !unguarded_ports_.empty();
  port_check_time_ =
      can_change || build_report_time_ ? get_current_time() + kPortCheckInterval : TimePoint::max();
  if (is_ready() && !end_ && !build_report_time_ && !processes_.is_terminating() &&
      (ports_.list_routes() != reported_routes_ || list_port_warnings() != reported_warnings_))
    report_build();
}

std::vector<std::string> ServiceRun::list_port_warnings() const {
  std::vector<std::string> warnings = ports_.describe_missing_ports();
  std::ranges::move(unguarded_ports_.describe_ports(), std::back_inserter(warnings));
  return warnings;
}

Duration ServiceRun::get_poll_timeout() const {
  if (has_pending_events_ || end_) return Duration::zero();
  return std::min({get_report_timeout(), timeout_restorer_.get_poll_timeout(),
                   filters_.get_poll_timeout(), processes_.get_poll_timeout(),
                   reload_delay_.get_poll_timeout(), port_check_time_ - get_current_time()});
}

Duration ServiceRun::get_report_timeout() const {
  if (startup_deadline_) return *startup_deadline_ - get_current_time();
  if (!build_report_time_) return Duration::max();
  if (is_ready()) return *build_report_time_ - get_current_time();
  return get_scan_interval(get_current_time() - listen_time_);
}

void ServiceRun::apply_settings(const ReplicaSettings& settings) {
  recorder_.apply_settings(settings);
  if (is_ready()) report_build();
}

void ServiceRun::report_listener_change() {
  Outage outage = Outage::None;
  if (processes_.get_outage_time())
    outage = processes_.has_other_listener() ? Outage::FirstPort : Outage::AllPorts;
  const Outage previous = std::exchange(reported_outage_, outage);
  if (outage > previous)
    report_event_(ServiceStop{"the service has stopped listening", outage == Outage::FirstPort});
  const int main_id = processes_.get_main_id();
  const bool has_new_main = main_id != 0 && main_id != reported_main_id_;
  if (outage == Outage::None && !build_report_time_ && (previous != outage || has_new_main))
    report_build();
}

void ServiceRun::request_termination(Duration stop_timeout) {
  if (phase_ == Phase::Launching) end_ = {"the service was stopped before it started"};
  processes_.request_termination(stop_timeout);
  syscall_stop_count_ = 0;
  if (is_tracing_datagrams()) std::ranges::for_each(task_ids_, interrupt_task);
}

std::size_t ServiceRun::count_open_routes() const {
  return std::ranges::count(ports_.list_routes(), false, &BackendRoute::is_closed);
}

bool ServiceRun::has_expected_sockets() const {
  return counts_.probe_count >= expected_counts_.probe_count &&
         count_open_routes() >= expected_counts_.route_count;
}

bool ServiceRun::is_tracing_syscalls() const {
  if (phase_ == Phase::Launching || syscall_stop_count_ >= kMaxSyscallStopCount) return false;
  if (is_ready()) return get_current_time() < reload_end_time_;
  return !recorder_.is_complete() || phase_ == Phase::Settling;
}

// A seccomp rule for sendto would also stop each reply of a running service.
bool ServiceRun::is_tracing_datagrams() const {
  return processes_.is_terminating() && ports_.has_translated_port(Protocol::Udp) &&
         syscall_stop_count_ < kMaxSyscallStopCount;
}

void ServiceRun::handle_event(const TaskEvent& event) {
  if (event.task_id != init_process_id_) timeout_restorer_.observe_event(event);
  if (event.task_id != init_process_id_ && is_ready()) partial_io_resumer_.observe_event(event);
  if (event.is_termination()) return handle_termination(event);
  // A new task's events can precede its parent's, so it may already have been reaped.
  if (event.is_task_creation() && is_unreaped_task(event.value)) {
    task_ids_.insert(event.value);
    creator_ids_by_task_[event.value] = event.task_id;
    processes_.observe_task_creation(event.value);
  }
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
  } else if (event.is_task_creation() && phase_ <= Phase::Starting) {
    recorder_.record_task_creation(event.task_id, event.value);
  } else if (event.kind == TaskEventKind::Interrupted) {
    restart_interrupted_syscall(event.task_id);
  } else if (event.kind == TaskEventKind::Seccomp || event.kind == TaskEventKind::Syscall) {
    const auto registers = read_registers(event.task_id);
    if (!registers) return;
    if (event.kind == TaskEventKind::Seccomp) handle_seccomp_stop(event.task_id, *registers);
    if (event.kind == TaskEventKind::Syscall) handle_syscall_stop(event.task_id, *registers);
  }
  const bool should_stop = is_tracing_syscalls() || crash_monitor_.is_following(event.task_id) ||
                           timeout_restorer_.is_following(event.task_id) ||
                           partial_io_resumer_.is_following(event.task_id) ||
                           processes_.is_following(event.task_id) || is_tracing_datagrams() ||
                           filters_.needs_system_call_stops(event.task_id);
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
  creator_ids_by_task_.erase(event.task_id);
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
  if (std::exchange(phase_, Phase::Starting) == Phase::Ready)
    report_event_(ServiceStop{"the service is still starting"});
  ++counts_.probe_count;
  reported_outage_ = Outage::None;
  build_report_time_.reset();
  build_flag_.clear();
  ports_.forget_first_listener();
  recorder_.mark_incomplete();
  startup_deadline_ = get_current_time() + recorder_.get_spec().settings.limits.startup_timeout;
}

ServiceEnd ServiceRun::describe_end(const ProcessEnd& end) const {
  std::string reason = receive_available(error_socket_.get(), Protocol::Tcp).data;
  if (reason.empty()) reason = "the service " + describe_termination(end.event);
  return {reason, is_ready(), end.has_crashed};
}

ServiceEnd ServiceRun::get_main_end() const {
  return describe_end(
      processes_.get_main_end().value_or(ProcessEnd{{0, TaskEventKind::Killed, SIGKILL}}));
}

void ServiceRun::follow_server() {
  const int server_id = processes_.get_server_id();
  if (server_id == 0 || std::exchange(recorded_server_id_, server_id) == server_id) return;
  if (is_ready() && recorder_.record_successor(server_id)) schedule_build_report();
}

bool ServiceRun::handle_signal(const TaskEvent& event) {
  if (const auto crash = crash_monitor_.observe_signal(event)) report_crash(*crash);
  const bool is_resent = reload_delay_.take_resent_signal(event.task_id, event.value);
  if (!is_resent && reload_delay_.defer_later_signal(event.task_id, event.value)) return false;
  if (event.value == SIGTERM &&
      processes_.is_repeated_termination(read_status_number(event.task_id, "Tgid"),
                                         read_signal_sender(event.task_id) == 0)) {
    return false;
  }
  if (event.value == SIGTERM) processes_.follow_wrapper(event.task_id);
  if (is_fatal_signal(event.task_id, event.value)) handle_fatal_stop(event.task_id);
  return !is_ready() || !can_request_reload(event.value) || handle_reload_signal(event, is_resent);
}

// Services use most signals among their own processes too, so those count only from outside.
bool ServiceRun::handle_reload_signal(const TaskEvent& event, bool is_resent) {
  const bool is_external = read_signal_sender(event.task_id) == 0;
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

void ServiceRun::retain_sockets(int task_id, int process_id) {
  for (const int descriptor : list_task_descriptors(task_id)) {
    if (retained_sockets_.size() >= get_descriptor_limit() / 4) return;
    FileDescriptor socket = duplicate_task_descriptor(task_id, process_id, descriptor);
    if (get_socket_protocol(socket.get()) == Protocol::Tcp &&
        ports_.is_private_socket(socket.get()))
      retained_sockets_.push_back(std::move(socket));
  }
}

void ServiceRun::report_crash(const ServiceCrash& crash) {
  if (is_ready() && build_report_time_) report_build();  // The fault may be in the new library.
  report_event_(crash);
}

void ServiceRun::handle_exec(const TaskEvent& event) {
  phase_ = std::max(phase_, Phase::Starting);
  if (event.value != event.task_id) task_ids_.erase(event.value);
  const auto call = exec_calls_by_task_.extract(event.value);
  processes_.observe_exec(event.task_id);
  if (!is_ready()) return recorder_.record_launch(event.task_id);
  if (!call) return;
  call.mapped().is_by_server = processes_.is_main_or_server(event.task_id);
  call.mapped().is_by_orphan = processes_.is_root_process(event.task_id);
  if (!recorder_.record_late_exec(event.task_id, call.mapped())) return;
  build_flag_.clear();
  schedule_build_report();
}

void ServiceRun::handle_seccomp_stop(int task_id, const Registers& registers) {
  if (auto effect = is_ready() ? effects_.read_effect(task_id, registers) : std::nullopt)
    report_event_(std::move(*effect));
  if (registers.orig_rax == SYS_mmap) {
    const bool has_changed =
        recorder_.record_library(task_id, static_cast<int>(registers.r8), !is_ready());
    if (has_changed && is_ready()) schedule_build_report();
  } else if (registers.orig_rax == SYS_setsockopt) {
    steering_programs_.defer_program(task_id, registers);
  } else if (registers.orig_rax == SYS_connect) {
    if (processes_.is_terminating()) redirect_self_connection(task_id, registers, ports_);
  } else if (is_receive_syscall(registers)) {  // With MSG_PEEK.
    has_peeked_ = has_peeked_ || is_input_syscall(task_id, registers, ports_);
  } else if (auto call = read_exec_call(task_id, registers)) {
    if (processes_.discard_port_probe()) resume_startup();
    if (!is_ready()) return recorder_.record_exec_call(task_id, *call);
    exec_calls_by_task_[task_id] = {read_task_link(task_id, "exe"), call->path, call->arguments};
    report_event_(
        ServiceExec{get_current_time(), read_status_number(task_id, "Tgid"), std::move(*call)});
  } else if (registers.orig_rax == SYS_bind || registers.orig_rax == SYS_listen ||
             registers.orig_rax == SYS_getsockname) {
    handle_socket_call(task_id, registers);
  }
}

void ServiceRun::handle_socket_call(int task_id, const Registers& registers) {
  const int process_id = read_status_number(task_id, "Tgid");
  const FileDescriptor socket =
      duplicate_task_descriptor(task_id, process_id, static_cast<int>(registers.rdi));
  if (registers.orig_rax == SYS_getsockname)
    return ports_.translate_socket_name(task_id, registers, socket.get());
  port_check_time_ = std::min(port_check_time_, get_current_time() + kFirstPortCheckDelay);
  const bool is_listen = registers.orig_rax == SYS_listen;
  if (is_listen) ports_.observe_listen(socket.get());
  const bool is_guarded = is_listen ? ports_.is_private_socket(socket.get())
                                    : handle_bind(task_id, registers, socket.get());
  if (!is_listen) steering_programs_.attach_deferred_program(task_id, registers);
  if (!is_guarded) return;
  processes_.observe_socket(process_id, socket.get(), is_listen);
  follow_server();
  if (phase_ != Phase::Starting) return;
  listening_task_id_ = task_id;
  if (ports_.has_first_port_listened() &&
      ports_.count_listened_ports() >= expected_counts_.port_count)
    return begin_settling();
  if (startup_deadline_ && ports_.has_only_ipv4_sockets())
    startup_deadline_ = std::min(*startup_deadline_, get_current_time() + kMaxReadyDelay);
}

bool ServiceRun::handle_bind(int task_id, const Registers& registers, int socket) {
  const Bytes address = read_bind_address(task_id, registers);
  const std::optional<Endpoint> requested = decode_socket_address(address);
  if (!requested || requested->port == 0) return false;
  if (ports_.redirect_bind(task_id, registers, socket, *requested)) return true;
  unguarded_ports_.add_socket(socket, *requested, !is_ready());
  // Its user namespace takes from the service the right to bind low ports that the agent has.
  if (requested->port < kFirstUnprivilegedPort)
    skip_syscall(task_id, registers, -bind_socket_address(socket, address));
  return false;
}

void ServiceRun::begin_settling() {
  phase_ = Phase::Settling;
  recorder_.record_listener(task_ids_.contains(listening_task_id_) ? listening_task_id_
                                                                   : processes_.get_server_id());
  startup_deadline_.reset();
  listen_time_ = get_current_time();
  build_report_time_ = listen_time_ + kMaxReadyDelay;
}

void ServiceRun::handle_syscall_stop(int task_id, const Registers& registers) {
  crash_monitor_.observe_syscall_stop(task_id, registers);
  processes_.observe_syscall_stop(task_id, registers);
  if (is_tracing_datagrams() && registers.orig_rax == SYS_sendto && is_syscall_entry(registers))
    redirect_self_datagram(task_id, registers, ports_);
  const bool is_recording = is_tracing_syscalls();
  if (is_recording || is_tracing_datagrams()) ++syscall_stop_count_;
  if (!is_recording) return;
  if (!is_ready() && recorder_.is_complete()) {  // listen has returned.
    if ((expected_counts_.route_count <= 1 && has_expected_sockets()) ||
        (is_input_syscall(task_id, registers, ports_) &&
         count_open_routes() >= expected_counts_.route_count))
      report_build();
    // Input can arrive before the report, since the guard stays open while the agent is away.
    if (!is_ready() && filters_.is_waiting_for_build()) filters_.set_build(recorder_.get_spec());
    return;
  }
  if (is_syscall_entry(registers)) {
    // The start must end before any input is read, or a client could influence the build.
    if (phase_ == Phase::Settling && is_input_syscall(task_id, registers, ports_)) report_build();
  } else if (!is_ready()) {
    recorder_.record_startup_syscall(task_id, registers);
  } else if (recorder_.record_reload_syscall(task_id, registers)) {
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
  phase_ = Phase::Ready;
  build_report_time_.reset();
  recorder_.mark_complete();
  ReplicaSpec spec = recorder_.get_spec();
  filters_.set_build(spec);
  const BuildId build_id = hasher_.compute_build_id(spec);
  // Replicas must not wait for a port that the service does not open.
  for (PrivateListener& listener : spec.settings.extra_listeners) {
    if (!ports_.has_listened(listener.protocol,
                             listener.port != 0 ? listener.port : ports_.get_endpoint().port))
      listener = {spec.protocol, 0, spec.settings.tls.has_value()};
  }
  reported_routes_ = ports_.list_routes();
  reported_warnings_ = list_port_warnings();
  counts_.port_count = ports_.count_listened_ports();
  counts_.route_count = std::max(counts_.route_count, count_open_routes());
  if (reported_outage_ != Outage::None) return;
  reported_main_id_ = processes_.get_main_id();
  report_event_(RunningService{.build_id = build_id,
                               .replica_spec = std::move(spec),
                               .backend = ports_.get_endpoint(),
                               .process_id = reported_main_id_,
                               .build_flag = build_flag_.set_build(build_id),
                               .routes = reported_routes_,
                               .port_warnings = reported_warnings_});
}

}  // namespace tocsin
