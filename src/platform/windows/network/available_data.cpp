#include "platform/available_data.h"

#include "platform/inet_socket.h"

namespace tocsin {

FileDescriptor accept_pending_connection(int listener) {
  SocketAddress peer;
  return accept_client(listener, &peer).value_or(FileDescriptor());
}

std::optional<std::size_t> send_available(int socket, ByteView data) {
  if (data.empty()) return 0;
  const SocketResult<std::size_t> length = send_some(socket, data);
  if (!length && length.error() != SocketError::WouldBlock) return std::nullopt;
  return length.value_or(0);
}

AvailableData receive_available(int socket, Protocol protocol) {
  constexpr std::size_t kMaxBytes = std::size_t{1} << 20;
  Bytes data;
  std::array<char, 65536> buffer;
  SocketResult<std::size_t> length;
  do {
    length = receive_some(socket, buffer);
    data.append(buffer.data(), length.value_or(0));
  } while (length.value_or(0) > 0 && data.size() < kMaxBytes);
  return {std::move(data), length ? *length == 0 && protocol == Protocol::Tcp
                                  : length.error() != SocketError::WouldBlock};
}

}  // namespace tocsin
