// The hooks of the kernel data path (docs/data-path.md). In the order in which input meets them:
// - match_held_input, in the firewall, sends input that must wait to its service's queue.
// - filter_input, at the socket, drops such input unless the guard has accepted it, and captures
//   the rest. It depends on no process and on no firewall rule.
#include "network_hooks/linux/admission.bpf.h"
#include "network_hooks/linux/bind_permission.bpf.h"
#include "network_hooks/linux/capture.bpf.h"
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

static __noinline __u32 select_packet_service(struct __sk_buff* skb,
                                              const struct PacketHeader* packet) {
  return select_service(make_packet_key(get_device_namespace(skb), packet));
}

SEC("socket")
int match_held_input(struct __sk_buff* skb) {
  struct PacketHeader packet = {};
  if (!parse_packet(skb, 1, &packet) || !(has_input(&packet) || is_connection_request(&packet)))
    return 0;
  const __u16 owner = get_port_owner(packet.flow.service_port);
  if (!owner) return 0;
  // If the port's only service would pass the packet, it does not matter whose the packet is.
  const __u32 attachment_id =
      owner == kSharedPort ? select_packet_service(skb, &packet) : get_attachment_id(owner);
  struct Service service;
  struct PassedPacket* passed = get_passed_packet();
  if (!passed || !open_service(attachment_id, &service)) return 0;
  if (!must_queue_packet(&service, skb, &packet)) {
    const __u32 count = packet.protocol == kIpProtocolUdp && skb->gso_segs ? skb->gso_segs : 1;
    *passed =
        (struct PassedPacket){bpf_jiffies64(), service.time_ns, count, attachment_id, packet.flow};
    return 0;
  }
  passed->remaining_count = 0;
  if (owner != kSharedPort && select_packet_service(skb, &packet) != attachment_id) return 0;
  record_waiting_input(&service, &packet);
  save_packet_tail(&service, skb, &packet);
  return 1;
}

// A match can only say yes or no, so the rules find the queue of a held packet bit by bit.
static __noinline int has_service_id_bit(struct __sk_buff* skb, int bit_index) {
  struct PacketHeader packet = {};
  return parse_packet(skb, 1, &packet) && select_packet_service(skb, &packet) >> bit_index & 1;
}

#define DEFINE_BIT_MATCH(bit_index) \
  SEC("socket")                     \
  int match_bit_##bit_index(struct __sk_buff* skb) { return has_service_id_bit(skb, bit_index); }

// clang-format off
DEFINE_BIT_MATCH(0) DEFINE_BIT_MATCH(1) DEFINE_BIT_MATCH(2) DEFINE_BIT_MATCH(3)
DEFINE_BIT_MATCH(4) DEFINE_BIT_MATCH(5) DEFINE_BIT_MATCH(6) DEFINE_BIT_MATCH(7)
DEFINE_BIT_MATCH(8) DEFINE_BIT_MATCH(9) DEFINE_BIT_MATCH(10) DEFINE_BIT_MATCH(11)
    // clang-format on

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

// Another socket has taken over the address, so its packets must not be queued.
static __noinline void release_selector(struct __sk_buff* skb, int is_input) {
  struct PacketHeader packet = {};
  if (parse_any_packet(skb, is_input, &packet))
    correct_selector(make_packet_key(get_socket_namespace(skb), &packet), 0);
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

SEC("cgroup_skb/ingress")
int filter_input(struct __sk_buff* skb) {
  struct bpf_sock* socket = get_inet_socket(skb);
  if (!socket || is_client_connection(socket)) return kPassPacket;
  struct SocketState* state = get_socket_state(skb, socket);
  struct Service service;
  if (!state || !find_service_memory(state->attachment_id, &service) ||
      !is_server_socket(&service, socket, state)) {
    if (may_have_selector(socket->src_port) && !(state && state->is_undecided))
      release_selector(skb, 1);
    return kPassPacket;
  }
  struct PacketHeader packet = {};
  if (!parse_packet(skb, 1, &packet)) {
    __sync_fetch_and_add(&service.control->counters.uncaptured_packet_count, 1);
    service.time_ns = bpf_ktime_get_boot_ns();
    return !is_enforced(&service) ||
           (is_unrestricted(&service) && !service.control->policy.allowed_networks.count);
  }
  const int is_admitted =
      enforce_policy(&service, skb, &packet, follow_firewall(&service, &packet));
  clear_tags(&service, skb);
  if (!is_admitted || (packet.tcp_flags & kTcpSyn) || !may_have_selector(socket->src_port))
    correct_selector(make_packet_key(get_socket_namespace(skb), &packet), state->attachment_id);
  if (!is_admitted) return kDropPacket;
  if (packet.protocol == kIpProtocolUdp) {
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
  return kPassPacket;
}

// The service's own clients, such as a stop command, are never held.
static __noinline void mark_own_packet(const struct Service* service, struct __sk_buff* skb) {
  const struct ServicePolicy* policy = &service->control->policy;
  struct PacketHeader packet = {};
  if (skb->ifindex == kLoopbackIndex && is_enforced(service) &&
      (!is_unrestricted(service) || policy->allowed_networks.count) &&
      parse_packet(skb, 1, &packet) && may_have_selector(packet.flow.service_port) &&
      select_service(make_packet_key(get_socket_namespace(skb), &packet)) ==
          service->attachment->attachment_id)
    skb->priority = service->attachment->own_mark;
}

SEC("cgroup_skb/egress")
int capture_output(struct __sk_buff* skb) {
  struct bpf_sock* socket = get_inet_socket(skb);
  if (!socket || (is_client_connection(socket) && skb->ifindex != kLoopbackIndex))
    return kPassPacket;
  struct SocketState* state = get_socket_state(skb, socket);
  struct Service service;
  const int has_service = state && open_service(state->attachment_id, &service);
  if (!has_service || !is_server_socket(&service, socket, state)) {
    if (socket->protocol == kIpProtocolUdp && may_have_selector(socket->src_port))
      release_selector(skb, 0);
    if (has_service) mark_own_packet(&service, skb);
    return kPassPacket;
  }
  struct PacketHeader packet = {};
  if (!parse_packet(skb, 0, &packet)) return kPassPacket;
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

static __always_inline struct bpf_sock* find_connection(struct __sk_buff* skb,
                                                        const struct FlowKey* flow) {
  struct bpf_sock_tuple tuple = {};
  const __u32* client = flow->client_address;
  if (!client[0] && !client[1] && client[2] == __builtin_bswap32(0xffff)) {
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
  const struct SelectorKey key =
      make_selector_key(get_device_namespace(skb), kIpProtocolTcp, query.flow.service_address,
                        query.flow.service_port);
  const __u32* interface_index = bpf_map_lookup_elem(&network_interfaces, &key);
  if (interface_index) query.bound_interface_index = *interface_index;
  bpf_skb_store_bytes(skb, kEthernetHeaderBytes, &query, sizeof query, 0);
  struct Service service;
  if (!find_service_memory(query.attachment_id, &service)) return 0;
  const __u32 head_cursor = service.control->counters.cursors[kHeadRing];
  struct bpf_sock* socket = find_connection(skb, &query.flow);
  if (!socket) return 0;
  const struct tcp_request_sock* request = bpf_skc_to_tcp_request_sock(socket);
  struct bpf_sock* full_socket = bpf_sk_fullsock(socket);
  if (request) {
    if (select_service(key) == query.attachment_id) {
      query.state =
          (struct ConnectionState){kHandshakeConnection, request->rcv_isn + 1, request->rcv_nxt};
    }
  } else if (full_socket && full_socket->state != BPF_TCP_LISTEN) {
    const struct SocketState* state = bpf_sk_storage_get(&network_sockets, full_socket, 0, 0);
    const struct bpf_tcp_sock* connection = bpf_tcp_sock(full_socket);
    const int has_state = state && is_attached(state->attachment_id);
    if (connection &&
        (has_state ? state->attachment_id : select_service(key)) == query.attachment_id) {
      query.state = (struct ConnectionState){kFullConnection,
                                             has_state && state->is_anchored
                                                 ? state->initial_sequence
                                                 : read_initial_sequence(connection),
                                             connection->rcv_nxt};
      query.state.head_record_number =
          has_state && state->is_anchored ? state->saved_head_cursor : head_cursor;
    }
  }
  bpf_sk_release(socket);
  bpf_skb_store_bytes(skb, kEthernetHeaderBytes, &query, sizeof query, 0);
  return 0;
}

char LICENSE[] SEC("license") = "GPL";  // The kernel requires it for the helpers used here.
