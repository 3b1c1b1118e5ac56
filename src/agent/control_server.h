#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "platform/async_local_socket.h"
#include "platform/local_peer.h"
#include "platform/message_channel.h"

namespace tocsin {

// Sends the reply to one request. It may be called later, also after the client has gone.
using ReplySender = std::function<void(Result<nlohmann::json>)>;

// Serves JSON requests on the agent's private local socket. Not thread-safe.
class ControlServer {
 public:
  // May throw nlohmann::json::exception for a malformed request, which becomes an error reply.
  using RequestHandler = std::function<void(const nlohmann::json& request, const ReplySender&)>;

  static constexpr std::size_t kMaxRequestBytes = std::size_t{4} << 20;
  // A connection beyond this limit closes the oldest one.
  static constexpr std::size_t kMaxConnectionCount = 256;

  ControlServer(asio::io_context& io_context, FileDescriptor listener, RequestHandler handler);

 private:
  void start_accept();
  void add_connection(FileDescriptor socket);
  void handle_request(const std::weak_ptr<MessageChannel>& channel, ByteView payload);

  asio::io_context& io_context_;
  AsyncLocalSocket listener_;
  asio::steady_timer accept_retry_timer_;
  RequestHandler handler_;
  LocalPeerInspector peer_inspector_;
  std::uint64_t next_connection_id_ = 0;
  std::map<std::uint64_t, std::shared_ptr<MessageChannel>> connections_;
};

}  // namespace tocsin
