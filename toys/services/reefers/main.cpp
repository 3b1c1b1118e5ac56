// reefersd PORT: a JSON API for refrigerated containers, on CivetWeb's thread pool and JsonCpp.
//
//   POST /v2/readings  {"container": text, "samples": [0..255, ...]} -> {"digest", "peak"}
//   POST /v2/remarks   {"container": text, "remark": text}           -> {"digest"}
//   GET /status
//
// Planted bug: summarize_samples copies any number of samples to a 96-element stack array.

#include <civetweb.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "services/jsoncpp.h"
#include "services/support.h"

namespace {

constexpr std::size_t samples_per_day = 96;

TOY_OWN_FRAME void write_summary(const std::uint8_t* samples, std::size_t count,
                                 Json::Value& summary) {
  summary["digest"] = toy_compute_checksum(samples, count);
  summary["peak"] = count == 0 ? 0 : *std::max_element(samples, samples + count);
}

TOY_OWN_FRAME void summarize_samples(const Json::Value& samples, Json::Value& summary) {
  std::uint8_t day[samples_per_day] = {};
  std::size_t count = 0;
  for (const Json::Value& sample : samples) {
    if (TOY_PATCHED && count == samples_per_day) break;
    day[count++] = static_cast<std::uint8_t>(sample.asUInt());
  }
  write_summary(day, count, summary);
}

std::string read_body(mg_connection* connection) {
  std::string body;
  std::array<char, 8192> chunk{};
  for (int size = 0; (size = mg_read(connection, chunk.data(), chunk.size())) > 0;) {
    body.append(chunk.data(), static_cast<std::size_t>(size));
  }
  return body;
}

std::string route_request(std::string_view path, const std::string& body) {
  if (path == "/status") return toy::format_json_response("200 OK", toy::format_status());
  const Json::Value request = toy::parse_json_object(body);
  if (!request["container"].isString()) {
    return toy::format_json_response("400 Bad Request", "container must be a string");
  }
  Json::Value reply;
  if (path == "/v2/readings") {
    summarize_samples(request["samples"], reply);
  } else if (path == "/v2/remarks") {
    reply["digest"] = toy::compute_checksum(request["remark"].asString());
  } else {
    return toy::format_json_response("404 Not Found", "unknown path");
  }
  return toy::format_json_response("200 OK", reply);
}

int handle_request(mg_connection* connection) {
  std::string response;
  try {
    response = route_request(mg_get_request_info(connection)->local_uri, read_body(connection));
  } catch (const Json::Exception& error) {
    response = toy::format_json_response("400 Bad Request", error.what());
  }
  mg_write(connection, response.data(), response.size());
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  toy_check_usage(argc == 2, "reefersd PORT");
  const std::string endpoint = "127.0.0.1:" + std::to_string(toy_initialize_service(argv[1]));
  // clang-format off
  const char* options[] = {
      "listening_ports", endpoint.c_str(),
      "num_threads", "80",
      "enable_keep_alive", "yes",
      "keep_alive_timeout_ms", "120000",
      "tcp_nodelay", "1",
      nullptr};
  // clang-format on
  mg_init_library(0);
  mg_callbacks callbacks{};
  callbacks.begin_request = handle_request;
  if (mg_start(&callbacks, nullptr, options) == nullptr) toy_exit_with_errno("mg_start");
  for (;;) pause();
}
