#include "config/config.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/service_config.h"
#include "overlay/types.h"
#include "platform/descriptor_transfer.h"

namespace tocsin {
namespace {

using overlay::kMaxServiceCount;

constexpr std::string_view kControlSocketName = "control.sock";
constexpr std::size_t kMaxConfigBytes = std::size_t{1} << 20;

void read_overlay_settings(TableReader& reader, overlay::Settings& settings) {
  reader.read_integer("neighbour_count", settings.neighbour_count, 2, 128);
  reader.read_integer("site_wan_link_count", settings.site_wan_link_count, 1, 4096);
  reader.read_integer("cohort_link_count", settings.cohort_link_count, 0, 64);
  reader.read_integer("max_concurrent_check_count", settings.max_concurrent_check_count, 1, 64);
  reader.read_integer("max_wan_push_bytes", settings.max_wan_push_bytes);
  reader.read_boolean("flooding", settings.is_flooding_enabled);
  reader.read_boolean("forward_before_verifying", settings.forwards_before_verifying);
}

void validate_service_is_unique(TableReader& reader, const ServiceConfig& service,
                                const Config& config) {
  const auto check_port = [&](const ServicePort& other_port, std::string_view owner) {
    for (const ServicePort& port : list_service_ports(service)) {
      if (port.endpoint.port != 0 && are_ports_conflicting(port, other_port)) {
        reader.report_error(port.key.substr(0, port.key.find('.')),
                            fmt::format("the port is already used by {}", owner));
      }
    }
  };
  for (const Protocol protocol : {Protocol::Tcp, Protocol::Udp}) {
    if (config.listen)
      check_port({"listen", protocol, *config.listen}, "the agent's listener for peers");
  }
  for (const ServiceConfig& other_service : config.services) {
    if (other_service.name == service.name) {
      reader.report_error("name", "another service has this name");
      continue;
    }
    if (service.target.is_set() && service.target == other_service.target) {
      reader.report_error(service.target.unit.empty() ? "cgroup" : "unit",
                          fmt::format("service \"{}\" already protects it", other_service.name));
    }
    for (const ServicePort& port : list_service_ports(other_service)) {
      check_port(port, fmt::format("service \"{}\"", other_service.name));
    }
  }
}

void read_config(TableReader& reader, Config& config) {
  const auto parse_path = reader.make_path_parser();
  reader.require_keys({"data_directory", "key_file", "roster_file", "operator_key"});
  reader.read_parsed("data_directory", config.data_directory, parse_path);
  reader.read_parsed("key_file", config.key_file, parse_path);
  reader.read_parsed("roster_file", config.roster_file, parse_path);
  reader.read_parsed("operator_key", config.operator_key, PublicKey::parse);
  reader.read_parsed("listen", config.listen, parse_endpoint);
  reader.read_boolean("dynamic_address", config.has_dynamic_address);
  reader.read_boolean("follow_policy", config.follows_policy);
  reader.read_integer("dscp", config.dscp, 0, 63);
  config.control_socket = config.data_directory / kControlSocketName;
  reader.read_parsed("control_socket", config.control_socket, parse_path);
  reader.read_parsed("guard_socket", config.guard_socket, parse_path);
  if (config.guard_socket && !kCanPassDescriptorsByPath)
    reader.report_error("guard_socket", "this operating system has no detached guard");
  std::string unused_directory;  // Version 0.5.0 had it for `tocsin exec`.
  reader.read_parsed("supervisor_socket_directory", unused_directory, parse_path);
  reader.read_parsed("loader_socket", config.loader_socket, parse_path);
  reader.read_table("overlay",
                    [&](TableReader& table) { read_overlay_settings(table, config.overlay); });
  reader.read_table("metrics", [&](TableReader& table) {
    table.read_parsed("listen", config.metrics_listen, parse_endpoint);
  });
  reader.read_table_list("service", [&](TableReader& table) {
    ServiceConfig service = read_service_config(table);
    if (config.services.size() == kMaxServiceCount) {
      table.report_error("name", fmt::format("exceeds max_service_count={}", kMaxServiceCount));
    }
    if (!table.has_errors()) {
      validate_service_is_unique(table, service, config);
      config.services.push_back(std::move(service));
    }
  });
}

Result<Path> load_path_value(const Path& config_path, std::string_view key) {
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(config_path, kMaxConfigBytes));
  TOCSIN_ASSIGN_OR_RETURN(table, parse_toml(text, config_path));
  const auto value = parse_text(table[key].value_or(std::string_view()));
  if (!value || value->empty()) {
    return make_error("{}: {} is missing or is not a path", config_path.string(), key);
  }
  return config_path.parent_path() / *value;
}

}  // namespace

Result<Config> parse_config(std::string_view text, const Path& path) {
  Config config{.path = path};
  TOCSIN_RETURN_IF_ERROR(
      read_toml(text, path, [&](TableReader& reader) { read_config(reader, config); }));
  return config;
}

Result<Config> load_config(const Path& path) {
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(path, kMaxConfigBytes));
  // Resolves symbolic links in the directory, so that ".." in a value means what it does in a
  // shell.
  std::error_code error;
  const Path directory = std::filesystem::canonical(path.parent_path() / ".", error);
  if (error) {
    return make_error("cannot resolve the directory of {}: {}", path.string(), error.message());
  }
  TOCSIN_ASSIGN_OR_RETURN(config, parse_config(text, directory / path.filename()));
  config.requested_path = std::filesystem::absolute(path, error);
  return config;
}

Result<bool> has_operator_key(const Path& config_path) {
  if (std::error_code error; !exists(config_path, error) && !error) return false;
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(config_path, kMaxConfigBytes));
  TOCSIN_ASSIGN_OR_RETURN(table, parse_toml(text, config_path));
  return !table["operator_key"].value_or(std::string_view()).empty();
}

Result<Path> load_key_path(const Path& config_path) {
  return load_path_value(config_path, "key_file");
}

Result<Path> load_control_socket_path(const Path& config_path) {
  if (Result<Path> path = load_path_value(config_path, "control_socket")) return path;
  TOCSIN_ASSIGN_OR_RETURN(data_directory, load_path_value(config_path, "data_directory"));
  return data_directory / kControlSocketName;
}

Result<ServiceConfig> get_service_config(const Config& config, std::string_view name) {
  std::vector<std::string_view> names;
  for (const ServiceConfig& service : config.services) {
    if (service.name == name) {
      return service;
    }
    names.push_back(service.name);
  }
  return make_error("{} has no service with name=\"{}\"; it has [{}]", config.path.string(),
                    escape_bytes(name), fmt::join(names, ", "));
}

}  // namespace tocsin
