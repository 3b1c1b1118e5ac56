// Usage: wine-host CONFIG_FILE
// Runs tocsin.exe for a Linux controller, which cannot open a named pipe. It answers each framed
// control request on its standard input with a framed {"id", "result" or "error"} there.
#include <thread>

#include "agent/control_client.h"
#include "config/config.h"
#include "drill/windows/standard_streams.h"
#include "platform/child_process.h"
#include "platform/message_framing.h"
#include "platform/windows/io/open_file.h"

namespace tocsin {
namespace {

void relay_requests(const Path& socket_path) {
  const int channel = HandleToLong(open_duplex_stream(STDIN_FILENO));
  for (Bytes header(kMessageHeaderBytes, '\0');
       read_exactly(channel, header.data(), header.size());) {
    Bytes payload(decode_message_header(header, kMaxLocalMessageBytes).value(), '\0');
    if (!read_exactly(channel, payload.data(), payload.size())) return;
    const auto message = nlohmann::json::parse(payload);
    const Result<nlohmann::json> result = send_control_request(socket_path, message.at("request"));
    nlohmann::json reply{{"id", message.at("id")}};
    reply[result ? "result" : "error"] = result ? *result : nlohmann::json(result.error().message);
    Bytes frame;
    append_framed_message(frame, encode_json(reply));
    if (!write_all(channel, frame)) return;
  }
}

Result<int> run_host(const std::string& config_path) {
  TOCSIN_ASSIGN_OR_RETURN(socket_path, load_control_socket_path(config_path));
  TOCSIN_ASSIGN_OR_RETURN(
      agent,
      ChildProcess::spawn({{get_sibling_path("tocsin").string(), "agent", "-c", config_path}}));
  std::thread(relay_requests, socket_path).detach();
  return agent.wait_for_exit().value_or(1);
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  const tocsin::Result<int> status = tocsin::run_host(argument_count == 2 ? arguments[1] : "");
  if (!status) fmt::print(stderr, "wine-host: {}\n", status.error().message);
  return status.value_or(1);
}
