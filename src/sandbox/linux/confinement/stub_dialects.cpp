#include "sandbox/linux/confinement/stub_dialects.h"

#include <algorithm>
#include <cstring>

namespace tocsin {
namespace {

using namespace std::string_view_literals;

constexpr ByteView kHttpReply = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
constexpr ByteView kBusGreeting = "\0AUTH"sv;
constexpr std::size_t kBusHeaderBytes = 16;

// A D-Bus message in little-endian order; see "Message Format" in the D-Bus specification.
class BusMessage {
 public:
  enum class Type : char { MethodCall = 1, MethodReturn = 2, Error = 3 };

  static Bytes encode_number(std::uint32_t value) {
    return {reinterpret_cast<const char*>(&value), sizeof(value)};
  }
  static Bytes encode_string(ByteView text) {
    return encode_number(text.size()).append(text) + '\0';
  }
  static std::size_t align_size(std::size_t size) { return (size + 7) / 8 * 8; }

  static Bytes encode_reply(Type type, std::uint32_t call_serial, ByteView signature,
                            ByteView body) {
    Bytes fields;
    const auto add_field = [&](char code, char field_type, ByteView value) {
      fields.resize(align_size(fields.size()));
      fields.append({code, 1, field_type, 0}).append(value);
    };
    if (type == Type::Error)
      add_field(4, 's', encode_string("org.freedesktop.DBus.Error.ServiceUnknown"));
    add_field(5, 'u', encode_number(call_serial));
    add_field(7, 's', encode_string("org.freedesktop.DBus"));
    if (!signature.empty())
      add_field(8, 'g', Bytes(1, static_cast<char>(signature.size())).append(signature) + '\0');
    Bytes message = Bytes{'l', static_cast<char>(type), 1, 1} + encode_number(body.size()) +
                    encode_number(call_serial) + encode_number(fields.size()) + fields;
    message.resize(align_size(message.size()));
    return message.append(body);
  }
};

}  // namespace

// RFC 1035, section 4.1.
std::optional<Bytes> answer_dns_query(ByteView datagram) {
  constexpr std::size_t kHeaderBytes = 12;
  constexpr std::size_t kMaxLabelBytes = 63;
  constexpr std::uint16_t kAddressType = 1;
  constexpr std::uint16_t kPointerType = 12;
  if (datagram.size() <= kHeaderBytes || (datagram[2] & 0xf8) != 0 ||
      datagram.substr(4, 4) != "\0\1\0\0"sv)
    return std::nullopt;
  std::size_t offset = kHeaderBytes;
  while (offset < datagram.size() && datagram[offset] != 0) {
    const auto label_bytes = static_cast<std::uint8_t>(datagram[offset]);
    if (label_bytes > kMaxLabelBytes) return std::nullopt;
    offset += 1 + label_bytes;
  }
  const std::size_t question_end = offset + 5;
  if (question_end > datagram.size()) return std::nullopt;
  const auto type = load_big_endian<std::uint16_t>(datagram.substr(offset + 1));
  Bytes reply(datagram.substr(0, question_end));
  reply[2] = static_cast<char>(0x80 | (datagram[2] & 1));  // A response, with the query's RD bit.
  reply[3] = type == kPointerType ? '\x83' : '\x80';       // RA, and NXDOMAIN or no error.
  reply.replace(6, 6, 6, '\0');
  if (type != kAddressType) return reply;
  reply[7] = 1;
  // The question's name, type A, class IN, a lifetime of one hour, and kStubHostAddress.
  return reply.append("\xc0\x0c\0\1\0\1\0\0\x0e\x10\0\4\xc0\0\2\1"sv);
}

Bytes StubDialogue::receive_data(ByteView data) {
  Bytes output;
  buffer_ += data;
  while (true) {
    std::optional<Bytes> reply;
    if (state_ == State::Undecided) {
      reply = answer_first_bytes();
    } else if (state_ == State::BusLogin) {
      reply = answer_bus_command();
    } else if (state_ == State::BusMessages) {
      reply = answer_bus_message();
    }
    if (!reply) break;
    output += *reply;
  }
  if (buffer_.size() > kMaxBufferedBytes && !has_ended()) state_ = State::Discarding;
  if (state_ == State::Discarding || has_ended()) buffer_ = Bytes();
  return output;
}

std::optional<Bytes> StubDialogue::answer_first_bytes() {
  if (buffer_.starts_with(kBusGreeting)) {
    state_ = State::BusLogin;
    buffer_.erase(0, 1);
    return Bytes();
  }
  if (buffer_.find("\r\n\r\n") == Bytes::npos) return std::nullopt;
  const bool is_http = buffer_.find(" HTTP/1.") < buffer_.find('\r');
  state_ = is_http ? State::Ended : State::Discarding;
  return is_http ? Bytes(kHttpReply) : Bytes();
}

std::optional<Bytes> StubDialogue::answer_bus_command() {
  const std::size_t end = buffer_.find("\r\n");
  if (end == Bytes::npos) return std::nullopt;
  const Bytes line = buffer_.substr(0, end);
  buffer_.erase(0, end + 2);
  if (line == "BEGIN") {
    state_ = State::BusMessages;
    return Bytes();
  }
  if (line == "AUTH EXTERNAL") return "DATA\r\n";
  if (line.starts_with("AUTH EXTERNAL ") || line.starts_with("DATA"))
    return "OK 00000000000000000000000000000001\r\n";
  if (line == "NEGOTIATE_UNIX_FD") return "AGREE_UNIX_FD\r\n";
  return "REJECTED EXTERNAL\r\n";
}

std::optional<Bytes> StubDialogue::answer_bus_message() {
  using Type = BusMessage::Type;
  constexpr char kNoReplyFlag = 1;
  constexpr std::uint32_t kPrimaryOwner = 1;
  if (buffer_.size() < kBusHeaderBytes) return std::nullopt;
  struct {
    char byte_order, type, flags, version;
    std::uint32_t body_bytes, serial, field_bytes;
  } header{};
  static_assert(sizeof(header) == kBusHeaderBytes);
  std::memcpy(&header, buffer_.data(), sizeof(header));
  const std::size_t message_bytes =
      kBusHeaderBytes + BusMessage::align_size(header.field_bytes) + header.body_bytes;
  if (header.byte_order != 'l') state_ = State::Discarding;
  if (header.byte_order != 'l' || buffer_.size() < message_bytes) return std::nullopt;
  const Bytes fields = buffer_.substr(kBusHeaderBytes, header.field_bytes);
  buffer_.erase(0, message_bytes);
  if (header.type != static_cast<char>(Type::MethodCall) || (header.flags & kNoReplyFlag) != 0)
    return Bytes();
  const auto has_member = [&](ByteView name) {
    return fields.find(Bytes("\3\1s\0"sv) + BusMessage::encode_string(name)) != Bytes::npos;
  };
  const auto encode_reply = [&](Type type, ByteView signature, ByteView body) {
    return BusMessage::encode_reply(type, header.serial, signature, body);
  };
  if (has_member("Hello"))
    return encode_reply(Type::MethodReturn, "s", BusMessage::encode_string(":1.1"));
  if (has_member("RequestName"))
    return encode_reply(Type::MethodReturn, "u", BusMessage::encode_number(kPrimaryOwner));
  return encode_reply(has_member("AddMatch") ? Type::MethodReturn : Type::Error, "", "");
}

}  // namespace tocsin
