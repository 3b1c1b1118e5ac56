// The map values and events that the kernel programs share with user space. Both C and C++.
#pragma once

#include <asm/ptrace.h>
#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum {
  // Raise it when a pinned map or an event changes. A new type of event or map is no change.
  kProcessLayoutVersion = 1,
  kServiceIdLimit = 4096,  // Service IDs are in 1..kServiceIdLimit-1.
  kMaxCgroupLevel = 16,
  kCgroupNameBytes = 256,
  kEventRingBytes = 128 << 10,
  kExecPathBytes = 512,
  kExecStringsBytes = 8 << 10,  // For the arguments, and again for the environment.
  kMemorySampleBytes = 16,
};

// The value of service_faults. The capture stops overwriting its rings after time_ns.
struct ServiceFault {
  __u64 time_ns;  // CLOCK_BOOTTIME, of the latest crash or of an instruction's first handled fault.
  __u64 count;
  __u64 crash_time_ns;  // Of the latest crash. It is set before the process closes its sockets.
};

// The value of service_observers.
struct ObserverRecord {
  __u64 pid_namespace_inode;  // Events carry the process IDs of this namespace.
  __u64 lost_event_count;
  __u64 signal_time_ns;  // Of the latest kSignalEvent.
};

// The value of service_servers. The times are of CLOCK_BOOTTIME, or 0.
struct ServerRecord {
  __u64 process_id;  // Of the process that the observer regards as the service's server.
  __u64 crash_time_ns;
  __u64 failure_time_ns;  // When it ended, if that followed a crash or SIGKILL.
  // Its lifetime, of CLOCK_MONOTONIC. Both are 0 until it has ended.
  __u64 birth_time_ns;
  __u64 end_time_ns;
};

// Each component of an attached cgroup's path is a node, which outlives the cgroup itself.
struct CgroupName {
  __u64 parent_node_id;
  char name[kCgroupNameBytes];
};
struct CgroupNode {
  __u64 node_id;
  __u32 service_id;  // 0 for a mere ancestor.
  __u32 user_count;  // Of the services at or below the node.
};

enum ProcessEventType {
  kCrashEvent,       // A CrashEvent.
  kExecEvent,        // An ExecEvent.
  kListenerEvent,    // A TCP socket has started or stopped listening.
  kSignalEvent,      // A task has received SIGUSR1 or SIGUSR2, which may start a reload.
  kModuleHoldEvent,  // See ModuleHolds.
  kHangupEvent,      // A task has received SIGHUP.
  kFailureEvent,     // A process has exited with a status from 1 to 127.
  kFailedExecEvent,  // An ExecEvent, without an environment or IDs.
  kWriteEvent,       // These three are EffectEvents; see watched_calls.h for their limits.
  kCodeMappingEvent,
  kConnectEvent,
};

struct ProcessEvent {
  __u64 time_ns;           // CLOCK_BOOTTIME.
  __u64 lost_event_count;  // Of the service, before this event.
  __u32 type;
  __u32 process_id;
};

// Zero-filled if the memory is unreadable.
struct MemorySample {
  __u64 address;
  char bytes[kMemorySampleBytes];
};

struct CrashEvent {
  struct ProcessEvent header;
  int signal_number;
  int signal_code;
  __u64 fault_address;
  struct pt_regs registers;
  // The faulting instruction, the top of the stack, and the code before the address found there.
  struct MemorySample samples[3];
};

// A successful execve, before the program's first instruction. The event ends with its strings.
struct ExecEvent {
  struct ProcessEvent header;
  __u64 arguments_address;  // Forked children inherit it, so it identifies their execve.
  __u32 user_id;
  __u32 group_id;
  __u32 arguments_bytes;
  __u32 environment_bytes;
  __u32 is_truncated;
  char path[kExecPathBytes];
  char strings[2 * kExecStringsBytes];  // The arguments, then the environment; NUL-terminated.
};

struct EffectEvent {
  struct ProcessEvent header;
  int directory_descriptor;   // Of a write.
  char text[kExecPathBytes];  // Its path argument, the mapped file's name, or the socket address.
};
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
