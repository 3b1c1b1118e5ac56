// Lets a launched service bind the ports below 1024 that the loader has permitted.
#pragma once

#include "network_hooks/linux/selector_updates.bpf.h"

// In its user namespace, a launched service has no capability over the host's network.
static __always_inline int permit_bind(struct bpf_sock_addr* request) {
  enum { kPermit = 1, kPermitWithoutCapability = 3, kFirstUnprivilegedPort = 1024 };
  const __u16 port = __builtin_bswap16(request->user_port);
  register_chosen_port(port);
  if (port == 0 || port >= kFirstUnprivilegedPort) return kPermit;
  const __u64 cgroup_id = bpf_get_current_cgroup_id();
  const __u32* service_id = bpf_map_lookup_elem(&service_cgroups, &cgroup_id);
  if (!service_id) return kPermit;
  const struct AttachmentRecord* record = bpf_map_lookup_elem(&network_attachments, service_id);
  if (!record) return kPermit;
  for (int index = 0; index < kMaxPrivilegedPortCount; ++index) {
    if (record->privileged_ports[index] == port) return kPermitWithoutCapability;
  }
  return kPermit;
}

SEC("cgroup/bind4")
int permit_ipv4_bind(struct bpf_sock_addr* request) { return permit_bind(request); }

SEC("cgroup/bind6")
int permit_ipv6_bind(struct bpf_sock_addr* request) { return permit_bind(request); }
