// The attached services and their memory.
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
struct in6_addr {
  __u32 words[4];
};
struct sock_common {
  __u32 skc_daddr;
  __u32 skc_rcv_saddr;
  __u16 skc_dport;
  __u16 skc_num;
  __u16 skc_family;
  __u8 skc_state;
  struct in6_addr skc_v6_daddr;
  unsigned long skc_flags;
  struct in6_addr skc_v6_rcv_saddr;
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
  __u32 sk_max_ack_backlog;
};
struct sk_buff {
  struct sock* sk;
  struct net_device* dev;
  unsigned long _skb_refdst;
};
struct rtable {
  unsigned int rt_flags;
};
struct tcp_options_received {
  __u32 ts_recent;
};
struct inet_connection_sock {
  const struct tcp_ulp_ops* icsk_ulp_ops;
};
struct tcp_sock {
  struct inet_connection_sock inet_conn;
  struct tcp_options_received rx_opt;
  __u32 rcv_nxt;
  __u32 copied_seq;
  __u64 bytes_received;
};
struct tcp_request_sock {
  __u32 rcv_isn;
  __u32 rcv_nxt;
};
#pragma clang attribute pop

_Static_assert(kServiceIdLimit == 1 << kServiceIdBitCount, "");
_Static_assert(sizeof(struct ServiceControl) <= sizeof(struct CaptureBlock), "");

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

// The interface to which a TCP socket is bound. A local client's packets show the loopback
// interface instead, with which a look-up misses the socket.
DEFINE_PINNED_MAP(network_interfaces, BPF_MAP_TYPE_LRU_HASH, struct SelectorKey, __u32, 1024);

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

// bpf_get_netns_cookie is available to these program types only from Linux 6.15.
static __always_inline __u64 get_socket_namespace(struct __sk_buff* skb) {
  return BPF_CORE_READ((struct sk_buff*)skb, sk, __sk_common.skc_net.net, net_cookie);
}

static __always_inline __u64 get_device_namespace(struct __sk_buff* skb) {
  return BPF_CORE_READ((struct sk_buff*)skb, dev, nd_net.net, net_cookie);
}

static __always_inline int is_ipv4_address(const __u32* address) {
  return !(address[0] | address[1] | (address[2] ^ __builtin_bswap32(0xffff)));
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

// Whether a client in the service's own cgroup has sent the packet.
static __always_inline int is_own_packet(const struct Service* service,
                                         const struct __sk_buff* skb) {
  return skb->priority == service->attachment->own_mark;
}

static __always_inline __u64 get_packet_tags(const struct __sk_buff* skb) {
  return (__u64)skb->mark << 32 | skb->priority;
}

static __always_inline int contains_verdict(__u64 tags, const struct AttachmentRecord* attachment) {
  return (__u32)tags == attachment->verdict_mark || tags >> 32 == attachment->verdict_mark;
}

// Whether the service's guard has accepted the packet.
static __always_inline int has_guard_verdict(const struct Service* service,
                                             const struct __sk_buff* skb) {
  return contains_verdict(get_packet_tags(skb), service->attachment);
}

// The service must not learn the values. Call it last, because is_own_packet reads them too.
static __always_inline void clear_tags(const struct Service* service, struct __sk_buff* skb) {
  const struct AttachmentRecord* attachment = service->attachment;
  if (skb->mark == attachment->verdict_mark) skb->mark = 0;
  if (skb->priority == attachment->verdict_mark || skb->priority == attachment->own_mark)
    skb->priority = 0;
}
