#include "transport/frames.h"

#include "platform/message_framing.h"

namespace tocsin {
namespace {

// Raise it with the overlay's version: a peer refuses another version here without a penalty, but
// mutes a host whose first overlay message it cannot read.
constexpr std::uint16_t kProtocolVersion = 2;

}  // namespace

Bytes encode_link_hello(const LinkHello& hello) {
  Bytes payload;
  append_big_endian(payload, kProtocolVersion);
  append_big_endian(payload, hello.incarnation);
  append_big_endian(payload, hello.sequence);
  append_big_endian(payload, hello.listen_port);
  if (hello.roster == RosterIdentity()) return payload;
  append_big_endian(payload, hello.roster.version);
  append_big_endian(payload, hello.roster.digest);
  return payload;
}

Result<LinkHello> decode_link_hello(ByteView payload) {
  ByteReader reader(payload);
  TOCSIN_ASSIGN_OR_RETURN(version, reader.read_big_endian<std::uint16_t>("protocol_version"));
  if (version != kProtocolVersion) {
    return make_error("hello has protocol_version={}, expected {}", version, kProtocolVersion);
  }
  TOCSIN_ASSIGN_OR_RETURN(incarnation, reader.read_big_endian<std::uint64_t>("incarnation"));
  TOCSIN_ASSIGN_OR_RETURN(sequence, reader.read_big_endian<std::uint64_t>("sequence"));
  TOCSIN_ASSIGN_OR_RETURN(listen_port, reader.read_big_endian<std::uint16_t>("listen_port"));
  const auto roster_version = reader.read_big_endian<std::uint64_t>("roster_version");
  const auto roster_digest = reader.read_big_endian<std::uint64_t>("roster_digest");
  LinkHello hello{incarnation, sequence, listen_port};
  if (roster_version && roster_digest) hello.roster = {*roster_version, *roster_digest};
  return hello;
}

void append_link_frame(Bytes& output, LinkFrameType type, ByteView payload) {
  append_big_endian<std::uint32_t>(output, payload.size() + 1);
  output.push_back(static_cast<char>(type));
  output += payload;
}

Result<> LinkFrameDecoder::decode_frames(ByteView input, const FrameHandler& handler) {
  const bool is_input_buffered = !buffer_.empty();
  if (is_input_buffered) {
    input = buffer_.append(input);
  }
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(frame, take_framed_message(input, max_payload_bytes_ + 1));
    if (!frame) {
      break;
    }
    ByteReader reader(*frame);
    TOCSIN_ASSIGN_OR_RETURN(type_number, reader.read_big_endian<std::uint8_t>("frame_type"));
    const auto type = static_cast<LinkFrameType>(type_number);
    if (type < LinkFrameType::Hello || type > LinkFrameType::KeyInUse) {
      return make_error("unknown frame_type={}", type_number);
    }
    TOCSIN_RETURN_IF_ERROR(handler(type, reader.get_remaining()));
  }
  if (!is_input_buffered || input.size() != buffer_.size()) {
    Bytes(input).swap(buffer_);  // Unlike assignment, releases the old capacity.
  }
  return {};
}

}  // namespace tocsin
