#include "platform/windows/network/winsock.h"

namespace tocsin {

namespace {

// Before Windows 10 version 2004, WSAPoll does not report a failed connect.
bool wait_for_socket(int socket, bool is_output, Duration timeout) {
  fd_set sockets{1, {static_cast<SOCKET>(socket)}};
  fd_set failed_sockets = sockets;
  const DWORD timeout_ms = to_timeout_ms(timeout);
  timeval limit{static_cast<long>(timeout_ms / 1000), static_cast<long>(timeout_ms % 1000 * 1000)};
  return select(0, is_output ? nullptr : &sockets, is_output ? &sockets : nullptr,
                is_output ? &failed_sockets : nullptr,
                timeout_ms == INFINITE ? nullptr : &limit) != 0;
}

}  // namespace

FileDescriptor adopt_socket(SOCKET socket) {
  u_long is_non_blocking = 1;
  if (socket != INVALID_SOCKET) ioctlsocket(socket, static_cast<long>(FIONBIO), &is_non_blocking);
  return FileDescriptor(static_cast<int>(socket));
}

std::optional<int> get_option(int socket, int option) {
  int value = 0;
  int length = sizeof(value);
  if (getsockopt(socket, SOL_SOCKET, option, reinterpret_cast<char*>(&value), &length) != 0)
    return std::nullopt;
  return value;
}

bool wait_until_readable(int descriptor, Duration timeout) {
  return wait_for_socket(descriptor, /*is_output=*/false, timeout);
}

bool wait_until_writable(int socket, Duration timeout) {
  return wait_for_socket(socket, /*is_output=*/true, timeout);
}

Result<> wait_until_connected(int socket, Duration timeout) {
  const int code = wait_until_writable(socket, timeout)
                       ? get_option(socket, SO_ERROR).value_or(WSAENOTSOCK)
                       : WSAETIMEDOUT;
  if (code != 0) return make_error("cannot connect: {}", describe_win32_error(code));
  return {};
}

Result<FileDescriptor> connect_tcp(const SocketAddress& destination, Duration timeout) {
  TOCSIN_ASSIGN_OR_RETURN(socket, start_connect(Protocol::Tcp, destination));
  TOCSIN_RETURN_IF_ERROR(wait_until_connected(socket.get(), timeout));
  return socket;
}

Result<std::uint16_t> find_free_port(Protocol protocol) {
  TOCSIN_ASSIGN_OR_RETURN(socket, open_listener(protocol, {asio::ip::address_v4::loopback(), 0}));
  return get_local_address(socket.get()).port();
}

void finish_sending(int socket) {
  shut_down_output(socket);
  std::array<char, 4096> buffer;
  while (wait_until_readable(socket, std::chrono::seconds(5)) &&
         receive_some(socket, buffer).value_or(0) > 0) {
  }
}

}  // namespace tocsin
