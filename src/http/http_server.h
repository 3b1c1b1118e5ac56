#pragma once

#include <functional>
#include <map>
#include <string>

#include "common/endpoint.h"

// A read-only HTTP server for the programs that run beside the agent.
namespace tocsin {

struct HttpRequest {
  std::string path;
  std::string host_header;
  std::map<std::string, std::string> parameters;  // Of the query string, decoded.
};

struct HttpResponse {
  int status = 200;
  std::string content_type;
  std::string body;
};

// Called from any thread.
using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

[[nodiscard]] HttpResponse make_http_error(int status, const std::string& message);

// Answers GET and HEAD requests until SIGINT or SIGTERM. An error names the endpoint by
// setting_name. on_listening is called once the port is open.
[[nodiscard]] Result<> serve_http(const Endpoint& endpoint, std::string_view setting_name,
                                  const HttpHandler& handler,
                                  const std::function<void()>& on_listening = {});

}  // namespace tocsin
