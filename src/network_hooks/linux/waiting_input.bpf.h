// Remembers how far the input of each TCP connection has had to wait. TCP resets a connection that
// is closed with unread input, and so tells the client of the loss. It knows nothing of input that
// waits before the socket, for which these functions do the same.
#pragma once

#include "network_hooks/linux/service_lookup.bpf.h"

enum { kMaxWaitingBytes = 8 << 20, kBothDirectionsShutDown = 3, kSequenceEpochShift = 28 };

struct WaitingInputKey {
  __u32 attachment_id;
  struct FlowKey flow;
};

// The value is the sequence number after the input. The entry outlasts the wait.
DEFINE_PINNED_MAP(network_waiting, BPF_MAP_TYPE_LRU_HASH, struct WaitingInputKey, __u32, 16384);

static __always_inline struct WaitingInputKey make_waiting_key(const struct Service* service,
                                                               const struct PacketHeader* packet) {
  return (struct WaitingInputKey){service->attachment->attachment_id, packet->flow};
}

static __always_inline __u32* find_waiting_input_end(const struct Service* service,
                                                     const struct PacketHeader* packet) {
  const struct WaitingInputKey key = make_waiting_key(service, packet);
  return bpf_map_lookup_elem(&network_waiting, &key);
}

static __always_inline int is_shortly_after(__u32 sequence, __u32 earlier_sequence) {
  return sequence - earlier_sequence - 1 < kMaxWaitingBytes;
}

// A client that has closed its socket answers the acknowledgement of the first released segment
// with a reset, which would overtake the others.
static __always_inline int is_early_reset(const struct Service* service,
                                          const struct PacketHeader* packet) {
  if (!(packet->tcp_flags & kTcpReset)) return 0;
  const __u32* waiting_end = find_waiting_input_end(service, packet);
  return waiting_end && is_shortly_after(*waiting_end, packet->sequence);
}

static __noinline void record_waiting_input(const struct Service* service,
                                            const struct PacketHeader* packet) {
  if (packet->protocol != kIpProtocolTcp || !packet->payload_length) return;
  const struct WaitingInputKey key = make_waiting_key(service, packet);
  const __u32 end_sequence = packet->sequence + packet->payload_length;
  __u32* previous_end = bpf_map_lookup_elem(&network_waiting, &key);
  if (!previous_end) {
    bpf_map_update_elem(&network_waiting, &key, &end_sequence, BPF_ANY);
  } else if (!is_shortly_after(*previous_end, end_sequence)) {
    *previous_end = end_sequence;
  }
}

// An old entry would match by chance in a new connection, or once the sequence numbers have
// wrapped. `packet` has reached its socket.
static __always_inline void expire_waiting_input(const struct Service* service,
                                                 const struct PacketHeader* packet,
                                                 int is_new_connection) {
  const __u32 end_sequence = packet->sequence + packet->payload_length;
  if (!is_new_connection && !((packet->sequence ^ end_sequence) >> kSequenceEpochShift)) return;
  const struct WaitingInputKey key = make_waiting_key(service, packet);
  const __u32* waiting_end = bpf_map_lookup_elem(&network_waiting, &key);
  if (waiting_end && (is_new_connection || !is_shortly_after(*waiting_end, end_sequence)))
    bpf_map_delete_elem(&network_waiting, &key);
}

// For the service's output. Returns whether the packet is a FIN that would make the client believe
// that its waiting input was read. Without the FIN, that input causes a reset when it arrives.
static __always_inline int detect_lost_input(const struct Service* service, struct __sk_buff* skb,
                                             struct SocketState* state,
                                             const struct PacketHeader* packet) {
  if (!(packet->tcp_flags & (kTcpFin | kTcpReset))) return 0;
  const __u32* waiting_end = find_waiting_input_end(service, packet);
  if (!waiting_end || !is_shortly_after(*waiting_end, packet->acknowledgement) ||
      BPF_CORE_READ((struct sk_buff*)skb, sk, sk_shutdown) != kBothDirectionsShutDown)
    return 0;
  if (!state->has_lost_input) __sync_fetch_and_add(&service->control->counters.lost_input_count, 1);
  state->has_lost_input = 1;
  return !(packet->tcp_flags & kTcpReset) && !packet->payload_length;
}
