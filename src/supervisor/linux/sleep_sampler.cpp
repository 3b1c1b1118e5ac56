#include "supervisor/linux/sleep_sampler.h"

#include <utility>

#include "platform/linux/process/process_control.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kActiveInterval = 50ms;
constexpr Duration kIdleInterval = 100ms;
constexpr Duration kIntervalPerTask = 2ms;
constexpr Duration kIdleDelay = 2s;

int read_switch_count(int task_id) {
  return read_status_number(task_id, "voluntary_ctxt_switches");
}

}  // namespace

void SleepSampler::sample_tasks(const std::set<int>& task_ids) {
  const TimePoint current_time = get_current_time();
  // Tracing has just begun, so the tasks have been stopped and a filter's report is still to come.
  if (samples_by_task_.empty() && next_sample_time_ < current_time - kIdleDelay)
    next_sample_time_ = current_time + kActiveInterval;
  if (current_time < next_sample_time_) return;
  std::erase_if(samples_by_task_,
                [&](const auto& entry) { return !task_ids.contains(entry.first); });
  auto previous_cpu_times = std::exchange(cpu_times_by_process_, {});
  int read_count = 0;
  int process_id = task_ids.empty() ? 0 : *task_ids.begin();  // Threads have neighbouring IDs.
  for (const int task_id : task_ids) {
    Sample& sample = samples_by_task_[task_id];
    if (sample.process_id == 0 && is_thread_of_process(task_id, process_id))
      sample.process_id = process_id;
    if (sample.process_id == 0) sample.process_id = read_status_number(task_id, "Tgid");
    process_id = sample.process_id;
    const auto [cpu_time, is_new] = cpu_times_by_process_.try_emplace(sample.process_id);
    if (is_new) cpu_time->second = read_process_cpu_time(sample.process_id);
    if (sample.call && cpu_time->second == previous_cpu_times[sample.process_id]) continue;
    ++read_count;
    const int switch_count = read_switch_count(task_id);
    if (sample.call && switch_count == sample.switch_count) continue;
    sample = {sample.process_id, switch_count, read_blocked_syscall(task_id), get_current_time()};
  }
  if (read_count > 0) last_activity_time_ = current_time;
  const bool is_idle = current_time - last_activity_time_ > kIdleDelay;
  next_sample_time_ = current_time + std::max(is_idle ? kIdleInterval : kActiveInterval,
                                              read_count * kIntervalPerTask);
}

std::optional<TimePoint> SleepSampler::find_sleep_time(int task_id,
                                                       const Registers& registers) const {
  const auto entry = samples_by_task_.find(task_id);
  if (entry == samples_by_task_.end()) return std::nullopt;
  const Sample& sample = entry->second;
  // The stop itself is one voluntary switch.
  const bool is_same_call = sample.call && sample.call->stack_pointer == registers.rsp &&
                            sample.call->arguments == get_syscall_arguments(registers) &&
                            read_switch_count(task_id) == sample.switch_count + 1;
  return is_same_call ? std::optional(sample.time) : std::nullopt;
}

}  // namespace tocsin
