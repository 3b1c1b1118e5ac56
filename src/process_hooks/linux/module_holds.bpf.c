// Stops a service's process that needs its tracer; see ModuleHolds.
#include "process_hooks/linux/events.bpf.h"
#include "process_hooks/linux/module_holds_abi.h"
// libbpf's headers need the kernel's.
#include <bpf/bpf_tracing.h>

char LICENSE[] SEC("license") = "GPL";  // The kernel requires it for the helpers used here.

enum { SYS_write = 1, SYS_rt_sigaction = 13, SYS_ioctl = 16, SYS_writev = 20, SYS_sendfile = 40 };
enum { SYS_sendto = 44, SYS_recvfrom = 45, SYS_sendmsg = 46, SYS_recvmsg = 47, SYS_wait4 = 61 };
enum { SYS_mlockall = 151, SYS_waitid = 247, SIGILL = 4, SIGTRAP = 5, SIGSEGV = 11, SIGSTOP = 19 };
enum { EINTR = 4, ENOMEM = 12, ERESTART_RESTARTBLOCK = 516, WSTOPPED = 2, CLD_STOPPED = 5 };
enum { O_NONBLOCK = 04000, MSG_DONTWAIT = 0x40, MSG_WAITALL = 0x100, IOV_MAX = 1024 };
enum { kClockTickNs = 10000000 };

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

extern __u32 LINUX_KERNEL_VERSION __kconfig;

// TIF_SIGPENDING stays set after another thread has taken the signal. Linux 6.18 has moved it from
// bit 2 to bit 1, and TIF_NOTIFY_SIGNAL to bit 2.
static __always_inline bool was_woken_for_signal(const struct task_struct* task) {
  return task->thread_info.flags & (LINUX_KERNEL_VERSION < KERNEL_VERSION(6, 18, 0) ? 4 : 6);
}

// Whether an array of struct iovec has more than byte_count bytes. It is global, so that the
// verifier examines its loop only once.
__noinline int has_more_bytes(__u64 address, __u64 entry_count, __u64 byte_count) {
  for (__u64 index = 0; index < IOV_MAX && index < entry_count; ++index) {
    __u64 length = 0;
    bpf_probe_read_user(&length, sizeof length, (void*)(address + 16 * index + 8));
    if (length > byte_count) return 1;
    byte_count -= length;
  }
  return 0;
}

// Whether a call that waits until it has transferred everything has transferred only byte_count.
static __always_inline bool is_partial_transfer(const struct task_struct* task,
                                                const struct pt_regs* registers, __u64 byte_count) {
  const __u64 number = registers->orig_rax, third = registers->rdx, fourth = registers->r10;
  const bool has_header = number == SYS_sendmsg || number == SYS_recvmsg;
  if (number >= SYS_sendto && number <= SYS_recvmsg) {
    const __u64 flags = has_header ? third : fourth;
    const bool is_receive = number == SYS_recvfrom || number == SYS_recvmsg;
    if ((flags & MSG_DONTWAIT) || (is_receive && !(flags & MSG_WAITALL))) return false;
  } else if (number != SYS_write && number != SYS_writev && number != SYS_sendfile) {
    return false;
  }
  const bool has_vector = has_header || number == SYS_writev;
  if (!has_vector && byte_count >= (number == SYS_sendfile ? fourth : third)) return false;
  struct file** const files = BPF_CORE_READ(task, files, fdt, fd);
  const struct file* file = 0;
  bpf_probe_read_kernel(&file, sizeof file, files + (__u32)registers->rdi);
  if (BPF_CORE_READ(file, f_flags) & O_NONBLOCK) return false;
  __u64 vector[2] = {registers->rsi, third};  // In struct msghdr, msg_iov and msg_iovlen.
  if (has_header) bpf_probe_read_user(vector, sizeof vector, (void*)(vector[0] + 16));
  return !has_vector || has_more_bytes(vector[0], vector[1], byte_count);
}

// Only a traced process is woken for a signal that it ignores. If another thread then takes that
// signal, the woken one returns early without any stop at which the tracer could resume its call.
static __always_inline bool may_have_ended_early(const struct task_struct* task,
                                                 const struct pt_regs* registers, long result) {
  // rt_sigreturn has no number here, and a driver can return EINTR without a signal.
  const long number = registers->orig_rax;
  const bool is_early =
      result > 0 ? was_woken_for_signal(task) && is_partial_transfer(task, registers, result)
                 : (result == -EINTR || result == -ERESTART_RESTARTBLOCK) && number >= 0 &&
                       number != SYS_ioctl;
  return is_early && task->signal->nr_threads > 1 &&
         !(task->pending.signal.sig[0] & ~task->blocked.sig[0]);
}

// Whether a wait has reported a child's SIGSTOP, which may be that of a hold.
static __always_inline bool is_stop_report(const struct pt_regs* registers, long result) {
  int words[7] = {};  // A status, or a siginfo_t up to si_status.
  if (registers->orig_rax == SYS_wait4 && result > 0 && (registers->rdx & WSTOPPED)) {
    bpf_probe_read_user(words, sizeof words[0], (void*)registers->rsi);
    return words[0] == (SIGSTOP << 8 | 0x7f);
  }
  if (registers->orig_rax != SYS_waitid || result != 0 || !(registers->r10 & WSTOPPED))
    return false;
  bpf_probe_read_user(words, sizeof words, (void*)registers->rdx);
  return words[2] == CLD_STOPPED && words[6] == SIGSTOP;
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
  const bool needs_stop =
      task->ptrace && ((result == 0 && is_handler_change(registers)) ||
                       (result == -ENOMEM && registers->orig_rax == SYS_mlockall) ||
                       may_have_ended_early(task, registers, result));
  const bool has_seen_stop = is_stop_report(registers, result);
  if (task->ptrace && !file && !needs_stop && !has_seen_stop) return 0;
  const __u32 service_id = find_current_service();
  const struct HeldModuleTable* table = bpf_map_lookup_elem(&held_modules, &service_id);
  if (!table) return 0;
  const bool is_traced =
      task->ptrace && get_process_id(service_id, task->parent) == table->tracer_process_id;
  if (is_traced && (needs_stop || has_seen_stop)) bpf_send_signal_thread(SIGSTOP);
  if (task->ptrace && !file) return 0;

  const struct HeldProcess process = {service_id, get_process_id(service_id, task)};
  const __u64 start_time = task->group_leader->start_boottime / kClockTickNs;
  const __u64* held_start_time = bpf_map_lookup_elem(&held_processes, &process);
  // Someone else's SIGCONT lets a held process finish one more call, but not use its result.
  if (held_start_time && *held_start_time == start_time) bpf_send_signal_thread(SIGSTOP);

  const struct HeldProcess mark = {service_id, process.process_id | kTracedProcessFlag};
  const bool has_lost_tracer = !task->ptrace && bpf_map_lookup_elem(&held_processes, &mark);
  if (!has_lost_tracer && !has_seen_stop &&
      !(file && is_held_module(service_id, hash_file_name(file),
                               BPF_CORE_READ(file, f_inode, i_size), is_traced)))
    return 0;
  bpf_map_update_elem(&held_processes, &process, &start_time, BPF_ANY);
  bpf_send_signal_thread(SIGSTOP);
  struct ProcessEvent event = {};
  submit_event(service_id, kModuleHoldEvent, &event, sizeof event);
  return 0;
}
