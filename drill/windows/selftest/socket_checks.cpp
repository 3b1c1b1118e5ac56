// The checks of Winsock's behaviour. All traffic stays on loopback.
#include <asio/io_context.hpp>

#include "drill/windows/selftest/checks.h"
#include "platform/local_socket.h"
#include "platform/windows/network/winsock.h"
#include "transport/source_address.h"

namespace tocsin::selftest {
namespace {

constexpr Duration kLoopbackTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxStalledBytes = std::size_t{64} << 20;

struct Connection {
  FileDescriptor listener;
  FileDescriptor client;
  FileDescriptor server;
};

Result<Connection> open_connection() {
  TOCSIN_ASSIGN_OR_RETURN(listener,
                          open_listener(Protocol::Tcp, {asio::ip::address_v4::loopback(), 0}));
  TOCSIN_ASSIGN_OR_RETURN(client, connect_tcp(get_local_address(listener.get()), kTimeout));
  std::ignore = wait_until_readable(listener.get(), kTimeout);
  SocketAddress peer;
  SocketResult<FileDescriptor> server = accept_client(listener.get(), &peer);
  if (!server) return make_error("cannot accept a connection on loopback");
  return Connection{std::move(listener), std::move(client), std::move(*server)};
}

Result<std::string> check_source_address() {
  const auto source = asio::ip::make_address("127.0.0.2");
  TOCSIN_ASSIGN_OR_RETURN(receiver,
                          open_listener(Protocol::Udp, {asio::ip::address_v4::loopback(), 0}));
  asio::io_context io_context;
  asio::ip::udp::socket sender(io_context, asio::ip::udp::v4());
  const SocketAddress destination = get_local_address(receiver.get());
  sender.bind({asio::ip::address_v4::any(), 0});
  if (!send_datagram_from(sender, source, {destination.address(), destination.port()}, "x"))
    return make_win32_error("cannot send from address={}", source.to_string());
  std::array<char, 8> buffer{};
  SocketAddress actual;
  if (!wait_until_readable(receiver.get(), kLoopbackTimeout) ||
      !receive_datagram(receiver.get(), buffer, actual))
    return make_error("no datagram arrived from address={}", source.to_string());
  if (actual.address() == source) return "a datagram left from the chosen address";
  return make_error("a datagram left from address={}, expected {}", actual.address().to_string(),
                    source.to_string());
}

// Reads as the guard does, with all three parts already queued.
Result<std::string> check_urgent_data() {
  constexpr std::string_view kExpectedOrder = "before!after";
  TOCSIN_ASSIGN_OR_RETURN(connection, open_connection());
  const int sender = connection.client.get();
  const int receiver = connection.server.get();
  if (!send_some(sender, "before") || !send_urgent_byte(sender, '!') || !send_some(sender, "after"))
    return make_win32_error("cannot send urgent data");
  shut_down_output(sender);
  Sleep(100);
  std::string input;
  for (std::array<char, 64> buffer{}; input.size() < kExpectedOrder.size();) {
    if (const std::optional<char> byte = receive_urgent_byte(receiver)) {
      input += *byte;
      continue;
    }
    std::ignore = wait_until_readable(receiver, kLoopbackTimeout);
    const std::size_t length = receive_some(receiver, buffer).value_or(0);
    if (length == 0) break;
    input.append(buffer.data(), length);
  }
  if (input == kExpectedOrder) return "the urgent byte keeps its position";
  return make_error("the guard would read input=\"{}\", expected \"{}\"", input, kExpectedOrder);
}

bool can_bind(const SocketAddress& address, bool reuses_address) {
  const FileDescriptor socket = open_socket(Protocol::Tcp, address);
  return set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, reuses_address ? 1 : 0) &&
         bind(socket.get(), address.data(), static_cast<int>(address.size())) == 0;
}

Result<std::string> check_rebinding() {
  TOCSIN_ASSIGN_OR_RETURN(connection, open_connection());
  const SocketAddress address = get_local_address(connection.listener.get());
  if (can_bind(address, /*reuses_address=*/true))
    return make_error("a socket with SO_REUSEADDR can bind the port of a listener");
  // The client does not read, so the connection outlasts the server's sockets.
  const Bytes block(std::size_t{1} << 20, 'x');
  for (std::size_t sent_bytes = 0;
       sent_bytes < kMaxStalledBytes && send_some(connection.server.get(), block);)
    sent_bytes += block.size();
  connection.server.reset();
  connection.listener.reset();
  const Result<FileDescriptor> successor = open_listener(Protocol::Tcp, address);
  if (successor) return "a port is exclusive, and free again although a client does not read";
  return make_error("while a client does not read, {}; without SO_EXCLUSIVEADDRUSE the bind {}",
                    successor.error().message,
                    can_bind(address, /*reuses_address=*/false) ? "succeeds" : "fails too");
}

}  // namespace

void check_sockets(const ResultLog& log) {
  log.add_result(Subject::SourceAddress, check_source_address());
  log.add_result(Subject::UrgentData, check_urgent_data());
  log.add_result(Subject::Rebinding, check_rebinding());
}

}  // namespace tocsin::selftest
