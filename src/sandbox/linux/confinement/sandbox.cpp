#include "sandbox/linux/confinement/sandbox.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/linux/process/watchpoints.h"
#include "platform/local_socket.h"
#include "sandbox/linux/confinement/notification_sink.h"
#include "sandbox/linux/confinement/sandbox_launcher.h"
#include "sandbox/linux/replay/timer_descriptors.h"

namespace tocsin {
namespace {

constexpr std::size_t kQuotedOutputBytes = 600;
constexpr std::size_t kQuotedPathCount = 8;

// The replay enforces the exact limits; these hold even while its process is stopped. The init
// process cannot hold them, because its CPU time accumulates and it has a copy of the pool's
// memory.
void limit_process(int process_id, const ReplicaLimits& limits) {
  const auto cpu_seconds =
      std::chrono::ceil<std::chrono::seconds>(limits.startup_timeout + limits.replay_cpu_limit)
          .count();
  set_resource_limit(process_id, RLIMIT_CPU, cpu_seconds, cpu_seconds);
  // RLIMIT_DATA counts reserved memory, such as whole thread stacks.
  const std::uint64_t data_bytes = 8 * limits.max_memory_bytes;
  set_resource_limit(process_id, RLIMIT_DATA, data_bytes, data_bytes);
}

// Returns whether `descriptor` is readable.
bool wait_unless_interrupted(int descriptor, int interrupt_descriptor) {
  std::array<pollfd, 2> entries = {{{descriptor, POLLIN, 0}, {interrupt_descriptor, POLLIN, 0}}};
  while (entries[0].revents == 0 && entries[1].revents == 0)
    poll_descriptors(entries, Duration::max());
  return entries[0].revents != 0;
}

// A server may listen before it is ready, as etcd does until it has elected itself. An attached
// service keeps NOTIFY_SOCKET in its spec only if a trial start has sent READY=1.
bool awaits_notification(const ReplicaSpec& spec, int init_process_id, TimePoint listen_time) {
  constexpr Duration kReadinessTimeout = std::chrono::seconds(5);
  return has_literal_command(spec) && has_notification_variable(spec.environment) &&
         get_current_time() < listen_time + kReadinessTimeout &&
         !has_announced_readiness(init_process_id);
}

Error describe_setup_failure(const Error& reason) {
  return {"cannot set up a sandbox: " + reason.message};
}

}  // namespace

void SandboxContext::wait_for_activity(pollfd& entry, Duration timeout) {
  std::array<pollfd, 2> entries = {entry, {child_signals.get_descriptor(), POLLIN, 0}};
  poll_descriptors(entries, timeout);
  entry = entries[0];
  if (entries[1].revents != 0 && child_signals.take_signal()) ++event_generation;
}

Result<std::unique_ptr<Sandbox>> Sandbox::create(SandboxContext& context) {
  Creation creation;
  return create(context, creation, -1);
}

Result<std::unique_ptr<Sandbox>> Sandbox::create(SandboxContext& context, Creation& creation,
                                                 int interrupt_descriptor) {
  const int launcher = context.launcher_socket.get();
  if (!creation.sandbox) {
    if (!creation.channel.first.is_valid()) {
      TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
      creation.channel = {std::move(sockets.first), std::move(sockets.second)};
      if (launcher >= 0) request_sandbox_init(launcher, creation.channel.second.get());
    }
    if (launcher >= 0 && !wait_unless_interrupted(launcher, interrupt_descriptor)) return nullptr;
    auto channel = std::exchange(creation.channel, {});
    TOCSIN_ASSIGN_OR_RETURN(
        new_process_id,
        launcher >= 0 ? receive_init_process_id(launcher)
                      : fork_sandbox_init(context.spec, context.policy, channel.second.get()));
    start_process_group(new_process_id);
    creation.sandbox = std::make_unique<Sandbox>(context, new_process_id, std::move(channel.first));
  }
  if (!wait_unless_interrupted(creation.sandbox->channel_.get(), interrupt_descriptor))
    return nullptr;
  std::unique_ptr<Sandbox> sandbox = std::move(creation.sandbox);
  const int process_id = sandbox->tasks_.get_init_process_id();
  TOCSIN_RETURN_IF_ERROR(
      receive_init_status(sandbox->channel_.get()).map_error(describe_setup_failure));
  if (const Result<> seized = seize_process(process_id); !seized) {
    // An init process that has already failed cannot be seized, and has sent the reason.
    if (!wait_until_readable(sandbox->channel_.get(), {})) return forward_error(seized);
    return forward_error(receive_replay_descriptors(sandbox->channel_.get(), process_id));
  }
  return sandbox;
}

Sandbox::Sandbox(SandboxContext& context, int init_process_id, FileDescriptor channel)
    : context_(context), tasks_(init_process_id), channel_(std::move(channel)) {}

Result<> Sandbox::start_replica(bool fails_substitutes) {
  replica_ = {get_current_time()};
  replica_.port.emplace(context_.spec.protocol, Endpoint{"127.0.0.1", context_.spec.port},
                        context_.spec.settings.extra_listeners);
  if (context_.has_start_failed) replica_.failure_log.emplace(context_.spec.absent_paths);
  replica_.fails_substitutes = fails_substitutes;
  using Stubbing = StubRouter::StartStubbing;
  const Stubbing usual_stubbing = context_.stubs_unix_sockets ? Stubbing::All : Stubbing::Network;
  replica_.stubs =
      std::make_unique<StubRouter>(context_.spec, replica_.descriptors,
                                   fails_substitutes ? Stubbing::SystemServers : usual_stubbing);
  if (context_.audits_start && !fails_substitutes)
    replica_.start_observer =
        std::make_unique<GapObserver>(context_.spec, GapObserver::Subject::Start);
  if (!context_.spec.emulated_owners.empty()) replica_.owners.emplace(context_.spec);
  state_ = State::Starting;
  // An orphan's SIGCHLD may have stopped the init process while the sandbox was vacant.
  std::ignore = tasks_.poll_event(++context_.event_generation);
  // If the init process has failed, advance_state reports its reason.
  const Result<> requested = request_replica(channel_.get());
  return requested || wait_until_readable(channel_.get(), {}) ? Result<>() : requested;
}

Result<> Sandbox::make_checkpoint() {
  ++context_.checkpoint_failure_count;
  reserve_watchpoint(tasks_.get_task_ids().back());
  if (context_.spec.protocol == Protocol::Tcp)
    TOCSIN_RETURN_IF_ERROR(disconnect_socket(replica_.descriptors.client.get()));
  discard_waiting_connections(tasks_.get_process_ids());
  replica_.checkpoint = Checkpoint::create(tasks_, context_.checkpoint_filters);
  if (replica_.checkpoint) state_ = State::Restored;
  return connect_to_ipv4(replica_.descriptors.client.get(), get_server_endpoint());
}

ModuleMap Sandbox::read_modules(int task_id) const {
  auto saved = replica_.checkpoint ? replica_.checkpoint->get_modules(task_id) : std::nullopt;
  return saved ? std::move(*saved) : ModuleMap(task_id);
}

void Sandbox::release_replica() {
  state_ = State::Used;
  is_reused_ = true;
  if (replica_.checkpoint) replica_.checkpoint->interrupt_tasks();
  if (replica_.checkpoint && replica_.checkpoint->is_valid()) return;
  replica_.checkpoint.reset();
  std::ranges::for_each(tasks_.get_task_ids(), interrupt_task);
}

Result<> Sandbox::advance_state() {
  if (can_restore()) return restore_replica();
  if (state_ == State::Used || state_ == State::Stopping) return advance_teardown();
  if (state_ == State::Starting || state_ == State::Freezing) return advance_startup();
  return {};
}

Result<> Sandbox::restore_replica() {
  const int client = replica_.descriptors.client.get();
  const bool is_stream = context_.spec.protocol == Protocol::Tcp;
  if (is_stream) TOCSIN_RETURN_IF_ERROR(disconnect_socket(client));
  ++context_.event_generation;
  if (!replica_.checkpoint->restore_replica()) {
    replica_.checkpoint.reset();
    return advance_teardown();
  }
  context_.checkpoint_failure_count = 0;
  context_.has_restored_replica = true;
  // Restoring has ended the tasks that the run created.
  const std::vector<int> task_ids = tasks_.get_task_ids();
  replica_.frozen_ids = {task_ids.begin(), task_ids.end()};
  state_ = State::Restored;
  if (is_stream) return connect_to_ipv4(client, get_server_endpoint());
  for (const int socket : {client, replica_.descriptors.delivery_probe.get()}) {
    while (!receive_available(socket, Protocol::Udp).data.empty()) {
    }
  }
  return {};
}

Result<> Sandbox::advance_teardown() {
  if (std::exchange(state_, State::Stopping) == State::Used) tasks_.kill_service();
  while (const auto event = tasks_.poll_event(context_.event_generation)) {
    if (!event->is_termination()) tasks_.kill_service();
  }
  if (!tasks_.is_init_alive()) return make_error("the sandbox's init process has ended");
  if (tasks_.get_tasks().empty()) {
    // A queue outlives its replica, and the sandbox has no mqueue mount that would list it.
    if (has_posix_queue_) return make_error("a replica opened a POSIX message queue");
    replica_ = {};
    state_ = State::Vacant;
  }
  return {};
}

// False after a launcher has only tested the port. A descriptor that cannot be inspected counts.
bool Sandbox::has_private_socket() {
  for (const auto& [task_id, task] : tasks_.get_tasks()) {
    for (const int descriptor : list_task_descriptors(task_id)) {
      const FileDescriptor file = duplicate_task_descriptor(task_id, task.process_id, descriptor);
      if (!file.is_valid() || replica_.port->is_private_socket(file.get())) return true;
    }
  }
  return false;
}

Result<> Sandbox::advance_startup() {
  while (const auto event = tasks_.poll_event(context_.event_generation)) {
    handle_startup_event(*event);
    if (!replica_.descriptors.client.is_valid()) TOCSIN_RETURN_IF_ERROR(check_startup());
  }
  TOCSIN_RETURN_IF_ERROR(check_startup());
  if (state_ == State::Freezing) {
    if (replica_.frozen_ids.size() != tasks_.get_tasks().size()) return {};
    TOCSIN_RETURN_IF_ERROR(finish_start());
    // The connection waits in the listen queue, so the service's timeouts do not start yet.
    return connect_to_ipv4(replica_.descriptors.client.get(), get_server_endpoint());
  }
  const bool may_be_ready =
      replica_.listen_time &&
      get_current_time() >= *replica_.listen_time + context_.spec.settings.startup_delay &&
      !awaits_notification(context_.spec, tasks_.get_init_process_id(), *replica_.listen_time);
  auto waits = may_be_ready || replica_.stubs->has_open_streams() ? scan_tasks() : std::nullopt;
  if (waits && (replica_.stubs->end_silent_connections() || !may_be_ready)) return {};
  // Without a timer, no later listener can open.
  if (waits && (waits->empty() || has_private_socket())) {
    replica_.waits = std::move(*waits);
    if (replica_.has_timer_descriptor)
      replica_.timers = TimerDescriptorScanner().scan_timers(tasks_.get_process_ids()).waits;
    state_ = State::Freezing;
    for (const auto& [task_id, task] : tasks_.get_tasks()) {
      interrupt_task(task_id);
      // A main thread that has exited never stops.
      if (task_id == task.process_id && tasks_.get_tasks().size() > 1 &&
          read_task_state(task_id) == 'Z') {
        replica_.frozen_ids.insert(task_id);
      }
    }
  }
  return {};
}

Result<> Sandbox::finish_start() {
  ReplayAudit audit =
      replica_.start_observer ? replica_.start_observer->take_audit() : ReplayAudit();
  TOCSIN_RETURN_IF_ERROR(replica_.stubs->finish_start(audit));
  if (replica_.start_observer && std::exchange(context_.audits_start, false))
    context_.start_audit = std::move(audit);
  state_ = State::Warm;
  context_.has_start_failed = false;
  return {};
}

Duration Sandbox::get_advance_timeout() const {
  if (state_ != State::Starting && state_ != State::Freezing) return Duration::max();
  const TimePoint current_time = get_current_time();
  if (state_ == State::Starting && (replica_.listen_time || replica_.stubs->has_open_streams())) {
    return get_scan_interval(current_time - replica_.listen_time.value_or(replica_.start_time));
  }
  return replica_.start_time + context_.spec.settings.limits.startup_timeout - current_time;
}

std::optional<std::vector<TimedWait>> Sandbox::scan_tasks(int excluded_task_id) {
  std::vector<int> task_ids = tasks_.get_task_ids();
  std::erase(task_ids, excluded_task_id);
  std::vector<int> process_ids = tasks_.get_process_ids();
  if (replica_.stubs->has_stubs() || has_notification_variable(context_.spec.environment)) {
    task_ids.push_back(tasks_.get_init_process_id());
    process_ids.push_back(tasks_.get_init_process_id());
  }
  if (task_ids.empty()) return std::vector<TimedWait>();
  return replica_.scanner.scan_tasks(std::move(task_ids), process_ids);
}

void Sandbox::handle_startup_event(const TaskEvent& event) {
  if (event.is_termination()) {
    replica_.last_termination = event;
    replica_.frozen_ids.erase(event.task_id);
    return;
  }
  if (state_ == State::Freezing && event.kind == TaskEventKind::Interrupted) {
    rewind_interrupted_syscall(event.task_id);
    replica_.frozen_ids.insert(event.task_id);
    return;
  }
  if (replica_.start_observer) std::ignore = replica_.start_observer->handle_event(event);
  if (event.kind == TaskEventKind::Seccomp) observe_startup_syscall(event.task_id);
  if (event.kind == TaskEventKind::Exec) {
    limit_process(event.task_id, context_.spec.settings.limits);
    pad_initial_stack(event.task_id);
  }
  if (event.kind == TaskEventKind::Syscall && replica_.fails_substitutes)
    hide_data_file(context_.spec, event.task_id);
  if (event.kind == TaskEventKind::Syscall && replica_.owners)
    replica_.owners->observe_syscall_stop(event.task_id);
  if (event.kind == TaskEventKind::Syscall && replica_.failure_log)
    replica_.failure_log->observe_syscall_stop(event.task_id);
  if (event.kind == TaskEventKind::Syscall && context_.on_startup_syscall)
    context_.on_startup_syscall(event.task_id);
  const bool observes_syscalls = replica_.failure_log || replica_.start_observer ||
                                 replica_.owners || replica_.fails_substitutes ||
                                 context_.on_startup_syscall;
  resume_replica_task(event, observes_syscalls && state_ == State::Starting
                                 ? ResumeMode::StopAtSyscall
                                 : ResumeMode::Continue);
  if (state_ == State::Freezing) interrupt_task(event.task_id);  // Any stop cancels an interrupt.
}

void Sandbox::observe_syscall(int task_id, const Registers& registers) {
  replica_.has_signal_descriptor |=
      registers.orig_rax == SYS_signalfd || registers.orig_rax == SYS_signalfd4;
  replica_.has_timer_descriptor |= registers.orig_rax == SYS_timerfd_create;
  replica_.has_memory_file |= registers.orig_rax == SYS_memfd_create;
  replica_.stubs->observe_syscall(task_id, tasks_.get_tasks().at(task_id).process_id, registers);
  observe_queue_syscall(task_id, registers);
  emulate_file_syscall(task_id, registers);
  replica_.stack_limits.emulate_syscall(task_id, registers);
  if (context_.spec.user_id == 0)
    emulate_credential_syscall(task_id, registers, tasks_.get_credentials(task_id));
}

// A queue that no other task can read has its reader outside the service. Once it is full, messages
// are discarded, or the replica would block for ever. A task that reads a queue itself gets the
// error of a send that cannot block for ever.
void Sandbox::observe_queue_syscall(int task_id, const Registers& registers) {
  if (registers.orig_rax == SYS_mq_open) {
    has_posix_queue_ = true;
    replica_.reads_posix_queue |= (registers.rsi & O_ACCMODE) != O_WRONLY;
  }
  const auto& tasks = tasks_.get_tasks();
  if (registers.orig_rax == SYS_mq_timedreceive) {
    const Path path = fmt::format("/proc/{}/fd/{}", task_id, static_cast<int>(registers.rdi));
    const std::uint64_t inode = read_file_metadata(path).inode;
    replica_.received_queue_inodes.insert(inode);
    replica_.queue_backlog.deliver_message(inode, task_id, registers);
  }
  if (registers.orig_rax != SYS_mq_timedsend || (replica_.reads_posix_queue && tasks.size() > 1))
    return;
  const FileDescriptor queue = duplicate_task_descriptor(task_id, tasks.at(task_id).process_id,
                                                         static_cast<int>(registers.rdi));
  if (replica_.reads_posix_queue &&
      (registers.r8 != 0 || (fcntl(queue.get(), F_GETFL) & O_NONBLOCK) != 0))
    return;
  pollfd entry{queue.get(), POLLOUT, 0};
  poll_descriptors({&entry, 1}, Duration::zero());
  if (queue.is_valid() && entry.revents == 0) skip_syscall(task_id, registers, 0);
}

bool Sandbox::unblock_tasks() {
  if (replica_.stubs->end_silent_connections()) return true;
  if (!has_posix_queue_) return false;
  bool has_unblocked_sender = false;
  for (const auto& [task_id, task] : tasks_.get_tasks()) {
    const auto call = read_blocked_syscall(open_task_file(task_id, "syscall"));
    // A send with a timeout may fail in the live service too.
    if (!call || call->number != SYS_mq_timedsend || call->arguments[4] != 0) continue;
    const FileDescriptor queue =
        duplicate_task_descriptor(task_id, task.process_id, static_cast<int>(call->arguments[0]));
    if (!replica_.received_queue_inodes.contains(read_file_metadata(queue.get()).inode))
      has_unblocked_sender |= replica_.queue_backlog.take_message(queue.get());
  }
  return has_unblocked_sender;
}

void Sandbox::observe_startup_syscall(int task_id) {
  const auto registers = read_registers(task_id);
  if (!registers) return;
  observe_syscall(task_id, *registers);
  replica_.port->handle_syscall(task_id, tasks_.get_tasks().at(task_id).process_id, *registers);
  if (replica_.port->is_listening() && !replica_.listen_time)
    replica_.listen_time = get_current_time();
}

Result<> Sandbox::check_startup() {
  // The init process answers before it creates the service's first task, or before it exits.
  const bool has_started = !tasks_.get_tasks().empty() || replica_.last_termination.task_id != 0;
  while (!tasks_.is_init_alive() || (has_started && !replica_.descriptors.client.is_valid())) {
    TOCSIN_ASSIGN_OR_RETURN(descriptors,
                            receive_replay_descriptors(channel_.get(), tasks_.get_init_process_id())
                                .map_error(describe_setup_failure));
    replica_.descriptors = std::move(descriptors);
  }
  if (has_started && tasks_.get_tasks().empty()) {
    return tl::make_unexpected(
        describe_startup_failure(describe_termination(replica_.last_termination)));
  }
  const Duration timeout = context_.spec.settings.limits.startup_timeout;
  if (get_current_time() < replica_.start_time + timeout) return {};
  return tl::make_unexpected(describe_startup_failure(fmt::format(
      "did not wait for input on {} port={} within startup_timeout={}ms",
      to_string(context_.spec.protocol), context_.spec.port, to_milliseconds(timeout))));
}

Error Sandbox::describe_startup_failure(const std::string& reason) const {
  if (!replica_.fails_substitutes) {
    context_.has_start_failed = true;
    context_.stubs_unix_sockets = replica_.stubs->has_refused_unix_socket();
  }
  std::string message = fmt::format("the replica of program={} {}", context_.spec.program, reason);
  const std::uint64_t output_bytes =
      read_file_metadata(replica_.descriptors.output.get()).size_bytes;
  if (output_bytes > 0) {
    const std::uint64_t offset = output_bytes - std::min(output_bytes, kQuotedOutputBytes);
    const Bytes output =
        read_open_file(replica_.descriptors.output.get(), offset, kQuotedOutputBytes).value_or("");
    message += fmt::format("; its output ends with \"{}\"", escape_bytes(output, output.size()));
  }
  if (replica_.failure_log) message += replica_.failure_log->describe_failures();
  if (!context_.spec.unlisted_files.empty()) {
    std::vector paths(context_.spec.unlisted_files.begin(), context_.spec.unlisted_files.end());
    paths.resize(std::min(paths.size(), kQuotedPathCount));
    message += fmt::format("; the live service reads files that replica.files does not list: {}",
                           fmt::join(paths, ", "));
  }
  return {message};
}

}  // namespace tocsin
