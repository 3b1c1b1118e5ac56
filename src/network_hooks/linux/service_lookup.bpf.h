// Finds the service that a socket or a packet belongs to.
#pragma once

#include "network_hooks/linux/hook_maps.h"
#include "process_hooks/linux/kernel_types.bpf.h"
#include "process_hooks/linux/service_maps.bpf.h"
// libbpf's headers need the kernel's.
#include <bpf/bpf_core_read.h>

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct net {
  __u64 net_cookie;
};
typedef struct {
  struct net* net;
} possible_net_t;
struct net_device {
  possible_net_t nd_net;
};
struct sock_common {
  possible_net_t skc_net;
  __u8 skc_ipv6only : 1;
};
struct sock_cgroup_data {
  struct cgroup* cgroup;
};
struct sock {
  struct sock_common __sk_common;
  struct sock_cgroup_data sk_cgrp_data;
  __u8 sk_userlocks : 4;
  __u8 sk_shutdown;
};
struct sk_buff {
  struct sock* sk;
  struct net_device* dev;
};
struct tcp_request_sock {
  __u32 rcv_isn;
  __u32 rcv_nxt;
};
#pragma clang attribute pop

_Static_assert(kServiceIdLimit == 1 << kServiceIdBitCount, "");
_Static_assert(sizeof(struct ServiceControl) <= sizeof(struct CaptureBlock), "");

enum { kIpv4Family = 2, kBindPortLock = 8, kSelectorCapacity = 16384 };

// These two return their first argument, which the caller has checked, in a form whose range is
// evident to the verifier of every kernel. `limit` is a power of two.
static __always_inline __u64 bound_index(__u64 index, __u64 limit) {
  asm volatile("" : "+r"(index));  // The compiler would omit the mask.
  return index & (limit - 1);
}

// From 1 to `limit`.
static __always_inline __u64 bound_length(__u64 length, __u64 limit) {
  return bound_index(length - 1, limit) + 1;
}

// The verifier checks such a function once, and not for each path that reaches it. Functions with
// loops would otherwise exceed its limit. A pointer argument counts as possibly null.
#define GLOBAL_FUNCTION __noinline

DEFINE_PINNED_MAP(network_attachments, BPF_MAP_TYPE_ARRAY, __u32, struct AttachmentRecord,
                  kServiceIdLimit);
DEFINE_PINNED_MAP(network_selectors, BPF_MAP_TYPE_LRU_HASH, struct SelectorKey, __u32,
                  kSelectorCapacity);

// The addresses at which a server socket of any cgroup belongs to a service. Only the loader writes
// it. The value is an attachment_id.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, kSelectorCapacity);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, struct SelectorKey);
  __type(value, __u32);
} network_reserved SEC(".maps");

// The interface to which a TCP socket is bound. A local client's packets show the loopback
// interface instead, with which a look-up misses the socket.
DEFINE_PINNED_MAP(network_interfaces, BPF_MAP_TYPE_LRU_HASH, struct SelectorKey, __u32, 1024);

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, __u32);
  __type(value, struct PortOwners);
} network_ports SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_SK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC | BPF_F_CLONE);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, int);
  __type(value, struct SocketState);
} network_sockets SEC(".maps");

// Indexed by service ID.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, kServiceIdLimit);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, __u32);
  __array(
      values, struct {
        __uint(type, BPF_MAP_TYPE_ARRAY);
        __uint(max_entries, 1);
        __uint(map_flags, BPF_F_MMAPABLE | BPF_F_INNER_MAP);
        __uint(key_size, sizeof(__u32));
        __uint(value_size, sizeof(struct CaptureBlock));
      });
} network_memory SEC(".maps");

struct Service {
  __u32 id;
  const struct AttachmentRecord* attachment;
  void* blocks;
  struct ServiceControl* control;
  __u64 time_ns;  // When the hook began.
};

static __always_inline __u32 get_attachment_id(__u32 service_id) {
  const struct AttachmentRecord* attachment =
      bpf_map_lookup_elem(&network_attachments, &service_id);
  return attachment ? attachment->attachment_id : 0;
}

static __always_inline int is_attached(__u32 attachment_id) {
  return attachment_id && get_attachment_id(attachment_id % kServiceIdLimit) == attachment_id;
}

// Sets all but time_ns.
static __always_inline int find_service_memory(__u32 attachment_id, struct Service* service) {
  const __u32 service_id = attachment_id % kServiceIdLimit;
  const __u32 control_index = 0;
  service->id = service_id;
  service->attachment = bpf_map_lookup_elem(&network_attachments, &service_id);
  if (!attachment_id || !service->attachment || service->attachment->attachment_id != attachment_id)
    return 0;
  service->blocks = bpf_map_lookup_elem(&network_memory, &service_id);
  if (!service->blocks) return 0;
  service->control = bpf_map_lookup_elem(service->blocks, &control_index);
  return service->control != 0;
}

static __always_inline int open_service(__u32 attachment_id, struct Service* service) {
  if (!find_service_memory(attachment_id, service)) return 0;
  service->time_ns = bpf_ktime_get_boot_ns();
  return 1;
}

static __always_inline __u16* find_port_owner(__u16 port) {
  const __u32 index = 0;
  struct PortOwners* owners = bpf_map_lookup_elem(&network_ports, &index);
  return owners ? &owners->service_ids[bound_index(port, 1 << 16)] : 0;
}

static __always_inline __u16 get_port_owner(__u16 port) {
  const __u16* owner = find_port_owner(port);
  return owner ? *owner : 0;
}

static __always_inline int may_have_selector(__u16 port) { return get_port_owner(port) != 0; }

static __always_inline void add_port_owner(__u16 port, __u32 attachment_id) {
  __u16* owner = find_port_owner(port);
  const __u16 service_id = attachment_id % kServiceIdLimit;
  if (owner && service_id && *owner != service_id && *owner != kSharedPort)
    *owner = get_attachment_id(*owner) ? kSharedPort : service_id;
}

// bpf_get_netns_cookie is available to these program types only from Linux 6.15.
static __always_inline __u64 get_socket_namespace(struct __sk_buff* skb) {
  return BPF_CORE_READ((struct sk_buff*)skb, sk, __sk_common.skc_net.net, net_cookie);
}

static __always_inline __u64 get_device_namespace(struct __sk_buff* skb) {
  return BPF_CORE_READ((struct sk_buff*)skb, dev, nd_net.net, net_cookie);
}

static __always_inline struct SelectorKey make_selector_key(__u64 namespace_cookie, __u32 protocol,
                                                            const __u32* address, __u16 port) {
  return (struct SelectorKey){
      namespace_cookie, {address[0], address[1], address[2], address[3]}, port, protocol};
}

static __always_inline struct SelectorKey make_packet_key(__u64 namespace_cookie,
                                                          const struct PacketHeader* packet) {
  return make_selector_key(namespace_cookie, packet->protocol, packet->flow.service_address,
                           packet->flow.service_port);
}

// Returns an attachment_id, or 0.
static __always_inline __u32 select_service(struct SelectorKey key) {
  const __u32* attachment_id = bpf_map_lookup_elem(&network_selectors, &key);
  if (attachment_id) return *attachment_id;
  __builtin_memset(key.address, 0, sizeof key.address);
  attachment_id = bpf_map_lookup_elem(&network_selectors, &key);
  return attachment_id ? *attachment_id : 0;
}

// Makes select_service return attachment_id for the key.
static __always_inline void correct_selector(struct SelectorKey key, __u32 attachment_id) {
  add_port_owner(key.port, attachment_id);
  if (select_service(key) == attachment_id) return;
  bpf_map_update_elem(&network_selectors, &key, &attachment_id, BPF_ANY);
}

// Returns an attachment_id, or 0.
static __always_inline __u32 find_reservation(const struct SelectorKey* key) {
  const __u32* attachment_id = bpf_map_lookup_elem(&network_reserved, key);
  return attachment_id && is_attached(*attachment_id) ? *attachment_id : 0;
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

// The same for a bind hook, which lacks that helper.
static __always_inline __u32 find_binding_service(struct bpf_sock* socket) {
  const struct cgroup* cgroup = BPF_CORE_READ((struct sock*)socket, sk_cgrp_data.cgroup);
  for (int level = 0; level < kMaxCgroupLevel && cgroup; ++level) {
    const __u64 cgroup_id = BPF_CORE_READ(cgroup, kn, id);
    const __u32* entry = bpf_map_lookup_elem(&service_cgroups, &cgroup_id);
    if (entry) return get_attachment_id(*entry);
    cgroup = BPF_CORE_READ(cgroup, self.parent, cgroup);
  }
  return 0;
}

// These two give the address as in SelectorKey. The verifier accepts only whole words at constant
// offsets of the socket, and the barrier keeps the compiler from merging the reads.
static __always_inline void read_ipv4_address(const volatile struct bpf_sock* socket,
                                              __u32* address) {
  address[0] = address[1] = 0;
  address[3] = socket->src_ip4;
  address[2] = address[3] ? __builtin_bswap32(0xffff) : 0;
}

static __always_inline void read_ipv6_address(const volatile struct bpf_sock* socket,
                                              __u32* address) {
  address[0] = socket->src_ip6[0];
  address[1] = socket->src_ip6[1];
  address[2] = socket->src_ip6[2];
  address[3] = socket->src_ip6[3];
  asm volatile("" ::: "memory");
}

static __always_inline struct SelectorKey make_socket_key(struct __sk_buff* skb,
                                                          struct bpf_sock* socket) {
  __u32 address[4];
  if (socket->family == kIpv4Family) {
    read_ipv4_address(socket, address);
  } else {
    read_ipv6_address(socket, address);
  }
  return make_selector_key(get_socket_namespace(skb), socket->protocol, address, socket->src_port);
}

// The state of a socket that has none yet. Its attachment_id is 0 unless it belongs to a service.
static __noinline void classify_socket(struct __sk_buff* skb, struct bpf_sock* socket,
                                       struct SocketState* state) {
  const int is_connection = socket->protocol == kIpProtocolTcp && socket->state != BPF_TCP_LISTEN;
  state->attachment_id = find_socket_service(skb);
  if (!state->attachment_id) {
    if (!may_have_selector(socket->src_port)) return;
    struct SelectorKey key = make_socket_key(skb, socket);
    state->attachment_id = find_reservation(&key);
    __builtin_memset(key.address, 0, sizeof key.address);
    if (!state->attachment_id && is_connection) state->attachment_id = find_reservation(&key);
    if (!state->attachment_id) return;
  }
  if (socket->protocol == kIpProtocolUdp) {
    const struct sock* kernel_socket = BPF_CORE_READ((struct sk_buff*)skb, sk);
    state->is_server =
        (BPF_CORE_READ_BITFIELD_PROBED(kernel_socket, sk_userlocks) & kBindPortLock) != 0;
  } else if (!is_connection) {
    state->is_server = 1;
  } else if (socket->state != BPF_TCP_SYN_SENT) {  // It predates the attachment.
    state->is_server = select_service(make_socket_key(skb, socket)) == state->attachment_id;
    state->is_undecided = !state->is_server;
  }
}

// Returns null unless the socket belongs to an attached service. That includes the sockets of other
// cgroups, such as activated ones, that have a reserved address or a state from the loader.
static __always_inline struct SocketState* get_socket_state(struct __sk_buff* skb,
                                                            struct bpf_sock* socket) {
  struct SocketState* state = bpf_sk_storage_get(&network_sockets, socket, 0, 0);
  if (state && is_attached(state->attachment_id) &&
      !(state->is_undecided && may_have_selector(socket->src_port)))
    return state;
  struct SocketState initial = {};
  classify_socket(skb, socket, &initial);
  if (!initial.attachment_id) return 0;
  if (!state)
    return bpf_sk_storage_get(&network_sockets, socket, &initial, BPF_SK_STORAGE_GET_F_CREATE);
  *state = initial;
  return state;
}

enum PortKind { kUnlistedPort, kListedPort, kScreenedPort };

GLOBAL_FUNCTION int classify_port(const struct ServicePolicy* policy, __u32 protocol, __u32 port) {
  for (int index = 0; policy && index < kPortListCapacity; ++index) {
    const struct ServicePort* entry = &policy->ports[index];
    if (entry->port == port && entry->protocol == protocol)
      return entry->can_screen ? kScreenedPort : kListedPort;
  }
  return kUnlistedPort;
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

// Whether a client in the service's own cgroup has sent the packet.
static __always_inline int is_own_packet(const struct Service* service,
                                         const struct __sk_buff* skb) {
  return skb->priority == service->attachment->own_mark;
}

// Whether the service's guard has accepted the packet.
static __always_inline int has_guard_verdict(const struct Service* service,
                                             const struct __sk_buff* skb) {
  const __u32 tag = service->attachment->verdict_mark;
  return skb->mark == tag || skb->priority == tag;
}

// The service must not learn the values. Call it last, because is_own_packet reads them too.
static __always_inline void clear_tags(const struct Service* service, struct __sk_buff* skb) {
  const struct AttachmentRecord* attachment = service->attachment;
  if (skb->mark == attachment->verdict_mark) skb->mark = 0;
  if (skb->priority == attachment->verdict_mark || skb->priority == attachment->own_mark)
    skb->priority = 0;
}
