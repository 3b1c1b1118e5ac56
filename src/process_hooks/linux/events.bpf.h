// Sends events to the observer of a service.
#pragma once

#include <stdbool.h>

#include "process_hooks/linux/kernel_types.bpf.h"
#include "process_hooks/linux/service_maps.bpf.h"
// libbpf's headers need the kernel's.
#include <bpf/bpf_core_read.h>

enum { SYS_mmap = 9, SYS_execve = 59, SYS_execveat = 322 };
enum { PROT_EXEC = 4, MAP_ANONYMOUS = 0x20 };
enum { kMaxPidNamespaceLevel = 8 };

struct EventRing {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, kEventRingBytes);
};
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, kServiceIdLimit);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, __u32);
  __array(values, struct EventRing);
} event_rings SEC(".maps");

// Returns the ID of the task's process in the PID namespace of the service's observer, or 0.
static __noinline __u32 get_process_id(__u32 service_id, const struct task_struct* task) {
  const struct ObserverRecord* observer = bpf_map_lookup_elem(&service_observers, &service_id);
  if (!observer) return 0;
  const struct pid* pid = task->group_leader->thread_pid;
  const __u32 deepest_level = pid->level;
  const char* numbers = (const char*)pid + bpf_core_field_offset(pid->numbers);
  for (__u32 level = 0; level < kMaxPidNamespaceLevel && level <= deepest_level; ++level) {
    const struct upid* number = (const void*)(numbers + level * bpf_core_type_size(struct upid));
    if (BPF_CORE_READ(number, ns, ns.inum) == observer->pid_namespace_inode)
      return BPF_CORE_READ(number, nr);
  }
  return 0;
}

// Returns the file whose code the finished call has mapped, or null.
static __always_inline const struct file* find_mapped_file(const struct task_struct* task,
                                                           const struct pt_regs* registers) {
  const __u64 number = registers->orig_rax;
  if (number == SYS_execve || number == SYS_execveat) return BPF_CORE_READ(task, mm, exe_file);
  if (number != SYS_mmap || !(registers->rdx & PROT_EXEC) || (registers->r10 & MAP_ANONYMOUS))
    return 0;
  struct file** const files = BPF_CORE_READ(task, files, fdt, fd);
  const struct file* file = 0;
  bpf_probe_read_kernel(&file, sizeof file, files + (__u32)registers->r8);
  return file;
}

// Other events leave a quarter of the ring free, so that they cannot displace a crash.
static __always_inline void submit_event(__u32 service_id, enum ProcessEventType type,
                                         struct ProcessEvent* event, __u64 event_bytes) {
  struct ObserverRecord* observer = bpf_map_lookup_elem(&service_observers, &service_id);
  void* ring = bpf_map_lookup_elem(&event_rings, &service_id);
  if (!observer || !ring) return;
  event->time_ns = bpf_ktime_get_boot_ns();
  event->lost_event_count = observer->lost_event_count;
  event->type = type;
  event->process_id = get_process_id(service_id, bpf_get_current_task_btf());
  const bool has_space =
      type == kCrashEvent ||
      bpf_ringbuf_query(ring, BPF_RB_AVAIL_DATA) + event_bytes < kEventRingBytes / 4 * 3;
  if (!has_space || bpf_ringbuf_output(ring, event, event_bytes, 0) != 0)
    __sync_fetch_and_add(&observer->lost_event_count, 1);
}
