// Reads what a renewed header and an urgent byte need of a connection.
#pragma once

#include "network_hooks/linux/service_lookup.bpf.h"

enum { kMaxSequenceDistance = 0x7fffffff, kUrgentInlineBit = 2 /* SOCK_URGINLINE */ };

static __always_inline void describe_acknowledgements(struct bpf_sock* socket,
                                                      const struct bpf_tcp_sock* connection,
                                                      struct ConnectionState* state) {
  state->send_unacknowledged = connection->snd_una;
  const __u64 byte_count = connection->bytes_acked;
  state->acknowledged_bytes = byte_count < kMaxSequenceDistance ? byte_count : kMaxSequenceDistance;
  const struct tcp_sock* kernel_socket = bpf_skc_to_tcp_sock(socket);
  if (!kernel_socket) return;
  state->recent_timestamp = kernel_socket->rx_opt.ts_recent;
  state->read_next = kernel_socket->copied_seq;
  state->has_inline_urgent_data =
      ((const struct sock_common*)kernel_socket)->skc_flags >> kUrgentInlineBit & 1;
}
