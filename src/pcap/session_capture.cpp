#include "pcap/session_capture.h"

#include <algorithm>

namespace tocsin {
namespace {

constexpr std::size_t kMaxPacketBytes = 65535;
constexpr std::size_t kIpHeaderBytes = 20;
constexpr std::size_t kUdpHeaderBytes = 8;
constexpr std::size_t kMaxSegmentBytes = 1460;
constexpr std::uint8_t kTcpNumber = 6;
constexpr std::uint8_t kUdpNumber = 17;
constexpr std::uint8_t kFin = 0x01;
constexpr std::uint8_t kSyn = 0x02;
constexpr std::uint8_t kPush = 0x08;
constexpr std::uint8_t kAck = 0x10;

struct Host {
  std::uint32_t address = 0;
  std::uint16_t port = 0;
  std::uint32_t next_sequence = 0;
};

template <typename... Fields>
Bytes encode_fields(Fields... fields) {
  Bytes output;
  (append_big_endian(output, fields), ...);
  return output;
}

// Stores the Internet checksum (RFC 1071) of pseudo_header + data at `offset` in `data`.
void store_checksum(Bytes& data, std::size_t offset, const Bytes& pseudo_header = {}) {
  const Bytes padded_input = pseudo_header + data + '\0';
  std::uint32_t sum = 0;
  for (std::size_t index = 0; index + 1 < padded_input.size(); index += 2) {
    sum += load_big_endian<std::uint16_t>(ByteView(padded_input).substr(index));
  }
  // Never zero, which in UDP means "no checksum".
  data.replace(offset, 2, encode_fields(static_cast<std::uint16_t>(0xffff - sum % 0xffff)));
}

class CaptureWriter {
 public:
  explicit CaptureWriter(std::int64_t unix_time_ns)
      : time_us_(std::max<std::int64_t>(unix_time_ns, 0) / 1000) {
    constexpr std::uint32_t kMagic = 0xa1b2c3d4;
    constexpr std::uint32_t kVersion = 0x0002'0004;
    constexpr std::uint32_t kRawIpLinkType = 101;
    output_ = encode_fields(kMagic, kVersion, std::uint64_t{0}, std::uint32_t{kMaxPacketBytes},
                            kRawIpLinkType);
  }

  void add_segment(Host& source, const Host& destination, std::uint8_t flags,
                   ByteView payload = {}) {
    constexpr std::uint8_t kDataOffset = 5 << 4;
    constexpr std::uint16_t kWindowBytes = 65535;
    constexpr std::size_t kChecksumOffset = 16;
    const Bytes header = encode_fields(source.port, destination.port, source.next_sequence,
                                       destination.next_sequence, kDataOffset, flags, kWindowBytes,
                                       std::uint32_t{0});
    source.next_sequence += payload.size() + ((flags & (kSyn | kFin)) != 0 ? 1 : 0);
    add_packet(source, destination, kTcpNumber, header + Bytes(payload), kChecksumOffset);
  }

  void add_datagram(const Host& source, const Host& destination, ByteView payload) {
    constexpr std::size_t kChecksumOffset = 6;
    const auto length = static_cast<std::uint16_t>(kUdpHeaderBytes + payload.size());
    const Bytes header = encode_fields(source.port, destination.port, length, std::uint16_t{0});
    add_packet(source, destination, kUdpNumber, header + Bytes(payload), kChecksumOffset);
  }

  Bytes take_output() { return std::move(output_); }

 private:
  void add_packet(const Host& source, const Host& destination, std::uint8_t protocol_number,
                  Bytes body, std::size_t checksum_offset) {
    store_checksum(
        body, checksum_offset,
        encode_fields(source.address, destination.address, std::uint16_t{protocol_number},
                      static_cast<std::uint16_t>(body.size())));
    constexpr std::uint16_t kVersionAndHeaderLength = 0x4500;
    constexpr std::uint32_t kDoNotFragment = 0x4000;
    constexpr std::uint8_t kTimeToLive = 64;
    constexpr std::size_t kHeaderChecksumOffset = 10;
    const auto length = static_cast<std::uint16_t>(kIpHeaderBytes + body.size());
    Bytes header =
        encode_fields(kVersionAndHeaderLength, length, kDoNotFragment, kTimeToLive, protocol_number,
                      std::uint16_t{0}, source.address, destination.address);
    store_checksum(header, kHeaderChecksumOffset);
    output_ += encode_fields(static_cast<std::uint32_t>(time_us_ / 1'000'000),
                             static_cast<std::uint32_t>(time_us_ % 1'000'000),
                             std::uint32_t{length}, std::uint32_t{length});
    output_ += header + body;
    ++time_us_;
  }

  std::uint64_t time_us_;
  Bytes output_;
};

}  // namespace

Bytes encode_session_capture(const Session& session, Protocol protocol, std::uint16_t server_port,
                             std::int64_t unix_time_ns) {
  CaptureWriter writer(unix_time_ns);
  Host client{.address = 0xc0000201, .port = 65000};
  Host server{.address = 0xc0000202, .port = server_port};
  if (protocol == Protocol::Udp) {
    for (ByteView message : session) {
      do {
        const ByteView payload =
            message.substr(0, kMaxPacketBytes - kIpHeaderBytes - kUdpHeaderBytes);
        writer.add_datagram(client, server, payload);
        message.remove_prefix(payload.size());
      } while (!message.empty());
    }
    return writer.take_output();
  }
  writer.add_segment(client, server, kSyn);
  writer.add_segment(server, client, kSyn | kAck);
  writer.add_segment(client, server, kAck);
  for (const ByteView message : session) {
    for (std::size_t offset = 0; offset < message.size(); offset += kMaxSegmentBytes) {
      const bool is_last = offset + kMaxSegmentBytes >= message.size();
      writer.add_segment(client, server, is_last ? kPush | kAck : kAck,
                         message.substr(offset, kMaxSegmentBytes));
      writer.add_segment(server, client, kAck);
    }
  }
  writer.add_segment(client, server, kFin | kAck);
  writer.add_segment(server, client, kFin | kAck);
  writer.add_segment(client, server, kAck);
  return writer.take_output();
}

}  // namespace tocsin
