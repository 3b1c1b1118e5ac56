// Follows the services' cgroups, and reports the crashes, execs and listeners of their tasks. No
// program changes a task, and none records anything about a task outside those cgroups.
#include "process_hooks/linux/effect_events.bpf.h"
#include "process_hooks/linux/read_calls.bpf.h"
#include "process_hooks/linux/service_starts.bpf.h"
// libbpf's headers need the kernel's.
#include <bpf/bpf_tracing.h>

char LICENSE[] SEC("license") = "GPL";  // The kernel requires it for the helpers used here.

enum { SIGHUP = 1, SIGILL = 4, SIGTRAP = 5, SIGABRT = 6, SIGBUS = 7, SIGFPE = 8, SIGUSR1 = 10 };
enum { SIGSEGV = 11, SIGUSR2 = 12, SIGSYS = 31, SIG_DFL = 0, SIG_IGN = 1, SI_KERNEL = 0x80 };
enum { SIGKILL = 9, SYS_exit_group = 231, kReturnOpcode = 0xc3 };
enum { SYS_connect = 42, kMaxFailedArgumentCount = 32, kMaxAncestorCount = 16 };
static const __u64 kMaxHandlerTimeNs = 5000000000;
static const __u64 kMinSignalIntervalNs = 100000000;

// The start of kernel_siginfo, whose layout is part of the x86-64 ABI.
struct SignalInfo {
  int number, error, code;
  __u64 fault_address;
};

// libbpf ignores the suffix of a name, from its three underscores on.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  int counter;
} atomic_t;
struct signal_struct {
  atomic_t live;  // The threads that have not begun to exit.
  int nr_threads;
};
struct css_set;
struct list_head {
  struct list_head* next;
};
struct task_struct___lineage {
  struct signal_struct* signal;
  struct css_set* cgroups;
  struct task_struct___lineage* real_parent;
  struct task_struct___lineage* group_leader;
  struct list_head children;
  __u64 start_time;
  // The first grows with each execve, and the second is the forking task's value of it.
  __u64 self_exec_id, parent_exec_id;
};
#pragma clang attribute pop

// A process is named by its start time, because process IDs are reused.
struct FaultSite {
  __u64 process_start_time, instruction_address;
};

DEFINE_PINNED_MAP(cgroup_nodes, BPF_MAP_TYPE_HASH, struct CgroupName, struct CgroupNode,
                  2 * kServiceIdLimit);
// From the ID of each node's present cgroup to its node ID.
DEFINE_PINNED_MAP(followed_cgroups, BPF_MAP_TYPE_HASH, __u64, __u64, 2 * kServiceIdLimit);
DEFINE_PINNED_MAP(fault_sites, BPF_MAP_TYPE_LRU_HASH, struct FaultSite, bool, 8192);
DEFINE_PINNED_MAP(exec_buffers, BPF_MAP_TYPE_PERCPU_ARRAY, __u32, struct ExecEvent, 1);

// The latest fault of each thread that a handler has received.
struct {
  __uint(type, BPF_MAP_TYPE_TASK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, int);
  __type(value, struct CrashEvent);
} handled_faults SEC(".maps");

// systemd removes a unit's cgroup when the unit stops, and the next one has another ID.
SEC("tp_btf/cgroup_mkdir")
int BPF_PROG(follow_cgroup, struct cgroup* cgroup) {
  if (cgroup->root->hierarchy_id != 0) return 0;
  const __u64 parent_id = BPF_CORE_READ(cgroup, self.parent, cgroup, kn, id);
  const __u64* parent_node_id = bpf_map_lookup_elem(&followed_cgroups, &parent_id);
  if (!parent_node_id) return 0;
  struct CgroupName key = {*parent_node_id};
  bpf_probe_read_kernel_str(key.name, sizeof key.name, BPF_CORE_READ(cgroup, kn, name));
  const struct CgroupNode* node = bpf_map_lookup_elem(&cgroup_nodes, &key);
  if (!node) return 0;
  const __u64 cgroup_id = cgroup->kn->id;
  bpf_map_update_elem(&followed_cgroups, &cgroup_id, &node->node_id, BPF_ANY);
  if (node->service_id)
    bpf_map_update_elem(&service_cgroups, &cgroup_id, &node->service_id, BPF_ANY);
  return 0;
}

SEC("tp_btf/cgroup_rmdir")
int BPF_PROG(forget_cgroup, struct cgroup* cgroup) {
  if (cgroup->root->hierarchy_id != 0) return 0;
  const __u64 cgroup_id = cgroup->kn->id;
  bpf_map_delete_elem(&followed_cgroups, &cgroup_id);
  bpf_map_delete_elem(&service_cgroups, &cgroup_id);
  return 0;
}

// Returns null unless the current task belongs to the service's server.
static __always_inline struct ServerRecord* find_current_server(__u32 service_id) {
  struct ServerRecord* server = bpf_map_lookup_elem(&service_servers, &service_id);
  const __u32 process_id = get_process_id(service_id, bpf_get_current_task_btf());
  return server && process_id && server->process_id == process_id ? server : 0;
}

static void record_fault(__u32 service_id, bool is_crash) {
  struct ServiceFault* fault = bpf_map_lookup_elem(&service_faults, &service_id);
  if (!fault) return;
  fault->time_ns = bpf_ktime_get_boot_ns();
  if (is_crash) fault->crash_time_ns = fault->time_ns;
  __sync_fetch_and_add(&fault->count, 1);
  struct ServerRecord* server = is_crash ? find_current_server(service_id) : 0;
  if (server) server->crash_time_ns = fault->time_ns;
}

// The restart follows as after a crash.
static void record_kill(__u32 service_id, const struct task_struct* task) {
  struct ServiceFault* fault = bpf_map_lookup_elem(&service_faults, &service_id);
  if (fault && task->exit_code == SIGKILL) fault->crash_time_ns = bpf_ktime_get_boot_ns();
}

static __always_inline void sample_memory(struct MemorySample* sample, __u64 address) {
  sample->address = address;
  bpf_probe_read_user(sample->bytes, sizeof sample->bytes, (void*)address);
}

static __always_inline void describe_fault(struct CrashEvent* event,
                                           const struct SignalInfo* info) {
  event->header.time_ns = bpf_ktime_get_boot_ns();
  event->signal_number = info->number;
  event->signal_code = info->code;
  event->fault_address = info->fault_address;
  bpf_probe_read_kernel(&event->registers, sizeof event->registers,
                        (void*)bpf_task_pt_regs(bpf_get_current_task_btf()));
  sample_memory(&event->samples[0], event->registers.rip);
  sample_memory(&event->samples[1], event->registers.rsp - sizeof(__u64));
  const __u64 return_address = *(__u64*)&event->samples[1].bytes[sizeof(__u64)];
  sample_memory(&event->samples[2], return_address - kMemorySampleBytes);
}

// True for an instruction fetch from a bad address, and for a ret to a non-canonical address.
static __always_inline bool is_bad_branch(const struct CrashEvent* event) {
  if (event->signal_number != SIGSEGV || event->signal_code <= 0) return false;
  return event->signal_code == SI_KERNEL ? (__u8)event->samples[0].bytes[0] == kReturnOpcode
                                         : event->fault_address == event->registers.rip;
}

static __noinline void report_event(__u32 service_id, enum ProcessEventType type) {
  struct ProcessEvent event = {};
  submit_event(service_id, type, &event, sizeof event);
}

// Some servers send SIGUSR1 among their processes all the time.
static void report_user_signal(__u32 service_id) {
  struct ObserverRecord* observer = bpf_map_lookup_elem(&service_observers, &service_id);
  const __u64 time_ns = bpf_ktime_get_boot_ns();
  if (!observer || time_ns - observer->signal_time_ns < kMinSignalIntervalNs) return;
  observer->signal_time_ns = time_ns;
  report_event(service_id, kSignalEvent);
}

struct sigaction___flags {
  unsigned long sa_flags;
} __attribute__((preserve_access_index));
enum { kSignalInfoFlag = 4, kResetHandlerFlag = 0x80000000 };  // SA_SIGINFO and SA_RESETHAND.

// An abort, a bad branch and a fault without a handler are crashes at once. A runtime such as the
// JVM recovers from other faults, so observe_exit decides about those.
SEC("tp_btf/signal_deliver")
int BPF_PROG(observe_signal, int number, void* raw_info, struct k_sigaction* action) {
  const __u32 service_id = find_current_service();
  if (!service_id) return 0;
  const __u64 handler = (__u64)BPF_CORE_READ(action, sa.sa_handler);
  if (handler == SIG_IGN) return 0;
  if (number == SIGHUP) report_event(service_id, kHangupEvent);
  if (number == SIGUSR1 || number == SIGUSR2) report_user_signal(service_id);
  if ((number < SIGILL || number > SIGFPE) && number != SIGSEGV && number != SIGSYS) return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  struct CrashEvent* event =
      bpf_task_storage_get(&handled_faults, task, 0, BPF_LOCAL_STORAGE_GET_F_CREATE);
  if (!event) return 0;
  struct SignalInfo info;
  bpf_probe_read_kernel(&info, sizeof info, raw_info);
  describe_fault(event, &info);
  if (handler == SIG_DFL || number == SIGABRT || is_bad_branch(event)) {
    record_fault(service_id, true);
    submit_event(service_id, kCrashEvent, &event->header, sizeof *event);
    event->signal_number = 0;
    return 0;
  }
  // Such a handler only reports the crash, for which Redis takes seconds.
  const __u64 report_flags = kSignalInfoFlag | kResetHandlerFlag;
  struct ServerRecord* server = find_current_server(service_id);
  if (server && (BPF_CORE_READ((struct sigaction___flags*)&action->sa, sa_flags) & report_flags) ==
                    report_flags)
    server->crash_time_ns = event->header.time_ns;
  const struct FaultSite site = {task->group_leader->start_time, event->registers.rip};
  const bool is_known = true;
  if (bpf_map_update_elem(&fault_sites, &site, &is_known, BPF_NOEXIST) == 0)
    record_fault(service_id, false);
  return 0;
}

// A thread that ends soon after a fault has crashed if it is still in the handler, which blocks the
// signal, or if it reports a failure itself, as a handler with SA_NODEFER does.
static __always_inline void report_handled_crash(__u32 service_id, struct task_struct* task) {
  struct CrashEvent* event = bpf_task_storage_get(&handled_faults, task, 0, 0);
  if (!event || !event->signal_number ||
      bpf_ktime_get_boot_ns() - event->header.time_ns > kMaxHandlerTimeNs)
    return;
  __u64 syscall_number = 0;
  bpf_probe_read_kernel(&syscall_number, sizeof syscall_number,
                        (char*)bpf_task_pt_regs(task) + offsetof(struct pt_regs, orig_rax));
  const bool is_in_handler = task->blocked.sig[0] >> (event->signal_number - 1) & 1;
  if (syscall_number == SYS_exit_group && (is_in_handler || task->exit_code != 0)) {
    record_fault(service_id, true);
    submit_event(service_id, kCrashEvent, &event->header, sizeof *event);
  }
}

// Each thread has its own list, also while it exits.
static __always_inline bool may_have_children(const struct task_struct___lineage* task) {
  return BPF_CORE_READ(task, signal, nr_threads) > 1 ||
         BPF_CORE_READ(task, children.next) != &task->children;
}

static __always_inline void set_start_time(__u32 service_id) {
  __u64* const start_time_ns = bpf_map_lookup_elem(&service_starts, &service_id);
  if (start_time_ns) *start_time_ns = bpf_ktime_get_boot_ns();
}

SEC("tp_btf/sched_process_exit")
int BPF_PROG(observe_exit, struct task_struct* task) {
  const __u32 service_id = find_current_service();
  if (!service_id) return 0;
  // A greater status reports a signal, as after an operator's stop of a JVM.
  const int status = task->exit_code >> 8;
  if (status > 0 && status < 128 && task == task->group_leader)
    report_event(service_id, kFailureEvent);
  report_handled_crash(service_id, task);
  if (task->ptrace) record_kill(service_id, task);  // By an execution filter.
  const __u64 time_ns = bpf_ktime_get_boot_ns();
  struct ServerRecord* server = find_current_server(service_id);
  if (server && (task->exit_code == SIGKILL || time_ns - server->crash_time_ns < kMaxHandlerTimeNs))
    server->failure_time_ns = time_ns;
  if (server && ((struct task_struct___lineage*)task)->signal->live.counter == 0) {
    server->birth_time_ns = task->group_leader->start_time;
    server->end_time_ns = bpf_ktime_get_ns();
    // No worker is left to read input, and a socket that systemd holds would keep it for the next
    // run.
    if (!may_have_children((void*)bpf_get_current_task())) set_start_time(service_id);
  }
  return 0;
}

// Whether the task's first ancestor in its cgroup is an orphan that began while the server ran. It
// is then a worker that finishes its sessions, and neither a start script nor a reload command.
static __always_inline bool descends_from_server(const struct task_struct___lineage* task,
                                                 const struct ServerRecord* server) {
  const struct css_set* const cgroups = BPF_CORE_READ(task, cgroups);
  for (int level = 0; level < kMaxAncestorCount; ++level) {
    const struct task_struct___lineage* const parent = BPF_CORE_READ(task, real_parent);
    if (BPF_CORE_READ(parent, cgroups) != cgroups) break;
    task = parent;
  }
  const __u64 birth_time_ns = BPF_CORE_READ(task, group_leader, start_time);
  const bool is_orphan = BPF_CORE_READ(task, group_leader, parent_exec_id) !=
                         BPF_CORE_READ(task, real_parent, self_exec_id);
  return is_orphan && birth_time_ns > server->birth_time_ns && birth_time_ns < server->end_time_ns;
}

// The observer would notice the new program only after it has read input.
static __noinline void record_start(__u32 service_id) {
  const struct ServerRecord* server = bpf_map_lookup_elem(&service_servers, &service_id);
  if (!server) return;
  if (server->end_time_ns ? !descends_from_server((void*)bpf_get_current_task(), server)
                          : find_current_server(service_id) != 0)
    set_start_time(service_id);
}

// Returns the number of copied bytes.
static __always_inline __u64 copy_strings(struct ExecEvent* event, __u64 offset, __u64 start,
                                          __u64 end) {
  __u64 size_bytes = end - start;
  barrier_var(size_bytes);
  if (size_bytes > kExecStringsBytes) size_bytes = kExecStringsBytes;
  if (bpf_probe_read_user(event->strings + offset, size_bytes, (void*)start) != 0) size_bytes = 0;
  if (size_bytes != end - start) event->is_truncated = true;
  return size_bytes;
}

SEC("tp_btf/sched_process_exec")
int BPF_PROG(observe_exec, struct task_struct* task, int old_id, struct linux_binprm* program) {
  const __u32 service_id = find_current_service();
  if (!service_id) return 0;
  record_start(service_id);
  const __u32 buffer_index = 0;
  struct ExecEvent* event = bpf_map_lookup_elem(&exec_buffers, &buffer_index);
  if (!event) return 0;
  const struct mm_struct* memory = task->mm;
  const __u64 identity = bpf_get_current_uid_gid();
  event->user_id = identity;
  event->group_id = identity >> 32;
  event->arguments_address = memory->arg_start;
  event->is_truncated = false;
  // The buffer is shared, so the rest of the field would show another service's path.
  __builtin_memset(event->path, 0, sizeof event->path);
  bpf_probe_read_kernel_str(event->path, sizeof event->path, program->filename);
  const __u64 arguments_bytes = copy_strings(event, 0, memory->arg_start, memory->arg_end);
  const __u64 environment_bytes =
      copy_strings(event, arguments_bytes, memory->env_start, memory->env_end);
  event->arguments_bytes = arguments_bytes;
  event->environment_bytes = environment_bytes;
  submit_event(service_id, kExecEvent, &event->header,
               offsetof(struct ExecEvent, strings) + arguments_bytes + environment_bytes);
  return 0;
}

// The arguments of a call that has succeeded are in the new program's memory instead.
static __noinline void report_failed_exec(const char* path, const char* const* arguments) {
  const __u32 service_id = find_current_service();
  const __u32 buffer_index = 0;
  struct ExecEvent* event = bpf_map_lookup_elem(&exec_buffers, &buffer_index);
  if (!service_id || !event) return;
  __builtin_memset(&event->arguments_address, 0,
                   offsetof(struct ExecEvent, strings) - sizeof event->header);
  if (bpf_probe_read_user_str(event->path, sizeof event->path, path) <= 1) return;
  for (int index = 0; index < kMaxFailedArgumentCount; ++index) {
    const char* argument = 0;
    bpf_probe_read_user(&argument, sizeof argument, arguments + index);
    // Reading it back from the map keeps the verifier from following each sum.
    const __u64 offset = *(volatile __u32*)&event->arguments_bytes;
    if (!argument || offset >= kExecStringsBytes) break;
    const long length =
        bpf_probe_read_user_str(event->strings + offset, kExecStringsBytes, argument);
    if (length <= 0) break;
    event->arguments_bytes += length;
  }
  const __u64 arguments_bytes = *(volatile __u32*)&event->arguments_bytes;
  if (arguments_bytes > sizeof event->strings) return;
  submit_event(service_id, kFailedExecEvent, &event->header,
               offsetof(struct ExecEvent, strings) + arguments_bytes);
}

// At the exit, the kernel has made the call's arguments resident. No rarer hook can replace this
// one; see journal/effect-monitor-cost.md.
SEC("tp_btf/sys_exit")
int BPF_PROG(observe_call, const struct pt_regs* registers, long result) {
  if (!may_be_in_service()) return 0;
  const int number = registers->orig_rax;
  if (is_read_call(number)) bpf_tail_call(ctx, &read_handlers, 0);
  const __u64 arguments[] = {registers->rdi, registers->rsi, registers->rdx, registers->r10};
  if (number == SYS_execve || number == SYS_execveat) {
    const __u64* const rest = number == SYS_execve ? arguments : arguments + 1;
    if (result < 0) report_failed_exec((const char*)rest[0], (const char**)rest[1]);
  } else if (number == SYS_connect) {
    report_connection((const void*)arguments[1], arguments[2]);
  } else if (number == SYS_mmap) {
    const struct file* file = find_mapped_file(bpf_get_current_task_btf(), registers);
    if (file && result >= 0) report_code_mapping(file);
  } else {
    observe_write(number, arguments);
  }
  return 0;
}

// A socket enters and leaves TCP_LISTEN in the context of the task that owns it.
SEC("tp_btf/inet_sock_set_state")
int BPF_PROG(observe_listener, void* socket, int old_state, int new_state) {
  const bool is_closing = old_state == BPF_TCP_LISTEN && new_state == BPF_TCP_CLOSE;
  const __u32 service_id = new_state == BPF_TCP_LISTEN || is_closing ? find_current_service() : 0;
  if (!service_id) return 0;
  if (is_closing) record_kill(service_id, bpf_get_current_task_btf());
  report_event(service_id, kListenerEvent);
  return 0;
}
