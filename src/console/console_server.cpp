#include "console/console_server.h"

#include <charconv>

#include "agent/control_client.h"
#include "http/http_server.h"

namespace tocsin::console {
namespace {

using Json = nlohmann::json;

constexpr char kPage[] = {
#include "console/index.html.inc"
};
constexpr char kStyle[] = {
#include "console/console.css.inc"
};
constexpr char kScript[] = {
#include "console/console.js.inc"
};
constexpr char kChartScript[] = {
#include "console/chart.min.js.inc"
};
constexpr char kIcon[] = {
#include "console/icon.svg.inc"
};

struct PageFile {
  std::string_view path;
  const char* content_type;
  std::string_view content;
};

constexpr auto kPageFiles = std::to_array<PageFile>({
    {"/", "text/html; charset=utf-8", {kPage, sizeof(kPage)}},
    {"/console.css", "text/css; charset=utf-8", {kStyle, sizeof(kStyle)}},
    {"/console.js", "text/javascript; charset=utf-8", {kScript, sizeof(kScript)}},
    {"/chart.js", "text/javascript; charset=utf-8", {kChartScript, sizeof(kChartScript)}},
    {"/icon.svg", "image/svg+xml", {kIcon, sizeof(kIcon)}},
});

// Another web site can point its own name at a loopback address, and then read the replies.
bool is_local_host_header(const std::string& header) {
  return header == "localhost" || header.starts_with("localhost:") || parse_endpoint(header) ||
         parse_endpoint(header + ":80");
}

HttpResponse encode_response(const Json& document) {
  return {200, "application/json", encode_json(document)};
}

// The summary is omitted while the client has the latest one.
HttpResponse answer_summary_request(std::map<std::string, std::string> parameters,
                                    const FleetPoller::State& state) {
  Json reply{{"error", state.error}};
  if (state.snapshot == nullptr) return encode_response(reply);
  const Json& summary = state.snapshot->get_summary();
  if (parameters["known"] != summary.at("query_unix_ms").dump()) reply["summary"] = summary;
  return encode_response(reply);
}

HttpResponse answer_hosts_request(std::map<std::string, std::string> parameters,
                                  const FleetPoller::State& state) {
  HostSelection selection{parameters["category"], parameters["site"], parameters["package"],
                          parameters["listener"], parameters["search"]};
  const std::string& offset = parameters.try_emplace("offset", "0").first->second;
  const char* end = offset.data() + offset.size();
  if (const auto result = std::from_chars(offset.data(), end, selection.offset);
      result.ec != std::errc() || result.ptr != end)
    return make_http_error(400, fmt::format("offset=\"{}\" is no number", escape_bytes(offset)));
  if (state.snapshot == nullptr) return make_http_error(503, "the first fleet query has not ended");
  return encode_response(state.snapshot->list_hosts(selection));
}

}  // namespace

Result<> serve_console(const Endpoint& listen_endpoint, FleetPoller& poller) {
  const auto handle_request = [&](const HttpRequest& request) {
    if (is_loopback(listen_endpoint) && !is_local_host_header(request.host_header))
      return make_http_error(403, "on a loopback address, Host must be localhost or an IP address");
    if (request.path == "/api/summary")
      return answer_summary_request(request.parameters, poller.poll_state());
    if (request.path == "/api/hosts")
      return answer_hosts_request(request.parameters, poller.poll_state());
    const auto* file = std::ranges::find(kPageFiles, request.path, &PageFile::path);
    if (file == kPageFiles.end()) return make_http_error(404, "no such path");
    return HttpResponse{200, file->content_type, std::string(file->content)};
  };
  return serve_http(listen_endpoint, "--listen", handle_request, [&] {
    fmt::print("The console is at http://{}/\n", to_string(listen_endpoint));
    std::fflush(stdout);
  });
}

}  // namespace tocsin::console
