#include "pcap/session_capture.h"

#include <algorithm>
#include <array>
#include <utility>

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

class CapturedConnection {
 public:
  CapturedConnection(CaptureWriter& writer, std::uint16_t client_port,
                     const CaptureListener& listener)
      : writer_(writer),
        client_{.address = 0xc0000201, .port = client_port},
        server_{.address = 0xc0000202, .port = listener.port},
        is_tcp_(listener.protocol == Protocol::Tcp) {
    if (!is_tcp_) return;
    writer_.add_segment(client_, server_, kSyn);
    writer_.add_segment(server_, client_, kSyn | kAck);
    writer_.add_segment(client_, server_, kAck);
  }

  void add_message(ByteView message) {
    const std::size_t max_bytes =
        is_tcp_ ? kMaxSegmentBytes : kMaxPacketBytes - kIpHeaderBytes - kUdpHeaderBytes;
    do {
      const ByteView payload = message.substr(0, max_bytes);
      message.remove_prefix(payload.size());
      if (!is_tcp_) {
        writer_.add_datagram(client_, server_, payload);
      } else if (!payload.empty()) {
        writer_.add_segment(client_, server_, message.empty() ? kPush | kAck : kAck, payload);
        writer_.add_segment(server_, client_, kAck);
      }
    } while (!message.empty());
  }

  // Idempotent.
  void close() {
    if (!is_tcp_ || std::exchange(is_closed_, true)) return;
    writer_.add_segment(client_, server_, kFin | kAck);
    writer_.add_segment(server_, client_, kFin | kAck);
    writer_.add_segment(client_, server_, kAck);
  }

 private:
  CaptureWriter& writer_;
  Host client_;
  Host server_;
  bool is_tcp_;
  bool is_closed_ = false;
};

}  // namespace

Result<Bytes> encode_session_capture(const ReplayScript& script,
                                     const std::vector<CaptureListener>& listeners,
                                     std::int64_t unix_time_ns) {
  constexpr std::uint16_t kFirstClientPort = 65000;
  CaptureWriter writer(unix_time_ns);
  std::vector<CapturedConnection> connections;
  std::uint8_t previous_listener_index = 0;
  for (std::size_t index = 0; index < script.messages.size(); ++index) {
    MessageRoute route = script.layout.get_route(index);
    // Each replay has another reply port, so the capture shows the previous listener.
    if (is_reply_port(route.listener_index, listeners.size()))
      route.listener_index = previous_listener_index;
    previous_listener_index = route.listener_index;
    if (route.listener_index >= listeners.size()) {
      return make_error("the alert uses listener_index={}, and the service has listener_count={}",
                        route.listener_index, listeners.size());
    }
    if (route.connection_index == connections.size())
      connections.emplace_back(writer, kFirstClientPort + route.connection_index,
                               listeners[route.listener_index]);
    CapturedConnection& connection = connections.at(route.connection_index);
    if (route.login_number == 0) connection.add_message(script.messages[index]);
    if (route.closes_connection) connection.close();
  }
  for (CapturedConnection& connection : connections) connection.close();
  return writer.take_output();
}

bool has_capture_magic(ByteView content) {
  // Microseconds and nanoseconds in each byte order, and pcapng's section header.
  constexpr std::array<ByteView, 5> kMagics = {"\xa1\xb2\xc3\xd4", "\xd4\xc3\xb2\xa1",
                                               "\xa1\xb2\x3c\x4d", "\x4d\x3c\xb2\xa1", "\n\r\r\n"};
  return std::ranges::count(kMagics, content.substr(0, 4)) > 0;
}

}  // namespace tocsin
