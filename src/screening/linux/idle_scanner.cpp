#include "screening/linux/idle_scanner.h"

#include <sys/syscall.h>

#include <algorithm>

#include "platform/clock.h"
#include "sandbox/linux/replay/idle_policy.h"

namespace tocsin {
namespace {

constexpr std::size_t kMinPollingTaskCount = 8;
constexpr std::size_t kMaxRecentTaskCount = 4;
constexpr int kMaxPassCount = 32;
// The extra scans that one sleep during a request is worth.
constexpr int kProbeCount = 16;
// A loop that watches the clock gains nothing from skipping, so it is then awaited.
constexpr int kMaxSkipCount = 8;

}  // namespace

IdleScanner::IdleScanner(Sandbox& sandbox) : sandbox_(sandbox), dormant_tasks_(sandbox) {
  for (const TimedWait& wait : sandbox.get_initial_waits()) {
    if (wait.is_sleep || wait.timeout <= IdlePolicy::kMaxDeferral) periodic_keys_.insert(wait.key);
  }
}

void IdleScanner::start_pass(bool has_unanswered_input) {
  const TaskTable& tasks = sandbox_.get_tasks();
  process_ids_.clear();
  blocked_tasks_.clear();
  event_task_ids_.clear();
  for (const auto& [task_id, task] : tasks.get_tasks()) {
    const BlockedSyscall* const call = dormant_tasks_.find_syscall(task_id);
    if (call != nullptr && (call->number == SYS_futex || !has_unanswered_input)) continue;
    unscanned_task_ids_.push_back(task_id);
    process_ids_.insert(task.process_id);
  }
  if (!sandbox_.get_context().spec.settings.backend_stubs.empty()) {
    unscanned_task_ids_.push_back(tasks.get_init_process_id());
    process_ids_.insert(tasks.get_init_process_id());
  }
  // Work usually moves from older tasks, which accept and read, to newer ones.
  std::ranges::reverse(unscanned_task_ids_);
  if (unscanned_task_ids_.size() == 1) process_ids_.clear();
  initial_cpu_time_ = read_cpu_time();
}

void IdleScanner::add_recent_task(int task_id) {
  std::erase(recent_task_ids_, task_id);
  if (recent_task_ids_.size() == kMaxRecentTaskCount)
    recent_task_ids_.erase(recent_task_ids_.begin());
  recent_task_ids_.push_back(task_id);
}

// Otherwise each scan during one request would first read the threads of all idle connections.
bool IdleScanner::has_running_recent_task() {
  const auto& tasks = sandbox_.get_tasks().get_tasks();
  if (tasks.size() <= 2 * kMaxRecentTaskCount) return false;
  for (; !recent_task_ids_.empty(); recent_task_ids_.pop_back()) {
    const int task_id = recent_task_ids_.back();
    const char state = tasks.contains(task_id) ? read_task_state(get_file(task_id, "stat")) : 'Z';
    if (state == 'R' || state == 'D' || state == 't') return true;
  }
  return false;
}

bool IdleScanner::scan_tasks(int hop_count, bool has_unanswered_input) {
  if (unscanned_task_ids_.empty() && has_running_recent_task()) return false;
  // A task could wake one that was already scanned and then block, but that takes CPU time.
  do {
    if (unscanned_task_ids_.empty()) start_pass(has_unanswered_input);
    for (; !unscanned_task_ids_.empty(); unscanned_task_ids_.pop_back()) {
      if (scan_task(unscanned_task_ids_.back())) continue;
      add_recent_task(unscanned_task_ids_.back());
      return false;
    }
  } while (++pass_count_ <
               (blocked_tasks_.size() < kMinPollingTaskCount ? kMaxPassCount : hop_count) &&
           read_cpu_time() != initial_cpu_time_);
  restart_scan();
  for (const int task_id : dormant_tasks_.list_changed_futex_tasks()) {
    if (!scan_task(task_id)) return false;
  }
  dormant_tasks_.count_scan();
  for (const int task_id : event_task_ids_) dormant_tasks_.count_wait(task_id);
  classify_sleeps();
  timed_waits_.reset();
  return true;
}

void IdleScanner::observe_background_tasks() {
  dormant_tasks_.interrupt_candidates();
  if (remaining_probe_count_ == 0) return;
  --remaining_probe_count_;
  restart_scan();
  if (!scan_tasks(1, /*has_unanswered_input=*/false)) return;
  for (const TimedWait& wait : request_sleeps_)
    background_sleep_offsets_.set(get_page_offset(wait.key));
}

const FileDescriptor& IdleScanner::get_file(int task_id, std::string_view name) {
  FileDescriptor& file = task_files_[task_id][name];
  if (!file.is_valid()) file = open_task_file(task_id, name);
  return file;
}

bool IdleScanner::scan_task(int task_id) {
  // For most tasks this read is enough. The syscall file alone would not do: it shows a task that
  // is being woken as blocked.
  const WaitKind kind = read_wait_kind(get_file(task_id, "wchan"));
  if (kind == WaitKind::Event) {
    event_task_ids_.push_back(task_id);
    return true;
  }
  const char state = kind == WaitKind::Unknown ? read_task_state(get_file(task_id, "stat")) : 'S';
  // A main thread that called pthread_exit stays a zombie while its other threads run.
  if (state != 'S') return state == 'Z' && read_status_field(task_id, "Threads") != "1";
  const std::optional<BlockedSyscall> call = read_blocked_syscall(get_file(task_id, "syscall"));
  if (call) blocked_tasks_.push_back({task_id, *call});
  return call.has_value();
}

// A task that has woken since its scan reuses the timeout's memory, so a long one is read twice.
std::optional<TimedWait> IdleScanner::describe_sleep(int task_id, const BlockedSyscall& call) {
  std::optional<TimedWait> wait = describe_timed_wait(task_id, call);
  if (!wait || wait->timeout < IdlePolicy::kMaxPollingInterval) return wait;
  const auto current = read_blocked_syscall(get_file(task_id, "syscall"));
  if (current && current->stack_pointer == call.stack_pointer)
    return describe_timed_wait(task_id, *current);
  wait->timeout = IdlePolicy::kMaxDeferral;
  return wait;
}

void IdleScanner::classify_sleeps() {
  request_sleeps_.clear();
  const TimePoint current_time = get_current_time();
  std::erase_if(long_sleep_end_times_,
                [&](const auto& entry) { return entry.second <= current_time; });
  std::map<TimedWait::Key, RequestSleep> states;
  for (const auto& [task_id, call] : blocked_tasks_) {
    const TimedWait::Key key{task_id, call.stack_pointer};
    if (!is_sleep(call) || periodic_keys_.contains(key) || long_sleep_end_times_.contains(key) ||
        background_sleep_offsets_[get_page_offset(key)])
      continue;
    const std::optional<TimedWait> wait = describe_sleep(task_id, call);
    if (!wait) continue;
    const Duration limit =
        std::clamp(wait->timeout + IdlePolicy::kMaxDeferral, IdlePolicy::kMaxSleepLoopTime,
                   IdlePolicy::kMaxPollingInterval);
    const RequestSleep state =
        sleep_states_.try_emplace(key, RequestSleep{current_time + limit}).first->second;
    if (wait->timeout >= limit && (!skips_long_sleeps_ || state.skip_count == kMaxSkipCount)) {
      long_sleep_end_times_.emplace(key, current_time + wait->timeout);
      has_new_long_sleep_ = true;
    } else if (current_time < state.deadline) {
      states.emplace(key, state);
      request_sleeps_.push_back(*wait);
      remaining_probe_count_ = kProbeCount;
    } else {
      std::erase_if(periodic_keys_,
                    [&](const TimedWait::Key& key) { return !task_files_.contains(key.first); });
      periodic_keys_.insert(key);
    }
  }
  sleep_states_ = std::move(states);
}

std::set<int> IdleScanner::list_unchanged_tasks() {
  std::set<int> task_ids = dormant_tasks_.list_unchanged_tasks();
  std::erase_if(task_ids, [this](int task_id) {
    const BlockedSyscall* const call = dormant_tasks_.find_syscall(task_id);
    return (call == nullptr || call->number != SYS_futex) &&
           read_wait_kind(get_file(task_id, "wchan")) == WaitKind::Unknown &&
           read_task_state(get_file(task_id, "stat")) != 'S';
  });
  return task_ids;
}

void IdleScanner::forget_sleeps() {
  request_sleeps_.clear();
  sleep_states_.clear();
  long_sleep_end_times_.clear();
  interrupted_stack_pointers_.clear();
  has_new_long_sleep_ = false;
}

bool IdleScanner::skip_sleeps() {
  if (request_sleeps_.empty()) return false;
  const Duration min_timeout = std::ranges::min(request_sleeps_, {}, &TimedWait::timeout).timeout;
  bool has_skipped = false;
  for (const TimedWait& wait : request_sleeps_) {
    int& skip_count = sleep_states_.at(wait.key).skip_count;
    if (wait.timeout > min_timeout || skip_count == kMaxSkipCount) continue;
    ++skip_count;
    interrupted_stack_pointers_.insert_or_assign(wait.key.first, wait.key.second);
    interrupt_task(wait.key.first);
    has_skipped = true;
  }
  return has_skipped;
}

ResumeMode IdleScanner::handle_event(const TaskEvent& event) {
  const auto interrupted = interrupted_stack_pointers_.extract(event.task_id);
  if (event.kind != TaskEventKind::Interrupted) add_recent_task(event.task_id);
  if (event.is_termination()) {
    std::erase(recent_task_ids_, event.task_id);
    task_files_.erase(event.task_id);
    std::erase(unscanned_task_ids_, event.task_id);
  } else if (interrupted && event.kind == TaskEventKind::Interrupted) {
    const std::optional<Registers> registers = read_registers(event.task_id);
    if (registers && registers->rsp == interrupted.mapped() && is_syscall_interrupted(*registers) &&
        is_sleep(
            {static_cast<std::int64_t>(registers->orig_rax), get_syscall_arguments(*registers)})) {
      skip_syscall(event.task_id, *registers, 0);
    } else {
      rewind_interrupted_syscall(event.task_id);
    }
  }
  return dormant_tasks_.handle_event(event);
}

const std::vector<TimedWait>& IdleScanner::list_timed_waits() {
  if (timed_waits_) return *timed_waits_;
  timed_waits_.emplace();
  for (const int task_id : event_task_ids_) {
    if (dormant_tasks_.find_syscall(task_id) != nullptr || !task_files_.contains(task_id)) continue;
    if (const auto call = read_blocked_syscall(get_file(task_id, "syscall")))
      blocked_tasks_.push_back({task_id, *call});
  }
  for (const auto& [task_id, files] : task_files_) {
    if (const BlockedSyscall* call = dormant_tasks_.find_syscall(task_id))
      blocked_tasks_.push_back({task_id, *call});
  }
  std::map<std::size_t, int> task_counts;
  for (const auto& [task_id, call] : blocked_tasks_)
    ++task_counts[get_page_offset({task_id, call.stack_pointer})];
  for (const auto& [task_id, call] : blocked_tasks_) {
    // Several tasks in one wait for an event are idle workers, whose timeouts defer no request.
    const std::size_t offset = get_page_offset({task_id, call.stack_pointer});
    if (is_sleep(call) ? background_sleep_offsets_[offset] : task_counts[offset] > 1) continue;
    if (const auto wait = describe_timed_wait(task_id, call, IdlePolicy::kMaxPollingInterval))
      timed_waits_->push_back(*wait);
  }
  return *timed_waits_;
}

std::vector<TimedWait> IdleScanner::list_periodic_waits() const {
  std::vector<TimedWait> waits;
  waits.reserve(periodic_keys_.size());
  for (const TimedWait::Key& key : periodic_keys_) waits.push_back({key});
  return waits;
}

}  // namespace tocsin
