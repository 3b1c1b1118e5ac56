#include "config/local_fleet.h"

#include <algorithm>
#include <functional>
#include <limits>

#include "platform/private_files.h"
#include "roster/inventory.h"

namespace tocsin {
namespace {

constexpr std::string_view kConfigFileName = "tocsin.toml";

constexpr std::string_view kConfigTemplate = R"(# Relative paths start at this file's directory.
data_directory = "data"
key_file = "host.key"
roster_file = "../roster.signed"
operator_key = "{}"
listen = "{}"

# Append a service table for each service to protect. See docs/configuration.md.
{})";

Result<> write_key(const Path& path, const PrivateKey& key) {
  TOCSIN_ASSIGN_OR_RETURN(pem, key.encode_pem());
  return write_file(path, pem, 0600);
}

Result<> check_fleet_is_absent(const Path& directory, std::size_t host_count) {
  std::vector<Path> paths = {directory / "roster.signed", directory / "operator.key",
                             directory / "inventory.csv"};
  for (std::size_t index = 0; index < host_count; ++index) {
    paths.push_back(get_host_config_path(directory, index).parent_path());
  }
  for (const Path& path : paths) {
    if (std::error_code error; exists(std::filesystem::symlink_status(path, error))) {
      return make_error("{} already exists; choose another directory", path.string());
    }
  }
  return {};
}

}  // namespace

Result<std::vector<LocalHost>> make_loopback_hosts(std::size_t host_count, std::uint16_t base_port,
                                                   std::size_t site_count) {
  const std::size_t port_count = std::numeric_limits<std::uint16_t>::max() + 1 - base_port;
  if (base_port == 0 || host_count > port_count) {
    return make_error("base_port={} and host_count={} need ports outside 1..65535", base_port,
                      host_count);
  }
  if (site_count == 0 || site_count > host_count) {
    return make_error("site_count={} is not between 1 and host_count={}", site_count, host_count);
  }
  std::vector<LocalHost> hosts;
  for (std::size_t index = 0; index < host_count; ++index) {
    TOCSIN_ASSIGN_OR_RETURN(key, PrivateKey::generate());
    const RosterHost entry{.name = fmt::format("host-{}", index),
                           .site = fmt::format("site-{}", index % site_count),
                           .address = {"127.0.0.1", static_cast<std::uint16_t>(base_port + index)},
                           .public_key = key.get_public_key()};
    hosts.push_back({entry, key});
  }
  return hosts;
}

Result<> write_local_fleet(const Path& directory, const PrivateKey& operator_key,
                           const std::vector<LocalHost>& hosts) {
  std::vector<RosterHost> entries(hosts.size());
  std::transform(hosts.begin(), hosts.end(), entries.begin(),
                 std::mem_fn(&LocalHost::roster_entry));
  TOCSIN_ASSIGN_OR_RETURN(roster_encoding, sign_roster(1, entries, operator_key));
  TOCSIN_RETURN_IF_ERROR(check_fleet_is_absent(directory, hosts.size()));
  TOCSIN_RETURN_IF_ERROR(create_private_directory(directory));
  TOCSIN_RETURN_IF_ERROR(write_key(directory / "operator.key", operator_key));
  TOCSIN_RETURN_IF_ERROR(write_file(directory / "roster.signed", roster_encoding));
  TOCSIN_RETURN_IF_ERROR(write_file(directory / "inventory.csv", format_inventory(entries)));
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const LocalHost& host = hosts[index];
    if (!host.key) {
      continue;
    }
    const Path config_path = get_host_config_path(directory, index);
    TOCSIN_RETURN_IF_ERROR(create_private_directory(config_path.parent_path() / "data"));
    TOCSIN_RETURN_IF_ERROR(write_key(config_path.parent_path() / "host.key", *host.key));
    TOCSIN_RETURN_IF_ERROR(write_file(
        config_path, fmt::format(kConfigTemplate, operator_key.get_public_key().to_string(),
                                 to_string(host.roster_entry.address), host.extra_config)));
  }
  return {};
}

Path get_host_config_path(const Path& directory, std::size_t host_index) {
  return directory / fmt::format("host-{}", host_index) / kConfigFileName;
}

Result<std::vector<Path>> list_host_config_paths(const Path& directory) {
  std::error_code error;
  const std::filesystem::directory_iterator entries(directory, error);
  if (error) {
    return make_error("cannot list directory {}: {}", directory.string(), error.message());
  }
  std::vector<Path> paths;
  for (const auto& entry : entries) {
    if (entry.path().filename().string().starts_with("host-") &&
        exists(entry.path() / kConfigFileName, error)) {
      paths.push_back(entry.path() / kConfigFileName);
    }
  }
  if (paths.empty()) {
    return make_error("directory {} has no host-*/{}; `tocsin init` creates them",
                      directory.string(), kConfigFileName);
  }
  std::sort(paths.begin(), paths.end(), [](const Path& left, const Path& right) {
    return std::pair(left.string().size(), left.string()) <
           std::pair(right.string().size(), right.string());
  });
  return paths;
}

std::vector<Path> list_fleet_private_paths(const Path& directory) {
  std::vector<Path> paths = {directory / "operator.key"};
  std::error_code error;
  if (exists(get_host_config_path(directory, kMaxMutuallyHiddenHostCount), error)) return paths;
  for (const Path& path : list_host_config_paths(directory).value_or(std::vector<Path>())) {
    paths.insert(paths.end(), {path, path.parent_path() / "host.key", path.parent_path() / "data"});
  }
  return paths;
}

}  // namespace tocsin
