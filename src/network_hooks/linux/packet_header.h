// The packet parser of the kernel programs and of the guard. Both C and C++.
#pragma once

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum { kIpProtocolTcp = 6, kIpProtocolUdp = 17, kMaxExtensionHeaderCount = 8 };
enum { kTcpFin = 0x01, kTcpSyn = 0x02, kTcpReset = 0x04, kTcpAck = 0x10, kTcpUrgent = 0x20 };

// IPv4 addresses are IPv4-mapped. Ports have the host's byte order.
struct FlowKey {
  __u32 client_address[4];
  __u32 service_address[4];
  __u16 client_port;
  __u16 service_port;
};

struct PacketHeader {
  struct FlowKey flow;
  __u32 payload_offset;
  __u32 payload_length;
  __u32 sequence;
  __u32 acknowledgement;
  __u8 protocol;
  __u8 tcp_flags;
};

// Returns 0 after copying `length` bytes at `offset` of the packet.
// NOLINTNEXTLINE(modernize-use-using)
typedef long (*PacketReader)(const void* source, __u32 offset, void* destination, __u32 length);

// Hop-by-hop options, routing, fragment and destination options.
static inline int is_extension_header(__u32 protocol) {
  return protocol == 0 || protocol == 43 || protocol == 44 || protocol == 60;
}

union HeaderBuffer {
  __u8 bytes[40];
  __u16 halves[20];
  __u32 words[10];
};

// Sets the addresses and the protocol. Returns the offset of the transport header, or 0.
static inline __attribute__((always_inline)) __u32 parse_ip_header(PacketReader read_bytes,
                                                                   const void* source, int is_input,
                                                                   struct PacketHeader* packet) {
  union HeaderBuffer header;
  __u32* sender = is_input ? packet->flow.client_address : packet->flow.service_address;
  __u32* receiver = is_input ? packet->flow.service_address : packet->flow.client_address;
  if (read_bytes(source, 0, &header, 20)) return 0;
  if (header.bytes[0] >> 4 == 4) {
    packet->protocol = header.bytes[9];
    sender[2] = receiver[2] = __builtin_bswap32(0xffff);
    sender[3] = header.words[3];
    receiver[3] = header.words[4];
    return (header.bytes[0] & 15) * 4;
  }
  if (read_bytes(source, 0, &header, 40)) return 0;
  __u32 protocol = header.bytes[6];
  __u32 offset = 40;
  __builtin_memcpy(sender, &header.words[2], 16);
  __builtin_memcpy(receiver, &header.words[6], 16);
  for (int index = 0; index < kMaxExtensionHeaderCount && is_extension_header(protocol); ++index) {
    if (read_bytes(source, offset, &header, 4)) return 0;
    // A fragment has an offset, or the flag "more fragments".
    if (protocol == 44 && (__builtin_bswap16(header.halves[1]) & 0xfff9)) return 0;
    offset += protocol == 44 ? 8 : 8 + header.bytes[1] * 8;
    protocol = header.bytes[0];
  }
  packet->protocol = protocol;
  return offset;
}

// Parses an IP packet of total_length bytes, from the client if is_input. Returns 0 unless it is a
// whole TCP segment or UDP datagram. Otherwise the payload lies within total_length.
static inline __attribute__((always_inline)) int parse_packet_header(PacketReader read_bytes,
                                                                     const void* source,
                                                                     __u32 total_length,
                                                                     int is_input,
                                                                     struct PacketHeader* packet) {
  union HeaderBuffer header;
  __builtin_memset(packet, 0, sizeof *packet);
  __u32 offset = parse_ip_header(read_bytes, source, is_input, packet);
  if (offset == 0) return 0;
  if (packet->protocol == kIpProtocolTcp) {
    if (read_bytes(source, offset, &header, 20) || header.bytes[12] >> 4 < 5) return 0;
    packet->sequence = __builtin_bswap32(header.words[1]);
    packet->acknowledgement = __builtin_bswap32(header.words[2]);
    packet->tcp_flags = header.bytes[13];
    offset += (header.bytes[12] >> 4) * 4;
  } else if (packet->protocol == kIpProtocolUdp && !read_bytes(source, offset, &header, 8)) {
    // The socket does not receive what follows the length in the UDP header.
    const __u32 datagram_length = __builtin_bswap16(header.halves[2]);
    if (datagram_length >= 8 && offset + datagram_length < total_length)
      total_length = offset + datagram_length;
    offset += 8;
  } else {
    return 0;
  }
  if (offset > total_length) return 0;
  packet->flow.client_port = __builtin_bswap16(header.halves[is_input ? 0 : 1]);
  packet->flow.service_port = __builtin_bswap16(header.halves[is_input ? 1 : 0]);
  packet->payload_offset = offset;
  packet->payload_length = total_length - offset;
  return 1;
}
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
