#include "platform/linux/process/cpu_affinity.h"

#include <utility>

namespace tocsin {
namespace {

void set_affinities(const std::vector<int>& task_ids, const cpu_set_t& cpus) {
  sched_setaffinity(0, sizeof(cpus), &cpus);
  for (const int task_id : task_ids) sched_setaffinity(task_id, sizeof(cpus), &cpus);
}

}  // namespace

CpuPinning::CpuPinning(const std::vector<int>& task_ids) {
  const int cpu = sched_getcpu();
  is_pinned_ = cpu >= 0 && sched_getaffinity(0, sizeof(original_cpus_), &original_cpus_) == 0;
  if (!is_pinned_) return;
  cpu_set_t current_cpu{};
  CPU_SET(cpu, &current_cpu);
  set_affinities(task_ids, current_cpu);
}

void CpuPinning::release_tasks(const std::vector<int>& task_ids) {
  if (std::exchange(is_pinned_, false)) set_affinities(task_ids, original_cpus_);
}

}  // namespace tocsin
