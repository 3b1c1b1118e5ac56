// Finds the service whose input a packet is, in the firewall and so before the packet has a socket.
//
// The firewall's rules look the socket up as the kernel will, and report its cgroup. A selector
// decides only if that cgroup is not a service's, or if there is no socket. The socket hook has the
// last word: it drops input that missed its queue, and corrects the tables.
#pragma once

#include "network_hooks/linux/admission.bpf.h"
#include "network_hooks/linux/socket_owner.bpf.h"

// What the firewall's programs know of the packet that they are handling.
struct PacketLookup {
  __u32 cgroup_id;          // As in SelectorEntry. 0 if no socket was found.
  __u32 cgroup_service_id;  // The innermost service that contains that cgroup.
  __u32 attachment_id;      // Of the service for which the packet would wait, and then does.
};

// The key is the packet's address. After a verdict the rules run preemptibly, so the CPU is no key.
DEFINE_PINNED_MAP(network_lookups, BPF_MAP_TYPE_LRU_HASH, __u64, struct PacketLookup, 16384);

// The flows for which the socket's cgroup and the selectors give the wrong answer.
enum FlowKind {
  kHandshakeFlow,  // The socket has no cgroup until the handshake ends, and listeners share a port.
  kMisroutedFlow,  // Its input has missed the queue, as when a program steers a SO_REUSEPORT group.
  kOutgoingFlow,   // Of a client socket of the service.
  kQueryFlow,      // See SocketState::may_be_client.
};

#define TOCSIN_MISROUTED_FLOW_NS 10000000000ULL
#define TOCSIN_QUERY_FLOW_NS 10000000000ULL

struct FlowOwnerKey {
  __u64 namespace_cookie;
  struct FlowKey flow;
  __u32 protocol;
};

struct FlowOwner {
  __u32 owner_id;
  __u32 kind;
  __u64 time_ns;
};

DEFINE_PINNED_MAP(network_flows, BPF_MAP_TYPE_LRU_HASH, struct FlowOwnerKey, struct FlowOwner,
                  16384);

static __always_inline struct PacketLookup* find_packet_lookup(struct __sk_buff* skb) {
  const __u64 key = (__u64)skb;
  return bpf_map_lookup_elem(&network_lookups, &key);
}

static __always_inline void start_packet_lookup(struct __sk_buff* skb, __u32 attachment_id) {
  const __u64 key = (__u64)skb;
  const struct PacketLookup initial = {.attachment_id = attachment_id};
  struct PacketLookup* lookup = bpf_map_lookup_elem(&network_lookups, &key);
  if (lookup) {
    *lookup = initial;
  } else {
    bpf_map_update_elem(&network_lookups, &key, &initial, BPF_ANY);
  }
}

// Runs for each ancestor of the socket's cgroup, from the root down. The rule has put its ID into
// the packet's priority, which it then restores.
SEC("socket")
int record_socket_cgroup(struct __sk_buff* skb) {
  struct PacketLookup* lookup = find_packet_lookup(skb);
  if (!lookup) return 1;
  const __u64 cgroup_id = skb->priority;
  const __u32* service_id = bpf_map_lookup_elem(&service_cgroups, &cgroup_id);
  if (service_id) lookup->cgroup_service_id = *service_id;
  lookup->cgroup_id = cgroup_id;
  return 1;
}

// A match can only say yes or no, so the rules find the queue of a held packet bit by bit.
static __always_inline int has_service_id_bit(struct __sk_buff* skb, int bit_index) {
  const struct PacketLookup* lookup = find_packet_lookup(skb);
  return lookup && lookup->attachment_id >> bit_index & 1;
}

#define DEFINE_BIT_MATCH(bit_index) \
  SEC("socket")                     \
  int match_bit_##bit_index(struct __sk_buff* skb) { return has_service_id_bit(skb, bit_index); }

// clang-format off
DEFINE_BIT_MATCH(0) DEFINE_BIT_MATCH(1) DEFINE_BIT_MATCH(2) DEFINE_BIT_MATCH(3)
DEFINE_BIT_MATCH(4) DEFINE_BIT_MATCH(5) DEFINE_BIT_MATCH(6) DEFINE_BIT_MATCH(7)
DEFINE_BIT_MATCH(8) DEFINE_BIT_MATCH(9) DEFINE_BIT_MATCH(10) DEFINE_BIT_MATCH(11)
#undef DEFINE_BIT_MATCH
;
// clang-format on

static __always_inline struct FlowOwner* find_flow_owner(__u64 namespace_cookie,
                                                         const struct PacketHeader* packet) {
  const struct FlowOwnerKey key = {namespace_cookie, packet->flow, packet->protocol};
  return bpf_map_lookup_elem(&network_flows, &key);
}

// For the socket hooks. An owner_id of 0 removes the entry.
GLOBAL_FUNCTION int set_flow_owner(struct __sk_buff* skb, const struct PacketHeader* packet,
                                   __u32 owner_id, __u32 kind) {
  if (!packet) return 0;
  const struct FlowOwnerKey key = {get_socket_namespace(skb), packet->flow, packet->protocol};
  const struct FlowOwner value = {owner_id, kind, bpf_ktime_get_boot_ns()};
  struct FlowOwner* previous = bpf_map_lookup_elem(&network_flows, &key);
  if (!owner_id) return previous && bpf_map_delete_elem(&network_flows, &key);
  if (!previous) return bpf_map_update_elem(&network_flows, &key, &value, BPF_ANY);
  *previous = value;
  return 0;
}

// For a SYN that has reached a listener.
GLOBAL_FUNCTION int register_handshake(struct __sk_buff* skb, const struct PacketHeader* packet,
                                       __u32 owner_id) {
  if (!packet) return 0;
  const __u32 selected_id =
      select_owner(make_packet_key(get_socket_namespace(skb), packet), (struct EntryFilter){});
  return set_flow_owner(skb, packet, selected_id == owner_id ? 0 : owner_id, kHandshakeFlow);
}

// Returns the owner_id of the listener that has received the connection's SYN, or 0.
GLOBAL_FUNCTION __u32 find_handshake_owner(__u64 namespace_cookie,
                                           const struct PacketHeader* packet) {
  if (!packet) return 0;
  const struct FlowOwner* flow = find_flow_owner(namespace_cookie, packet);
  if (flow && flow->kind <= kMisroutedFlow) return flow->owner_id;
  return select_owner(make_packet_key(namespace_cookie, packet), (struct EntryFilter){});
}

// Until the guard has listed the service's ports, any of them may be a server's.
static __always_inline int is_query_address(const struct Service* service, __u64 namespace_cookie,
                                            const struct PacketHeader* packet) {
  const struct ServicePolicy* policy = &service->control->policy;
  const struct EntryFilter filter = {.owner_id = service->attachment->attachment_id,
                                     .needs_scan = 1};
  return policy->ports[0].port &&
         classify_port(policy, kIpProtocolUdp, packet->flow.service_port) == kUnlistedPort &&
         !select_owner(make_packet_key(namespace_cookie, packet), filter);
}

// For a datagram that a socket with may_be_client sends. Returns whether it counts as a query.
static __noinline int record_query(const struct Service* service, struct __sk_buff* skb,
                                   struct SocketState* state, const struct PacketHeader* packet) {
  if (!state->has_sent_query) state->first_query_time_ns = service->time_ns;
  const int is_query = service->time_ns < state->first_query_time_ns + TOCSIN_QUERY_FLOW_NS &&
                       is_query_address(service, get_socket_namespace(skb), packet);
  state->may_be_client = state->has_sent_query = is_query;
  set_flow_owner(skb, packet, is_query ? state->attachment_id : 0, kQueryFlow);
  return is_query;
}

// Whether the packet is of a flow that the service has started.
GLOBAL_FUNCTION int is_reply_packet(__u64 namespace_cookie, const struct PacketHeader* packet,
                                    __u32 attachment_id) {
  if (!packet) return 0;
  const struct FlowOwner* flow = find_flow_owner(namespace_cookie, packet);
  if (!flow || flow->owner_id != attachment_id) return 0;
  if (flow->kind == kOutgoingFlow) return !is_connection_request(packet);
  struct Service service;
  return flow->kind == kQueryFlow && open_service(attachment_id, &service) &&
         service.time_ns < flow->time_ns + TOCSIN_QUERY_FLOW_NS &&
         is_query_address(&service, namespace_cookie, packet);
}

// Whether every socket at the address gets a copy: a broadcast or a multicast.
static __always_inline int is_group_datagram(struct __sk_buff* skb,
                                             const struct PacketHeader* packet) {
  enum { kGroupRouteFlags = 0x30000000, kMulticastPrefix = 0xff };
  if (packet->protocol != kIpProtocolUdp) return 0;
  const __u32* address = packet->flow.service_address;
  if (!is_ipv4_address(address)) return (address[0] & 0xff) == kMulticastPrefix;
  const struct rtable* route = (void*)(BPF_CORE_READ((struct sk_buff*)skb, _skb_refdst) & ~1UL);
  return (BPF_CORE_READ(route, rt_flags) & kGroupRouteFlags) != 0;
}

// Returns the attachment_id of the only service with a selector for the packet, or else 0.
GLOBAL_FUNCTION __u32 find_only_service(struct __sk_buff* skb, const struct PacketHeader* packet) {
  if (!packet) return 0;
  struct SelectorKey key = make_packet_key(get_device_namespace(skb), packet);
  __u32 only_id = 0;
  for (int step = 0; step < 2; ++step) {
    const struct Selector* selector = bpf_map_lookup_elem(&network_selectors, &key);
    for (int index = 0; selector && index < kSelectorEntryCount; ++index) {
      const __u32 owner_id = selector->entries[index].owner_id;
      if (!owner_id) break;
      if (owner_id == only_id || !is_attached(owner_id)) continue;
      if (only_id) return 0;
      only_id = owner_id;
    }
    set_wildcard(&key, is_ipv4_address(key.address));
  }
  return only_id;
}

// Returns an owner_id, or 0. Not for a group datagram.
GLOBAL_FUNCTION __u32 find_packet_owner(struct __sk_buff* skb, const struct PacketHeader* packet,
                                        const struct PacketLookup* lookup) {
  if (!packet || !lookup) return 0;
  const __u64 namespace_cookie = get_device_namespace(skb);
  if (packet->protocol == kIpProtocolTcp && !lookup->cgroup_id && !is_connection_request(packet))
    return find_handshake_owner(namespace_cookie, packet);
  const struct FlowOwner* flow = find_flow_owner(namespace_cookie, packet);
  if (flow && flow->kind == kMisroutedFlow && is_attached(flow->owner_id) &&
      bpf_ktime_get_boot_ns() < flow->time_ns + TOCSIN_MISROUTED_FLOW_NS)
    return flow->owner_id;
  if (lookup->cgroup_service_id) return get_attachment_id(lookup->cgroup_service_id);
  return select_owner(make_packet_key(namespace_cookie, packet),
                      (struct EntryFilter){.cgroup_id = lookup->cgroup_id});
}

// A group datagram visits the queues of its services by ascending ID, because an accepted packet
// meets the firewall again. Returns the ID of the last service that has accepted it, or 0.
GLOBAL_FUNCTION __u32 find_accepting_service(struct __sk_buff* skb,
                                             const struct PacketHeader* packet) {
  const __u64 tags = get_packet_tags(skb);
  if (!packet || !tags || !is_group_datagram(skb, packet)) return 0;
  return select_owner(make_packet_key(get_device_namespace(skb), packet),
                      (struct EntryFilter){.tags = tags}) %
         kServiceIdLimit;
}

// Returns the attachment_id of the first service above previous_service_id that gets a copy of the
// group datagram, or 0. A stopped service counts only if no program gets one.
GLOBAL_FUNCTION __u32 find_next_receiver(struct __sk_buff* skb, const struct PacketHeader* packet,
                                         const struct PacketLookup* lookup,
                                         __u32 previous_service_id) {
  if (!packet || !lookup) return 0;
  return select_owner(make_packet_key(get_device_namespace(skb), packet),
                      (struct EntryFilter){.min_service_id = previous_service_id + 1,
                                           .needs_socket = lookup->cgroup_id != 0});
}

// The loader accepts a guard's own packets only for the addresses of its service's selectors.
GLOBAL_FUNCTION int restore_selector(struct __sk_buff* skb, const struct PacketHeader* packet,
                                     __u32 attachment_id) {
  if (!packet) return 0;
  const struct SelectorUpdate update = {make_packet_key(get_device_namespace(skb), packet),
                                        kExistingSockets, attachment_id};
  return select_owner(update.key, (struct EntryFilter){.owner_id = attachment_id}) ||
         update_selector(&update);
}
