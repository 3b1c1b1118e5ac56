#include "sandbox/linux/replay/replay.h"

#include <algorithm>
#include <numeric>

#include "platform/clock.h"
#include "platform/linux/process/cpu_affinity.h"
#include "platform/linux/process/ptrace_step.h"
#include "sandbox/linux/corruption/write_watcher.h"
#include "sandbox/linux/replay/assumed_program.h"
#include "sandbox/linux/replay/effect_probe.h"
#include "sandbox/linux/replay/input_feeder.h"
#include "sandbox/linux/replay/timer_descriptors.h"
#include "sandbox/linux/replay/violation_monitor.h"
#include "sandbox/linux/replay/virtual_clock.h"
#include "sandbox/stall_meter.h"

namespace tocsin {
namespace {

// Bound ReplayOptions::extends_timeout. A worker's job_timeout allows six timeouts.
constexpr int kMaxTimeoutFactor = 5;
constexpr Duration kMaxCpuWaitDuration = std::chrono::seconds(1);

constexpr Duration kLimitCheckInterval = std::chrono::milliseconds(4);
constexpr Duration kMemoryCheckCpuInterval = std::chrono::milliseconds(1);

// Long enough for a stepped syscall that does not block to finish.
constexpr Duration kMinTracedScanInterval = std::chrono::microseconds(150);
// The timers that the input has started expire before a replay ends, as far as this.
constexpr VirtualClock::Horizon kFinalHorizon{IdlePolicy::kMaxDeferral, 32};
constexpr VirtualClock::Horizon kLateSocketHorizon{std::chrono::seconds(30), 8, true};
// With ReplayConditions::advances_clocks, for the sleeps that withhold a reply before the last.
constexpr VirtualClock::Horizon kStepHorizon{VirtualClock::kDay.max_advance, 8};

class Replay final : public InputSource {
 public:
  Replay(Sandbox& sandbox, const ReplayScript& script, const ReplayOptions& options)
      : sandbox_(sandbox),
        tasks_(sandbox.get_tasks()),
        limits_(sandbox.get_context().spec.settings.limits),
        options_(options),
        feeder_(sandbox.get_descriptors(), sandbox.get_context().spec,
                sandbox.get_server_endpoint(), script, options.half_close,
                options.conditions.is_client_remote),
        idle_policy_(sandbox.get_initial_waits()),
        monitor_(sandbox, ViolationMonitor::Detail::Full, options.conditions,
                 std::accumulate(script.messages.begin(), script.messages.end(), Bytes())) {
    if (options.program_assumption != ProgramAssumption::None)
      assumed_program_.emplace(script.messages, options.program_assumption, options.contains_name);
  }

  Result<ReplayOutcome> run_to_end() {
    const std::set<int> frozen_ids = sandbox_.take_frozen_tasks();
    if (frozen_ids.empty()) return make_error("the replica has already been used");
    if (options_.watch)
      watcher_.emplace(sandbox_.get_context().unwinder,
                       std::bind_front(&Sandbox::read_modules, &sandbox_), *options_.watch);
    if (watcher_ || handler_ != nullptr || syscall_observer_ != nullptr || checkpoint_ != nullptr)
      pinning_.emplace(tasks_.get_task_ids());
    if (handler_ != nullptr) handler_->attach_tasks(*this);
    for (const auto& probe : options_.probes) probe->start_replay(sandbox_);
    if (checkpoint_ != nullptr) {
      if (watcher_) checkpoint_->note_watchpoints();
      if (handler_ != nullptr || assumed_program_) checkpoint_->note_external_writes();
    }
    const ReplayConditions& conditions = options_.conditions;
    TOCSIN_RETURN_IF_ERROR(sandbox_.get_stubs().begin_run(conditions.fails_stubs));
    // A checkpoint restores neither a closed connection to a stub nor unread helper output.
    if (checkpoint_ != nullptr && (conditions.fails_stubs || !conditions.helper_output.empty() ||
                                   conditions.is_client_remote))
      checkpoint_->invalidate();
    if (conditions.defers_timers) std::ranges::for_each(sandbox_.get_initial_waits(), defer_wait);
    lacks_socket_ = feeder_.lacks_socket();
    is_awaiting_socket_ = lacks_socket_ && options_.uses_virtual_clock;
    if (!is_awaiting_socket_) TOCSIN_RETURN_IF_ERROR(feeder_.start_first_step());
    for (const int task_id : frozen_ids) {
      if (!outcome_) handle_event({task_id, TaskEventKind::Interrupted});
    }
    if (is_awaiting_socket_) TOCSIN_RETURN_IF_ERROR(await_late_socket());
    while (!outcome_) run_iteration();
    return complete_outcome();
  }

  Result<ReplayOutcome> complete_outcome() {
    TOCSIN_ASSIGN_OR_RETURN(used_stub, sandbox_.get_stubs().finish_run());
    outcome_->used_stub = std::move(used_stub);
    // The out-of-memory killer may have ended the process that would have shown a violation.
    if (outcome_->end == ReplayEnd::Completed &&
        (monitor_.was_killed_from_outside() || !tasks_.is_init_alive())) {
      return make_error("a process of the replica was killed during the replay");
    }
    // A run that has only used up its time can be restored.
    const bool has_exceeded_limit =
        outcome_->end == ReplayEnd::Timeout || outcome_->end == ReplayEnd::LimitExceeded;
    if (has_exceeded_limit &&
        !(checkpoint_ != nullptr && checkpoint_->is_valid() && has_exceeded_time_)) {
      if (checkpoint_ != nullptr) checkpoint_->invalidate();
      tasks_.kill_service();
    }
    TOCSIN_RETURN_IF_ERROR(feeder_.get_status());
    outcome_->ambiguous_match_count = feeder_.get_ambiguous_match_count();
    update_cpu_time();
    outcome_->cpu_time = used_cpu_time_;
    outcome_->sent_script = feeder_.take_sent_script();
    outcome_->replies = feeder_.take_replies();
    outcome_->has_certificate_request = feeder_.has_certificate_request();
    outcome_->has_certificate_refusal = feeder_.has_certificate_refusal();
    outcome_->sent_message_count = feeder_.get_sent_message_count();
    outcome_->exec_calls = monitor_.take_exec_calls();
    for (const auto& probe : options_.probes) probe->finish_replay(*outcome_);
    if (assumed_program_) assumed_program_->remove_dependent_calls(outcome_->exec_calls);
    if (has_skipped_sleep_ && outcome_->end == ReplayEnd::Completed) {
      outcome_->has_skipped_sleep = true;
      outcome_->detail = fmt::format("a sleep beyond timeout={}ms", to_milliseconds(get_timeout()));
    }
    outcome_->lacks_socket = lacks_socket_;
    outcome_->has_leading_ipv6_socket = sandbox_.get_private_port().has_leading_ipv6_socket();
    outcome_->has_skipped_timer = has_skipped_timer_ && outcome_->end == ReplayEnd::Completed;
    outcome_->has_sent_end_of_input = has_sent_end_of_input_;
    outcome_->has_unknown_helper_result =
        helpers_.has_unknown_result() ||
        (helpers_.has_running_helper() && outcome_->signal_number == 0);
    if (outcome_->damaged_slots.empty() && !outcome_->has_unknown_helper_result)
      outcome_->damaged_slots = std::move(heap_damage_);
    if (watcher_) {
      TOCSIN_ASSIGN_OR_RETURN(write, watcher_->take_write());
      outcome_->write = std::move(write);
    }
    return std::move(*outcome_);
  }

  InputStep advance_input(const BlockingCall& call) override {
    feeder_.transfer_data();
    // Another task may have sent a signal before it blocked, so signals are read last.
    const bool is_idle = is_service_idle({}, call) && !has_deliverable_signal(call.task_id);
    is_sleeping_ = false;
    if (!is_idle) return InputStep::NotDue;
    start_next_step();
    return outcome_ ? InputStep::ReplayEnded : InputStep::Sent;
  }

  [[nodiscard]] const TaskTable& get_tasks() const override { return tasks_; }

  [[nodiscard]] ResumeMode get_resume_mode() const override {
    const bool stops_at_calls =
        syscall_observer_ != nullptr || assumed_program_ ||
        options_.conditions.enforces_private_files || options_.conditions.advances_clocks ||
        (handler_ != nullptr && options_.conditions.helper_selector) ||
        (watcher_ && watcher_->needs_system_call_stops()) ||
        std::ranges::any_of(options_.probes, &EffectProbe::needs_system_call_stops);
    return stops_at_calls ? ResumeMode::StopAtSyscall : ResumeMode::Continue;
  }

 private:
  // A replica is frozen once its first socket listens, and may open another after a timer.
  Result<> await_late_socket() {
    pollfd no_descriptor{-1, 0, 0};
    while (!outcome_ && !tasks_.get_tasks().empty()) {
      sandbox_.get_context().wait_for_activity(no_descriptor, kMinTracedScanInterval);
      std::optional<std::vector<TimedWait>> waits;
      if (!handle_pending_events() && !outcome_) waits = sandbox_.scan_tasks();
      if (waits) lacks_socket_ = feeder_.lacks_socket();
      if (waits && (!lacks_socket_ ||
                    !clock_.expire_next_timers(add_timer_descriptors(*waits), kLateSocketHorizon)))
        break;
      if (!outcome_) outcome_ = check_limits();
    }
    is_awaiting_socket_ = false;
    clock_.restart_horizon();
    return outcome_ ? Result<>() : feeder_.start_first_step();
  }

  void redirect_bind(int task_id) {
    if (const auto registers = read_registers(task_id)) {
      sandbox_.get_private_port().handle_syscall(task_id, tasks_.get_tasks().at(task_id).process_id,
                                                 *registers);
    }
  }

  void run_iteration() {
    pollfd client = feeder_.get_poll_entry();
    const TimePoint wait_time = get_current_time();
    Duration interval = get_scan_interval(wait_time - last_activity_time_);
    if (is_stop_due_) interval = std::max(interval, limit_check_interval_);
    scan_interval_ = interval;
    if (options_.stall_limit)
      interval = std::min(interval, std::max(limit_check_interval_, interval / 4));
    sandbox_.get_context().wait_for_activity(
        client,
        handler_ || has_resumed_task_ ? std::max(interval, kMinTracedScanInterval) : interval);
    // Any time beyond the interval was spent waiting for a CPU.
    const Duration sleep_time = std::exchange(is_sleeping_, false)
                                    ? std::min(interval, get_current_time() - wait_time)
                                    : Duration();
    has_resumed_task_ = handle_pending_events();
    const bool has_moved_data = (client.revents != 0 || outcome_) && feeder_.transfer_data();
    if (has_resumed_task_ || has_moved_data) last_activity_time_ = get_current_time();
    if (outcome_) return;
    if (tasks_.get_tasks().empty()) {
      while (feeder_.transfer_data()) {
      }
      outcome_.emplace();
    } else if (has_resumed_task_ || is_stop_due_ || !is_service_idle(sleep_time)) {
      if (!outcome_) outcome_ = check_limits();
    } else {
      start_next_step();
    }
  }

  void start_next_step() {
    const bool has_sent_all_messages = feeder_.has_sent_all_messages();
    // A process that serves one connection takes its heap with it at the half-close.
    if (options_.inspects_heap && has_sent_all_messages && heap_damage_.empty())
      heap_damage_ = monitor_.inspect_heaps();
    if (feeder_.start_next_step()) {
      has_sent_end_of_input_ = has_sent_all_messages;
      idle_policy_.restart_waits();
      clock_.restart_horizon();
      last_activity_time_ = get_current_time();
      outcome_ = check_limits();
    } else {
      outcome_.emplace();
    }
  }

  // Returns true if the last event was a stop. The batch is bounded so that limits are checked.
  bool handle_pending_events() {
    bool has_resumed_task = false;
    for (int count = 0; count < 16 && !outcome_; ++count) {
      const auto event = tasks_.poll_event(sandbox_.get_context().event_generation);
      if (!event) break;
      handle_event(*event);
      has_resumed_task = !event->is_termination();
    }
    return has_resumed_task;
  }

  // A probe may end the replay.
  void notify_observers(const TaskEvent& event) {
    clock_.observe_event(event);
    helpers_.observe_event(event);
    if (syscall_observer_ && syscall_observer_->handle_event(event) == StopAction::Finish)
      syscall_observer_ = nullptr;
    for (const auto& probe : options_.probes) {
      if (!helpers_.is_helper_task(event.task_id) && probe->observe_event(event))
        outcome_.emplace();
    }
    if (outcome_ && checkpoint_ != nullptr) checkpoint_->invalidate();
  }

  void handle_event(const TaskEvent& event) {
    ++event_count_;
    is_stop_due_ = false;
    notify_observers(event);
    if (outcome_) return;
    const bool is_helper = helpers_.is_helper_task(event.task_id);
    const ResumeMode mode = handler_ != nullptr ? ResumeMode::StopAtSyscall : get_resume_mode();
    if (assumed_program_ && event.kind == TaskEventKind::Syscall)
      assumed_program_->observe_syscall_stop(event.task_id, monitor_.count_exec_calls());
    if (checkpoint_ != nullptr) checkpoint_->observe_event(event);
    if (watcher_ && !is_helper && watcher_->observe_event(event))
      return resume_task(event.task_id, mode);
    const StopAction action = handler_ ? handler_->handle_event(event) : StopAction::Default;
    // A handler delivers signals itself, apart from the traps of its steps.
    if (checkpoint_ != nullptr && action == StopAction::Handled &&
        event.kind == TaskEventKind::Signal && event.value != SIGTRAP) {
      checkpoint_->observe_delivery(event.value);
    }
    if (action == StopAction::Finish) {
      outcome_ = {ReplayEnd::FinishedByHandler};
    } else if (action == StopAction::Default || event.is_termination()) {
      outcome_ = monitor_.observe_event(event);
      if (is_awaiting_socket_ && event.kind == TaskEventKind::Seccomp) redirect_bind(event.task_id);
      if (helpers_.has_unknown_result()) outcome_.emplace();
      if (outcome_) return;
      if (checkpoint_ != nullptr && event.kind == TaskEventKind::Signal)
        checkpoint_->observe_delivery(event.value);
      is_stop_due_ = event.kind == TaskEventKind::Syscall && mode == ResumeMode::StopAtSyscall &&
                     is_at_syscall_exit(event.task_id);
      resume_replica_task(
          event, helpers_.is_helper_task(event.task_id) ? ResumeMode::StopAtSyscall : mode);
    }
  }

  bool is_service_idle(Duration sleep_time, const BlockingCall& call = {}) {
    // The order matters: input that arrives after the scan would wake a task that looked blocked.
    const auto delivery = feeder_.read_delivery_state();
    if (!delivery) return false;
    const TimePoint scan_time = get_current_time();
    auto waits = sandbox_.scan_tasks(call.task_id);
    if (!waits || (call.descriptor >= 0 && wait_until_readable(call.descriptor, {}))) return false;
    if (call.wait) waits->push_back(*call.wait);
    const bool is_any_task_resumed = call.descriptor < 0 || tasks_.get_tasks().size() > 1;
    // A task that is blocked in write continues once its reply has been read.
    if (feeder_.transfer_data() ||
        (is_any_task_resumed && feeder_.read_delivery_state() != delivery)) {
      return false;
    }
    if (std::exchange(unread_bytes_, delivery->unread_bytes) != delivery->unread_bytes) {
      idle_policy_.restart_waits();
    }
    used_sleep_time_ += sleep_time;
    return are_timers_finished(std::move(*waits), delivery->progress, scan_time);
  }

  // The timer rule. The replay waits as IdlePolicy says, but not for long sleeps. At its end, the
  // short timers that the input has started expire on the virtual clock, and any other is reported.
  // With advances_clocks, all of them expire instead.
  bool are_timers_finished(std::vector<TimedWait> waits, InputProgress progress,
                           TimePoint scan_time) {
    const bool is_last_step = !feeder_.has_next_step();
    const bool advances_clocks = options_.conditions.advances_clocks;
    // The half-close may cancel an unanswered request.
    if (advances_clocks &&
        (is_last_step || (feeder_.has_sent_all_messages() && !feeder_.is_step_answered()))) {
      is_sleeping_ = false;
      return !sandbox_.unblock_tasks() &&
             !clock_.expire_next_timers(add_timer_descriptors(waits), VirtualClock::kDay);
    }
    const auto long_sleeps = std::partition(waits.begin(), waits.end(), [&](const TimedWait& wait) {
      return !options_.skips_long_sleeps || !idle_policy_.is_new_sleep(wait) ||
             wait.timeout < std::min(get_timeout(), options_.min_skipped_sleep);
    });
    is_sleeping_ = !idle_policy_.is_idle({waits.begin(), long_sleeps}, progress, scan_time);
    if (is_sleeping_ || sandbox_.unblock_tasks()) return false;
    if (advances_clocks) {
      return progress == InputProgress::Answered ||
             !clock_.expire_next_timers({long_sleeps, waits.end()}, kStepHorizon);
    }
    has_skipped_sleep_ |= long_sleeps != waits.end();
    if (!is_last_step || !options_.uses_virtual_clock) return true;
    waits = add_timer_descriptors(std::move(waits));
    std::vector<TimedWait> new_timers;
    std::ranges::copy_if(waits, std::back_inserter(new_timers), [this](const TimedWait& wait) {
      return !wait.is_sleep &&
             wait.timeout - (wait.has_deadline ? clock_.get_advance() : Duration()) <=
                 IdlePolicy::kMaxDeferral &&
             !is_initial_timer(wait);
    });
    if (clock_.expire_next_timers(new_timers, kFinalHorizon)) return false;
    has_skipped_timer_ = !waits.empty();
    has_skipped_sleep_ |= std::ranges::any_of(
        waits, [this](const TimedWait& wait) { return wait.is_sleep && !is_initial_timer(wait); });
    return true;
  }

  // An event loop that shortens a long timeout has a new timer.
  [[nodiscard]] bool is_initial_timer(const TimedWait& wait) const {
    const auto is_same = [&](const TimedWait& initial) {
      return initial.key == wait.key &&
             (initial.is_sleep || initial.timeout <= IdlePolicy::kMaxDeferral);
    };
    return std::ranges::any_of(sandbox_.get_initial_waits(), is_same) ||
           std::ranges::any_of(sandbox_.get_initial_timers(), is_same);
  }

  // Also removes the waits of the init process.
  [[nodiscard]] std::vector<TimedWait> add_timer_descriptors(std::vector<TimedWait> waits) {
    std::erase_if(waits, [this](const TimedWait& wait) {
      return wait.key.first == tasks_.get_init_process_id();
    });
    if (sandbox_.has_timer_descriptor())
      std::ranges::copy(timer_scanner_.scan_timers(tasks_.get_process_ids()).waits,
                        std::back_inserter(waits));
    return waits;
  }

  [[nodiscard]] Duration get_timeout() const {
    return options_.timeout.value_or(limits_.replay_timeout);
  }

  std::optional<ReplayOutcome> check_limits() {
    if (tasks_.get_tasks().size() > limits_.max_task_count) {
      return {{ReplayEnd::LimitExceeded, fmt::format("max_task_count={}", limits_.max_task_count)}};
    }
    const TimePoint current_time = get_current_time();
    if (current_time < next_limit_check_time_) return std::nullopt;
    next_limit_check_time_ = current_time + limit_check_interval_;
    ++sandbox_.get_context().event_generation;
    // A replica that is silent for this long may be waiting for a busy CPU while others are idle.
    if (pinning_ && current_time - last_activity_time_ >= kLimitCheckInterval)
      pinning_->release_tasks(tasks_.get_task_ids());

    update_cpu_time();
    // Memory becomes resident only at the cost of CPU time, so waiting for a CPU needs no reads.
    if (used_cpu_time_ >= next_memory_check_cpu_time_) {
      next_memory_check_cpu_time_ = used_cpu_time_ + kMemoryCheckCpuInterval;
      resident_bytes_ = sum_resident_bytes();
    }
    if (auto outcome = monitor_.check_memory_limit(resident_bytes_)) return outcome;
    std::optional<ReplayOutcome> outcome = check_time_limits(current_time);
    if (!outcome && is_stalled())
      outcome = {ReplayEnd::Timeout,
                 fmt::format("stall_limit={}ms", to_milliseconds(*options_.stall_limit))};
    has_exceeded_time_ = outcome.has_value();
    return outcome;
  }

  // The kernel charges a stall of a virtual CPU to the task that was running on it. Work spans many
  // samples and a stall of the machine lies within one, so a late sample counts only in part.
  void update_cpu_time() {
    const Duration max_cpu_time = 2 * (kLimitCheckInterval + scan_interval_) *
                                  std::max<std::ptrdiff_t>(std::ssize(tasks_.get_tasks()), 1);
    for (const int process_id : tasks_.get_process_ids()) {
      Duration& last_sample = cpu_time_by_process_[process_id];
      const Duration sample = std::max(last_sample, read_process_cpu_time(process_id));
      if (sample > last_sample) last_cpu_use_time_ = get_current_time();
      used_cpu_time_ += std::min(sample - std::exchange(last_sample, sample), max_cpu_time);
    }
  }

  bool is_stalled() {
    if (!options_.stall_limit || !stall_meter_.needs_sample(used_cpu_time_)) return false;
    // The child of posix_spawn makes over a hundred traced calls, and causes no page fault.
    std::uint64_t progress = feeder_.get_sent_message_count() + event_count_;
    for (const int process_id : tasks_.get_process_ids())
      progress += read_page_fault_count(process_id);
    return stall_meter_.add_sample(used_cpu_time_, progress);
  }

  [[nodiscard]] std::optional<ReplayOutcome> check_time_limits(TimePoint current_time) const {
    const Duration cpu_limit = options_.cpu_limit.value_or(limits_.replay_cpu_limit);
    const Duration timeout = get_timeout();
    if (used_cpu_time_ > cpu_limit) {
      return {
          {ReplayEnd::LimitExceeded, fmt::format("cpu_limit={}ms", to_milliseconds(cpu_limit))}};
    }
    if (options_.limits_sleep && is_sleeping_ &&
        idle_policy_.get_next_deadline() != TimePoint::max() &&
        idle_policy_.get_next_deadline() - current_time >
            timeout - used_cpu_time_ - used_sleep_time_) {
      return {{ReplayEnd::LimitExceeded,
               fmt::format("a sleep beyond timeout={}ms", to_milliseconds(timeout))}};
    }
    if (used_cpu_time_ + used_sleep_time_ > options_.work_limit.value_or(Duration::max())) {
      return {{ReplayEnd::Timeout,
               fmt::format("work_limit={}ms", to_milliseconds(*options_.work_limit))}};
    }
    const Duration elapsed_time = current_time - start_time_;
    if (elapsed_time <= timeout) return std::nullopt;
    const bool is_caused_by_input =
        options_.extends_timeout && used_cpu_time_ + used_sleep_time_ > timeout;
    const bool is_computing = current_time - last_cpu_use_time_ < kMaxCpuWaitDuration;
    if (options_.extends_timeout && !is_caused_by_input && is_computing &&
        elapsed_time / kMaxTimeoutFactor <= timeout) {
      return std::nullopt;
    }
    return {{is_caused_by_input ? ReplayEnd::LimitExceeded : ReplayEnd::Timeout,
             fmt::format("timeout={}ms", to_milliseconds(timeout))}};
  }

  [[nodiscard]] std::uint64_t sum_resident_bytes() const {
    std::uint64_t total_bytes = 0;
    std::map<int, std::uint64_t> bytes_by_process;
    for (const auto& [task_id, task] : tasks_.get_tasks()) {
      std::uint64_t& process_bytes = bytes_by_process[task.process_id];
      if (process_bytes > 0) continue;
      process_bytes = read_resident_bytes(task_id);
      total_bytes += process_bytes;
    }
    return total_bytes;
  }

  [[nodiscard]] std::map<int, Duration> sample_cpu_times() const {
    std::map<int, Duration> samples;
    for (const int id : tasks_.get_process_ids()) samples[id] = read_process_cpu_time(id);
    return samples;
  }

  Sandbox& sandbox_;
  TaskTable& tasks_;
  const ReplicaLimits& limits_;
  const ReplayOptions& options_;
  bool has_sent_end_of_input_ = false;
  bool has_resumed_task_ = true;  // In the last iteration.
  // The task of the latest event cannot block before its next stop, so the service is not idle.
  bool is_stop_due_ = false;
  std::optional<WriteWatcher> watcher_;
  std::optional<AssumedProgram> assumed_program_;
  std::vector<SlotWatch> heap_damage_;
  bool has_exceeded_time_ = false;
  TimePoint last_cpu_use_time_{};
  bool has_skipped_sleep_ = false;
  bool has_skipped_timer_ = false;
  bool lacks_socket_ = false;
  bool is_awaiting_socket_ = false;
  StopHandler* const handler_ = options_.stop_handler;
  StopHandler* syscall_observer_ = options_.syscall_observer;
  Checkpoint* const checkpoint_ = sandbox_.get_checkpoint();
  InputFeeder feeder_;
  IdlePolicy idle_policy_;
  VirtualClock clock_{sandbox_};
  TimerDescriptorScanner timer_scanner_;
  ViolationMonitor monitor_;
  HelperRunner& helpers_ = monitor_.get_helpers();
  std::optional<ReplayOutcome> outcome_;
  std::optional<CpuPinning> pinning_;

  const TimePoint start_time_ = get_current_time();
  TimePoint last_activity_time_ = start_time_;
  StallMeter stall_meter_{options_.stall_limit.value_or(Duration::max())};
  const Duration limit_check_interval_ =
      std::min(kLimitCheckInterval, stall_meter_.get_sample_interval());
  Duration scan_interval_{};
  TimePoint next_limit_check_time_ = start_time_ + limit_check_interval_;
  std::map<int, Duration> cpu_time_by_process_ = sample_cpu_times();
  Duration next_memory_check_cpu_time_ = kMemoryCheckCpuInterval;
  std::uint64_t resident_bytes_ = 0;
  Duration used_cpu_time_{};
  std::uint64_t event_count_ = 0;
  Duration used_sleep_time_{};
  bool is_sleeping_ = false;  // The last iteration found the service waiting for a timeout.

  std::uint64_t unread_bytes_ = 0;
};

}  // namespace

Result<ReplayOutcome> run_replay(Sandbox& sandbox, const ReplayScript& script,
                                 const ReplayOptions& options) {
  return Replay(sandbox, script, options).run_to_end();
}

}  // namespace tocsin
