#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "platform/linux/process/procfs.h"
#include "sandbox/linux/confinement/sandbox.h"
#include "screening/linux/dormant_tasks.h"

namespace tocsin {

// Finds the instants at which every task of a long-lived replica is blocked. Unlike
// scan_blocked_tasks it keeps its /proc files open,
// because it runs between any two rounds of requests.
class IdleScanner {
 public:
  // `sandbox` must outlive the scanner.
  explicit IdleScanner(Sandbox& sandbox);

  // Continues the scan up to the first running task. Returns true, and starts anew, once there was
  // an instant at which every task was blocked. Dozens of polling threads leave no such instant, so
  // for them hop_count passes suffice, in each of which every task was blocked at some time: work
  // escapes a pass only by moving to another task.
  [[nodiscard]] bool scan_tasks(int hop_count, bool has_unanswered_input);
  // Call it when input may have woken a task.
  void restart_scan() {
    unscanned_task_ids_.clear();
    pass_count_ = 0;
  }
  // Call it while no input is in progress. A sleep that begins then belongs to no request, and
  // neither does the same sleep in another thread, such as that of a loop that polls an idle
  // connection.
  void observe_background_tasks();
  // Call it for every task event, and resume the task in the mode that it returns.
  [[nodiscard]] ResumeMode handle_event(const TaskEvent& event);
  // For a replica with a checkpoint; see DormantTasks.
  [[nodiscard]] ResumeMode thaw_task(int task_id) { return dormant_tasks_.thaw_task(task_id); }
  [[nodiscard]] std::set<int> list_unchanged_tasks();
  // Call it when that checkpoint is restored.
  void forget_sleeps();
  // After a successful scan: makes the shortest request sleeps return now, because nothing else
  // would happen until they do. Returns whether there were any.
  [[nodiscard]] bool skip_sleeps();
  // A sleep that is too long to await may be a watchdog or the expiry of a login. Skipping it would
  // make later input diverge, so only a replica that runs whole sessions alone does that.
  void set_isolation(bool is_isolated) { skips_long_sleeps_ = is_isolated; }
  [[nodiscard]] bool has_long_sleeps() const { return !long_sleep_end_times_.empty(); }
  [[nodiscard]] bool is_long_sleep(const TimedWait::Key& key) const {
    return long_sleep_end_times_.contains(key);
  }
  // Whether such a sleep has been left to run since the last call.
  [[nodiscard]] bool take_new_long_sleep() { return std::exchange(has_new_long_sleep_, false); }

  // These two describe the last successful scan.
  // The sleeps that may be in the middle of a request: all but those of periodic jobs.
  [[nodiscard]] const std::vector<TimedWait>& get_request_sleeps() const { return request_sleeps_; }
  // Those, and the other waits whose timeout is short enough to be worth awaiting.
  [[nodiscard]] const std::vector<TimedWait>& list_timed_waits();
  [[nodiscard]] bool has_polling_task() const {
    return background_sleep_offsets_.any() || !periodic_keys_.empty();
  }
  // The waits that have been seen to repeat without input.
  [[nodiscard]] std::vector<TimedWait> list_periodic_waits() const;

 private:
  static constexpr std::size_t kPageBytes = 4096;

  struct RequestSleep {
    TimePoint deadline;  // When it counts as periodic, unless a scan finds its task elsewhere.
    int skip_count = 0;
  };
  struct BlockedTask {
    int task_id = 0;
    BlockedSyscall call;
  };

  // Thread stacks are page-aligned, so equal call paths have equal offsets in the page.
  [[nodiscard]] static std::size_t get_page_offset(const TimedWait::Key& key) {
    return key.second % kPageBytes;
  }

  void add_recent_task(int task_id);
  [[nodiscard]] bool has_running_recent_task();
  [[nodiscard]] bool scan_task(int task_id);
  void start_pass(bool has_unanswered_input);
  // `name` must be a literal.
  [[nodiscard]] const FileDescriptor& get_file(int task_id, std::string_view name);
  [[nodiscard]] Duration read_cpu_time() const {
    return sum_cpu_times({process_ids_.begin(), process_ids_.end()});
  }
  [[nodiscard]] std::optional<TimedWait> describe_sleep(int task_id, const BlockedSyscall& call);
  void classify_sleeps();

  Sandbox& sandbox_;
  DormantTasks dormant_tasks_;
  std::map<int, std::map<std::string_view, FileDescriptor>> task_files_;
  std::vector<int> unscanned_task_ids_;  // Of the current pass.
  std::vector<int> recent_task_ids_;     // They have had an event, or were found running.
  std::set<int> process_ids_;
  Duration initial_cpu_time_{};
  int pass_count_ = 0;
  std::vector<int> event_task_ids_;  // In WaitKind::Event. Their syscalls are read on demand.
  std::vector<BlockedTask> blocked_tasks_;  // The others.
  std::vector<TimedWait> request_sleeps_;
  std::optional<std::vector<TimedWait>> timed_waits_;
  std::set<TimedWait::Key> periodic_keys_;
  std::bitset<kPageBytes> background_sleep_offsets_;
  int remaining_probe_count_ = 0;
  std::map<TimedWait::Key, RequestSleep> sleep_states_;  // Of request_sleeps_.
  std::map<TimedWait::Key, TimePoint> long_sleep_end_times_;
  std::map<int, std::uint64_t> interrupted_stack_pointers_;  // By task ID, from skip_sleeps.
  bool skips_long_sleeps_ = false;
  bool has_new_long_sleep_ = false;
};

}  // namespace tocsin
