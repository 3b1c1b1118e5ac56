// Finds the service that a socket belongs to, and whether the socket receives input.
#pragma once

#include "network_hooks/linux/selector_table.bpf.h"

enum { kIpv4Family = 2, kIpProtocolMultipathTcp = 262, kBindAddressLock = 4, kBindPortLock = 8 };

struct {
  __uint(type, BPF_MAP_TYPE_SK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC | BPF_F_CLONE);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, int);
  __type(value, struct SocketState);
} network_sockets SEC(".maps");

// Stands in for a state that the kernel cannot allocate, so that the socket stays gated.
DEFINE_PINNED_MAP(network_spare_state, BPF_MAP_TYPE_PERCPU_ARRAY, __u32, struct SocketState, 1);

static __always_inline const struct sock* get_kernel_socket(struct __sk_buff* skb) {
  return BPF_CORE_READ((struct sk_buff*)skb, sk);
}

// An accepted socket does not inherit kBindPortLock, and a port that the kernel chose has none.
static __always_inline __u32 get_socket_locks(const struct sock* socket) {
  return BPF_CORE_READ_BITFIELD_PROBED(socket, sk_userlocks);
}

// Sets the key, cgroup_id and is_dual_stack.
static __always_inline void describe_socket(const struct sock* socket, __u32 protocol,
                                            struct SelectorUpdate* update) {
  const struct sock_common* common = (const void*)socket;
  struct SelectorKey* key = &update->key;
  key->namespace_cookie = BPF_CORE_READ(common, skc_net.net, net_cookie);
  key->port = BPF_CORE_READ(common, skc_num);
  key->protocol = protocol;
  const int is_ipv4 = BPF_CORE_READ(common, skc_family) == kIpv4Family;
  set_wildcard(key, is_ipv4);
  // `connect` replaces the wildcard of a UDP socket.
  if (protocol != kIpProtocolUdp || BPF_CORE_READ(common, skc_state) != BPF_TCP_ESTABLISHED ||
      (get_socket_locks(socket) & kBindAddressLock)) {
    is_ipv4 ? bpf_core_read(&key->address[3], 4, &common->skc_rcv_saddr)
            : bpf_core_read(key->address, 16, &common->skc_v6_rcv_saddr);
  }
  update->is_dual_stack =
      !(key->address[0] | key->address[1] | key->address[2] | key->address[3]) &&
      !BPF_CORE_READ_BITFIELD_PROBED(common, skc_ipv6only);
  const struct cgroup* cgroup = BPF_CORE_READ(socket, sk_cgrp_data.cgroup);
  update->cgroup_id = BPF_CORE_READ(cgroup, kn, id);
}

// Returns the attachment_id of the innermost service whose cgroup has created the socket, or 0.
GLOBAL_FUNCTION __u32 find_socket_service(struct __sk_buff* skb) {
  __u32 service_id = 0;
  for (int level = 1; level <= kMaxCgroupLevel; ++level) {
    const __u64 cgroup_id = bpf_skb_ancestor_cgroup_id(skb, level);
    if (cgroup_id == 0) break;
    const __u32* entry = bpf_map_lookup_elem(&service_cgroups, &cgroup_id);
    if (entry) service_id = *entry;
  }
  return get_attachment_id(service_id);
}

// The same for the hooks without a packet, which lack that helper.
static __always_inline __u32 find_creating_service(const struct sock* socket) {
  const struct cgroup* cgroup = BPF_CORE_READ(socket, sk_cgrp_data.cgroup);
  for (int level = 0; level < kMaxCgroupLevel && cgroup; ++level) {
    const __u64 cgroup_id = BPF_CORE_READ(cgroup, kn, id);
    const __u32* entry = bpf_map_lookup_elem(&service_cgroups, &cgroup_id);
    if (entry) return get_attachment_id(*entry);
    cgroup = BPF_CORE_READ(cgroup, self.parent, cgroup);
  }
  return 0;
}

// The state of a socket that has none yet. Its attachment_id is 0 unless it belongs to a service.
static __always_inline void classify_socket(struct __sk_buff* skb, struct bpf_sock* socket,
                                            struct SocketState* state) {
  const int is_connection = socket->protocol == kIpProtocolTcp && socket->state != BPF_TCP_LISTEN;
  state->attachment_id = find_socket_service(skb);
  if (!state->attachment_id && !may_have_selector(socket->src_port)) return;
  const struct sock* kernel_socket = get_kernel_socket(skb);
  struct SelectorUpdate description = {};
  describe_socket(kernel_socket, socket->protocol, &description);
  if (!state->attachment_id) state->attachment_id = find_reservation(&description.key);
  if (!state->attachment_id && is_connection) {
    struct SelectorKey wildcard = description.key;
    set_wildcard(&wildcard, socket->family == kIpv4Family);
    state->attachment_id = find_reservation(&wildcard);
  }
  if (!state->attachment_id) return;
  const int has_chosen_port = (get_socket_locks(kernel_socket) & kBindPortLock) != 0;
  if (socket->protocol == kIpProtocolUdp) {
    state->is_server = has_chosen_port;
  } else if (!is_connection || BPF_CORE_READ(kernel_socket, sk_max_ack_backlog)) {
    state->is_server = 1;  // An accepted socket inherits its listener's backlog.
  } else if (socket->state != BPF_TCP_SYN_SENT && !has_chosen_port) {  // That backlog may be 0.
    state->is_server =
        select_owner(description.key, (struct EntryFilter){.owner_id = state->attachment_id}) != 0;
    state->is_undecided = !state->is_server;
  }
}

// `state` is the socket's present one, or null.
static __noinline struct SocketState* renew_socket_state(struct __sk_buff* skb,
                                                         struct bpf_sock* socket,
                                                         struct SocketState* state) {
  struct SocketState initial = {};
  classify_socket(skb, socket, &initial);
  if (!initial.attachment_id) return 0;
  if (state) {
    initial.may_be_client = state->may_be_client && state->attachment_id == initial.attachment_id;
  } else {
    state = bpf_sk_storage_get(&network_sockets, socket, &initial, BPF_SK_STORAGE_GET_F_CREATE);
    if (state) return state;
    const __u32 index = 0;
    state = bpf_map_lookup_elem(&network_spare_state, &index);
    if (!state) return 0;
  }
  *state = initial;
  return state;
}

// Returns null unless the socket belongs to an attached service. That includes the sockets of other
// cgroups, such as activated ones, that have a reserved address or a state from the loader.
static __always_inline struct SocketState* get_socket_state(struct __sk_buff* skb,
                                                            struct bpf_sock* socket) {
  struct SocketState* state = bpf_sk_storage_get(&network_sockets, socket, 0, 0);
  if (state && is_attached(state->attachment_id) &&
      !(state->is_undecided && may_have_selector(socket->src_port)))
    return state;
  return renew_socket_state(skb, socket, state);
}

// A UDP socket that is connected, or whose port the kernel chose, receives replies, unless the
// guard lists its port.
static __always_inline int is_server_socket(const struct Service* service, struct bpf_sock* socket,
                                            const struct SocketState* state) {
  if (socket->protocol != kIpProtocolUdp) return state->is_server;
  return (state->is_server && socket->state != BPF_TCP_ESTABLISHED) ||
         classify_port(&service->control->policy, kIpProtocolUdp, socket->src_port) !=
             kUnlistedPort;
}

// Registers the packet's socket, in case no hook has seen its bind or its selector was evicted.
GLOBAL_FUNCTION int register_packet_socket(struct __sk_buff* skb, __u32 protocol, __u32 owner_id,
                                           int is_connection) {
  struct SelectorUpdate update = {
      .kind = kExistingSockets, .owner_id = owner_id, .socket_count = !is_connection};
  describe_socket(get_kernel_socket(skb), protocol, &update);
  update_selectors(&update);
  return 0;
}

static __always_inline void record_input_address(struct SocketState* state,
                                                 const struct PacketHeader* packet) {
  const __u32* address = packet->flow.service_address;
  __u32* previous = state->input_addresses[bound_index(is_ipv4_address(address), 2)];
  if (!((previous[0] ^ address[0]) | (previous[1] ^ address[1]) | (previous[2] ^ address[2]) |
        (previous[3] ^ address[3])))
    return;
  if (previous[0] | previous[1] | previous[2] | previous[3]) state->has_several_addresses = 1;
  __builtin_memcpy(previous, address, 16);
}

// The hook sees input after NAT has translated it, and output after NAT has translated it back. So
// output takes its flow from the socket. The verifier accepts only whole words at constant offsets
// of the socket, and the barrier keeps the compiler from merging the reads.
static __always_inline void undo_translation(const volatile struct bpf_sock* socket,
                                             const struct SocketState* state,
                                             struct FlowKey* flow) {
  const int is_ipv4 = is_ipv4_address(flow->service_address);
  const int is_port_translated = flow->service_port != socket->src_port;
  flow->service_port = socket->src_port;
  if (socket->protocol == kIpProtocolUdp) {
    const __u32* address = state->input_addresses[bound_index(is_ipv4, 2)];
    if ((address[0] | address[1] | address[2] | address[3]) &&
        (is_port_translated || !state->has_several_addresses))
      __builtin_memcpy(flow->service_address, address, 16);
    return;
  }
  flow->client_port = __builtin_bswap16(socket->dst_port);
  if (is_ipv4) {
    flow->service_address[3] = socket->src_ip4;
    flow->client_address[3] = socket->dst_ip4;
    return;
  }
#pragma unroll
  for (int word = 0; word < 4; ++word) {
    flow->service_address[word] = socket->src_ip6[word];
    flow->client_address[word] = socket->dst_ip6[word];
  }
  asm volatile("" ::: "memory");
}
