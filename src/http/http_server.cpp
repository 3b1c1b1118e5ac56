#include "http/http_server.h"

#include <httplib.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <thread>

namespace tocsin {
namespace {

constexpr std::size_t kThreadCount = 16;
constexpr std::chrono::seconds kClientTimeout{2};

// The library's default is SO_REUSEPORT, with which two servers would share one port.
void set_listener_options([[maybe_unused]] socket_t listener) {
#ifndef _WIN32
  const int is_enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
#endif
}

void configure_server(httplib::Server& server, const HttpHandler& handler) {
  server.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  server.set_socket_options(set_listener_options)
      .set_read_timeout(kClientTimeout)
      .set_keep_alive_max_count(1)  // An idle connection would occupy a thread.
      .set_keep_alive_timeout(kClientTimeout.count())
      .set_default_headers(
          {{"Cache-Control", "no-store"},
           {"Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'"},
           {"X-Content-Type-Options", "nosniff"}});
  // This handler runs before the library reads a body, so no client can make it store one.
  server.set_pre_routing_handler(
      [&handler](const httplib::Request& request, httplib::Response& response) {
        const HttpResponse result =
            request.method == "GET" || request.method == "HEAD"
                ? handler({request.path,
                           request.get_header_value("Host"),
                           {request.params.begin(), request.params.end()}})
                : make_http_error(405, "this server is read-only, and accepts only GET and HEAD");
        response.status = result.status;
        response.set_content(result.body, result.content_type);
        return httplib::Server::HandlerResponse::Handled;
      });
}

}  // namespace

HttpResponse make_http_error(int status, const std::string& message) {
  return {status, "text/plain; charset=utf-8", message + '\n'};
}

Result<> serve_http(const Endpoint& endpoint, std::string_view setting_name,
                    const HttpHandler& handler, const std::function<void()>& on_listening) {
  asio::io_context io_context;
  asio::signal_set signals(io_context, SIGINT, SIGTERM);
  httplib::Server server;
  configure_server(server, handler);
  if (!server.bind_to_port(endpoint.address, endpoint.port)) {
    return make_error(
        "cannot listen on {}=\"{}\": the port is in use or privileged, or the address is not local",
        setting_name, to_string(endpoint));
  }
  if (on_listening) on_listening();
  bool has_signal = false;
  signals.async_wait([&](const std::error_code&, int) {
    has_signal = true;
    // stop() has no effect before the server runs.
    while (!server.is_running() && !io_context.stopped()) std::this_thread::yield();
    server.stop();
  });
  std::thread signal_thread([&] { io_context.run(); });
  server.listen_after_bind();
  io_context.stop();
  signal_thread.join();
  if (has_signal) return {};
  return make_error("cannot accept connections on {}=\"{}\"", setting_name, to_string(endpoint));
}

}  // namespace tocsin
