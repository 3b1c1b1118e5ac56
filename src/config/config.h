#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "call_policy/call_policy_settings.h"
#include "common/endpoint.h"
#include "detector/detector_settings.h"
#include "guard/guard_settings.h"
#include "overlay/settings.h"
#include "platform/files.h"
#include "roster/keys.h"
#include "supervisor/settings.h"

// The agent's configuration file. docs/configuration.md describes each key.
namespace tocsin {

inline constexpr std::string_view kDefaultConfigPath = "/etc/tocsin/tocsin.toml";
inline constexpr std::string_view kDefaultLoaderSocketPath = "/run/tocsin-loader/loader.sock";

// Where a service runs that the agent does not start. At most one member is not empty.
struct AttachmentTarget {
  std::string unit;
  std::string cgroup;

  [[nodiscard]] bool is_set() const { return !unit.empty() || !cgroup.empty(); }
  bool operator==(const AttachmentTarget&) const = default;
};

// A name without the suffix .service or .scope gets the former.
[[nodiscard]] inline std::string complete_unit_name(const std::string& name) {
  return name.ends_with(".service") || name.ends_with(".scope") ? name : name + ".service";
}

// One [[service]] table, divided by the module that uses each setting.
struct ServiceConfig {
  std::string name;
  GuardServiceSettings guard;
  // The agent adds supervisor.private_paths and supervisor.replica.connection_preamble.
  SupervisorSettings supervisor;
  DetectorSettings detector;
  CallPolicySettings call_policy;
  std::size_t max_worker_count = 0;  // Zero selects the worker pool's default.
  // These two need DataPath::Kernel.
  AttachmentTarget target;
  std::size_t capture_bytes = std::size_t{2} << 20;

  bool operator==(const ServiceConfig&) const = default;
};

// The ports below 1024 that a `command` on the kernel path must bind.
[[nodiscard]] std::vector<std::uint16_t> list_privileged_ports(const ServiceConfig& service);

// Invariants: every path is absolute, and service names and listeners are unique.
struct Config {
  Path path;            // The configuration file.
  Path requested_path;  // The same, with the symbolic links that a reload follows again.
  Path data_directory;
  Path key_file;
  Path roster_file;
  PublicKey operator_key;
  std::optional<Endpoint> listen;  // For peers. HostIdentity::listen_endpoint applies the default.
  bool has_dynamic_address = false;  // The issuer is told when the roster's address is lost.
  bool follows_policy = true;
  std::uint8_t dscp = 40;  // Of packets to peers. This is CS5, the signalling class of RFC 4594.
  Path control_socket;
  std::optional<Path> guard_socket;  // Of a guard in its own unit. Without it the agent spawns one.
  Path loader_socket{kDefaultLoaderSocketPath};
  overlay::Settings overlay;
  Endpoint metrics_listen{"127.0.0.1", 17399};  // For `tocsin metrics serve`.
  std::vector<ServiceConfig> services;

  bool operator==(const Config&) const = default;
};

// Parses `text` as the content of the absolute `path`, without I/O. The error has one line for each
// mistake, in the form FILE:LINE: KEY=VALUE: REASON.
[[nodiscard]] Result<Config> parse_config(std::string_view text, const Path& path);
[[nodiscard]] Result<Config> load_config(const Path& path);
// Reads only key_file, because a host generates its key before the rest of the file is complete.
[[nodiscard]] Result<Path> load_key_path(const Path& config_path);

// False if the file does not exist, or has no operator_key yet.
[[nodiscard]] Result<bool> has_operator_key(const Path& config_path);

// Ignores mistakes in other keys, so that an agent stays reachable while its file is invalid.
[[nodiscard]] Result<Path> load_control_socket_path(const Path& config_path);

// The error lists the configured names.
[[nodiscard]] Result<ServiceConfig> get_service_config(const Config& config, std::string_view name);

}  // namespace tocsin
