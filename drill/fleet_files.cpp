#include "drill/fleet_files.h"

#include "config/local_fleet.h"
#include "drill/history.h"
#include "drill/require.h"
#include "drill/wine_host.h"
#include "platform/child_process.h"

namespace tocsin::drill {
namespace {

// An eighth of the default, because all hosts share one machine's memory.
constexpr std::size_t kCaptureBytes = std::size_t{256} << 10;

Result<PrivateKey> derive_key(const DrillPlan& plan, std::string_view name) {
  const std::string material = fmt::format("drill {} {}", plan.options.scenario.seed, name);
  return PrivateKey::from_seed(compute_sha256(material).as_bytes());
}

std::string format_host_config(const DrillPlan& plan, const Path& directory, std::size_t host) {
  const bool is_patched = plan.get_role(host) == scenario::Role::Patched;
  const ToySettings& toy = plan.toy->get_settings();
  const std::string& keys = is_patched ? toy.patched_service_config : toy.service_config;
  // A JSON string is also a TOML basic string.
  std::string config = "[[service]]\n";
  if (plan.is_attached(host)) {
    config = fmt::format("loader_socket = {}\n{}data_path = \"kernel\"\ncapture_bytes = {}\n",
                         Json(plan.loader_socket.string()).dump(), config, kCaptureBytes);
    if (toy.protocol.transport == Transport::Tls) {
      config += fmt::format("environment = [{}]\n",
                            Json("LD_LIBRARY_PATH=" + plan.library_directory.string()).dump());
    }
  }
  const bool is_windows = plan.layout.hosts[host].is_windows;
  const bool is_windows_service = is_windows && plan.options.uses_windows_services;
  if (!is_windows_service) {
    config += fmt::format("working_directory = {}\n",
                          Json(get_marker_log_path(directory, host).parent_path().string()).dump());
  }
  config += fmt::format(
      "listen = \"{}\"\n{}", to_string(plan.placements[host].service_endpoint),
      // Wine's server scans all pending polls for each socket event. With thousands of held
      // connections it falls behind new ones, so these wait in the listen backlog instead.
      is_windows ? "max_connection_count = 64\n" +
                       require_success(select_windows_toy(keys, is_windows_service))
                 : keys);
  if (plan.options.scenario.is_flooding_disabled) config += "\n[overlay]\nflooding = false\n";
  return config;
}

}  // namespace

Result<> write_fleet_files(const DrillPlan& plan, const Path& directory) {
  std::vector<LocalHost> hosts;
  for (std::size_t host = 0; host < plan.placements.size(); ++host) {
    const std::string name = fmt::format("host-{}", host);
    TOCSIN_ASSIGN_OR_RETURN(key, derive_key(plan, name));
    hosts.push_back({{.name = name,
                      .site = fmt::format("site-{}", plan.layout.hosts[host].site),
                      .address = plan.placements[host].peer_endpoint,
                      .public_key = key.get_public_key()}});
    if (plan.is_local(host)) {
      hosts.back().key = key;
      hosts.back().extra_config = format_host_config(plan, directory, host);
    }
  }
  TOCSIN_ASSIGN_OR_RETURN(operator_key, derive_key(plan, "operator"));
  TOCSIN_RETURN_IF_ERROR(write_local_fleet(directory, operator_key, hosts));
  for (const std::size_t host : plan.local_hosts) {
    const Path marker_log_path = get_marker_log_path(directory, host);
    create_directories(marker_log_path.parent_path());
    TOCSIN_RETURN_IF_ERROR(write_file(marker_log_path, ""));
  }
  return {};
}

Result<> update_loader_paths(const DrillPlan& plan, const Path& directory) {
  for (const std::size_t host : plan.local_hosts) {
    if (!plan.is_attached(host)) continue;
    const Path path = get_host_config_path(directory, host);
    TOCSIN_ASSIGN_OR_RETURN(config, read_file(path));
    const std::string common_keys = config.substr(0, config.find("loader_socket = "));
    TOCSIN_RETURN_IF_ERROR(
        write_file(path, common_keys + format_host_config(plan, directory, host)));
  }
  return {};
}

}  // namespace tocsin::drill
