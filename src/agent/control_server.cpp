#include "agent/control_server.h"

#include <asio/io_context.hpp>

#include "agent/control_client.h"
#include "common/json.h"
#include "platform/inet_socket.h"

namespace tocsin {

ControlServer::ControlServer(asio::io_context& io_context, FileDescriptor listener,
                             RequestHandler handler)
    : io_context_(io_context),
      listener_(make_async_local_socket(io_context, std::move(listener))),
      accept_retry_timer_(io_context),
      handler_(std::move(handler)) {
  listener_.native_non_blocking(true);
  start_accept();
}

void ControlServer::start_accept() {
  SocketResult<FileDescriptor> client;
  while ((client = accept_client(static_cast<int>(listener_.native_handle()), nullptr)))
    add_connection(std::move(*client));
  const auto resume_accepting = [this](std::error_code error) {
    if (error != asio::error::operation_aborted) start_accept();
  };
  if (client.error() == SocketError::WouldBlock)
    return listener_.async_wait(asio::socket_base::wait_read, resume_accepting);
  // Descriptor exhaustion would otherwise be a busy loop.
  accept_retry_timer_.expires_after(std::chrono::milliseconds(100));
  accept_retry_timer_.async_wait(resume_accepting);
}

void ControlServer::add_connection(FileDescriptor socket) {
  if (peer_inspector_.is_isolated_service(socket.get())) return;
  if (connections_.size() == kMaxConnectionCount) connections_.erase(connections_.begin());
  const std::uint64_t id = next_connection_id_++;
  MessageChannel::Handlers handlers{
      .on_message = [this, id](ByteView payload) { handle_request(connections_.at(id), payload); },
      .on_close = [this, id](const Error& /*reason*/) { connections_.erase(id); }};
  connections_[id] = std::make_shared<MessageChannel>(io_context_, std::move(socket),
                                                      std::move(handlers), kMaxRequestBytes);
}

void ControlServer::handle_request(const std::weak_ptr<MessageChannel>& channel, ByteView payload) {
  const ReplySender send_reply = [channel](Result<nlohmann::json> result) {
    const auto reply = result ? nlohmann::json{{"result", std::move(*result)}}
                              : nlohmann::json{{"error", result.error().message}};
    if (const auto open_channel = channel.lock()) open_channel->send_message(encode_json(reply));
  };
  const Result<nlohmann::json> request = parse_json(payload);
  if (!request)
    return send_reply(make_error("invalid control request: {}", request.error().message));
  try {
    handler_(*request, send_reply);
  } catch (const nlohmann::json::exception& error) {
    send_reply(make_error("invalid control request: {}", escape_bytes(error.what())));
  }
}

}  // namespace tocsin
