// Stops a service's process when it has executed or mapped a module that has an execution filter.
#include "process_hooks/linux/events.bpf.h"
#include "process_hooks/linux/module_holds_abi.h"
// libbpf's headers need the kernel's.
#include <bpf/bpf_tracing.h>

char LICENSE[] SEC("license") = "GPL";  // The kernel requires it for the helpers used here.

enum { SYS_rt_sigaction = 13 };
enum { SIGILL = 4, SIGTRAP = 5, SIGSEGV = 11, SIGSTOP = 19 };

struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, kServiceIdLimit);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, __u32);
  __type(value, struct HeldModuleTable);
} held_modules SEC(".maps");
// It is an LRU map, because the entry of a process that dies stays while no observer runs.
DEFINE_PINNED_MAP(held_processes, BPF_MAP_TYPE_LRU_HASH, struct HeldProcess, __u64, 16384);

// The tracer restores these handlers after a check's trap.
static __always_inline bool is_handler_change(const struct pt_regs* registers) {
  if (registers->orig_rax != SYS_rt_sigaction || !registers->rsi) return false;
  const int signal_number = registers->rdi;
  return signal_number == SIGILL || signal_number == SIGTRAP || signal_number == SIGSEGV;
}

static __noinline __u64 hash_file_name(const struct file* file) {
  char name[kModuleNameBytes] = {};
  bpf_probe_read_kernel_str(name, sizeof name, BPF_CORE_READ(file, f_path.dentry, d_name.name));
  return hash_module_name(name);
}

// It is global, so that the verifier examines its loop only once.
__noinline int is_held_module(__u32 service_id, __u64 name_hash, __u64 size_bytes, int is_traced) {
  const struct HeldModuleTable* table = bpf_map_lookup_elem(&held_modules, &service_id);
  for (int index = 0; table && index < kMaxHeldModuleCount; ++index) {
    if (index >= table->entry_count) break;
    const struct HeldModuleEntry* entry = &table->entries[index];
    if (entry->needs_tracer && !is_traced) continue;
    if (entry->name_hash == name_hash || (size_bytes && entry->size_bytes == size_bytes)) return 1;
    if (entry->name_hash == hash_module_name("")) return 1;
  }
  return 0;
}

// The signal arrives before the thread returns to user space.
SEC("tp_btf/sys_exit")
int BPF_PROG(hold_process, const struct pt_regs* registers, long result) {
  if (!may_be_in_service()) return 0;
  const struct task_struct* task = bpf_get_current_task_btf();
  const struct file* file = result >= 0 ? find_mapped_file(task, registers) : 0;
  const bool has_set_handler = result == 0 && is_handler_change(registers);
  if (task->ptrace && !file && !has_set_handler) return 0;
  const __u32 service_id = find_current_service();
  const struct HeldModuleTable* table = bpf_map_lookup_elem(&held_modules, &service_id);
  if (!table) return 0;
  const bool is_traced =
      task->ptrace && get_process_id(service_id, task->parent) == table->tracer_process_id;
  if (is_traced && has_set_handler) bpf_send_signal_thread(SIGSTOP);
  if (task->ptrace && !file) return 0;

  const struct HeldProcess process = {service_id, get_process_id(service_id, task)};
  const __u64 start_time = task->group_leader->start_time;
  const __u64* held_start_time = bpf_map_lookup_elem(&held_processes, &process);
  // Someone else's SIGCONT lets a held process finish one more call, but not use its result.
  if (held_start_time && *held_start_time == start_time) bpf_send_signal_thread(SIGSTOP);
  if (!file) return 0;

  const bool is_library = registers->orig_rax == SYS_mmap;
  const __u64 size_bytes = is_library ? BPF_CORE_READ(file, f_inode, i_size) : 0;
  if (!is_held_module(service_id, hash_file_name(file), size_bytes, is_traced)) return 0;
  bpf_map_update_elem(&held_processes, &process, &start_time, BPF_ANY);
  bpf_send_signal_thread(SIGSTOP);
  struct ProcessEvent event = {};
  submit_event(service_id, kModuleHoldEvent, &event, sizeof event);
  return 0;
}
