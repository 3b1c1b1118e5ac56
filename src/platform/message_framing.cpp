#include "platform/message_framing.h"

#include "platform/local_socket.h"

namespace tocsin {

void append_framed_message(Bytes& output, ByteView payload) {
  append_big_endian(output, static_cast<std::uint32_t>(payload.size()));
  output += payload;
}

Result<std::size_t> decode_message_header(ByteView header, std::size_t max_message_bytes) {
  const std::size_t length = load_big_endian<std::uint32_t>(header);
  if (length > max_message_bytes) {
    return make_error("message_bytes={} exceeds max_message_bytes={}", length, max_message_bytes);
  }
  return length;
}

Result<std::optional<ByteView>> take_framed_message(ByteView& input,
                                                    std::size_t max_message_bytes) {
  if (input.size() < kMessageHeaderBytes) return std::nullopt;
  TOCSIN_ASSIGN_OR_RETURN(length, decode_message_header(input, max_message_bytes));
  if (input.size() < kMessageHeaderBytes + length) return std::nullopt;
  const ByteView payload = input.substr(kMessageHeaderBytes, length);
  input.remove_prefix(kMessageHeaderBytes + length);
  return payload;
}

Result<> send_message(int descriptor, ByteView payload) {
  Bytes frame;
  append_framed_message(frame, payload);
  return send_all(descriptor, frame);
}

Result<Bytes> receive_message(int descriptor, std::size_t max_message_bytes) {
  TOCSIN_ASSIGN_OR_RETURN(header, receive_exactly(descriptor, kMessageHeaderBytes));
  TOCSIN_ASSIGN_OR_RETURN(length, decode_message_header(header, max_message_bytes));
  return receive_exactly(descriptor, length);
}

}  // namespace tocsin
