#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "platform/linux/process/procfs.h"
#include "sandbox/linux/confinement/sandbox.h"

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
  [[nodiscard]] bool scan_tasks(int hop_count);
  // Call it when input may have woken a task.
  void restart_scan() {
    unscanned_task_ids_.clear();
    pass_count_ = 0;
  }
  // Call it while no input is in progress. A sleep that begins then belongs to no request, and
  // neither does the same sleep in another thread, such as that of a loop that polls an idle
  // connection.
  void learn_background_sleeps();
  void forget_task(int task_id) {
    task_files_.erase(task_id);
    std::erase(unscanned_task_ids_, task_id);
  }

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

  struct TaskFiles {
    FileDescriptor wait_channel;
    FileDescriptor stat;
    FileDescriptor syscall;
    bool is_in_futex = false;  // At its last scan. Its syscall is then read only on demand.
  };
  struct BlockedTask {
    int task_id = 0;
    BlockedSyscall call;
  };

  // Thread stacks are page-aligned, so equal call paths have equal offsets in the page.
  [[nodiscard]] static std::size_t get_page_offset(const TimedWait::Key& key) {
    return key.second % kPageBytes;
  }

  [[nodiscard]] bool scan_task(int task_id);
  void start_pass();
  void classify_sleeps();

  Sandbox& sandbox_;
  std::map<int, TaskFiles> task_files_;
  std::vector<int> unscanned_task_ids_;  // Of the current pass.
  std::vector<int> process_ids_;
  Duration initial_cpu_time_{};
  int pass_count_ = 0;
  std::vector<BlockedTask> blocked_tasks_;
  std::vector<TimedWait> request_sleeps_;
  std::optional<std::vector<TimedWait>> timed_waits_;
  std::set<TimedWait::Key> periodic_keys_;
  std::bitset<kPageBytes> background_sleep_offsets_;
  int remaining_probe_count_ = 0;
  // When each of request_sleeps_ counts as periodic, unless a scan finds its task elsewhere.
  std::map<TimedWait::Key, TimePoint> sleep_deadlines_;
};

}  // namespace tocsin
