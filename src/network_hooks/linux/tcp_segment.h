#pragma once

#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cstdint>

extern "C" {
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <libnetfilter_queue/libnetfilter_queue_ipv4.h>
#include <libnetfilter_queue/libnetfilter_queue_tcp.h>
}

#include "network_hooks/linux/flow_key.h"
#include "network_hooks/linux/service_memory.h"

namespace tocsin {

// Reads and changes a whole IP packet for which parse_input_packet has returned a TCP segment.
// Each change updates the checksums.
class TcpSegment {
 public:
  explicit TcpSegment(Bytes& packet) : packet_(packet) {
    const ByteView view = packet;
    PacketHeader header{};
    header_offset_ = parse_ip_header(read_view_bytes, &view, 1, &header);
  }

  [[nodiscard]] bool has_valid_checksum() {
    const std::uint16_t checksum = get_header().th_sum;
    update_checksum();
    // One's complement has two zeros.
    return std::exchange(get_header().th_sum, checksum) % 0xffff == checksum % 0xffff;
  }

  // NFQUEUE takes no longer replacement, and a change would invalidate a signature.
  [[nodiscard]] bool is_replaceable() const {
    return packet_.size() <= kQueueCopyBytes && !find_option(kMd5Option) &&
           !find_option(kAuthenticationOption);
  }

  [[nodiscard]] std::optional<std::uint32_t> get_timestamp() const {
    const std::optional<std::size_t> offset = find_timestamp();
    if (!offset) return std::nullopt;
    std::uint32_t value = 0;
    std::memcpy(&value, &packet_[*offset], sizeof(value));
    return ntohl(value);
  }

  // Does nothing if the segment has no timestamp.
  void set_timestamp(std::uint32_t timestamp) {
    const std::optional<std::size_t> offset = find_timestamp();
    if (!offset) return;
    const std::uint32_t value = htonl(timestamp);
    std::memcpy(&packet_[*offset], &value, sizeof(value));
    update_checksum();
  }

  // TCP discards a segment whose acknowledgement (RFC 5961) or timestamp (RFC 7323) has become old
  // while it waited. This advances both to the socket's. An acknowledgement from before the start
  // of the connection stays, because it may be a blind guess.
  void refresh_header(const ConnectionState& socket) {
    if (socket.kind != kFullConnection || (get_header().th_flags & (TH_SYN | TH_ACK)) != TH_ACK)
      return;
    const std::uint32_t lag_bytes = socket.send_unacknowledged - ntohl(get_header().th_ack);
    if (lag_bytes <= socket.acknowledged_bytes)
      get_header().th_ack = htonl(socket.send_unacknowledged);
    const std::optional<std::uint32_t> timestamp = get_timestamp();
    if (timestamp && socket.recent_timestamp != 0 &&
        static_cast<std::int32_t>(socket.recent_timestamp - *timestamp) > 0)
      return set_timestamp(socket.recent_timestamp);
    update_checksum();
  }

  // The sequence number of the urgent byte, as Linux reads it by default (RFC 6093).
  [[nodiscard]] std::optional<std::uint32_t> get_urgent_sequence() const {
    if ((get_header().th_flags & TH_URG) == 0) return std::nullopt;
    return ntohl(get_header().th_seq) + std::max<std::uint32_t>(ntohs(get_header().th_urp), 1) - 1;
  }

  void clear_urgent_pointer() {
    get_header().th_flags &= ~TH_URG;
    get_header().th_urp = 0;
    update_checksum();
  }

  void append_payload(ByteView payload, std::uint8_t flags) {
    packet_ += payload;
    get_header().th_flags = flags;
    update_checksum();
  }

  // Cuts the packet within its payload, and removes its FIN.
  void truncate(std::size_t packet_bytes) {
    packet_.resize(packet_bytes);
    get_header().th_flags &= ~TH_FIN;
    update_checksum();
  }

 private:
  static constexpr std::uint8_t kMd5Option = 19;
  static constexpr std::uint8_t kAuthenticationOption = 29;

  [[nodiscard]] tcphdr& get_header() const {
    return *reinterpret_cast<tcphdr*>(&packet_[header_offset_]);
  }

  // Returns the offset of an option that lies within the header.
  [[nodiscard]] std::optional<std::size_t> find_option(std::uint8_t kind) const {
    const std::size_t end = header_offset_ + std::size_t{get_header().th_off} * 4;
    for (std::size_t offset = header_offset_ + sizeof(tcphdr);
         offset + 2 <= end && packet_[offset] != TCPOPT_EOL;) {
      const bool is_padding = packet_[offset] == TCPOPT_NOP;
      const std::size_t length = is_padding ? 1 : static_cast<std::uint8_t>(packet_[offset + 1]);
      if (!is_padding && (length < 2 || offset + length > end)) break;
      if (static_cast<std::uint8_t>(packet_[offset]) == kind) return offset;
      offset += length;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<std::size_t> find_timestamp() const {
    const std::optional<std::size_t> offset = find_option(TCPOPT_TIMESTAMP);
    if (!offset || packet_[*offset + 1] != TCPOLEN_TIMESTAMP) return std::nullopt;
    return *offset + 2;
  }

  // The library reads as many bytes as the IP header says, so that length is set first.
  void update_checksum() {
    if (auto* ipv4 = reinterpret_cast<iphdr*>(packet_.data()); ipv4->version == IPVERSION) {
      ipv4->tot_len = htons(packet_.size());
      nfq_ip_set_checksum(ipv4);
      return nfq_tcp_compute_checksum_ipv4(&get_header(), ipv4);
    }
    auto* ipv6 = reinterpret_cast<ip6_hdr*>(packet_.data());
    ipv6->ip6_plen = htons(packet_.size() - sizeof(*ipv6));
    nfq_tcp_compute_checksum_ipv6(&get_header(), ipv6);
  }

  Bytes& packet_;
  std::size_t header_offset_ = 0;
};

}  // namespace tocsin
