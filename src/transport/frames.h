#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "common/bytes.h"
#include "common/result.h"

// The link protocol inside TLS. A frame is a message as in platform/message_framing.h, whose first
// byte is the type. No I/O.
namespace tocsin {

enum class LinkFrameType : std::uint8_t {
  Hello = 1,     // The dialler's first frame. The acceptor answers with its own to admit the link.
  Message = 2,   // The payload belongs to the transport's user.
  Ping = 3,      // Asks whether the agent is alive, when its key connects a second time.
  Pong = 4,      // The answer.
  KeyInUse = 5,  // Another live agent has the receiver's key. The sender then closes the link.
};

struct RosterIdentity {
  std::uint64_t version = 0;
  std::uint64_t digest = 0;  // The first 8 bytes of the SHA-256 of its encoding.

  bool operator==(const RosterIdentity&) const = default;
};

struct LinkHello {
  std::uint64_t incarnation = 0;  // Random for each agent process.
  std::uint64_t sequence = 0;     // Orders the Hello frames of one incarnation across links.
  std::uint16_t listen_port = 0;
  RosterIdentity roster;  // Optional, and zero if absent.

  bool operator==(const LinkHello&) const = default;
};

[[nodiscard]] Bytes encode_link_hello(const LinkHello& hello);
// Ignores trailing bytes, so that a later release can add fields.
[[nodiscard]] Result<LinkHello> decode_link_hello(ByteView payload);

void append_link_frame(Bytes& output, LinkFrameType type, ByteView payload);

// Splits a byte stream into frames. It buffers only the received part of one incomplete frame.
class LinkFrameDecoder {
 public:
  // `payload` is valid during the call. An error stops decoding.
  using FrameHandler = std::function<Result<>(LinkFrameType type, ByteView payload)>;

  explicit LinkFrameDecoder(std::size_t max_payload_bytes)
      : max_payload_bytes_(max_payload_bytes) {}

  // Calls `handler` for each frame that `input` completes. Do not call it again after an error.
  [[nodiscard]] Result<> decode_frames(ByteView input, const FrameHandler& handler);
  [[nodiscard]] std::size_t get_buffered_bytes() const { return buffer_.size(); }

 private:
  std::size_t max_payload_bytes_;
  Bytes buffer_;
};

}  // namespace tocsin
