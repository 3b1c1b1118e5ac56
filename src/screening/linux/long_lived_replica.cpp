#include "screening/linux/long_lived_replica.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/network/replica_network.h"

namespace tocsin {
namespace {

// The service's soft limit is 1,024 descriptors.
constexpr std::size_t kMaxOpenSocketCount = 768;
constexpr Duration kSlowRoundDuration = std::chrono::milliseconds(10);
// A round that uses little CPU time is slow only because the host is overloaded.
constexpr Duration kMinRoundTimeout = std::chrono::seconds(30);
constexpr Duration kStateCheckInterval = std::chrono::milliseconds(100);
constexpr int kMaxEventBatchCount = 256;
constexpr Duration kFreezeTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxCheckpointFailureCount = 3;
constexpr std::size_t kCheckpointRetryInterval = 32;
// A screener's replicas have no effective RLIMIT_CPU.
constexpr Duration kMaxCheckpointCpuTime = std::chrono::hours(1);

}  // namespace

Result<std::unique_ptr<LongLivedReplica>> LongLivedReplica::start(Replica replica,
                                                                  const ScreenerSettings& settings,
                                                                  bool is_for_fresh_runs) {
  auto result = std::make_unique<LongLivedReplica>(std::move(replica), settings);
  // A sequential server would wait on the connection that the pool has prepared.
  TOCSIN_RETURN_IF_ERROR(disconnect_socket(result->sandbox_.get_descriptors().client.get()));
  ExecutionFilterSet filters = settings.filters;
  if (is_for_fresh_runs && settings.edge_filter) {
    filters.filters[BugId()] = *settings.edge_filter;
    result->enforcer_->on_edge = std::bind_front(&LongLivedReplica::record_edge, result.get());
  }
  result->enforcer_->set_filters(filters, result->get_spec(), {});
  for (const int task_id : result->sandbox_.take_frozen_tasks())
    result->handle_event({task_id, TaskEventKind::Interrupted});
  return result;
}

// Where every run has an irreversible effect, a checkpoint only adds to its cost.
bool LongLivedReplica::take_checkpoint_attempt() {
  const std::size_t count = sandbox_.get_context().checkpoint_failure_count++;
  return count < kMaxCheckpointFailureCount || count % kCheckpointRetryInterval == 0;
}

std::uint64_t LongLivedReplica::make_checkpoint(std::uint64_t max_snapshot_bytes) {
  SandboxContext& context = sandbox_.get_context();
  TaskTable& tasks = sandbox_.get_tasks();
  const std::vector<int> task_ids = freeze_tasks();
  if (has_ended()) return 0;
  if (task_ids.size() == tasks.get_tasks().size()) {
    checkpoint_ =
        Checkpoint::create(tasks, context.checkpoint_filters,
                           {max_snapshot_bytes, kMaxCheckpointCpuTime, /*restores_files=*/true});
    ++context.event_generation;
  }
  thaw_tasks(task_ids);
  clear_history();
  return checkpoint_ ? checkpoint_->get_snapshot_bytes() : 0;
}

std::vector<int> LongLivedReplica::freeze_tasks() {
  TaskTable& tasks = sandbox_.get_tasks();
  // A main thread that has exited never stops.
  if (std::ranges::any_of(tasks.get_process_ids(),
                          [](int id) { return read_task_state(id) == 'Z'; }))
    return {};
  std::ranges::for_each(tasks.get_task_ids(), interrupt_task);
  std::set<int> task_ids;
  // Nor does the parent of a vfork while its child is stopped.
  const TimePoint deadline = get_current_time() + kFreezeTimeout;
  while (task_ids.size() < tasks.get_tasks().size() && !has_ended() &&
         get_current_time() < deadline) {
    const auto event = tasks.poll_pending_event();
    if (!event) {
      pollfd no_entry{.fd = -1};
      sandbox_.get_context().wait_for_activity(no_entry, deadline - get_current_time());
    } else if (event->kind == TaskEventKind::Interrupted) {
      std::ignore = enforcer_->handle_event(*event);
      rewind_interrupted_syscall(event->task_id);
      task_ids.insert(event->task_id);
    } else {
      task_ids.erase(event->task_id);
      handle_event(*event);
      // Any stop cancels an interrupt.
      if (!event->is_termination()) interrupt_task(event->task_id);
    }
  }
  return {task_ids.begin(), task_ids.end()};
}

void LongLivedReplica::thaw_tasks(const std::vector<int>& task_ids) {
  for (const int task_id : task_ids) resume_task(task_id, scanner_.thaw_task(task_id));
}

bool LongLivedReplica::restore_checkpoint() {
  if (!checkpoint_ || !checkpoint_->is_valid()) return false;
  TaskTable& tasks = sandbox_.get_tasks();
  const std::vector<int> previous_ids = tasks.get_task_ids();
  checkpoint_->interrupt_tasks(scanner_.list_unchanged_tasks());
  ++sandbox_.get_context().event_generation;
  if (!checkpoint_->restore_replica()) return false;
  sandbox_.get_context().checkpoint_failure_count = 0;
  for (const int task_id : previous_ids) {
    if (tasks.get_tasks().contains(task_id)) continue;
    const TaskEvent termination{task_id, TaskEventKind::Killed, SIGKILL};
    std::ignore = scanner_.handle_event(termination);
    std::ignore = enforcer_->handle_event(termination);
  }
  scanner_.forget_sleeps();
  conditions_ = {};
  clock_.reset();
  reply_wait_budget_ = {};
  clear_history();
  monitor_.emplace(sandbox_, ViolationMonitor::Detail::OutcomeOnly, conditions_);
  thaw_tasks(checkpoint_->list_stopped_tasks());
  return true;
}

LongLivedReplica::LongLivedReplica(Replica replica, const ScreenerSettings& settings)
    : ReplicaRound(settings),
      replica_(std::move(replica)),
      sandbox_(replica_.get_sandbox()),
      limits_(settings.limits),
      scanner_(sandbox_),
      initial_process_ids_(sandbox_.get_tasks().get_process_ids()),
      listeners_(list_replica_listeners(get_spec())) {
  enforcer_->leaves_hit_process_stopped = true;
  clear_round();
}

Result<FileDescriptor> LongLivedReplica::open_socket(Protocol protocol, const Endpoint& server) {
  std::vector<FileDescriptor>& spares = spare_sockets_[protocol];
  if (spares.empty()) {
    const ReplayDescriptors& descriptors = sandbox_.get_descriptors();
    TOCSIN_ASSIGN_OR_RETURN(sockets, request_client_sockets(descriptors.init_channel,
                                                            descriptors.init_process_id, protocol));
    spares = std::move(sockets);
  }
  FileDescriptor socket = std::move(spares.back());
  spares.pop_back();
  TOCSIN_RETURN_IF_ERROR(connect_to_ipv4(socket.get(), server));
  peak_socket_count_ = std::max(peak_socket_count_, ++open_socket_count_);
  return socket;
}

void LongLivedReplica::release_socket(FileDescriptor socket, Protocol protocol) {
  --open_socket_count_;
  if (!disconnect_socket(socket.get())) return;
  if (protocol == Protocol::Udp) std::ignore = receive_available(socket.get(), protocol);
  spare_sockets_[protocol].push_back(std::move(socket));
}

bool LongLivedReplica::is_full() const {
  // Far below the peak, the tasks are the idle workers of a pool that has grown.
  return open_socket_count_ >= kMaxOpenSocketCount ||
         (4 * sandbox_.get_tasks().get_tasks().size() >= std::size_t{3} * limits_.max_task_count &&
          2 * open_socket_count_ >= peak_socket_count_);
}

void LongLivedReplica::clear_round() {
  if (has_ended()) return;
  enforcer_->end_skipped_writes();
  clear_result();
  monitor_.emplace(sandbox_, ViolationMonitor::Detail::OutcomeOnly, conditions_);
}

void LongLivedReplica::simulate_helper_output() {
  if (!conditions_.helper_output.empty()) return;
  conditions_.helper_output = kHelperOutput;
  monitor_.emplace(sandbox_, ViolationMonitor::Detail::OutcomeOnly, conditions_);
}

void LongLivedReplica::advance_clocks() {
  if (clock_) return clock_->restart_horizon();
  clock_.emplace(sandbox_);
  for (const int process_id : checkpoint_ ? initial_process_ids_ : std::vector<int>()) {
    for (const MemoryMapping& mapping : read_memory_mappings(process_id)) {
      if (mapping.path == "[vdso]")
        checkpoint_->save_code(process_id, mapping.start, mapping.end - mapping.start);
    }
  }
}

bool LongLivedReplica::expire_long_sleeps() {
  if (!clock_ || !scanner_.has_long_sleeps()) return false;
  std::optional<std::vector<TimedWait>> waits = sandbox_.scan_tasks();
  if (!waits) return true;
  std::erase_if(*waits,
                [this](const TimedWait& wait) { return !scanner_.is_long_sleep(wait.key); });
  return clock_->expire_next_timers(*waits, VirtualClock::kDay);
}

void LongLivedReplica::start_round(std::size_t step_count) {
  restart_limits();
  affinity_.update_affinity(step_count, round_start_time_);
}

void LongLivedReplica::restart_limits() {
  round_start_time_ = get_current_time();
  round_initial_cpu_time_.reset();
}

bool LongLivedReplica::wait_for_activity(pollfd& entry, Duration timeout) {
  sandbox_.get_context().wait_for_activity(entry, timeout);
  return handle_events();
}

bool LongLivedReplica::handle_events() {
  int count = 0;
  for (; count < kMaxEventBatchCount && !has_ended(); ++count) {
    const auto event = sandbox_.get_tasks().poll_event(sandbox_.get_context().event_generation);
    if (!event) break;
    handle_event(*event);
  }
  if (sandbox_.get_tasks().get_tasks().empty() && !has_ended())
    record_failure(screening_wire::CRASH, true);
  if (count > 0) scanner_.restart_scan();
  return count > 0;
}

void LongLivedReplica::handle_event(const TaskEvent& event) {
  ResumeMode mode = scanner_.handle_event(event);
  if (clock_) clock_->observe_event(event);
  // The service may read its clock without the vDSO.
  if (clock_ && clock_->get_advance() > Duration::zero()) mode = ResumeMode::StopAtSyscall;
  const std::uint64_t update_count = enforcer_->get_update_count();
  const EnforcerResponse response = enforcer_->handle_event(event);
  if (checkpoint_) checkpoint_->observe_event(event);
  if (checkpoint_ && enforcer_->get_update_count() != update_count) checkpoint_->invalidate();
  if (const auto& hit = response.hit) {
    record_hit(*hit, is_only_process(hit->process_id));
    if (has_ended()) return;
    if (hit->action == HitAction::EndedProcess) signal_process(hit->process_id, SIGKILL);
  }
  if (response.is_consumed) return resume_task(event.task_id);
  const std::optional<ReplayOutcome> outcome = monitor_->observe_event(event);
  for (const ObservedExec& call : monitor_->take_exec_calls()) record_exec(call);
  if (outcome && outcome->end == ReplayEnd::LimitExceeded) {
    record_failure(screening_wire::TIMEOUT, true);
  } else if (outcome) {
    const int process_id =
        event.is_termination() ? event.task_id : replica_.get_process_id(event.task_id);
    record_failure(screening_wire::CRASH, is_only_process(process_id));
    if (!event.is_termination() && !has_ended()) signal_process(process_id, SIGKILL);
  }
  if (has_ended()) return;
  if (checkpoint_ && event.kind == TaskEventKind::Signal)
    checkpoint_->observe_delivery(event.value);
  resume_replica_task(event, mode);
}

// A forking service may outlive any one process. check_idle finds out whether it has replaced it.
bool LongLivedReplica::is_only_process(int process_id) const {
  return initial_process_ids_ == std::vector{process_id};
}

bool LongLivedReplica::check_idle(int hop_count, bool has_unanswered_input) {
  // A task in a ptrace stop also looks blocked, so events are read after the scan.
  pollfd no_entry{.fd = -1};
  const bool is_blocked = scanner_.scan_tasks(hop_count, has_unanswered_input);
  const bool is_idle = !wait_for_activity(no_entry, {}) && is_blocked && !scanner_.skip_sleeps() &&
                       (!scanner_.get_request_sleeps().empty() || !sandbox_.unblock_tasks()) &&
                       !expire_long_sleeps();
  if (scanner_.take_new_long_sleep() && !clock_) record_pending_sleep();
  if (!is_idle) check_round_limits();
  if (is_idle && get_round().outcome() != screening_wire::CLEAN &&
      sandbox_.get_tasks().get_process_ids().size() < initial_process_ids_.size()) {
    record_failure(screening_wire::CRASH, true);
  }
  check_accumulated_state();
  return is_idle;
}

void LongLivedReplica::check_round_limits() {
  const Duration duration = get_current_time() - round_start_time_;
  if (duration < kSlowRoundDuration) return;
  affinity_.release_tasks();
  const Duration cpu_time = sum_cpu_times(sandbox_.get_tasks().get_process_ids());
  if (!round_initial_cpu_time_) round_initial_cpu_time_ = cpu_time;
  if (cpu_time - *round_initial_cpu_time_ > limits_.replay_cpu_limit ||
      duration > std::max(limits_.replay_timeout, kMinRoundTimeout)) {
    record_failure(screening_wire::TIMEOUT, true);
  }
}

void LongLivedReplica::check_accumulated_state() {
  const TimePoint current_time = get_current_time();
  if (current_time < next_state_check_time_) return;
  next_state_check_time_ = current_time + kStateCheckInterval;
  // A service that logs each request would reach its limit on the size of a file.
  std::ignore = ftruncate(sandbox_.get_descriptors().output.get(), 0);
  // Each process counts alone: a sum would count the shared pages of every forked child.
  for (const int process_id : sandbox_.get_tasks().get_process_ids()) {
    if (read_resident_bytes(process_id) > limits_.max_memory_bytes)
      record_failure(screening_wire::TIMEOUT, true);
  }
}

bool start_spare_replica(ReplicaPool& pool, int interrupt_descriptor) {
  return pool.get_warm_count() > 0 || pool.replenish(interrupt_descriptor).has_value();
}

}  // namespace tocsin
