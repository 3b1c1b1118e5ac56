#include "screening/linux/replica_affinity.h"

namespace tocsin {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(20);
// With more steps, the screener and the replica's threads have work at the same time.
constexpr std::size_t kMaxPinnedStepCount = 2;

}  // namespace

void ReplicaAffinity::update_affinity(std::size_t step_count, TimePoint current_time) {
  if (current_time < next_update_time_) return;
  if (pinning_) return pinning_.reset();
  next_update_time_ = current_time + kUpdateInterval;
  if (step_count > kMaxPinnedStepCount) return release_tasks();
  const int cpu = sched_getcpu();
  pinning_.emplace(replica_cpu_ == cpu ? std::vector<int>() : tasks_.get_task_ids());
  // The screener may have moved in between. The next update then pins the replica again.
  replica_cpu_ = sched_getcpu() == cpu ? cpu : -1;
}

void ReplicaAffinity::release_tasks() {
  if (!std::exchange(replica_cpu_, std::nullopt)) return;
  if (!pinning_) pinning_.emplace(std::vector<int>());
  pinning_->release_tasks(tasks_.get_task_ids());
  pinning_.reset();
}

}  // namespace tocsin
