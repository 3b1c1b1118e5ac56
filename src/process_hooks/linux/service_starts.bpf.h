#pragma once

#include "process_hooks/linux/service_maps.bpf.h"

// By service ID: when a program last began that can replace the service's server, and so can belong
// to another build. The end of a server without workers counts too. Of CLOCK_BOOTTIME, or 0. Only
// the kernel writes it.
DEFINE_PINNED_MAP(service_starts, BPF_MAP_TYPE_ARRAY, __u32, __u64, kServiceIdLimit);
