#include "sim/machine.h"

namespace tocsin::sim {
namespace {

constexpr Duration kTimeSlice = std::chrono::milliseconds(3);

}  // namespace

void Machine::start_job(Duration cost, Event completion) {
  advance_time(completion.time);
  ++job_count_;
  if (completion.type == EventType::Task) ++sandbox_job_count_;
  completion.time = virtual_time_ + cost;
  const HostIndex host = completion.host;
  jobs_.push_event(std::move(completion));
  schedule_next_completion(host);
}

void Machine::handle_event(const Event& event) {
  if (event.time != scheduler_event_time_) return;
  scheduler_event_time_ = kNever;
  advance_time(event.time);
  while (jobs_.get_next_time() <= virtual_time_) {
    Event completion = jobs_.pop_event();
    --job_count_;
    if (completion.type == EventType::Task) --sandbox_job_count_;
    completion.time = current_time_;
    queue_.push_event(std::move(completion));
  }
  schedule_next_completion(event.host);
}

// Agents' jobs are much shorter than a time slice, so only those of sandboxes count.
Duration Machine::draw_wakeup_delay(overlay::RandomGenerator& random) const {
  if (job_count_ < core_count_) return {};
  return random.draw_duration(kTimeSlice * sandbox_job_count_ / core_count_);
}

void Machine::advance_time(TimePoint current_time) {
  if (job_count_ > 0) {
    virtual_time_ += std::chrono::ceil<Duration>((current_time - current_time_) / get_slowdown());
  }
  current_time_ = current_time;
}

void Machine::schedule_next_completion(HostIndex host) {
  if (job_count_ == 0) return;
  const TimePoint time =
      current_time_ +
      estimate_duration(std::max(jobs_.get_next_time(), virtual_time_) - virtual_time_);
  if (time >= scheduler_event_time_) return;
  scheduler_event_time_ = time;
  queue_.push_event({time, EventType::Scheduler, host});
}

}  // namespace tocsin::sim
