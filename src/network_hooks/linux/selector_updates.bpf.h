// The programs that update selectors when a socket is bound or closed, or the loader has found one.
#pragma once

#include "network_hooks/linux/socket_owner.bpf.h"

static __always_inline void update_socket_selectors(struct bpf_sock* socket, __u32 protocol,
                                                    __u32 kind) {
  struct SelectorUpdate update = {.kind = kind};
  describe_socket((struct sock*)socket, protocol, &update);
  struct SocketState* state = bpf_sk_storage_get(&network_sockets, socket, 0, 0);
  if (state && is_attached(state->attachment_id)) {
    update.owner_id = state->attachment_id;
    if (kind == kClosedSocket && state->has_sent_query) update.kind = kClosedClientSocket;
  }
  if (!update.owner_id) update.owner_id = find_creating_service((struct sock*)socket);
  if (!update.owner_id) update.owner_id = find_reservation(&update.key);
  if (!update.owner_id) {
    update.owner_id = kForeignOwner;
    if (kind == kClosedSocket) update.kind = kClosedClientSocket;
  } else if (kind == kBoundSocket && protocol == kIpProtocolUdp) {
    struct SocketState initial = {update.owner_id, .is_undecided = 1, .may_be_client = 1};
    bpf_sk_storage_get(&network_sockets, socket, &initial, BPF_SK_STORAGE_GET_F_CREATE);
  }
  update_selectors(&update);
}

// Only the hook before the bind can tell whether the kernel chooses the port.
static __always_inline void register_chosen_port(__u16 port) {
  if (port) add_port_owner(port, get_attachment_id(find_current_service()));
}

static __always_inline int register_socket(struct bpf_sock* socket) {
  const __u32 protocol = socket->protocol;
  if ((protocol == kIpProtocolUdp || protocol == kIpProtocolTcp) &&
      may_have_selector(socket->src_port))
    update_socket_selectors(socket, protocol, kBoundSocket);
  return 1;
}

SEC("cgroup/post_bind4")
int register_ipv4_socket(struct bpf_sock* socket) { return register_socket(socket); }

SEC("cgroup/post_bind6")
int register_ipv6_socket(struct bpf_sock* socket) { return register_socket(socket); }

SEC("cgroup/sock_release")
int unregister_socket(struct bpf_sock* socket) {
  // The bind hook sees the subflow of a Multipath TCP socket.
  const __u32 protocol =
      socket->protocol == kIpProtocolMultipathTcp ? kIpProtocolTcp : socket->protocol;
  const struct sock_common* common = (void*)socket;
  if ((protocol != kIpProtocolUdp && protocol != kIpProtocolTcp) ||
      !may_have_selector(BPF_CORE_READ(common, skc_num)))
    return 1;
  if (protocol == kIpProtocolUdp || socket->state == BPF_TCP_LISTEN ||
      (get_socket_locks((struct sock*)socket) & kBindPortLock))
    update_socket_selectors(socket, protocol, kClosedSocket);
  return 1;
}

// Not attached. User space has no compare-and-swap for a map.
SEC("syscall")
int apply_selector_update(const struct SelectorUpdate* argument) {
  struct SelectorUpdate update = *argument;
  update_selectors(&update);
  return 0;
}
