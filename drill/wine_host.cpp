#include "drill/wine_host.h"

#include "platform/child_process.h"
#include "platform/local_socket.h"
#include "platform/message_framing.h"

namespace tocsin::drill {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(20);

Path get_windows_path(std::string_view name) {
  return (get_sibling_path("../../build-windows/bin") / name).lexically_normal();
}

}  // namespace

Result<> choose_windows_hosts(const DrillOptions& options, scenario::FleetLayout& layout) {
  if (options.windows_count == 0) return {};
  if (!exists(get_windows_path("wine/wine-host.exe")))
    return make_error("--windows={} needs the source tree and `scripts/build-windows`",
                      options.windows_count);
  std::vector<std::size_t> candidates;
  for (std::size_t host = 0; host < layout.hosts.size(); ++host) {
    if (layout.hosts[host].role != scenario::Role::Hostile && host != layout.origin)
      candidates.push_back(host);
  }
  layout.hosts[layout.origin].is_windows = options.is_origin_windows;
  const std::size_t count = options.windows_count - (options.is_origin_windows ? 1 : 0);
  if (count > candidates.size()) {
    return make_error("--windows={} exceeds the {} honest hosts besides the origin",
                      options.windows_count, candidates.size());
  }
  for (std::size_t index = 0; index < count; ++index)
    layout.hosts[candidates[index * candidates.size() / count]].is_windows = true;
  return {};
}

Result<std::string> select_windows_toy(std::string service_config, bool is_service) {
  const std::string directory = get_sibling_path("toys/");
  const std::size_t begin = service_config.find(directory);
  if (begin == std::string::npos) return make_error("--windows: this toy has no Windows build");
  const std::string path = service_config.substr(begin, service_config.find('"', begin) - begin);
  const std::string name = (is_service ? "service-" : "") + path.substr(directory.size());
  const Path program = get_windows_path("toys") / (name + ".exe");
  if (!exists(program))
    return make_error("--windows: this toy has no Windows build {}", program.string());
  if (!is_service) return service_config.replace(begin, path.size(), "Z:" + program.string());
  const std::size_t line_begin = service_config.rfind('\n', begin) + 1;
  return service_config.replace(line_begin, service_config.find('\n', begin) - line_begin,
                                fmt::format("windows_service = \"{}\"", name));
}

std::vector<std::string> build_wine_command(const Path& config_path) {
  return {get_windows_path("wine/run-wine.sh"), "host", "wine-host.exe",
          "Z:" + absolute(config_path).string()};
}

Result<nlohmann::json> send_wine_request(int channel, const nlohmann::json& request) {
  static std::uint64_t last_id = 0;
  TOCSIN_RETURN_IF_ERROR(set_socket_timeout(channel, kRequestTimeout));
  TOCSIN_RETURN_IF_ERROR(
      send_message(channel, nlohmann::json{{"id", ++last_id}, {"request", request}}.dump()));
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(channel));
    const auto reply = nlohmann::json::parse(payload);
    if (reply.at("id") != last_id) continue;  // Its request has timed out.
    if (reply.contains("result")) return reply.at("result");
    return make_error("{}", reply.at("error").get<std::string>());
  }
}

void wait_for_wine_exit(int channel) {
  if (!set_socket_timeout(channel, kRequestTimeout)) return;
  while (receive_message(channel)) {
  }
}

}  // namespace tocsin::drill
