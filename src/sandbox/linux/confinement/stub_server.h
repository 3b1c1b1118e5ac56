#pragma once

#include <sys/socket.h>

#include "sandbox/linux/confinement/stub_dialects.h"
#include "sandbox/stub_sockets.h"

namespace tocsin {

// Where the automatic stubs listen, for each socket type. See StubRouter.
inline constexpr const char* kAutomaticStubAddress = "127.255.255.254";
inline constexpr std::uint16_t kAutomaticStubPort = 65001;
inline constexpr std::string_view kAutomaticStubName = "tocsin-stub";  // An abstract socket.
inline constexpr std::string_view kLogStubName = "tocsin-log";         // Its use is not recorded.
// The result of StubServer::restart_recording if an automatic stub was used.
inline constexpr std::string_view kAutomaticStubMarker = "*";

// Returns a sockaddr of that family. An abstract socket has `name`.
[[nodiscard]] Bytes make_stub_address(int family, std::string_view name = kAutomaticStubName);

// Serves a sandbox's configured and automatic stubs from its init process.
class StubServer {
 public:
  // `stubs` must outlive the server.
  [[nodiscard]] static Result<StubServer> create(const std::vector<BackendStub>& stubs);

  // Replaces the sink of the previous replica, with the descriptors in its unread messages.
  void set_notification_sink(FileDescriptor sink) { notification_sink_ = std::move(sink); }
  void serve_until_readable(int descriptor);

  // Also closes the connections that have not been accepted yet.
  void close_connections();
  // As in StubSockets. An automatic stub takes precedence in the result.
  [[nodiscard]] std::string restart_recording(bool is_failing);
  // Half-closes the connections of automatic stubs that have nothing to send. False without any.
  [[nodiscard]] bool end_silent_connections();

 private:
  static constexpr std::size_t kMaxConnectionCount = 256;

  struct Connection {
    FileDescriptor socket;
    StubDialogue dialogue{};
    bool is_half_closed = false;
  };

  void serve_sockets();
  void serve_datagrams(int socket);
  void serve_connection(Connection& connection);

  StubSockets configured_stubs_;
  std::vector<FileDescriptor> listeners_;
  std::vector<FileDescriptor> datagram_sockets_;
  std::vector<Connection> connections_;
  FileDescriptor log_sink_;
  FileDescriptor notification_sink_;
  bool has_used_automatic_stub_ = false;
  bool is_failing_ = false;
};

}  // namespace tocsin
