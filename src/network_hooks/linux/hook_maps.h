// The map entries that only the kernel programs and the loader access. Both C and C++.
#pragma once

#include "network_hooks/linux/service_memory.h"

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum { kServiceIdBitCount = 12, kEthernetHeaderBytes = 14, kMaxPrivilegedPortCount = 8 };

// Indexed by service ID.
struct AttachmentRecord {
  // The service ID, below random bits that invalidate the references to an earlier service. 0 while
  // no service is attached.
  __u32 attachment_id;
  __u32 main_block_count;
  // Secret packet marks: the guard has accepted the packet; the service has sent it to itself.
  __u32 verdict_mark;
  __u32 own_mark;
  __u16 privileged_ports[kMaxPrivilegedPortCount];  // See NetworkAttachment. Unused ones are 0.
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

// For each port, the ID of the only service that has had a selector with it, or 0, or kSharedPort.
// So most packets need no hash look-up.
struct PortOwners {
  __u16 service_ids[1 << 16];
};
enum { kSharedPort = 0xffff };

// The value of a selector until the loader has made sure that the socket still exists. It is no
// attachment_id, and a bind replaces it.
enum { kPendingSelector = 1 << kServiceIdBitCount };

// The argument of the program settle_selector.
struct SelectorUpdate {
  struct SelectorKey key;
  __u32 attachment_id;
};

// Stored in each socket of a service. An accepted socket starts with its listener's.
struct SocketState {
  __u32 attachment_id;
  __u8 is_server;     // TCP: a listener or an accepted socket. UDP: bound to a port of its choice.
  __u8 is_undecided;  // An older connection, for whose address the loader may yet add a selector.
  __u8 is_anchored;   // The members below are set.
  __u8 record_flags;
  __u8 is_close_recorded;
  __u8 has_lost_input;
  __u32 initial_sequence;
  __u64 saved_head_cursor;  // That of kHeadRing when the first messages were last appended to it.
  // Each reply writes the rest, often on another CPU than the one that receives input.
  __u8 cache_line_padding[32];
  __u32 reply_acknowledgement;  // New input starts a new reply.
  __u32 reply_sequence;         // Of the reply's first byte.
  __u32 send_next;
};

// The packet that the program query_connection reads and updates.
struct ConnectionQuery {
  __u32 attachment_id;
  struct FlowKey flow;
  struct ConnectionState state;
  __u32 bound_interface_index;  // Of recent sockets with the flow's service address, or 0.
};
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
