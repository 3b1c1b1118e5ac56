#pragma once

#include "common/bytes.h"

namespace tocsin::binding {

// Withholds one connection's challenge-response authentication from a replica that asks for none.
// Such an exchange cannot be replayed, and an alert must not carry it.
//
// A frame is the prefix, a 4-byte big-endian length that counts itself, and the payload. Only one
// run of whole frames, early in the connection, is skipped.
class AuthenticationSkipper {
 public:
  // Returns the part of the connection's next message that the replica gets.
  [[nodiscard]] ByteView filter_message(ByteView message, ByteView prefix) {
    if (prefix.empty() || remaining_message_count_ == 0) return message;
    --remaining_message_count_;
    if (message.starts_with(prefix) && message.size() >= prefix.size() + kLengthBytes) {
      const ByteView rest = message.substr(prefix.size());
      const std::size_t length = load_big_endian<std::uint32_t>(rest);
      if (length >= kLengthBytes && length <= rest.size()) {
        message = rest.substr(length);
        has_skipped_ = true;
      }
    }
    if (has_skipped_ && !message.empty()) remaining_message_count_ = 0;
    return message;
  }

 private:
  static constexpr std::size_t kLengthBytes = 4;

  std::uint8_t remaining_message_count_ = 6;
  bool has_skipped_ = false;
};

}  // namespace tocsin::binding
