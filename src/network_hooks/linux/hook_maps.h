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
  // Secret tags: the guard has accepted the packet; the service has sent it to itself. They are in
  // a packet's priority, because firewall rules match and overwrite its mark. Before Linux 5.18 a
  // queue's verdict can set only the mark.
  __u32 verdict_mark;
  __u32 own_mark;
  __u16 privileged_ports[kMaxPrivilegedPortCount];  // See NetworkAttachment. Unused ones are 0.
  // Until the loader has made the queues and registered the sockets, input is only captured.
  __u32 is_complete;
};

struct SelectorKey {
  __u64 namespace_cookie;
  __u32 address[4];  // IPv4 is IPv4-mapped, and so is its wildcard.
  __u32 port;
  __u32 protocol;
};

// The owner_id of all programs that are not attached. It is no attachment_id.
enum { kForeignOwner = 1 << kServiceIdBitCount, kSelectorEntryCount = 8 };

struct SelectorEntry {
  __u32 owner_id;      // An attachment_id or kForeignOwner. 0 in the entries at the end.
  __s32 socket_count;  // A service keeps its entry without a socket, as during a restart.
  __u32 cgroup_id;     // The lower half of that of the latest socket's cgroup.
  __u32 is_scanned;    // The loader has found a socket there, as at a start. So it is no client's.
};

// Those who have bound an address. See packet_owner.bpf.h for when that decides.
struct Selector {
  struct SelectorEntry entries[kSelectorEntryCount];
};

// For each port, the ID of the only service that has had a selector with it, or 0, or kSharedPort.
// So most packets need no hash look-up.
struct PortOwners {
  __u16 service_ids[1 << 16];
};
enum { kSharedPort = 0xffff };

enum SelectorUpdateKind {
  kExistingSockets,  // The owner has at least socket_count.
  kBoundSocket,
  kClosedSocket,
  kClosedClientSocket,  // No input will wait for its successor.
};

struct SelectorUpdate {
  struct SelectorKey key;
  __u32 kind;
  __u32 owner_id;
  __s32 socket_count;
  __u32 cgroup_id;      // 0 keeps the entry's.
  __u32 is_dual_stack;  // The key is the IPv6 wildcard, and the IPv4 wildcard is updated too.
  __u32 is_scanned;
};

// Stored in each socket of a service. An accepted socket starts with its listener's.
struct SocketState {
  __u32 attachment_id;
  __u8 is_server;     // TCP: a listener or an accepted socket. UDP: bound to a port of its choice.
  __u8 is_undecided;  // is_server is evaluated again once the port has a selector.
  __u8 is_anchored;   // The members below are set.
  __u8 record_flags;
  __u8 is_close_recorded;
  __u8 has_lost_input;
  // UDP: the bind hook has seen the socket, and it has received no input. Resolvers choose random
  // ports for their queries, so for a short time what such a socket receives from a peer that it
  // has sent to is a reply, unless the guard lists the port or the loader has found it.
  __u8 may_be_client : 1;
  __u8 has_sent_query : 1;
  __u8 has_several_addresses;  // Within one family of input_addresses.
  __u32 initial_sequence;
  __u64 saved_head_cursor;  // That of kHeadRing when the first messages were last appended to it.
  // TCP: no unread input has arrived before that value of ServiceControl::ring_epoch, and none from
  // later_sequence on before later_epoch.
  __u32 unread_epoch;
  __u32 later_epoch;
  __u32 later_sequence;
  __u32 input_addresses[2][4];  // UDP: the destination of the latest input over IPv6 and IPv4.
  // Each reply writes the rest, often on another CPU than the one that receives input, so it is in
  // another cache line.
  __u32 reply_acknowledgement;  // New input starts a new reply.
  __u32 reply_sequence;         // Of the reply's first byte.
  __u32 send_next;
  __u64 first_query_time_ns;
};

// The packet that the program query_connection reads and updates.
struct ConnectionQuery {
  __u32 attachment_id;
  struct FlowKey flow;
  struct ConnectionState state;
  __u32 bound_interface_index;  // Of recent sockets with the flow's service address, or 0.
};
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
