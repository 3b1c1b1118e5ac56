// The memory that the kernel programs share with the guard of one service. Both C and C++.
// It is an array of CaptureBlock. The first holds the ServiceControl, and the others the rings.
// The guard can write all of it, so nothing in it may affect another service.
// Times are nanoseconds of CLOCK_BOOTTIME.
#pragma once

#include "network_hooks/linux/bypass_table.h"

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum {
  // Increment it after a release with any change of a map or of relay_protocol.h. See pin_layout.h.
  kLayoutVersion = 2,
  kBlockDataBytes = 128 << 10,
  kBlockRecordCount = 512,
  kMaxRecordBytes = 8 << 10,     // A longer payload has several records.
  kSessionHeadBytes = 16 << 10,  // A connection's input below this offset goes to kHeadRing.
  kReplyPrefixBytes = 4 << 10,   // Of each reply.
  kSavedHeadBytes = 1 << 10,     // See kSavedHeadRecord.
  kNetworkListCapacity = 64,
  kPortListCapacity = 8,
  kQueueCopyBytes = 65531,  // NFQUEUE truncates a longer packet.
  kPacketTailBytes = 44,    // The longest IPv6 packet has that many more.
  kPacketTailCount = 1024,
  kReceiverCookieCount = 256,
  kRingEpochCount = 8,  // See ServiceControl::ring_epoch.
};

// After a fault, records go to kSpareRing until the guard has copied the others. For a fault that
// is no crash they do so at most this long.
#define TOCSIN_MAX_FREEZE_NS 2000000000ULL
// After a crash, new connections wait at most this long for a listener.
#define TOCSIN_MAX_RESTART_NS 30000000000ULL

enum RingIndex { kMainRing, kHeadRing, kSpareRing, kRingCount };

enum RecordKind {
  kInputRecord,  // TCP. `sequence` is that of the first byte.
  kReplyRecord,  // TCP. `sequence` is the acknowledgement number.
  kOpenRecord,   // A SYN has reached a listener, while input is screened.
  kCloseRecord,  // Either side has sent a FIN or a reset, which TCP may discard.
  // A copy of the connection's first messages, each after a SavedMessage. The socket keeps them,
  // and they are appended again with new input once kHeadRing is about to lose them.
  kSavedHeadRecord,
  kDatagramRecord,  // `sequence` is the offset in the datagram, `initial_sequence` its length.
  kDatagramReplyRecord,
};

enum RecordFlag {
  kSampledRecord = 1,  // The session is drawn for shadow replay.
  // The segment came with the handshake, before the socket existed. initial_sequence is a guess.
  kUnanchoredRecord = 2,
  kRepeatedRecord = 4,    // The service has read input whose first record was about to be lost.
  kLongStreamRecord = 8,  // The connection has received 2 GiB, so its offsets may have wrapped.
};

struct CaptureRecord {
  __u32 commit_number;  // The record's number + 1. Written last.
  __u32 data_position;
  __u64 time_ns;
  struct FlowKey flow;
  __u32 sequence;
  __u32 initial_sequence;  // Of the first byte of the connection's input.
  __u16 length;
  __u8 kind;
  __u8 flags;
};

struct SavedMessage {
  __u32 sequence;
  __u16 length;  // The next SavedMessage follows at a multiple of 8 bytes.
  __u16 kind;    // kInputRecord or kReplyRecord.
};

// Writers overwrite the oldest records and never wait. Record number N and data position P of a
// ring are in its blocks N / kBlockRecordCount and P / kBlockDataBytes, modulo their count.
struct CaptureBlock {
  struct CaptureRecord records[kBlockRecordCount];
  __u8 data[kBlockDataBytes + kMaxRecordBytes];  // The excess keeps each record contiguous.
};

// main_block_count is a power of two.
static inline __u32 count_ring_blocks(__u32 ring_index, __u32 main_block_count) {
  const __u32 shift = ring_index == kMainRing ? 0 : ring_index + 1;
  return ((main_block_count - 1) >> shift) + 1;
}

// With kRingCount, the number of all blocks.
static inline __u32 get_first_block_index(__u32 ring_index, __u32 main_block_count) {
  return 1 + (ring_index > kMainRing ? main_block_count : 0) +
         (ring_index > kHeadRing ? count_ring_blocks(kHeadRing, main_block_count) : 0) +
         (ring_index > kSpareRing ? count_ring_blocks(kSpareRing, main_block_count) : 0);
}

struct MaskedNetwork {
  __u32 address[4];
  __u32 mask[4];
};

struct NetworkList {
  __u64 count;
  struct MaskedNetwork networks[kNetworkListCapacity];
};

struct ServicePort {
  __u16 port;  // 0 in an unused entry.
  __u8 protocol;
  __u8 can_screen;
};

// The bytes of a queued packet from kQueueCopyBytes on.
struct PacketTail {
  __u32 commit_number;  // As in CaptureRecord.
  __u32 end_sequence;
  __u16 length;
  __u16 client_port;
  __u8 bytes[kPacketTailBytes];
};

// Written by the guard. With all zeros, the gate is closed.
struct ServicePolicy {
  __u64 enforce_time_ns;         // Until then the service is only observed.
  __u64 open_deadline_ns;        // Of the lease or of an override.
  __u64 checked_start_ns;        // After a later entry of service_starts, input waits.
  __u64 resume_time_ns;          // Faults up to then freeze nothing.
  __u64 recovery_time_ns;        // Crashes up to then hold no connection.
  __u64 connection_deadline_ns;  // Until then SYNs are queued, unless they may bypass the guard.
  __u64 sample_threshold;        // The share of sampled sessions, times 2^32.
  __u32 is_started;              // Otherwise exempt clients wait too.
  __u32 has_filters;
  __u32 screens_without_lease;
  __u32 awaits_sample;  // The kernel clears it when it notifies the guard of sampled input.
  struct ServicePort ports[kPortListCapacity];
  struct NetworkList allowed_networks;  // Empty allows all.
  struct NetworkList exempt_networks;
};

// Written by the kernel. All that a passing packet changes is in the first cache line.
struct ServiceCounters {
  // For each ring, the next data position in the upper half and the next record number below.
  __u64 cursors[kRingCount];
  __u64 connection_count;
  __u64 input_packet_count;
  __u64 input_bytes;
  __u64 output_bytes;
  __u64 bypassed_packet_count;
  __u64 would_hold_count;
  __u64 denied_count;
  __u64 backstop_drop_count;
  __u64 lost_input_count;
  __u64 uncaptured_packet_count;
  __u64 packet_tail_count;
  __u64 freeze_time_ns;          // Of the latest fault that has sent a record to kSpareRing.
  __u64 frozen_crash_time_ns;    // Of the latest crash that has begun such a freeze.
  __u64 notified_event_time_ns;  // See ServiceControl::event_time_ns.
  __u64 crash_time_ns;           // Of the latest crash that has held a connection.
  __u64 server_failure_time_ns;  // At that time, of the server itself, or 0.
  __u64 start_time_ns;           // Of the latest start that has held input.
};

// Written by the loader. See NetworkAttachment.
struct AcceptLimits {
  __u32 max_connection_count;
  __u32 max_connections_per_minute;
};

enum { kQueuesForGuard = 1, kQueuesForDetachment };

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): it separates cache lines.
struct ServiceControl {
  struct ServicePolicy policy;
  __u32 handled_request_number;  // The loader writes it. See RelayRequest.
  // The loader sets it while it queues the held packets again. Through an open gate they would all
  // pass at once, and overflow their socket. With kQueuesForDetachment, a verdict passes any gate.
  __u32 queues_all_input;
  struct AcceptLimits accept_limits;
  // The kernel increments it whenever a ring has advanced by one of kRingEpochCount equal parts of
  // its records or its data. Unlike the cursors it is in a cache line that rarely changes.
  __u32 ring_epoch;
  // The observer writes it; see UnusualEvents. If it is after resume_time_ns, the next epoch
  // notifies the guard.
  __u64 event_time_ns;
  struct ServiceCounters counters __attribute__((aligned(128)));
  struct BypassTable bypass __attribute__((aligned(128)));
  // While the guard releases held datagrams, this many new ones are queued behind them, until that
  // time. The kernel counts it down.
  __s64 ordered_datagram_count;
  __u64 order_deadline_ns;
  __u64 connection_order_deadline_ns;  // Until then new SYNs are queued behind the held ones.
  // The loader writes the number of an InjectAcceptedDatagram before it sends the datagram, and the
  // socket hook copies it. The loader may end before it writes handled_request_number.
  __u32 started_injection_number;
  __u32 delivered_injection_number;
  // Of the service's sockets that have received a datagram from the guard, modulo the count.
  __u64 receiver_cookies[kReceiverCookieCount];
  struct PacketTail packet_tails[kPacketTailCount];
};

enum ConnectionKind { kNoConnection, kHandshakeConnection, kFullConnection };

// A TCP socket's position in its input.
struct ConnectionState {
  __u32 kind;
  __u32 initial_sequence;
  __u32 receive_next;
  // While it has received nothing: the number of its first record in kHeadRing, or an earlier one.
  __u32 head_record_number;
  // The remaining members are set for kFullConnection.
  __u32 send_unacknowledged;
  __u32 acknowledged_bytes;      // Of its output, at most 2^31 - 1.
  __u32 recent_timestamp;        // The client's, or 0.
  __u32 read_next;               // The service has read the input before it.
  __u32 has_inline_urgent_data;  // SO_OOBINLINE
};
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
