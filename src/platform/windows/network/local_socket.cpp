// A local socket is a TCP connection on loopback, because only sockets can be polled. Its two ends
// learn each other's ports through a named pipe, whose ACL decides who may connect. The pipe has a
// random name, which the private file at the socket's path holds.
#include "platform/local_socket.h"

#include <thread>

#include "platform/clock.h"
#include "platform/random.h"
#include "platform/windows/io/open_file.h"
#include "platform/windows/network/winsock.h"
#include "platform/windows/security/access_control.h"

namespace tocsin {
namespace {

constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
constexpr std::string_view kPipePrefix = R"(\\.\pipe\tocsin-)";
constexpr std::size_t kPipeIdBytes = 16;

SocketAddress make_loopback_address(std::uint16_t port) {
  return {asio::ip::address_v4::loopback(), port};
}

// Any local process can connect to the listener, so this discards the others' connections.
Result<FileDescriptor> accept_from_port(int listener, std::uint16_t peer_port) {
  const TimePoint deadline = get_current_time() + kHandshakeTimeout;
  while (get_current_time() < deadline &&
         wait_until_readable(listener, deadline - get_current_time())) {
    SocketAddress peer;
    SocketResult<FileDescriptor> socket = accept_client(listener, &peer);
    if (socket && peer == make_loopback_address(peer_port)) return std::move(*socket);
  }
  return make_error("no local connection came from port={}", peer_port);
}

// One end of a named pipe. No operation outlasts its call.
class HandshakePipe {
 public:
  explicit HandshakePipe(FileDescriptor pipe) : pipe_(std::move(pipe)) {}

  // Returns false once cancel_event is set.
  bool wait_for_client(HANDLE cancel_event) {
    // The first client may have connected already.
    if (std::exchange(has_had_client_, true)) DisconnectNamedPipe(to_handle(pipe_));
    OVERLAPPED operation{.hEvent = to_handle(event_)};
    if (!ConnectNamedPipe(to_handle(pipe_), &operation) && GetLastError() == ERROR_IO_PENDING) {
      const std::array events{operation.hEvent, cancel_event};
      WaitForMultipleObjects(events.size(), events.data(), FALSE, INFINITE);
      finish_operation(operation, Duration::zero());
    }
    return WaitForSingleObject(cancel_event, 0) == WAIT_TIMEOUT;
  }

  Result<> send_port(std::uint16_t port) { return transfer_port(WriteFile, port); }

  Result<std::uint16_t> receive_port() {
    std::uint16_t port = 0;
    return transfer_port(ReadFile, port).map([&] { return port; });
  }

 private:
  template <typename Function>
  Result<> transfer_port(Function transfer, std::uint16_t& port) {
    OVERLAPPED operation{.hEvent = to_handle(event_)};
    if ((!transfer(to_handle(pipe_), &port, sizeof(port), nullptr, &operation) &&
         GetLastError() != ERROR_IO_PENDING) ||
        finish_operation(operation, kHandshakeTimeout) != sizeof(port)) {
      return make_win32_error("the handshake on the named pipe failed");
    }
    return {};
  }

  DWORD finish_operation(OVERLAPPED& operation, Duration timeout) {
    if (WaitForSingleObject(operation.hEvent, to_timeout_ms(timeout)) != WAIT_OBJECT_0)
      CancelIoEx(to_handle(pipe_), &operation);
    DWORD length = 0;
    return GetOverlappedResult(to_handle(pipe_), &operation, &length, TRUE) ? length : 0;
  }

  FileDescriptor pipe_;
  FileDescriptor event_ = adopt_handle(CreateEventW(nullptr, TRUE, FALSE, nullptr));
  bool has_had_client_ = false;
};

Result<FileDescriptor> run_server_handshake(HandshakePipe& pipe) {
  TOCSIN_ASSIGN_OR_RETURN(client_port, pipe.receive_port());
  TOCSIN_ASSIGN_OR_RETURN(socket,
                          connect_tcp(make_loopback_address(client_port), kHandshakeTimeout));
  TOCSIN_RETURN_IF_ERROR(pipe.send_port(get_local_address(socket.get()).port()));
  // The confirmation shows that the client still owned client_port.
  TOCSIN_RETURN_IF_ERROR(pipe.receive_port());
  return socket;
}

Result<FileDescriptor> run_client_handshake(FileDescriptor pipe_handle) {
  HandshakePipe pipe(std::move(pipe_handle));
  TOCSIN_ASSIGN_OR_RETURN(listener, open_listener(Protocol::Tcp, make_loopback_address(0)));
  TOCSIN_RETURN_IF_ERROR(pipe.send_port(get_local_address(listener.get()).port()));
  TOCSIN_ASSIGN_OR_RETURN(server_port, pipe.receive_port());
  TOCSIN_ASSIGN_OR_RETURN(socket, accept_from_port(listener.get(), server_port));
  TOCSIN_RETURN_IF_ERROR(pipe.send_port(server_port));
  return socket;
}

// Writes each client's descriptor to accept_queue, until the other end of that is closed.
void serve_pipe(HandshakePipe pipe, const FileDescriptor& accept_queue) {
  const FileDescriptor close_event = adopt_handle(CreateEventW(nullptr, TRUE, FALSE, nullptr));
  WSAEventSelect(accept_queue.get(), to_handle(close_event), FD_CLOSE);
  while (pipe.wait_for_client(to_handle(close_event))) {
    Result<FileDescriptor> socket = run_server_handshake(pipe);
    if (!socket) continue;
    const int descriptor = socket->get();
    if (send_all(accept_queue.get(),
                 {reinterpret_cast<const char*>(&descriptor), sizeof(descriptor)}))
      std::ignore = socket->release();
  }
}

std::string make_pipe_name(ByteView pipe_id) {
  return std::string(kPipePrefix) + encode_hex(pipe_id);
}

Result<FileDescriptor> open_pipe(const Path& path) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_file(path, GENERIC_READ));
  Bytes pipe_id(kPipeIdBytes, '\0');
  if (read_file_metadata(file.get()).size_bytes != kPipeIdBytes ||
      !read_exactly(file.get(), pipe_id.data(), kPipeIdBytes))
    return make_error("the file is not a socket");
  const std::string name = make_pipe_name(pipe_id);
  FileDescriptor pipe;
  do {
    pipe = adopt_handle(
        CreateFileA(name.c_str(), GENERIC_READ | GENERIC_WRITE, 0, nullptr, OPEN_EXISTING,
                    FILE_FLAG_OVERLAPPED | SECURITY_SQOS_PRESENT | SECURITY_ANONYMOUS, nullptr));
  } while (!pipe.is_valid() && GetLastError() == ERROR_PIPE_BUSY &&
           WaitNamedPipeA(name.c_str(), to_timeout_ms(kHandshakeTimeout)));
  if (!pipe.is_valid()) return make_win32_error("cannot open its named pipe");
  // Any user can list the names of pipes, and take one whose server has ended.
  TOCSIN_ASSIGN_OR_RETURN(expected, read_object_security(to_handle(file)));
  TOCSIN_ASSIGN_OR_RETURN(actual, read_object_security(to_handle(pipe)));
  if (actual.owner_sid != expected.owner_sid)
    return make_error("its named pipe has owner={}, expected {}", actual.owner_sid,
                      expected.owner_sid);
  return pipe;
}

Duration get_socket_timeout(int socket) {
  const int timeout_ms = get_option(socket, SO_RCVTIMEO).value_or(0);
  return timeout_ms <= 0 ? Duration::max() : std::chrono::milliseconds(timeout_ms);
}

}  // namespace

Result<std::pair<FileDescriptor, FileDescriptor>> create_socket_pair() {
  TOCSIN_ASSIGN_OR_RETURN(listener, open_listener(Protocol::Tcp, make_loopback_address(0)));
  TOCSIN_ASSIGN_OR_RETURN(first, connect_tcp(get_local_address(listener.get()), kHandshakeTimeout));
  TOCSIN_ASSIGN_OR_RETURN(second,
                          accept_from_port(listener.get(), get_local_address(first.get()).port()));
  return std::pair(std::move(first), std::move(second));
}

Result<FileDescriptor> listen_local_socket(const Path& path, unsigned /*mode*/) {
  if (connect_local_socket(path)) return make_error("another process listens on {}", path.string());
  if (std::error_code error; exists(path, error) && file_size(path, error) != kPipeIdBytes)
    return make_error("cannot listen on {}: the file is not a socket", path.string());
  const Bytes pipe_id = generate_random_bytes(kPipeIdBytes);
  SecurityAttributes attributes(get_private_sddl());
  FileDescriptor pipe = adopt_handle(CreateNamedPipeA(
      make_pipe_name(pipe_id).c_str(),
      PIPE_ACCESS_DUPLEX | FILE_FLAG_FIRST_PIPE_INSTANCE | FILE_FLAG_OVERLAPPED,
      PIPE_REJECT_REMOTE_CLIENTS, /*nMaxInstances=*/1, 64, 64, 0, attributes.get()));
  if (!pipe.is_valid()) return make_win32_error("cannot listen on {}", path.string());
  TOCSIN_RETURN_IF_ERROR(write_file_atomically(path, pipe_id, 0600));
  TOCSIN_ASSIGN_OR_RETURN(accept_queue, create_socket_pair());
  std::thread(serve_pipe, HandshakePipe(std::move(pipe)), std::move(accept_queue.second)).detach();
  return std::move(accept_queue.first);
}

Result<FileDescriptor> connect_local_socket(const Path& path) {
  return open_pipe(path).and_then(run_client_handshake).map_error([&](const Error& error) {
    return Error{fmt::format("cannot connect to {}: {}", path.string(), error.message)};
  });
}

Result<bool> has_local_listener(const Path& path) {
  if (const auto file = open_file(path, GENERIC_READ);
      !file && GetLastError() == ERROR_ACCESS_DENIED)
    return forward_error(file);
  return connect_local_socket(path).has_value();
}

// The option has no effect on a non-blocking socket. It only stores the value.
Result<> set_socket_timeout(int descriptor, Duration timeout) {
  if (!set_option(descriptor, SOL_SOCKET, SO_RCVTIMEO, to_timeout_ms(timeout)))
    return make_win32_error("cannot set socket timeout_ms={}", to_timeout_ms(timeout));
  return {};
}

Result<> send_all(int descriptor, ByteView data) {
  while (!data.empty()) {
    const SocketResult<std::size_t> length = send_some(descriptor, data);
    if (!length && length.error() != SocketError::WouldBlock)
      return make_win32_error("send failed");
    if (!length && !wait_until_writable(descriptor, get_socket_timeout(descriptor)))
      return make_error("send timed out");
    data.remove_prefix(length.value_or(0));
  }
  return {};
}

Result<Bytes> receive_exactly(int descriptor, std::size_t length) {
  Bytes data(length, '\0');
  for (std::size_t offset = 0; offset < length;) {
    const SocketResult<std::size_t> count =
        receive_some(descriptor, std::span(data).subspan(offset));
    if (count == std::size_t{0})
      return make_error("connection closed after {} of {} bytes", offset, length);
    if (!count && count.error() != SocketError::WouldBlock)
      return make_win32_error("receive failed");
    if (!count && !wait_until_readable(descriptor, get_socket_timeout(descriptor)))
      return make_error("receive timed out");
    offset += count.value_or(0);
  }
  return data;
}

}  // namespace tocsin
