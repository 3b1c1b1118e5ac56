// Windows has no budget: an unknown amount of memory admits every replica.
#include "resources/system_resources.h"

#include "resources/priority_boost.h"

namespace tocsin {

std::uint64_t read_available_memory(const Path& /*root_directory*/) { return UINT64_MAX; }
std::uint64_t read_helper_memory(int /*process_id*/) { return 0; }
void maximize_oom_score() {}
bool set_thread_priority(CpuPriority /*priority*/) { return false; }
bool set_process_priority(CpuPriority /*priority*/) { return false; }
bool set_group_priority(CpuPriority /*priority*/) { return true; }
PriorityBoost::PriorityBoost(int /*process_id*/) {}
PriorityBoost::~PriorityBoost() = default;
void request_short_time_slice() {}
void withhold_priority_privilege() {}
void set_helper_priority(int /*process_id*/, CpuPriority /*priority*/) {}
Duration read_helper_cpu_time(int /*process_id*/) { return {}; }
Duration read_own_cpu_time() { return {}; }

}  // namespace tocsin
