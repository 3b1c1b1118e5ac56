#include "sandbox/linux/confinement/stub_server.h"

#include <sys/un.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "platform/inet_socket.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "sandbox/linux/confinement/notification_sink.h"

namespace tocsin {
namespace {

// Bounds one round, so that a flood cannot keep the init process from its channel.
constexpr int kMaxBatchCount = 1024;

Result<FileDescriptor> open_stub_socket(int family, int type,
                                        std::string_view name = kAutomaticStubName) {
  FileDescriptor result(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (bind_socket_address(result.get(), make_stub_address(family, name)) != 0 ||
      (type != SOCK_DGRAM && listen(result.get(), SOMAXCONN) != 0))
    return make_system_error("cannot open a stub with family={} and type={}", family, type);
  return result;
}

}  // namespace

Bytes make_stub_address(int family, std::string_view name) {
  if (family == AF_UNIX) {
    const sockaddr_un prefix{.sun_family = AF_UNIX};
    return Bytes(reinterpret_cast<const char*>(&prefix), offsetof(sockaddr_un, sun_path) + 1)
        .append(name);
  }
  const std::string text = std::string(family == AF_INET6 ? "::ffff:" : "") + kAutomaticStubAddress;
  const SocketAddress address(asio::ip::make_address(text), kAutomaticStubPort);
  return {reinterpret_cast<const char*>(address.data()), address.size()};
}

Result<StubServer> StubServer::create(const std::vector<BackendStub>& stubs) {
  StubServer server;
  std::set<std::string> added_addresses;
  for (const BackendStub& stub : stubs) {
    if (!is_loopback(stub.endpoint) && added_addresses.insert(stub.endpoint.address).second) {
      TOCSIN_RETURN_IF_ERROR(add_loopback_address(stub.endpoint.address, added_addresses.size()));
    }
    TOCSIN_ASSIGN_OR_RETURN(listener, listen_on_ipv4(stub.endpoint));
    server.configured_stubs_.add_listener(std::move(listener), stub);
  }
  for (const auto& [family, type] : {std::pair{AF_INET, SOCK_STREAM},
                                     {AF_INET, SOCK_DGRAM},
                                     {AF_UNIX, SOCK_STREAM},
                                     {AF_UNIX, SOCK_SEQPACKET},
                                     {AF_UNIX, SOCK_DGRAM}}) {
    TOCSIN_ASSIGN_OR_RETURN(socket, open_stub_socket(family, type));
    (type == SOCK_DGRAM ? server.datagram_sockets_ : server.listeners_)
        .push_back(std::move(socket));
  }
  TOCSIN_ASSIGN_OR_RETURN(log_sink, open_stub_socket(AF_UNIX, SOCK_DGRAM, kLogStubName));
  server.log_sink_ = std::move(log_sink);
  return server;
}

void StubServer::serve_until_readable(int descriptor) {
  while (true) {
    std::vector<pollfd> entries = {{descriptor, POLLIN, 0},
                                   {notification_sink_.get(), POLLIN, 0},
                                   {log_sink_.get(), POLLIN, 0}};
    const std::size_t first_stub_index = entries.size();
    for (const auto& [socket, is_output] : configured_stubs_.list_poll_interests())
      entries.push_back({socket, static_cast<short>(is_output ? POLLOUT : POLLIN), 0});
    for (const auto* sockets : {&listeners_, &datagram_sockets_}) {
      for (const FileDescriptor& socket : *sockets) entries.push_back({socket.get(), POLLIN, 0});
    }
    for (const Connection& entry : connections_) entries.push_back({entry.socket.get(), POLLIN, 0});
    poll_descriptors(entries, Duration::max());
    for (std::size_t index = 1; index < first_stub_index; ++index) {
      if (entries[index].revents != 0) discard_notifications(entries[index].fd);
    }
    // The request on `descriptor` may ask what the service has used, so the stubs come first.
    if (std::ranges::any_of(std::span(entries).subspan(first_stub_index), &pollfd::revents))
      serve_sockets();
    if (entries.front().revents != 0) return;
  }
}

void StubServer::serve_sockets() {
  configured_stubs_.serve_sockets();
  for (const FileDescriptor& listener : listeners_) {
    for (int count = 0; count < kMaxBatchCount; ++count) {
      FileDescriptor socket = accept_pending_connection(listener.get());
      if (!socket.is_valid()) break;
      has_used_automatic_stub_ = true;
      if (!is_failing_ && connections_.size() < kMaxConnectionCount)
        connections_.push_back({std::move(socket)});
    }
  }
  for (const FileDescriptor& socket : datagram_sockets_) serve_datagrams(socket.get());
  for (Connection& connection : connections_) serve_connection(connection);
  std::erase_if(connections_, [](const Connection& entry) { return !entry.socket.is_valid(); });
}

void StubServer::serve_datagrams(int socket) {
  std::array<char, 512> buffer{};
  for (int count = 0; count < kMaxBatchCount; ++count) {
    sockaddr_storage source{};
    auto* const address = reinterpret_cast<sockaddr*>(&source);
    socklen_t address_bytes = sizeof(source);
    const ssize_t length =
        recvfrom(socket, buffer.data(), buffer.size(), 0, address, &address_bytes);
    if (length < 0) return;
    has_used_automatic_stub_ = true;
    const auto reply = answer_dns_query({buffer.data(), static_cast<std::size_t>(length)});
    if (reply && !is_failing_)
      sendto(socket, reply->data(), reply->size(), 0, address, address_bytes);
  }
}

void StubServer::serve_connection(Connection& connection) {
  const AvailableData request = receive_available(connection.socket.get(), Protocol::Tcp);
  has_used_automatic_stub_ |= !request.data.empty();
  const Bytes reply = connection.dialogue.receive_data(request.data);
  // A service that leaves a whole socket buffer of replies unread loses its connection.
  if ((!reply.empty() && send_available(connection.socket.get(), reply) != reply.size()) ||
      request.is_end_of_stream)
    return connection.socket.reset();
  if (connection.dialogue.has_ended() && !std::exchange(connection.is_half_closed, true))
    shut_down_output(connection.socket.get());
}

void StubServer::close_connections() {
  is_failing_ = true;
  serve_sockets();
  connections_.clear();
  configured_stubs_.close_connections();
  std::ignore = restart_recording(false);
}

std::string StubServer::restart_recording(bool is_failing) {
  is_failing_ = is_failing;
  std::string endpoint = configured_stubs_.restart_recording(is_failing);
  return std::exchange(has_used_automatic_stub_, false) ? std::string(kAutomaticStubMarker)
                                                        : endpoint;
}

bool StubServer::end_silent_connections() {
  bool has_ended_connection = false;
  for (Connection& connection : connections_) {
    if (!connection.dialogue.is_silent() || std::exchange(connection.is_half_closed, true))
      continue;
    shut_down_output(connection.socket.get());
    has_ended_connection = true;
  }
  return has_ended_connection;
}

}  // namespace tocsin
