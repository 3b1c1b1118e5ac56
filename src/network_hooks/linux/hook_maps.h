// The map entries that only the kernel programs and the loader access. Both C and C++.
#pragma once

#include "network_hooks/linux/service_memory.h"

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum { kServiceIdBitCount = 12, kEthernetHeaderBytes = 14 };

// Indexed by service ID.
struct AttachmentRecord {
  // The service ID, below random bits that invalidate the references to an earlier service. 0 while
  // no service is attached.
  __u32 attachment_id;
  __u32 main_block_count;
  // Secret packet marks: the guard has accepted the packet; the service has sent it to itself.
  __u32 verdict_mark;
  __u32 own_mark;
};

// The firewall sees a packet before its socket is known, so it finds the service by this key. The
// value is an attachment_id, or 0 for an exception to a wildcard. Selectors are only hints: the
// socket decides which service a packet belongs to, and a wrong selector is then corrected.
struct SelectorKey {
  __u64 namespace_cookie;
  __u32 address[4];  // All zeros for a wildcard of either family.
  __u32 port;
  __u32 protocol;
};

// Stored in each socket of a service. An accepted socket starts with its listener's.
struct SocketState {
  __u32 attachment_id;
  __u8 is_server;    // TCP: a listener or an accepted socket. UDP: bound to a port of its choice.
  __u8 is_anchored;  // The members below are set.
  __u8 record_flags;
  __u8 is_close_recorded;
  __u32 initial_sequence;
  __u32 reply_acknowledgement;  // New input starts a new reply.
  __u32 reply_sequence;         // Of the reply's first byte.
  __u32 send_next;
  __u64 saved_head_cursor;  // That of kHeadRing when the first messages were last appended to it.
};

// The packet that the program query_connection reads and updates.
struct ConnectionQuery {
  __u32 attachment_id;
  struct FlowKey flow;
  struct ConnectionState state;
  __u32 bound_interface_index;  // Of recent sockets with the flow's service address, or 0.
};
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
