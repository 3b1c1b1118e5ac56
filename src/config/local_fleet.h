#pragma once

#include <optional>
#include <string>
#include <vector>

#include "platform/files.h"
#include "roster/roster.h"

// A fleet in one directory, for trials, drills and tests:
//   DIR/operator.key, DIR/roster.signed, DIR/inventory.csv
//   DIR/host-I/tocsin.toml, DIR/host-I/host.key, DIR/host-I/data/   (I is the HostIndex)
namespace tocsin {

struct LocalHost {
  RosterHost roster_entry;
  // Without a key the host is only listed in the roster, because it runs on another machine.
  std::optional<PrivateKey> key;
  std::string extra_config;  // Appended to tocsin.toml, which has only top-level keys.
};

// Returns hosts named host-I with new keys, at 127.0.0.1:(base_port + I), in site-(I % site_count).
[[nodiscard]] Result<std::vector<LocalHost>> make_loopback_hosts(
    std::size_t host_count, std::uint16_t base_port = kDefaultPeerPort, std::size_t site_count = 1);

// Writes the files above with roster version 1. Fails before any change if one of them exists.
// The files are not synced.
[[nodiscard]] Result<> write_local_fleet(const Path& directory, const PrivateKey& operator_key,
                                         const std::vector<LocalHost>& hosts);

[[nodiscard]] Path get_host_config_path(const Path& directory, std::size_t host_index);
// The configuration files of the fleet in `directory`, ordered by I. Fails if there are none.
[[nodiscard]] Result<std::vector<Path>> list_host_config_paths(const Path& directory);

// Hiding every host from every other takes a quadratic number of mounts.
inline constexpr std::size_t kMaxMutuallyHiddenHostCount = 32;
// The operator's key and, up to kMaxMutuallyHiddenHostCount hosts, each host's configuration, key
// and data directory. The paths need not exist.
[[nodiscard]] std::vector<Path> list_fleet_private_paths(const Path& directory);

}  // namespace tocsin
