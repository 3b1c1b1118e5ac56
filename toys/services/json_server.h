// Server setup shared by the JSON APIs on cpp-httplib.
#pragma once

#include <httplib.h>

#include <nlohmann/json.hpp>

#include "services/support.h"

namespace toy {

using Json = nlohmann::json;
using JsonHandler = Json (*)(const Json& body, const httplib::Request&, httplib::Response&);

// Thrown by a handler to send an error response.
struct HttpError {
  int status;
  const char* message;
};

inline void add_json_route(httplib::Server& server, const char* path, JsonHandler handler) {
  server.Post(path, [handler](const httplib::Request& request, httplib::Response& response) {
    Json reply;
    try {
      reply = handler(Json::parse(request.body), request, response);
    } catch (const Json::exception&) {
      response.status = 400;
      reply = {{"error", "malformed request"}};
    } catch (const HttpError& error) {
      response.status = error.status;
      reply = {{"error", error.message}};
    }
    response.set_content(reply.dump(), "application/json");
  });
}

// Adds GET /status and serves on 127.0.0.1:port_text. Each open connection occupies one thread.
inline int run_server(httplib::Server& server, const char* port_text) {
  constexpr std::size_t kThreadCount = 64;
  server.Get("/status", [](const httplib::Request& /*request*/, httplib::Response& response) {
    response.set_content(format_status(), "text/plain");
  });
  server.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  server.set_keep_alive_max_count(1'000'000).set_keep_alive_timeout(120).set_tcp_nodelay(true);
  server.set_payload_max_length(1 << 20);
  int listener = -1;
  server.set_socket_options([&listener](int descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    listener = descriptor;
  });
  if (!server.bind_to_port("127.0.0.1", toy_initialize_service(port_text))) {
    toy_exit_with_errno("bind");
  }
  listen(listener, SOMAXCONN);  // Debian's build of the library has a backlog of 5.
  return server.listen_after_bind() ? 0 : 1;
}

}  // namespace toy
