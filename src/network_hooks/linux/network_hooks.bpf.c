// The hooks of the kernel data path (docs/data-path.md). In the order in which input meets them:
// - may_hold_input, in the firewall, passes what would wait for none of the port's services.
// - match_held_input sends input that must wait to the queue of its socket's service.
// - filter_input, at the socket, drops such input unless the guard has accepted it, and captures
//   the rest. It depends on no process and on no firewall rule.
#include "network_hooks/linux/admission.bpf.h"
#include "network_hooks/linux/bind_permission.bpf.h"
#include "network_hooks/linux/capture.bpf.h"
#include "network_hooks/linux/connection_state.bpf.h"
#include "network_hooks/linux/packet_owner.bpf.h"
#include "network_hooks/linux/read_capture.bpf.h"
#include "network_hooks/linux/selector_updates.bpf.h"
#include "network_hooks/linux/waiting_input.bpf.h"

enum { kDropPacket, kPassPacket };
enum { kLoopbackIndex = 1, kMaxHookTickCount = 4 };

// The two hooks meet a packet on the same CPU. The policy or the time can change between them, and
// filter_input would then drop a packet that the firewall did not queue. So it follows the
// firewall's decision, which also saves it reading the clock.
struct PassedPacket {
  __u64 tick_count;
  __u64 time_ns;
  __u32 remaining_count;  // The socket may get merged datagrams one by one.
  __u32 attachment_id;
  struct FlowKey flow;
};

DEFINE_PINNED_MAP(network_passed, BPF_MAP_TYPE_PERCPU_ARRAY, __u32, struct PassedPacket, 1);

static __always_inline long read_packet_bytes(const void* skb, __u32 offset, void* destination,
                                              __u32 length) {
  return bpf_skb_load_bytes(skb, offset, destination, length);
}

static __always_inline long read_buffered_words(const void* buffer, __u32 offset, void* destination,
                                                __u32 length) {
  for (__u32 word = 0; word < length / 4; ++word)
    ((__u32*)destination)[word] = ((const __u32*)buffer)[offset / 4 + word];
  return 0;
}

GLOBAL_FUNCTION int parse_any_packet(struct __sk_buff* skb, int is_input,
                                     struct PacketHeader* packet) {
  if (!packet) return 0;
  return is_input ? parse_packet_header(read_packet_bytes, skb, skb->len, 1, packet)
                  : parse_packet_header(read_packet_bytes, skb, skb->len, 0, packet);
}

// IPv4 without options needs one read.
static __always_inline int parse_packet(struct __sk_buff* skb, int is_input,
                                        struct PacketHeader* packet) {
  enum { kPlainIpv4Byte = 0x45 };
  union HeaderBuffer buffer;
  if (bpf_skb_load_bytes(skb, 0, &buffer, sizeof buffer) || buffer.bytes[0] != kPlainIpv4Byte)
    return parse_any_packet(skb, is_input, packet);
  buffer.words[0] = kPlainIpv4Byte;  // So that the compiler knows all offsets.
  return parse_packet_header(read_buffered_words, &buffer, skb->len, is_input, packet);
}

static __always_inline struct PassedPacket* get_passed_packet(void) {
  const __u32 index = 0;
  return bpf_map_lookup_elem(&network_passed, &index);
}

// Sets service->time_ns. Returns whether the firewall has just passed the packet.
static __always_inline int follow_firewall(struct Service* service,
                                           const struct PacketHeader* packet) {
  struct PassedPacket* passed = get_passed_packet();
  service->time_ns = 0;
  if (!passed) return 0;
  __u32 difference = passed->attachment_id ^ service->attachment->attachment_id;
  for (int word = 0; word < sizeof(struct FlowKey) / 4; ++word)
    difference |= ((const __u32*)&passed->flow)[word] ^ ((const __u32*)&packet->flow)[word];
  const int has_passed = !difference && passed->remaining_count &&
                         bpf_jiffies64() - passed->tick_count <= kMaxHookTickCount;
  service->time_ns = has_passed ? passed->time_ns : bpf_ktime_get_boot_ns();
  passed->remaining_count -= has_passed;
  return has_passed;
}

// Whether the packet must wait if it is that service's. Call it once for a packet and a service.
static __always_inline int must_wait_for_service(struct __sk_buff* skb,
                                                 const struct PacketHeader* packet,
                                                 __u32 attachment_id) {
  struct Service service;
  struct PassedPacket* passed = get_passed_packet();
  if (!passed || !open_service(attachment_id, &service) || has_guard_verdict(&service, skb))
    return 0;
  if (service.attachment->is_complete &&
      (must_queue_packet(&service, skb, packet) || must_await_start_check(&service, skb, packet))) {
    passed->remaining_count = 0;
    return 1;
  }
  const __u32 count = packet->protocol == kIpProtocolUdp && skb->gso_segs ? skb->gso_segs : 1;
  *passed =
      (struct PassedPacket){bpf_jiffies64(), service.time_ns, count, attachment_id, packet->flow};
  return 0;
}

SEC("socket")
int may_hold_input(struct __sk_buff* skb) {
  struct PacketHeader packet = {};
  if (!parse_packet(skb, 1, &packet) || !(has_input(&packet) || is_connection_request(&packet)))
    return 0;
  const __u16 owner = get_port_owner(packet.flow.service_port);
  if (!owner) return 0;
  // If the only service would pass the packet, it does not matter whose the packet is.
  const __u32 only_id =
      owner == kSharedPort ? find_only_service(skb, &packet) : get_attachment_id(owner);
  if (only_id ? !must_wait_for_service(skb, &packet, only_id) : owner != kSharedPort) return 0;
  start_packet_lookup(skb, only_id);
  return 1;
}

// The same after may_hold_input.
GLOBAL_FUNCTION int is_waiting_input(struct __sk_buff* skb, const struct PacketHeader* packet,
                                     const struct PacketLookup* lookup, __u32 owner_id) {
  return packet && lookup && is_attached(owner_id) &&
         !is_reply_packet(get_device_namespace(skb), packet, owner_id) &&
         (owner_id == lookup->attachment_id || must_wait_for_service(skb, packet, owner_id));
}

// Returns the attachment_id of the service for which the packet must wait, or 0.
static __always_inline __u32 find_waiting_service(struct __sk_buff* skb,
                                                  const struct PacketHeader* packet,
                                                  const struct PacketLookup* lookup) {
  if (!is_group_datagram(skb, packet)) {
    const __u32 owner_id = find_packet_owner(skb, packet, lookup);
    return is_waiting_input(skb, packet, lookup, owner_id) ? owner_id : 0;
  }
  __u32 owner_id = find_accepting_service(skb, packet);
  for (int count = 0; count < 2 * kSelectorEntryCount; ++count) {
    owner_id = find_next_receiver(skb, packet, lookup, owner_id % kServiceIdLimit);
    if (!owner_id || is_waiting_input(skb, packet, lookup, owner_id)) return owner_id;
  }
  return 0;
}

SEC("socket")
int match_held_input(struct __sk_buff* skb) {
  struct PacketHeader packet = {};
  struct PacketLookup* lookup = find_packet_lookup(skb);
  if (!lookup || !parse_any_packet(skb, 1, &packet)) return 0;
  const __u32 owner_id = find_waiting_service(skb, &packet, lookup);
  struct Service service;
  if (!open_service(owner_id, &service)) return 0;
  if (is_connection_request(&packet) && !lookup->cgroup_id &&
      !must_queue_packet(&service, skb, &packet))
    return 0;  // See must_await_start_check.
  lookup->attachment_id = owner_id;
  restore_selector(skb, &packet, owner_id);
  record_waiting_input(&service, &packet);
  save_packet_tail(&service, skb, &packet);
  return 1;
}

static __always_inline struct bpf_sock* get_inet_socket(struct __sk_buff* skb) {
  struct bpf_sock* socket = skb->sk;
  if (!socket || !(socket = bpf_sk_fullsock(socket))) return 0;
  enum { kStreamType = 1, kDatagramType = 2 };
  return (socket->protocol == kIpProtocolTcp && socket->type == kStreamType) ||
                 (socket->protocol == kIpProtocolUdp && socket->type == kDatagramType)
             ? socket
             : 0;
}

// The SYN of each accepted connection has given its port a selector, and so does the loader for
// older ones.
static __always_inline int is_client_connection(const struct bpf_sock* socket) {
  return socket->protocol == kIpProtocolTcp && socket->state != BPF_TCP_LISTEN &&
         !may_have_selector(socket->src_port);
}

// The firewall would take the packets of the flow for input, because of their socket's cgroup.
static __noinline void record_outgoing_flow(struct __sk_buff* skb, int is_input,
                                            __u32 attachment_id) {
  struct PacketHeader packet = {};
  if (parse_any_packet(skb, is_input, &packet))
    set_flow_owner(skb, &packet, attachment_id, kOutgoingFlow);
}

// Brings the firewall's tables up to date with a server socket that input has reached.
static __noinline void record_input_socket(struct __sk_buff* skb, const struct bpf_sock* socket,
                                           __u32 owner_id, int has_missed_queue) {
  struct PacketHeader packet = {};
  if (!parse_any_packet(skb, 1, &packet)) return;
  const int is_listener = socket->state == BPF_TCP_LISTEN;
  const int is_new = is_listener && is_connection_request(&packet);
  if (is_listener && !is_new && !has_missed_queue) return;
  register_packet_socket(skb, packet.protocol, owner_id,
                         packet.protocol == kIpProtocolTcp && !is_listener);
  if (has_missed_queue) {
    set_flow_owner(skb, &packet, owner_id, kMisroutedFlow);
  } else if (is_new) {
    register_handshake(skb, &packet, owner_id);
  }
}

static __noinline void record_interface(struct __sk_buff* skb, __u32 interface_index,
                                        const struct PacketHeader* packet) {
  const struct SelectorKey key = make_packet_key(get_socket_namespace(skb), packet);
  bpf_map_update_elem(&network_interfaces, &key, &interface_index, BPF_ANY);
}

GLOBAL_FUNCTION int end_bypass(struct BypassTable* table, const struct PacketHeader* packet) {
  if (table && packet) erase_flow(table, hash_flow(table, &packet->flow, packet->protocol));
  return 0;
}

enum InputResult { kDeniedInput, kPassedInput, kUnqueuedInput, kClientInput };

// A function of its own, because the 512 bytes of stack must also suffice for its caller's others.
static __noinline enum InputResult filter_service_input(struct __sk_buff* skb,
                                                        struct bpf_sock* socket,
                                                        struct SocketState* state) {
  const __u32 attachment_id = state->attachment_id;
  struct Service service;
  if (!find_service_memory(attachment_id, &service) || !is_server_socket(&service, socket, state))
    return kClientInput;
  struct PacketHeader packet = {};
  if (!parse_packet(skb, 1, &packet)) {
    __sync_fetch_and_add(&service.control->counters.uncaptured_packet_count, 1);
    service.time_ns = bpf_ktime_get_boot_ns();
    const int may_pass = !service.control->policy.allowed_networks.count &&
                         (!is_enforced(&service) || is_unrestricted(&service));
    return may_pass ? kPassedInput : kDeniedInput;
  }
  if (state->has_sent_query && is_reply_packet(get_socket_namespace(skb), &packet, attachment_id))
    return kPassedInput;
  const int has_passed =
      follow_firewall(&service, &packet) || !service.attachment->is_complete ||
      (packet.protocol == kIpProtocolUdp && find_accepting_service(skb, &packet) > service.id);
  const int is_admitted = enforce_policy(&service, skb, &packet, has_passed);
  clear_tags(&service, skb);
  if (!is_admitted) return is_denied(&service, skb, &packet) ? kDeniedInput : kUnqueuedInput;
  if (packet.protocol == kIpProtocolUdp) {
    if (state->may_be_client) state->may_be_client = state->has_sent_query = 0;
    record_input_address(state, &packet);
    capture_datagram(&service, skb, &packet, 1);
  } else {
    // A new connection does not inherit the bypass of an earlier one with the same addresses.
    const int is_new = socket->state == BPF_TCP_LISTEN && is_connection_request(&packet);
    if (is_new && service.control->policy.has_filters)
      end_bypass(&service.control->bypass, &packet);
    expire_waiting_input(&service, &packet, is_new);
    if (socket->bound_dev_if && !state->is_anchored)
      record_interface(skb, socket->bound_dev_if, &packet);
    capture_segment(&service, skb, socket, state, &packet);
  }
  return kPassedInput;
}

SEC("cgroup_skb/ingress")
int filter_input(struct __sk_buff* skb) {
  struct bpf_sock* socket = get_inet_socket(skb);
  if (!socket || is_client_connection(socket)) return kPassPacket;
  struct SocketState* state = get_socket_state(skb, socket);
  const int is_listener = socket->state == BPF_TCP_LISTEN;
  if (!state) {
    if (is_listener && may_have_selector(socket->src_port))
      record_input_socket(skb, socket, kForeignOwner, 0);
    return kPassPacket;
  }
  const __u32 attachment_id = state->attachment_id;
  const enum InputResult result = filter_service_input(skb, socket, state);
  if (result == kDeniedInput) return kDropPacket;
  if (result == kClientInput) {
    if (may_have_selector(socket->src_port)) record_outgoing_flow(skb, 1, attachment_id);
  } else if (result == kUnqueuedInput || is_listener ||
             !is_port_owner(socket->src_port, attachment_id)) {
    record_input_socket(skb, socket, attachment_id, result == kUnqueuedInput);
  }
  return result == kUnqueuedInput ? kDropPacket : kPassPacket;
}

// The service's own clients, such as a stop command, are never held.
static __noinline void mark_own_packet(const struct Service* service, struct __sk_buff* skb) {
  const struct ServicePolicy* policy = &service->control->policy;
  struct PacketHeader packet = {};
  if (skb->ifindex == kLoopbackIndex &&
      (policy->allowed_networks.count || (is_enforced(service) && !is_unrestricted(service))) &&
      parse_packet(skb, 1, &packet) && is_port_owner(packet.flow.service_port, service->id))
    skb->priority = service->attachment->own_mark;
}

static __noinline int capture_service_output(struct __sk_buff* skb, struct bpf_sock* socket,
                                             struct SocketState* state) {
  struct Service service;
  if (!open_service(state->attachment_id, &service)) return kPassPacket;
  if (!is_server_socket(&service, socket, state)) {
    if (may_have_selector(socket->src_port)) record_outgoing_flow(skb, 0, state->attachment_id);
    mark_own_packet(&service, skb);
    return kPassPacket;
  }
  struct PacketHeader packet = {};
  if (!parse_packet(skb, 0, &packet)) return kPassPacket;
  if (state->may_be_client && record_query(&service, skb, state, &packet)) {
    mark_own_packet(&service, skb);
    return kPassPacket;
  }
  undo_translation(socket, state, &packet.flow);
  if (packet.payload_length)
    __sync_fetch_and_add(&service.control->counters.output_bytes, packet.payload_length);
  if (packet.protocol == kIpProtocolUdp) {
    mark_own_packet(&service, skb);
    capture_datagram(&service, skb, &packet, 0);
  } else {
    capture_reply(&service, skb, socket, state, &packet);
    if (detect_lost_input(&service, skb, state, &packet)) return kDropPacket;
  }
  return kPassPacket;
}

SEC("cgroup_skb/egress")
int capture_output(struct __sk_buff* skb) {
  struct bpf_sock* socket = get_inet_socket(skb);
  if (!socket || (is_client_connection(socket) && skb->ifindex != kLoopbackIndex))
    return kPassPacket;
  struct SocketState* state = get_socket_state(skb, socket);
  return state ? capture_service_output(skb, socket, state) : kPassPacket;
}

static __always_inline struct bpf_sock* find_connection(struct __sk_buff* skb,
                                                        const struct FlowKey* flow) {
  struct bpf_sock_tuple tuple = {};
  const __u32* client = flow->client_address;
  if (is_ipv4_address(client)) {
    tuple.ipv4.saddr = client[3];
    tuple.ipv4.daddr = flow->service_address[3];
    tuple.ipv4.sport = __builtin_bswap16(flow->client_port);
    tuple.ipv4.dport = __builtin_bswap16(flow->service_port);
    return bpf_skc_lookup_tcp(skb, &tuple, sizeof tuple.ipv4, BPF_F_CURRENT_NETNS, 0);
  }
  __builtin_memcpy(tuple.ipv6.saddr, client, 16);
  __builtin_memcpy(tuple.ipv6.daddr, flow->service_address, 16);
  tuple.ipv6.sport = __builtin_bswap16(flow->client_port);
  tuple.ipv6.dport = __builtin_bswap16(flow->service_port);
  return bpf_skc_lookup_tcp(skb, &tuple, sizeof tuple.ipv6, BPF_F_CURRENT_NETNS, 0);
}

// Not attached. The loader runs it on a ConnectionQuery, because sock_diag reports no sequence
// numbers. The connections of other services do not exist for it.
SEC("tc")
int query_connection(struct __sk_buff* skb) {
  struct ConnectionQuery query;
  if (bpf_skb_load_bytes(skb, kEthernetHeaderBytes, &query, sizeof query)) return 0;
  const struct PacketHeader packet = {query.flow, .protocol = kIpProtocolTcp};
  const struct SelectorKey key = make_packet_key(get_device_namespace(skb), &packet);
  const __u32* interface_index = bpf_map_lookup_elem(&network_interfaces, &key);
  if (interface_index) query.bound_interface_index = *interface_index;
  bpf_skb_store_bytes(skb, kEthernetHeaderBytes, &query, sizeof query, 0);
  struct Service service;
  if (!find_service_memory(query.attachment_id, &service)) return 0;
  const __u32 head_cursor = service.control->counters.cursors[kHeadRing];
  const int has_selector =
      select_owner(key, (struct EntryFilter){.owner_id = query.attachment_id}) != 0;
  const int owns_handshake =
      find_handshake_owner(key.namespace_cookie, &packet) == query.attachment_id;
  struct bpf_sock* socket = find_connection(skb, &query.flow);
  if (!socket) return 0;
  const struct tcp_request_sock* request = bpf_skc_to_tcp_request_sock(socket);
  struct bpf_sock* full_socket = bpf_sk_fullsock(socket);
  if (request) {
    if (owns_handshake) {
      query.state =
          (struct ConnectionState){kHandshakeConnection, request->rcv_isn + 1, request->rcv_nxt};
    }
  } else if (full_socket && full_socket->state != BPF_TCP_LISTEN) {
    const struct SocketState* state = bpf_sk_storage_get(&network_sockets, full_socket, 0, 0);
    const struct bpf_tcp_sock* connection = bpf_tcp_sock(full_socket);
    const int has_state = state && is_attached(state->attachment_id);
    if (connection && (has_state ? state->attachment_id == query.attachment_id : has_selector)) {
      query.state = (struct ConnectionState){kFullConnection,
                                             has_state && state->is_anchored
                                                 ? state->initial_sequence
                                                 : read_initial_sequence(connection),
                                             connection->rcv_nxt};
      query.state.head_record_number =
          has_state && state->is_anchored ? state->saved_head_cursor : head_cursor;
      describe_acknowledgements(full_socket, connection, &query.state);
    }
  }
  bpf_sk_release(socket);
  bpf_skb_store_bytes(skb, kEthernetHeaderBytes, &query, sizeof query, 0);
  return 0;
}

char LICENSE[] SEC("license") = "GPL";  // The kernel requires it for the helpers used here.
