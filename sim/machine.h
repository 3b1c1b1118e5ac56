#pragma once

#include <algorithm>

#include "overlay/hashing.h"
#include "sim/event_queue.h"

namespace tocsin::sim {

struct MachineSettings {
  // Of each machine. With zero, every host has a machine of its own and no work waits for a core.
  std::size_t core_count = 0;
  std::size_t machine_count = 1;
  // CPU times on the slowest machine, relative to the CostModel. The others are evenly spaced.
  double max_cost_factor = 1;

  [[nodiscard]] bool is_shared() const { return core_count > 0; }
  [[nodiscard]] bool is_single_machine() const { return is_shared() && machine_count == 1; }
  // Consecutive hosts share a machine, divided as by `tocsin drill --machines`.
  [[nodiscard]] std::size_t count_hosts(std::size_t machine_index, std::size_t host_count) const {
    return (host_count + machine_index) / machine_count;
  }
};

// The cores that several hosts share. As under a fair scheduler, all runnable jobs advance at the
// same rate, and none uses more than one core.
class Machine {
 public:
  // `queue` holds the events of all the machine's hosts, and must outlive it.
  Machine(std::size_t core_count, double cost_factor, EventQueue& queue)
      : core_count_(core_count), cost_factor_(cost_factor), queue_(queue) {}

  // Starts a job at completion.time, and queues `completion` when it has used `cost` of CPU time.
  void start_job(Duration cost, Event completion);
  // Handles an event of type Scheduler.
  void handle_event(const Event& event);

  // The duration of a job if the load stays as it is now.
  [[nodiscard]] Duration estimate_duration(Duration cost) const {
    return std::chrono::ceil<Duration>(cost * get_slowdown());
  }
  // The time that a waking thread waits while other jobs finish their time slices.
  [[nodiscard]] Duration draw_wakeup_delay(overlay::RandomGenerator& random) const;

 private:
  [[nodiscard]] double get_slowdown() const {
    return cost_factor_ * static_cast<double>(std::max(job_count_, core_count_)) /
           static_cast<double>(core_count_);
  }
  void advance_time(TimePoint current_time);
  void schedule_next_completion(HostIndex host);

  std::size_t core_count_;
  double cost_factor_;
  EventQueue& queue_;
  EventQueue jobs_;  // Completion events, at their virtual times.
  std::size_t job_count_ = 0;
  std::size_t sandbox_job_count_ = 0;
  TimePoint current_time_;
  TimePoint virtual_time_;  // Advances by the CPU time that each job receives.
  TimePoint scheduler_event_time_ = kNever;
};

}  // namespace tocsin::sim
