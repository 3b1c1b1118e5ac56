#include "agent/control_client.h"

#include "platform/local_socket.h"
#include "platform/message_framing.h"

namespace tocsin {

Result<nlohmann::json> send_control_request(const Path& socket_path, const nlohmann::json& request,
                                            Duration timeout) {
  const auto socket = connect_local_socket(socket_path);
  if (!socket) return make_error("no agent is reachable: {}", socket.error().message);
  TOCSIN_RETURN_IF_ERROR(set_socket_timeout(socket->get(), timeout));
  TOCSIN_RETURN_IF_ERROR(send_message(socket->get(), encode_json(request)));
  const auto payload = receive_message(socket->get());
  if (!payload) {
    return make_error("the agent at {} did not reply: {}", socket_path.string(),
                      payload.error().message);
  }
  auto reply = nlohmann::json::parse(*payload, nullptr, /*allow_exceptions=*/false);
  if (reply.contains("result")) return std::move(reply["result"]);
  if (reply.contains("error")) return make_error("{}", reply["error"].get<std::string>());
  return make_error("the agent at {} sent an invalid reply", socket_path.string());
}

std::string encode_json(const nlohmann::json& document) {
  return document.dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace);
}

}  // namespace tocsin
