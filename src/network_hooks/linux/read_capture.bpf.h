// Input can wait in its socket for longer than the rings keep it, as among thousands of busy
// connections. It is then captured again when the service reads it, from the service's buffer.
// - check_read runs within the call, where the socket is known.
// - capture_read runs at the call's exit, where the buffer is complete.
#pragma once

#include "network_hooks/linux/capture.bpf.h"
#include "network_hooks/linux/socket_owner.bpf.h"
#include "process_hooks/linux/read_calls.bpf.h"
// libbpf's headers need the kernel's.
#include <bpf/bpf_tracing.h>

enum { kMaxReadStepCount = 128 };  // Each step copies one record or selects the next buffer.
// An upload with more unread input is late by its own traffic, and would be copied twice
// throughout.
enum { kMaxBacklogBytes = 512 << 10 };
// MSG_OOB, MSG_PEEK, MSG_TRUNC and MSG_ERRQUEUE. The buffer then does not get the consumed input.
enum { kSpecialReadFlags = 0x1 | 0x2 | 0x20 | 0x2000 };

// These two have the layout of the x86-64 ABI.
struct UserBuffer {
  __u64 address, length;
};
struct UserMessageHeader {
  __u64 name_address, name_length, vector_address;
};

struct PendingRead {
  __u32 attachment_id;  // 0 unless the thread's present call must be captured.
  __u32 remaining_length;
  struct CaptureRecord record;  // Until the call's exit, `sequence` is that of the read's end.
  struct UserBuffer buffer;     // Its part that has yet to be copied.
  __u64 vector_address;         // Of the next UserBuffer.
};

struct {
  __uint(type, BPF_MAP_TYPE_TASK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, int);
  __type(value, struct PendingRead);
} pending_reads SEC(".maps");

// Of the entries with an attachment_id. It saves both programs a look-up.
static __u64 pending_read_count;

static __always_inline int is_plain_read(const struct pt_regs* registers) {
  const int number = registers->orig_rax;
  if (number == SYS_recvfrom) return !(registers->r10 & kSpecialReadFlags);
  if (number == SYS_recvmsg) return !(registers->rdx & kSpecialReadFlags);
  return is_read_call(number);
}

static __always_inline void describe_flow(const struct sock_common* socket, struct FlowKey* flow) {
  flow->client_port = __builtin_bswap16(socket->skc_dport);
  flow->service_port = socket->skc_num;
  if (socket->skc_family == kIpv4Family) {
    flow->client_address[2] = flow->service_address[2] = __builtin_bswap32(0xffff);
    flow->client_address[3] = socket->skc_daddr;
    flow->service_address[3] = socket->skc_rcv_saddr;
  } else {
    bpf_core_read(flow->client_address, 16, &socket->skc_v6_daddr);
    bpf_core_read(flow->service_address, 16, &socket->skc_v6_rcv_saddr);
  }
}

// It runs after each packet that a call has read from a TCP socket.
SEC("tp_btf/tcp_rcv_space_adjust")
int BPF_PROG(check_read, struct sock* socket) {
  if (!may_be_in_service()) return 0;
  struct SocketState* state = bpf_sk_storage_get(&network_sockets, socket, 0, 0);
  struct Service service;
  if (!state || !state->is_server || !find_service_memory(state->attachment_id, &service)) return 0;
  const int is_late = service.control->ring_epoch - state->unread_epoch >= kRingEpochCount / 2;
  if (!is_late && !pending_read_count) return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  struct PendingRead* read =
      bpf_task_storage_get(&pending_reads, task, 0, is_late ? BPF_LOCAL_STORAGE_GET_F_CREATE : 0);
  if (!read || !(is_late || read->attachment_id)) return 0;
  const struct tcp_sock* connection = bpf_skc_to_tcp_sock(socket);
  // Kernel TLS and Multipath TCP give the service other bytes than the socket has received.
  if (!connection || connection->inet_conn.icsk_ulp_ops) return 0;
  if (!read->attachment_id) {
    if (connection->rcv_nxt - connection->copied_seq > kMaxBacklogBytes) return 0;
    struct pt_regs registers;
    bpf_probe_read_kernel(&registers, sizeof registers, (void*)bpf_task_pt_regs(task));
    if (!is_plain_read(&registers)) return 0;
    service.time_ns = bpf_ktime_get_boot_ns();
    read->attachment_id = state->attachment_id;
    __sync_fetch_and_add(&pending_read_count, 1);
    read->record = (struct CaptureRecord){
        .time_ns = service.time_ns,
        .initial_sequence = state->is_anchored
                                ? state->initial_sequence
                                : connection->rcv_nxt - (__u32)connection->bytes_received,
        .kind = kInputRecord,
        .flags = kRepeatedRecord | get_length_flag(connection->bytes_received)};
    describe_flow(&socket->__sk_common, &read->record.flow);
    restore_head(&service, socket, state, &read->record);
  }
  read->record.sequence = connection->copied_seq;
  return 0;
}

// Returns whether the read has ended.
GLOBAL_FUNCTION int append_read_part(struct PendingRead* read) {
  struct Service service;
  if (!read || !find_service_memory(read->attachment_id, &service)) return 1;
  if (!read->buffer.length) {
    const void* entry = (const void*)read->vector_address;
    read->vector_address += sizeof(struct UserBuffer);
    return bpf_probe_read_user(&read->buffer, sizeof read->buffer, entry) != 0;
  }
  __u64 length = read->buffer.length < kMaxRecordBytes ? read->buffer.length : kMaxRecordBytes;
  if (length > read->remaining_length) length = read->remaining_length;
  read->record.length = length;
  service.time_ns = read->record.time_ns;
  append_record(&service, select_ring(&service, kMainRing), &read->record, kUserMemory,
                (const void*)read->buffer.address);
  read->record.sequence += length;
  read->buffer.address += length;
  read->buffer.length -= length;
  read->remaining_length -= length;
  return read->remaining_length == 0;
}

// Not attached. It is the entry of read_handlers.
SEC("tp_btf/sys_exit")
int BPF_PROG(capture_read, const struct pt_regs* registers, long result) {
  if (!pending_read_count) return 0;
  struct PendingRead* read = bpf_task_storage_get(&pending_reads, bpf_get_current_task_btf(), 0, 0);
  if (!read || !read->attachment_id) return 0;
  const int number = registers->orig_rax;
  const __u64 address = registers->rsi;
  read->remaining_length = result;
  read->record.sequence -= result;
  read->buffer = (struct UserBuffer){address, result};
  read->vector_address = address;
  if (number == SYS_readv || number == SYS_recvmsg) read->buffer.length = 0;
  if (number == SYS_recvmsg) {
    bpf_probe_read_user(&read->vector_address, sizeof read->vector_address,
                        (const char*)address + offsetof(struct UserMessageHeader, vector_address));
  }
  for (int count = 0; result > 0 && count < kMaxReadStepCount; ++count) {
    if (append_read_part(read)) break;
  }
  read->attachment_id = 0;
  __sync_fetch_and_add(&pending_read_count, -1);
  return 0;
}
