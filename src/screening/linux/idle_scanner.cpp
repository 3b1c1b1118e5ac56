#include "screening/linux/idle_scanner.h"

#include <algorithm>

#include "platform/clock.h"
#include "sandbox/linux/replay/idle_policy.h"

namespace tocsin {
namespace {

constexpr std::size_t kMinPollingTaskCount = 12;
// The extra scans that one sleep during a request is worth.
constexpr int kProbeCount = 16;
// A loop that watches the clock gains nothing from skipping, so it is then awaited.
constexpr int kMaxSkipCount = 8;

}  // namespace

IdleScanner::IdleScanner(Sandbox& sandbox) : sandbox_(sandbox) {
  for (const TimedWait& wait : sandbox.get_initial_waits()) {
    if (wait.is_sleep || wait.timeout <= IdlePolicy::kMaxDeferral) periodic_keys_.insert(wait.key);
  }
}

void IdleScanner::start_pass() {
  const TaskTable& tasks = sandbox_.get_tasks();
  unscanned_task_ids_ = tasks.get_task_ids();
  process_ids_ = tasks.get_process_ids();
  if (!sandbox_.get_context().spec.settings.backend_stubs.empty()) {
    unscanned_task_ids_.push_back(tasks.get_init_process_id());
    process_ids_.push_back(tasks.get_init_process_id());
  }
  // Work usually moves from older tasks, which accept and read, to newer ones.
  std::ranges::reverse(unscanned_task_ids_);
  if (unscanned_task_ids_.size() == 1) process_ids_.clear();
  initial_cpu_time_ = sum_cpu_times(process_ids_);
}

bool IdleScanner::scan_tasks(int hop_count) {
  // A task could wake one that was already scanned and then block, but that takes CPU time.
  do {
    if (unscanned_task_ids_.empty()) start_pass();
    for (; !unscanned_task_ids_.empty(); unscanned_task_ids_.pop_back()) {
      if (!scan_task(unscanned_task_ids_.back())) return false;
    }
  } while ((++pass_count_ < hop_count || task_files_.size() < kMinPollingTaskCount) &&
           sum_cpu_times(process_ids_) != initial_cpu_time_);
  restart_scan();
  blocked_tasks_.clear();
  for (const auto& [task_id, files] : task_files_) {
    if (files.awaits_event) continue;
    if (const auto call = read_blocked_syscall(files.syscall)) {
      blocked_tasks_.push_back({task_id, *call});
    } else if (std::ranges::count(request_sleeps_, task_id,
                                  [](const TimedWait& wait) { return wait.key.first; }) > 0 ||
               (task_files_.size() < kMinPollingTaskCount && read_task_state(files.stat) != 'Z')) {
      return false;
    }
  }
  classify_sleeps();
  timed_waits_.reset();
  return true;
}

void IdleScanner::learn_background_sleeps() {
  if (remaining_probe_count_ == 0) return;
  --remaining_probe_count_;
  restart_scan();
  if (!scan_tasks(1)) return;
  for (const TimedWait& wait : request_sleeps_)
    background_sleep_offsets_.set(get_page_offset(wait.key));
}

bool IdleScanner::scan_task(int task_id) {
  TaskFiles& files = task_files_[task_id];
  files.awaits_event = false;
  if (!files.stat.is_valid())
    files = {{}, open_task_file(task_id, "stat"), open_task_file(task_id, "syscall")};
  // For most tasks of a large pool one read is enough, at a quarter of the cost.
  if (task_files_.size() >= kMinPollingTaskCount) {
    if (!files.wait_channel.is_valid()) files.wait_channel = open_task_file(task_id, "wchan");
    const WaitKind kind = read_wait_kind(files.wait_channel);
    files.awaits_event = kind == WaitKind::Event;
    if (kind != WaitKind::Unknown) return true;
  }
  // The syscall file alone would not do: it shows a task that is being woken as blocked.
  const char state = read_task_state(files.stat);
  // A main thread that called pthread_exit stays a zombie while its other threads run.
  return state == 'S' || (state == 'Z' && read_status_field(task_id, "Threads") != "1");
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
    const std::optional<TimedWait> wait = describe_timed_wait(task_id, call);
    if (!wait) continue;
    const Duration limit =
        std::clamp(wait->timeout + IdlePolicy::kMaxDeferral, IdlePolicy::kMaxSleepLoopTime,
                   IdlePolicy::kMaxPollingInterval);
    const RequestSleep state =
        sleep_states_.try_emplace(key, RequestSleep{current_time + limit}).first->second;
    if (wait->timeout >= limit && (!skips_long_sleeps_ || state.skip_count == kMaxSkipCount)) {
      long_sleep_end_times_.emplace(key, current_time + wait->timeout);
      has_new_long_sleep_ = !skips_long_sleeps_;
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

void IdleScanner::handle_event(const TaskEvent& event) {
  const auto interrupted = interrupted_stack_pointers_.extract(event.task_id);
  if (event.is_termination()) {
    task_files_.erase(event.task_id);
    std::erase(unscanned_task_ids_, event.task_id);
  } else if (interrupted && event.kind == TaskEventKind::Interrupted) {
    const std::optional<Registers> registers = read_registers(event.task_id);
    if (registers && registers->rsp == interrupted.mapped() && is_syscall_interrupted(*registers) &&
        is_sleep(
            {static_cast<std::int64_t>(registers->orig_rax), get_syscall_arguments(*registers)})) {
      skip_syscall(event.task_id, *registers, 0);
    }
  }
}

const std::vector<TimedWait>& IdleScanner::list_timed_waits() {
  if (timed_waits_) return *timed_waits_;
  timed_waits_.emplace();
  for (const auto& [task_id, files] : task_files_) {
    if (const auto call = files.awaits_event ? read_blocked_syscall(files.syscall) : std::nullopt)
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
