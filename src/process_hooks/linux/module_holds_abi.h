// What module_holds.bpf.c shares with user space. Both C and C++.
#pragma once

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum { kMaxHeldModuleCount = 128, kModuleNameBytes = 64, kTracedProcessFlag = 1 << 30 };

struct HeldModuleEntry {
  __u64 name_hash;
  __u64 size_bytes;  // If not 0, a file of this size matches under any name.
  __u64 needs_tracer;
};

// The value of held_modules, whose key is a service ID.
struct HeldModuleTable {
  __u32 tracer_process_id;
  __u32 entry_count;
  struct HeldModuleEntry entries[kMaxHeldModuleCount];
};

// The key of held_processes. The value of a hold is the process's start time in clock ticks, as in
// proc_pid_stat(5). A key whose process_id has kTracedProcessFlag is a mark instead.
struct HeldProcess {
  __u32 service_id;
  __u32 process_id;
};
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)

// FNV-1a of the start of a file name, up to the first byte that a CodeAddress may escape.
static inline __u64 hash_module_name(const char* name) {
  __u64 hash = 0xcbf29ce484222325;
  for (int index = 0; index < kModuleNameBytes - 1; ++index) {
    const unsigned char byte = name[index];
    if (byte < ' ' || byte > '~' || byte == '\\' || byte == '"') break;
    hash = (hash ^ byte) * 0x100000001b3;
  }
  return hash;
}
