#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <list>

#include "loader/linux/request_handler.h"
#include "platform/local_peer.h"

namespace tocsin {

// Serves the loader's socket, one request at a time. A client that sends nothing delays no other.
// It reads no request of a user without a grant, or of a service that an agent has isolated.
// Not thread-safe. The event loop must not run after its destruction.
class LoaderServer {
 public:
  // With exits_when_idle, it stops the event loop once it has no client, no launched service and no
  // running enforced one, and has had no request for a few seconds. Other services stay attached.
  LoaderServer(asio::io_context& io_context, FileDescriptor listener, AttachmentTable& table,
               const Grants& grants, bool exits_when_idle);

 private:
  struct Connection {
    asio::posix::stream_descriptor socket;
    UserIdentity client;
    std::shared_ptr<void> token = std::make_shared<bool>();
  };
  using ConnectionIterator = std::list<Connection>::iterator;

  void accept_clients();
  [[nodiscard]] Result<UserIdentity> authenticate_client(int socket) const;
  void call_when_readable(ConnectionIterator connection,
                          void (LoaderServer::*method)(ConnectionIterator));
  void serve_request(ConnectionIterator connection);
  void close_connection(ConnectionIterator connection) { connections_.erase(connection); }
  void schedule_maintenance();

  asio::io_context& io_context_;
  asio::posix::stream_descriptor listener_;
  AttachmentTable& table_;
  const Grants& grants_;
  bool exits_when_idle_;
  LocalPeerInspector peer_inspector_;
  std::list<Connection> connections_;
  asio::steady_timer accept_timer_{io_context_};
  asio::steady_timer maintenance_timer_{io_context_};
  TimePoint last_request_time_;
};

}  // namespace tocsin
