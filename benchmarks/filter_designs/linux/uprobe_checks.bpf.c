// The Frame and StackCopies checks in the kernel. Any other hook only pays for its probe.
#include "process_hooks/linux/events.bpf.h"
#include "uprobe_hook.h"

char LICENSE[] SEC("license") = "GPL";

enum { SIGKILL = 9 };

struct FrameKey {
  __u64 process_start_time, return_slot;
};

struct UprobeHook hooks[kMaxUprobeCount];
DEFINE_PINNED_MAP(return_addresses, BPF_MAP_TYPE_LRU_HASH, struct FrameKey, __u64, 65536);

static __u64 read_register(const struct pt_regs* registers, __u8 offset) {
  __u64 value = 0;
  bpf_probe_read_kernel(&value, sizeof value, (const char*)registers + offset);
  return value;
}

SEC("uprobe")
int run_check(struct pt_regs* registers) {
  if (!find_current_service()) return 0;
  const struct UprobeHook* hook = &hooks[bpf_get_attach_cookie(registers) % kMaxUprobeCount];
  const __u64 frame = read_register(registers, hook->frame_register) + hook->frame_displacement;
  const struct FrameKey key = {bpf_get_current_task_btf()->group_leader->start_time, frame - 8};
  __u64 address = 0;
  bpf_probe_read_user(&address, sizeof address, (void*)key.return_slot);
  if (hook->records_frame) bpf_map_update_elem(&return_addresses, &key, &address, BPF_ANY);
  const __u64* recorded = hook->verifies_frame ? bpf_map_lookup_elem(&return_addresses, &key) : 0;
  const __u64 destination = read_register(registers, hook->destination_register);
  const __u64 limit = frame + hook->first_saved_offset;
  if ((recorded && *recorded != address) ||
      (hook->limits_copy && destination >= registers->rsp && destination <= limit &&
       read_register(registers, hook->count_register) > limit - destination))
    bpf_send_signal(SIGKILL);
  return 0;
}
