#pragma once

#include <cstdint>

#include "common/time.h"
#include "platform/files.h"

// The operating system's memory and CPU controls. A helper is a tocsin-worker or a tocsin-screener,
// identified by the process that the agent has spawned; its replicas belong to it.
namespace tocsin {

// In decreasing order. Normal is the priority with which the agent was started, and the service's.
enum class CpuPriority : std::uint8_t { Lease, Urgent, Normal, Background };

// The memory that this process can allocate before the machine, or one of its cgroups, must swap or
// kill. UINT64_MAX if unknown. /proc and /sys are looked up below root_directory.
[[nodiscard]] std::uint64_t read_available_memory(const Path& root_directory = "/");
// The resident memory of a helper and its replicas, without mapped files. 0 if unknown.
[[nodiscard]] std::uint64_t read_helper_memory(int process_id);
// Makes the caller and its later children the first victims of the out-of-memory killer.
void maximize_oom_score();

// Sets the priority of the calling thread. Later threads and children inherit Background, but start
// at Normal otherwise. Returns false if a priority above Normal needs a privilege that the caller
// lacks, or if its operator has chosen another nice value or scheduling policy.
bool set_thread_priority(CpuPriority priority);
// The same for every existing thread of the calling process.
bool set_process_priority(CpuPriority priority);
// Nice values rank only the tasks of one scheduling group. This gives the caller's group the weight
// of Urgent or Normal, if the group is its own: the autogroup of a session that it leads, and the
// cgroup whose cpu.weight file TOCSIN_CPU_WEIGHT_FILE names. Returns false if the kernel's rate
// limit requires another attempt.
[[nodiscard]] bool set_group_priority(CpuPriority priority);
// For a tracer, which wakes hundreds of times in a replay. From Linux 6.12 on, the calling thread
// and its later children then preempt a busy task instead of waiting for the end of its time slice.
// Their share of the CPU is unchanged, so this needs no privilege.
void request_short_time_slice();
// Keeps an ambient CAP_SYS_NICE from the programs that the calling thread starts.
void withhold_priority_privilege();
// Without the privilege for Urgent, a helper's priority can only decrease.
void set_helper_priority(int process_id, CpuPriority priority);
// The CPU time of a helper and its replicas, with that of those that have been reaped.
[[nodiscard]] Duration read_helper_cpu_time(int process_id);
// The CPU time of the calling process, without its children.
[[nodiscard]] Duration read_own_cpu_time();

}  // namespace tocsin
