#pragma once

#include <cstddef>
#include <optional>

#include "common/bytes.h"
#include "common/result.h"

namespace tocsin {

// A framed message is a 32-bit big-endian payload length followed by the payload.
inline constexpr std::size_t kMessageHeaderBytes = 4;
// Limit on one message between processes of one host.
inline constexpr std::size_t kMaxLocalMessageBytes = std::size_t{64} << 20;

void append_framed_message(Bytes& output, ByteView payload);

// Decodes a header and checks the length against max_message_bytes.
[[nodiscard]] Result<std::size_t> decode_message_header(ByteView header,
                                                        std::size_t max_message_bytes);

// Removes the first message from input and returns its payload, or std::nullopt if it is
// incomplete.
[[nodiscard]] Result<std::optional<ByteView>> take_framed_message(ByteView& input,
                                                                  std::size_t max_message_bytes);

// Blocking transfers on a stream socket. receive_message reads nothing past its message, so the
// descriptor can be polled between calls; end of stream is an error.
[[nodiscard]] Result<> send_message(int descriptor, ByteView payload);
[[nodiscard]] Result<Bytes> receive_message(int descriptor,
                                            std::size_t max_message_bytes = kMaxLocalMessageBytes);

}  // namespace tocsin
