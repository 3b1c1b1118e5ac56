#include "platform/linux/network/reply_port_tracker.h"

#include <array>

namespace tocsin {

void ReplyPortTracker::send_message(int socket, ByteView message) const {
  std::ignore = send_datagram(socket, message, server_);
}

AvailableData ReplyPortTracker::receive_replies(int socket) {
  constexpr int kMaxReadCount = 16;
  AvailableData available;
  std::array<char, 65536> buffer;
  for (int read_count = 0; read_count < kMaxReadCount; ++read_count) {
    SocketAddress source;
    const SocketResult<std::size_t> length = receive_datagram(socket, buffer, source);
    if (!length) break;
    available.data.append(buffer.data(), *length);
    if (source.port() != server_.port()) reply_endpoint_ = to_endpoint(source);
  }
  return available;
}

}  // namespace tocsin
