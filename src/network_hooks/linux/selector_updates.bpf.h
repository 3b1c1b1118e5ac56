// The programs that update selectors when a socket is bound, or the loader has found one. A held
// packet does not reach filter_input, which corrects them otherwise.
#pragma once

#include "network_hooks/linux/service_lookup.bpf.h"

enum { kFirstEphemeralPort = 32768 };

struct WildcardBind {
  struct SelectorKey key;
  __u32 covers_ipv4;
  __u32 covers_ipv6;
};

static long clear_covered_selector(void* map, const struct SelectorKey* key, __u32* attachment_id,
                                   const struct WildcardBind* bind) {
  const int is_ipv4 =
      !key->address[0] && !key->address[1] && key->address[2] == __builtin_bswap32(0xffff);
  if (key->namespace_cookie == bind->key.namespace_cookie && key->port == bind->key.port &&
      key->protocol == bind->key.protocol && (is_ipv4 ? bind->covers_ipv4 : bind->covers_ipv6))
    *attachment_id = 0;
  return 0;
}

static __always_inline int register_socket(struct bpf_sock* socket, const __u32* address,
                                           int is_ipv6) {
  const __u16 port = socket->src_port;
  const __u32 protocol = socket->protocol;
  if (protocol != kIpProtocolUdp && protocol != kIpProtocolTcp) return 1;
  const struct SelectorKey key =
      make_selector_key(bpf_get_netns_cookie(socket), protocol, address, port);
  // The hook cannot tell whether the kernel has chosen the port.
  const __u32 own_id = find_binding_service(socket);
  if (own_id && port < kFirstEphemeralPort) correct_selector(key, own_id);
  if (own_id || !may_have_selector(port)) return 1;
  const __u32 reserving_id = find_reservation(&key);
  correct_selector(key, reserving_id);
  if (reserving_id || address[0] | address[1] | address[2] | address[3]) return 1;
  // Another program has taken over the single addresses too.
  const struct sock_common* common = (void*)socket;
  struct WildcardBind bind = {key, !is_ipv6 || !BPF_CORE_READ_BITFIELD_PROBED(common, skc_ipv6only),
                              is_ipv6};
  bpf_for_each_map_elem(&network_selectors, clear_covered_selector, &bind, 0);
  return 1;
}

SEC("cgroup/post_bind4")
int register_ipv4_socket(struct bpf_sock* socket) {
  __u32 address[4];
  read_ipv4_address(socket, address);
  return register_socket(socket, address, 0);
}

SEC("cgroup/post_bind6")
int register_ipv6_socket(struct bpf_sock* socket) {
  __u32 address[4];
  read_ipv6_address(socket, address);
  return register_socket(socket, address, 1);
}

// Not attached. User space has no compare-and-swap for a map.
SEC("syscall")
int settle_selector(const struct SelectorUpdate* update) {
  const struct SelectorKey key = update->key;
  add_port_owner(key.port, update->attachment_id);
  __u32* attachment_id = bpf_map_lookup_elem(&network_selectors, &key);
  if (attachment_id)
    __sync_val_compare_and_swap(attachment_id, kPendingSelector, update->attachment_id);
  return 0;
}
