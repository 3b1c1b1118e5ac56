// The maps that all kernel programs share. ProcessHooks::load pins each as PIN_DIRECTORY/NAME, and
// another object reuses them by passing that directory to libbpf as pin_root_path.
#pragma once

#include <linux/bpf.h>
#include <stdbool.h>

#include "process_hooks/linux/kernel_abi.h"
// libbpf's headers need the kernel's.
#include <bpf/bpf_helpers.h>

#define DEFINE_PINNED_MAP(name, map_type, Key, Value, capacity) \
  struct {                                                      \
    __uint(type, map_type);                                     \
    __uint(max_entries, capacity);                              \
    __uint(pinning, LIBBPF_PIN_BY_NAME);                        \
    __type(key, Key);                                           \
    __type(value, Value);                                       \
  } name SEC(".maps")

// From the ID of a service's present cgroup to its service ID.
DEFINE_PINNED_MAP(service_cgroups, BPF_MAP_TYPE_HASH, __u64, __u32, 2 * kServiceIdLimit);
// These three are indexed by service ID.
DEFINE_PINNED_MAP(service_servers, BPF_MAP_TYPE_ARRAY, __u32, struct ServerRecord, kServiceIdLimit);
DEFINE_PINNED_MAP(service_faults, BPF_MAP_TYPE_ARRAY, __u32, struct ServiceFault, kServiceIdLimit);
DEFINE_PINNED_MAP(service_observers, BPF_MAP_TYPE_ARRAY, __u32, struct ObserverRecord,
                  kServiceIdLimit);

// Returns the ID of the innermost service whose cgroup contains the current task, or 0. A caller
// that knows the ID of the task's own cgroup saves a helper call.
static __always_inline __u32 find_innermost_service(__u64 own_cgroup_id) {
  __u32 service_id = 0;
  for (int level = 1; level <= kMaxCgroupLevel; ++level) {
    const __u64 cgroup_id = bpf_get_current_ancestor_cgroup_id(level);
    if (cgroup_id == 0) break;
    const __u32* entry = bpf_map_lookup_elem(&service_cgroups, &cgroup_id);
    if (entry) service_id = *entry;
    if (cgroup_id == own_cgroup_id) break;
  }
  return service_id;
}

// Every program on a global hook calls this or may_be_in_service first.
static __always_inline __u32 find_current_service(void) { return find_innermost_service(0); }

enum { kMemberCgroupCount = 1024 };

// The IDs of cgroups that find_current_service has found in a service, by their lowest bits.
static __u64 member_cgroup_ids[kMemberCgroupCount];

// The first test of a program that runs at every system call. For a service it costs no hash
// look-up. It can stay true after a detachment, so only find_current_service permits an action.
static __always_inline bool may_be_in_service(void) {
  const __u64 cgroup_id = bpf_get_current_cgroup_id();
  __u64* const entry = &member_cgroup_ids[cgroup_id % kMemberCgroupCount];
  if (*entry == cgroup_id) return true;
  if (!find_innermost_service(cgroup_id)) return false;
  *entry = cgroup_id;
  return true;
}
