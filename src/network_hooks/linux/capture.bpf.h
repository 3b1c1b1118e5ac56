// Appends a service's traffic to its rings. Nothing here affects a packet.
#pragma once

#include "network_hooks/linux/service_lookup.bpf.h"

enum {
  kSavedClientHelloBytes = 768,
  kMaxPacketRecordCount = 64,  // Enough for BIG TCP's 512 KiB.
  kMaxWindowBytes = 64 << 20,  // TCP discards a segment beyond its window.
};

struct SavedHead {
  __u32 length;
  __u16 is_full;
  __u16 is_tls;
  __u8 bytes[2 * kSavedHeadBytes];  // The verifier adds the bounds of an offset and a length.
};

struct {
  __uint(type, BPF_MAP_TYPE_SK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, int);
  __type(value, struct SavedHead);
} network_heads SEC(".maps");

// The IDs of services with sampled input or an event, whose guards the loader notifies.
struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 32 * kServiceIdLimit);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
} network_samples SEC(".maps");

static __always_inline int notify_guard(const struct Service* service) {
  __u32 service_id = service->id;
  return bpf_ringbuf_output(&network_samples, &service_id, sizeof service_id, 0) == 0;
}

static __noinline __u32 select_ring(const struct Service* service, __u32 ring_index) {
  const struct ServiceFault* fault = bpf_map_lookup_elem(&service_faults, &service->id);
  if (!fault) return ring_index;
  struct ServiceControl* control = service->control;
  const __u64 fault_time_ns = fault->time_ns;
  const __u64 resume_time_ns = control->policy.resume_time_ns;
  if (fault_time_ns <= resume_time_ns) return ring_index;
  if (fault->crash_time_ns <= resume_time_ns) {
    if (service->time_ns > fault_time_ns + TOCSIN_MAX_FREEZE_NS) return ring_index;
  } else if (control->counters.frozen_crash_time_ns <= resume_time_ns) {
    control->counters.frozen_crash_time_ns = fault->crash_time_ns;
    if (!notify_guard(service)) control->counters.frozen_crash_time_ns = 0;
  }
  control->counters.freeze_time_ns = fault_time_ns;
  return kSpareRing;
}

enum DataSource { kPacketData, kKernelMemory, kUserMemory };

static __always_inline long copy_record_data(void* destination, const struct CaptureRecord* header,
                                             __u64 length, enum DataSource source_type,
                                             const void* source) {
  if (source_type == kKernelMemory) return bpf_probe_read_kernel(destination, length, source);
  if (source_type == kUserMemory) return bpf_probe_read_user(destination, length, source);
  return bpf_skb_load_bytes(source, header->data_position, destination, length);
}

// `source` is the address of the record's data, or the packet that has it at data_position.
static __noinline void append_record(const struct Service* service, __u32 ring_index,
                                     const struct CaptureRecord* header,
                                     enum DataSource source_type, const void* source) {
  const __u64 length = header->length;
  const __u64 cursor = __sync_fetch_and_add(
      &service->control->counters.cursors[bound_index(ring_index, 4)], length << 32 | 1);
  const __u32 number = cursor, position = cursor >> 32;
  const __u32 main_block_count = service->attachment->main_block_count;
  const __u32 first_index = get_first_block_index(ring_index, main_block_count);
  const __u32 index_mask = count_ring_blocks(ring_index, main_block_count) - 1;
  const __u32 epoch_record_count = (index_mask + 1) * (kBlockRecordCount / kRingEpochCount);
  const __u32 epoch_bytes = (index_mask + 1) * (kBlockDataBytes / kRingEpochCount);
  if (((number + 1) & (epoch_record_count - 1)) == 0 ||
      (position ^ (position + (__u32)length)) >= epoch_bytes) {
    struct ServiceControl* control = service->control;
    __sync_fetch_and_add(&control->ring_epoch, 1);
    const __u64 event_time_ns = control->event_time_ns;
    if (event_time_ns > control->policy.resume_time_ns &&
        event_time_ns != control->counters.notified_event_time_ns && notify_guard(service))
      control->counters.notified_event_time_ns = event_time_ns;
  }
  __u32 block_index = first_index + (position / kBlockDataBytes & index_mask);
  struct CaptureBlock* block = bpf_map_lookup_elem(service->blocks, &block_index);
  if (!block) return;
  __u8* destination = &block->data[position % kBlockDataBytes];
  const __u64 bounded_length = bound_length(length, kMaxRecordBytes);
  if (length > 0 && copy_record_data(destination, header, bounded_length, source_type, source))
    return;
  block_index = first_index + (number / kBlockRecordCount & index_mask);
  block = bpf_map_lookup_elem(service->blocks, &block_index);
  if (!block) return;
  struct CaptureRecord* record = &block->records[number % kBlockRecordCount];
  *record = *header;
  record->data_position = position;
  asm volatile("" ::: "memory");  // Sufficient for the store order of x86-64.
  record->commit_number = number + 1;
}

// Until append_record, data_position is the offset in the packet.
static __always_inline struct CaptureRecord make_record(const struct Service* service,
                                                        const struct PacketHeader* packet,
                                                        __u8 kind) {
  return (struct CaptureRecord){.data_position = packet->payload_offset,
                                .time_ns = service->time_ns,
                                .flow = packet->flow,
                                .sequence = packet->sequence,
                                .kind = kind};
}

// One step of append_payload. Returns whether the payload has ended.
GLOBAL_FUNCTION int append_payload_part(struct __sk_buff* skb, __u32 attachment_id,
                                        __u32 ring_index, struct CaptureRecord* record,
                                        __u32 end_offset) {
  struct Service service;
  if (!record || !open_service(attachment_id, &service)) return 1;
  const __u32 remaining_length = end_offset - record->data_position;
  const __u32 datagram_length = record->kind >= kDatagramRecord ? skb->gso_size : 0;
  const int is_merged = datagram_length > 0 && datagram_length <= kMaxRecordBytes;
  const __u32 max_length = is_merged ? datagram_length : kMaxRecordBytes;
  record->length = remaining_length < max_length ? remaining_length : max_length;
  if (is_merged) record->initial_sequence = record->length;
  append_record(&service, ring_index, record, kPacketData, skb);
  record->data_position += max_length;
  if (!is_merged) record->sequence += max_length;
  return remaining_length <= max_length;
}

// A long payload needs several records, and so do the datagrams that the kernel has merged.
static __always_inline void append_payload(const struct Service* service, __u32 ring_index,
                                           struct CaptureRecord* record, struct __sk_buff* skb,
                                           __u32 length) {
  ring_index = select_ring(service, ring_index);
  if (length <= kMaxRecordBytes && (record->kind == kInputRecord || !skb->gso_size)) {
    record->length = length;
    append_record(service, ring_index, record, kPacketData, skb);
    return;
  }
  const __u32 end_offset = record->data_position + length;
  for (int count = 0; count < kMaxPacketRecordCount; ++count) {
    if (append_payload_part(skb, service->attachment->attachment_id, ring_index, record,
                            end_offset))
      return;
  }
  __sync_fetch_and_add(&service->control->counters.uncaptured_packet_count, 1);
}

static __always_inline __u8 draw_sample(const struct Service* service, __u32 random_value) {
  return random_value < service->control->policy.sample_threshold ? kSampledRecord : 0;
}

// Call it before reading a cursor or writing a record. The cursors' cache line then moves to this
// CPU once, and no atomic operation waits for the record's stores.
static __always_inline void count_input(const struct Service* service,
                                        const struct PacketHeader* packet, __u8 record_flags) {
  struct ServiceControl* control = service->control;
  __sync_fetch_and_add(&control->counters.input_packet_count, 1);
  __sync_fetch_and_add(&control->counters.input_bytes, packet->payload_length);
  if (!(record_flags & kSampledRecord) || !control->policy.awaits_sample) return;
  control->policy.awaits_sample = 0;
  if (!notify_guard(service)) control->policy.awaits_sample = 1;
}

static __always_inline void capture_datagram(const struct Service* service, struct __sk_buff* skb,
                                             const struct PacketHeader* packet, int is_input) {
  struct CaptureRecord record =
      make_record(service, packet, is_input ? kDatagramRecord : kDatagramReplyRecord);
  __u32 length = packet->payload_length;
  if (!is_input && length > kReplyPrefixBytes) length = kReplyPrefixBytes;
  record.initial_sequence = length;
  // A flow has no state, so it is drawn by a hash, anew about every minute.
  const __u32 hash = packet->flow.client_address[3] + packet->flow.client_port * 0x9e3779b1U +
                     (__u32)(service->time_ns >> 36) * 0x85ebca6bU;
  record.flags = draw_sample(service, (hash ^ hash >> 15) * 0xc2b2ae35U);
  if (is_input) count_input(service, packet, record.flags);
  append_payload(service, kMainRing, &record, skb, length);
}

// The hooks do not hold the socket's lock, so the two members can be read between their updates.
static __always_inline __u32 read_initial_sequence(const volatile struct bpf_tcp_sock* connection) {
  return connection->rcv_nxt - (__u32)connection->bytes_received;
}

static __always_inline __u8 get_length_flag(__u64 received_bytes) {
  return received_bytes >> 31 ? kLongStreamRecord : 0;
}

static __always_inline void anchor_connection(const struct Service* service,
                                              struct SocketState* state,
                                              const struct bpf_tcp_sock* connection) {
  if (state->is_anchored) return;
  state->initial_sequence = read_initial_sequence(connection);
  state->reply_acknowledgement = state->initial_sequence - 1;
  state->send_next = connection->snd_una;
  state->later_sequence = connection->rcv_nxt;
  state->record_flags = draw_sample(service, bpf_get_prandom_u32());
  state->saved_head_cursor = service->control->counters.cursors[kHeadRing];
  state->is_anchored = 1;
  __sync_fetch_and_add(&service->control->counters.connection_count, 1);
}

static __always_inline int starts_tls_handshake(const struct CaptureRecord* record,
                                                struct __sk_buff* skb) {
  __u8 bytes[2] = {};
  bpf_skb_load_bytes(skb, record->data_position, bytes, sizeof bytes);
  return bytes[0] == 22 && bytes[1] == 3;
}

// Stops at the first message that does not fit. Of a TLS connection it saves what decryption needs:
// the start of the ClientHello, and that of the first reply.
static __always_inline void save_head(struct bpf_sock* socket, const struct CaptureRecord* record,
                                      struct __sk_buff* skb, __u64 length) {
  const int is_start = record->sequence == record->initial_sequence;
  const int is_tls = record->kind == kInputRecord && starts_tls_handshake(record, skb);
  const int is_first = is_start && (is_tls || length < kSavedHeadBytes);
  struct SavedHead* head =
      bpf_sk_storage_get(&network_heads, socket, 0, is_first ? BPF_SK_STORAGE_GET_F_CREATE : 0);
  if (!head || head->is_full) return;
  const __u64 offset = head->length;
  head->is_tls |= is_tls;
  if (head->is_tls) {
    const __s64 free_bytes =
        (record->kind == kInputRecord ? kSavedClientHelloBytes : kSavedHeadBytes) - offset -
        sizeof(struct SavedMessage);
    if (free_bytes <= 0) return;
    if (length > free_bytes) length = free_bytes;
  }
  const __u64 end_offset = offset + sizeof(struct SavedMessage) + length;
  head->is_full = 1;
  if (end_offset > kSavedHeadBytes) return;
  struct SavedMessage* message =
      (struct SavedMessage*)&head->bytes[bound_index(offset, kSavedHeadBytes) & ~7];
  *message = (struct SavedMessage){record->sequence, length, record->kind};
  if (bpf_skb_load_bytes(skb, record->data_position, message + 1,
                         bound_length(length, kSavedHeadBytes)))
    return;
  head->length = (end_offset + 7) & ~7;
  head->is_full = head->is_tls && record->kind == kReplyRecord;
}

static __always_inline void restore_head(const struct Service* service, void* socket,
                                         struct SocketState* state, struct CaptureRecord* record) {
  const __u64 cursor = service->control->counters.cursors[kHeadRing];
  const __u32 block_count = count_ring_blocks(kHeadRing, service->attachment->main_block_count);
  if ((__u32)(cursor - state->saved_head_cursor) < block_count * kBlockRecordCount / 2 &&
      (__u32)((cursor >> 32) - (state->saved_head_cursor >> 32)) <
          block_count * kBlockDataBytes / 2)
    return;
  const __u32 ring_index = select_ring(service, kHeadRing);
  if (ring_index == kHeadRing) state->saved_head_cursor = cursor;
  const struct SavedHead* head = bpf_sk_storage_get(&network_heads, socket, 0, 0);
  if (!head || head->length > kSavedHeadBytes) return;
  record->kind = kSavedHeadRecord;
  record->length = head->length;
  append_record(service, ring_index, record, kKernelMemory, head->bytes);
  record->kind = kInputRecord;
}

// For new input. It changes the state at most once in an epoch. See read_capture.bpf.h.
static __always_inline void update_unread_epoch(const struct Service* service,
                                                struct bpf_sock* socket,
                                                struct SocketState* state) {
  const __u32 epoch = service->control->ring_epoch;
  if (state->unread_epoch == epoch) return;
  const struct tcp_sock* connection = bpf_skc_to_tcp_sock(socket);
  if (!connection) return;
  // For a listener both are 0. The socket that this input creates gets a copy of its state.
  const __u32 read_sequence = connection->copied_seq, end_sequence = connection->rcv_nxt;
  if (read_sequence != end_sequence && (__s32)(read_sequence - state->later_sequence) < 0) return;
  const __u32 unread_epoch = read_sequence == end_sequence ? epoch : state->later_epoch;
  if (state->unread_epoch != unread_epoch) state->unread_epoch = unread_epoch;
  if (state->later_epoch == epoch) return;
  state->later_epoch = epoch;
  state->later_sequence = end_sequence;
}

static __always_inline void capture_close(const struct Service* service, struct __sk_buff* skb,
                                          struct SocketState* state,
                                          const struct PacketHeader* packet) {
  if (!(packet->tcp_flags & (kTcpFin | kTcpReset)) || state->is_close_recorded) return;
  state->is_close_recorded = 1;
  struct CaptureRecord record = make_record(service, packet, kCloseRecord);
  record.initial_sequence = state->initial_sequence;
  append_record(service, select_ring(service, kHeadRing), &record, kPacketData, skb);
}

static __always_inline void capture_segment(const struct Service* service, struct __sk_buff* skb,
                                            struct bpf_sock* socket, struct SocketState* state,
                                            const struct PacketHeader* packet) {
  struct CaptureRecord record = make_record(service, packet, kInputRecord);
  const struct bpf_tcp_sock* connection =
      socket->state == BPF_TCP_LISTEN ? 0 : bpf_tcp_sock(socket);
  __u32 ring_index = kHeadRing;
  if (connection) {
    anchor_connection(service, state, connection);
    capture_close(service, skb, state, packet);
    const __s32 new_bytes = packet->sequence + packet->payload_length - connection->rcv_nxt;
    if (!packet->payload_length || new_bytes <= 0 || new_bytes > kMaxWindowBytes) return;
    record.initial_sequence = state->initial_sequence;
    const __u64 received_bytes = connection->bytes_received;
    record.flags = state->record_flags | get_length_flag(received_bytes);
    count_input(service, packet, record.flags);
    restore_head(service, socket, state, &record);
    if (received_bytes < kSavedHeadBytes) save_head(socket, &record, skb, packet->payload_length);
    if (received_bytes + new_bytes > kSessionHeadBytes) ring_index = kMainRing;
  } else {
    const struct ServicePolicy* policy = &service->control->policy;
    if (packet->tcp_flags & kTcpSyn) {
      record.kind = kOpenRecord;
      if (policy->has_filters || policy->screens_without_lease)
        append_record(service, select_ring(service, kMainRing), &record, kPacketData, skb);
      record.kind = kInputRecord;
      ++record.sequence;  // Data follows with TCP Fast Open.
    }
    if (!packet->payload_length) return;
    record.initial_sequence = record.sequence;
    record.flags = kUnanchoredRecord | draw_sample(service, bpf_get_prandom_u32());
    count_input(service, packet, record.flags);
  }
  update_unread_epoch(service, socket, state);
  append_payload(service, ring_index, &record, skb, packet->payload_length);
}

static __always_inline void capture_reply(const struct Service* service, struct __sk_buff* skb,
                                          struct bpf_sock* socket, struct SocketState* state,
                                          const struct PacketHeader* packet) {
  const struct bpf_tcp_sock* connection =
      socket->state == BPF_TCP_LISTEN ? 0 : bpf_tcp_sock(socket);
  if (!connection) return;
  anchor_connection(service, state, connection);
  capture_close(service, skb, state, packet);
  if (!packet->payload_length || (__s32)(packet->sequence - state->send_next) < 0) return;
  state->send_next = packet->sequence + packet->payload_length;
  if (state->reply_acknowledgement != packet->acknowledgement) {
    state->reply_acknowledgement = packet->acknowledgement;
    state->reply_sequence = packet->sequence;
  }
  const __u32 reply_offset = packet->sequence - state->reply_sequence;
  if (reply_offset >= kReplyPrefixBytes) return;
  struct CaptureRecord record = make_record(service, packet, kReplyRecord);
  record.sequence = packet->acknowledgement;
  record.initial_sequence = state->initial_sequence;
  const __u64 received_bytes = connection->bytes_received;
  record.flags = state->record_flags | get_length_flag(received_bytes);
  record.length = packet->payload_length < kReplyPrefixBytes - reply_offset
                      ? packet->payload_length
                      : kReplyPrefixBytes - reply_offset;
  if (received_bytes < kSavedHeadBytes || connection->bytes_acked == 0)
    save_head(socket, &record, skb, record.length);
  const int is_head =
      received_bytes <= kSessionHeadBytes && connection->bytes_acked <= kSessionHeadBytes;
  append_record(service, select_ring(service, is_head ? kHeadRing : kMainRing), &record,
                kPacketData, skb);
}
