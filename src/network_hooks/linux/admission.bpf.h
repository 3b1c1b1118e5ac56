#pragma once

// Decides whether a service's input passes, waits or is dropped.
#include "network_hooks/linux/capture.bpf.h"
#include "network_hooks/linux/service_lookup.bpf.h"
#include "network_hooks/linux/waiting_input.bpf.h"
#include "process_hooks/linux/service_starts.bpf.h"

enum Admission { kServe, kBypass, kScreen, kHold };

GLOBAL_FUNCTION int contains_client(const struct NetworkList* list, const struct FlowKey* flow) {
  if (!list || !flow) return 0;
  const __u32* address = flow->client_address;
  for (__u32 index = 0; index < kNetworkListCapacity && index < list->count; ++index) {
    const struct MaskedNetwork* network = &list->networks[index];
    __u32 difference = 0;
    for (int word = 0; word < 4; ++word)
      difference |= (address[word] & network->mask[word]) ^ network->address[word];
    if (!difference) return 1;
  }
  return 0;
}

static __always_inline int is_enforced(const struct Service* service) {
  return service->time_ns >= service->control->policy.enforce_time_ns;
}

// Whether the service may run a build on which the known alerts have not been checked.
static __always_inline int has_unchecked_start(const struct Service* service) {
  const __u64 checked_start_ns = service->control->policy.checked_start_ns;
  if (checked_start_ns > service->time_ns) return 0;  // It has no alerts.
  const __u64* start_time_ns = bpf_map_lookup_elem(&service_starts, &service->id);
  if (!start_time_ns || *start_time_ns <= checked_start_ns) return 0;
  service->control->counters.start_time_ns = *start_time_ns;
  return 1;
}

// Whether every client's input is served at once.
static __always_inline int is_unrestricted(const struct Service* service) {
  const struct ServicePolicy* policy = &service->control->policy;
  return policy->is_started && !policy->has_filters &&
         service->time_ns < policy->open_deadline_ns && !has_unchecked_start(service);
}

// Acknowledgements always pass, so replies keep flowing. A reset is queued so that
// it does not overtake held input.
static __always_inline int has_input(const struct PacketHeader* packet) {
  return packet->protocol == kIpProtocolUdp || packet->payload_length ||
         (packet->tcp_flags & (kTcpFin | kTcpUrgent | kTcpReset));
}

static __always_inline int is_connection_request(const struct PacketHeader* packet) {
  return (packet->tcp_flags & (kTcpSyn | kTcpAck)) == kTcpSyn;
}

GLOBAL_FUNCTION int is_bypassed(const struct BypassTable* table, const struct PacketHeader* packet,
                                __u64 time_ns) {
  return table && packet && may_bypass_guard(table, packet, time_ns);
}

// A closed gate also holds new connections, which the service would otherwise accept, and close as
// idle or at a restart while their input waits.
// Corresponds to Gate::admit_client. Applies only if is_enforced.
static __always_inline enum Admission admit_packet(const struct Service* service,
                                                   const struct __sk_buff* skb,
                                                   const struct PacketHeader* packet) {
  const struct ServicePolicy* policy = &service->control->policy;
  if (is_unrestricted(service) || !(has_input(packet) || is_connection_request(packet)) ||
      is_own_packet(service, skb))
    return kServe;
  if (!policy->is_started) return kHold;
  const int can_screen =
      classify_port(policy, packet->protocol, packet->flow.service_port) == kScreenedPort;
  const int has_no_lease = service->time_ns >= policy->open_deadline_ns;
  const int is_unchecked = has_input(packet) && has_unchecked_start(service);
  const int is_exempt =
      (has_no_lease || is_unchecked) && contains_client(&policy->exempt_networks, &packet->flow);
  if (is_unchecked && !is_exempt) return kHold;
  const int is_cut_off = has_no_lease && !is_exempt;
  if (is_cut_off && !(policy->screens_without_lease && can_screen)) return kHold;
  if (!(is_cut_off || policy->has_filters) || !can_screen || !has_input(packet)) return kServe;
  if (is_cut_off || !is_bypassed(&service->control->bypass, packet, service->time_ns))
    return kScreen;
  return (packet->tcp_flags & kTcpReset) && find_waiting_input_end(service, packet) ? kScreen
                                                                                    : kBypass;
}

static __always_inline __u64 get_later_time(__u64 first_ns, __u64 second_ns) {
  return first_ns > second_ns ? first_ns : second_ns;
}

// Without a listener TCP would refuse the connection, and a dying listener would reset it.
static __always_inline int must_await_restart(const struct Service* service) {
  const struct ServiceFault* fault = bpf_map_lookup_elem(&service_faults, &service->id);
  const struct ServerRecord* server = bpf_map_lookup_elem(&service_servers, &service->id);
  if (!fault || !server) return 0;
  const __u64 failure_time_ns = get_later_time(server->crash_time_ns, server->failure_time_ns);
  const __u64 crash_time_ns = get_later_time(fault->crash_time_ns, failure_time_ns);
  if (crash_time_ns <= service->control->policy.recovery_time_ns ||
      service->time_ns > crash_time_ns + TOCSIN_MAX_RESTART_NS)
    return 0;
  service->control->counters.server_failure_time_ns = failure_time_ns;
  service->control->counters.crash_time_ns = crash_time_ns;
  return 1;
}

static __always_inline void save_packet_tail(const struct Service* service, struct __sk_buff* skb,
                                             const struct PacketHeader* packet) {
  const __u64 length = (__u64)skb->len - kQueueCopyBytes;
  if (length == 0 || length > kPacketTailBytes) return;
  struct ServiceControl* control = service->control;
  const __u32 number = __sync_fetch_and_add(&control->counters.packet_tail_count, 1);
  struct PacketTail* tail = &control->packet_tails[number % kPacketTailCount];
  if (bpf_skb_load_bytes(skb, kQueueCopyBytes, tail->bytes, bound_length(length, 64))) return;
  tail->end_sequence = packet->sequence + packet->payload_length;
  tail->length = length;
  tail->client_port = packet->flow.client_port;
  asm volatile("" ::: "memory");
  tail->commit_number = number + 1;
}

// Returns whether the packet is a datagram that would overtake held ones.
static __always_inline int reserve_release_order(const struct Service* service,
                                                 const struct __sk_buff* skb,
                                                 const struct PacketHeader* packet) {
  struct ServiceControl* control = service->control;
  if (packet->protocol != kIpProtocolUdp || service->time_ns >= control->order_deadline_ns ||
      control->ordered_datagram_count <= 0 || is_own_packet(service, skb))
    return 0;
  __sync_fetch_and_add(&control->ordered_datagram_count, -1);
  return 1;
}

// For a SYN that the gate may serve.
static __always_inline int must_queue_connection(const struct Service* service,
                                                 const struct __sk_buff* skb,
                                                 const struct PacketHeader* packet) {
  const struct ServiceControl* control = service->control;
  if (is_own_packet(service, skb)) return 0;
  if (is_enforced(service) &&
      (must_await_restart(service) || (service->time_ns < control->policy.connection_deadline_ns &&
                                       !is_bypassed(&control->bypass, packet, service->time_ns))))
    return 1;
  return service->time_ns < control->connection_order_deadline_ns;
}

static __always_inline int must_queue_packet(const struct Service* service,
                                             const struct __sk_buff* skb,
                                             const struct PacketHeader* packet) {
  // The loader has injected it.
  if (packet->protocol == kIpProtocolUdp && has_guard_verdict(service, skb)) return 0;
  if (service->control->queues_all_input) return !is_own_packet(service, skb);
  if (is_connection_request(packet) && must_queue_connection(service, skb, packet)) return 1;
  if (is_enforced(service) && admit_packet(service, skb, packet) >= kScreen) return 1;
  return reserve_release_order(service, skb, packet) || is_early_reset(service, packet);
}

// The service would accept the connection, and close it as idle while its input waits. It applies
// only if there is a listener, because a stopped service must refuse connections.
static __always_inline int must_await_start_check(const struct Service* service,
                                                  const struct __sk_buff* skb,
                                                  const struct PacketHeader* packet) {
  return is_connection_request(packet) && is_enforced(service) && has_unchecked_start(service) &&
         !is_own_packet(service, skb) &&
         !contains_client(&service->control->policy.exempt_networks, &packet->flow);
}

static __always_inline int is_denied(const struct Service* service, const struct __sk_buff* skb,
                                     const struct PacketHeader* packet) {
  const struct NetworkList* allowed_networks = &service->control->policy.allowed_networks;
  return allowed_networks->count && !is_own_packet(service, skb) &&
         !contains_client(allowed_networks, &packet->flow);
}

// Returns whether the packet may reach the socket.
static __noinline int enforce_policy(const struct Service* service, struct __sk_buff* skb,
                                     const struct PacketHeader* packet, int has_passed_firewall) {
  struct ServiceCounters* counters = &service->control->counters;
  const enum Admission admission = admit_packet(service, skb, packet);
  const int has_verdict = has_guard_verdict(service, skb);
  if (has_verdict && packet->protocol == kIpProtocolUdp) {
    const __u64 cookie = bpf_get_socket_cookie(skb);
    service->control->receiver_cookies[bound_index(cookie, kReceiverCookieCount)] = cookie;
    service->control->delivered_injection_number = service->control->started_injection_number;
  }
  if (is_denied(service, skb, packet)) {
    __sync_fetch_and_add(&counters->denied_count, 1);
    return 0;
  }
  if (!is_enforced(service)) {
    if (admission == kHold && !(packet->tcp_flags & (kTcpSyn | kTcpReset)))
      __sync_fetch_and_add(&counters->would_hold_count, 1);
    return 1;
  }
  if (admission == kBypass && !has_verdict && packet->payload_length)
    __sync_fetch_and_add(&counters->bypassed_packet_count, 1);
  // A verdict precedes any closure. TCP sends its segment again, but a datagram would be lost.
  if (has_verdict && (admission == kScreen || packet->protocol == kIpProtocolUdp ||
                      service->control->queues_all_input == kQueuesForDetachment))
    return 1;
  if (admission < kScreen || (packet->tcp_flags & kTcpReset) || has_passed_firewall) return 1;
  record_waiting_input(service, packet);
  __sync_fetch_and_add(&counters->backstop_drop_count, 1);
  return 0;
}
