// The effect monitor's events, within the limits of watched_calls.h.
#pragma once

#include "platform/linux/process/watched_calls.h"
#include "process_hooks/linux/events.bpf.h"

enum { AF_INET = 2, AF_INET6 = 10, kSocketAddressBytes = 28, AT_FDCWD = -100 };

// By the hash of a service and a scope. A subject's bucket is soon full, a directory's is not.
struct EffectBuckets {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 4096);
  __type(key, __u64);
  __type(value, __u64);
} subject_buckets SEC(".maps"), directory_buckets SEC(".maps");
struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct EffectEvent);
} effect_buffers SEC(".maps");

static __always_inline struct EffectEvent* get_effect_buffer(void) {
  const __u32 index = 0;
  struct EffectEvent* event = bpf_map_lookup_elem(&effect_buffers, &index);
  // The buffer is shared, so the rest of the field would show another service's path.
  if (event) __builtin_memset(event->text, 0, sizeof event->text);
  return event;
}

static __always_inline bool take_token(void* buckets, __u64 key, enum EffectScope scope) {
  __u64 new_time_ns = 0;
  __u64* full_time_ns = bpf_map_lookup_elem(buckets, &key);
  const __u64 time_ns = bpf_ktime_get_boot_ns();
  if (full_time_ns) return take_effect_token(full_time_ns, time_ns, scope);
  take_effect_token(&new_time_ns, time_ns, scope);
  bpf_map_update_elem(buckets, &key, &new_time_ns, BPF_NOEXIST);
  return true;
}

// It is global, so that the verifier examines its loop only once. `length` bytes of the buffer's
// text, and `salt`, identify the subject.
__noinline int report_effect(__u32 type, __u64 length, __u64 salt) {
  const __u32 buffer_index = 0;
  struct EffectEvent* event = bpf_map_lookup_elem(&effect_buffers, &buffer_index);
  const __u32 service_id = find_current_service();
  if (!event || !service_id) return 0;
  __u64 subject = (salt << 12 | service_id) * 0x9e3779b97f4a7c15;
  __u64 directory = subject;
  for (__u64 index = 0; index < sizeof event->text && index < length; ++index) {
    const unsigned char byte = event->text[index];
    // A branch here would double the verifier's paths for each byte.
    __u64 slash_mask = (__s64)((__u64)(byte ^ '/') - 1) >> 63;
    barrier_var(slash_mask);
    directory = (subject & slash_mask) | (directory & ~slash_mask);
    subject = (subject ^ byte) * 0x100000001b3;
  }
  if (take_token(&subject_buckets, subject, kSubjectScope) &&
      take_token(&directory_buckets, type == kWriteEvent ? directory : subject, kDirectoryScope) &&
      take_token(&directory_buckets, service_id, kServiceScope))
    submit_event(service_id, type, &event->header, sizeof *event);
  return 0;
}

static __noinline void report_write(int directory_descriptor, const char* path) {
  struct EffectEvent* event = get_effect_buffer();
  if (!event) return;
  event->directory_descriptor = directory_descriptor;
  const long length = bpf_probe_read_user_str(event->text, sizeof event->text, path);
  if (length > 1) report_effect(kWriteEvent, length, 0);
}

static __always_inline void observe_write(int number, const __u64* arguments) {
#pragma unroll
  for (int index = 0; index < kWriteCallCount; ++index) {
    const struct WriteCall call = kWriteCalls[index];
    if (number != call.number) continue;
    if (call.flags_index < 0 || (arguments[call.flags_index] & kWriteFlags)) {
      report_write(call.directory_index < 0 ? AT_FDCWD : arguments[call.directory_index],
                   (const char*)arguments[call.path_index]);
    }
    return;
  }
}

static __noinline void report_code_mapping(const struct file* file) {
  struct EffectEvent* event = get_effect_buffer();
  if (!event) return;
  const long length = bpf_probe_read_kernel_str(event->text, sizeof event->text,
                                                BPF_CORE_READ(file, f_path.dentry, d_name.name));
  report_effect(kCodeMappingEvent, length,
                BPF_CORE_READ(file, f_inode, i_ino) ^ BPF_CORE_READ(file, f_inode, i_size) << 24);
}

static __noinline void report_connection(const void* address, __u32 length) {
  struct EffectEvent* event = get_effect_buffer();
  // The family, the port and an IPv4 address precede padding, which may differ between calls.
  if (!event || bpf_probe_read_user(event->text, 8, address) != 0) return;
  if (event->text[0] == AF_INET6 && length >= kSocketAddressBytes)
    bpf_probe_read_user(event->text, kSocketAddressBytes, address);
  if (event->text[0] == AF_INET || event->text[0] == AF_INET6)
    report_effect(kConnectEvent, kSocketAddressBytes, 0);
}
