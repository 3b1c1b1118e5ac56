#pragma once

#include <memory>

#include "config/config.h"
#include "roster/roster.h"

// The key and roster files that a configuration names. A host has up to two rosters: roster_file,
// which provisioning supplies, and DATA/roster.signed, which holds updates. The newer one applies.
// In a fleet with an issuer the update also has a backup.
namespace tocsin {

struct HostIdentity {
  PrivateKey key;
  std::shared_ptr<const Roster> roster;
  HostIndex index = 0;  // Of `key` in `roster`.
  // Config::listen. By default it is the roster's port on every local address, so that the agent
  // still starts after its address changes; a loopback roster address stays on loopback.
  Endpoint listen_endpoint;
};

[[nodiscard]] Path get_roster_update_path(const Config& config);
// A second copy of a file of the data directory, beside key_file. Without it, a host with an old or
// empty data directory would serve under former witnesses or settings until its peers answer.
[[nodiscard]] Path get_backup_path(const Config& config, const Path& data_path);
[[nodiscard]] Endpoint get_default_listen_endpoint(const Endpoint& roster_address);

// Fails if the key is not in the roster.
[[nodiscard]] Result<HostIdentity> load_host_identity(const Config& config);

// Fails if neither file is valid or the update is unreadable; logs a warning if one exists and is
// invalid.
[[nodiscard]] Result<std::shared_ptr<const Roster>> load_newest_roster(const Config& config);

// These replace roster_file and DATA/roster.signed. They block until the file is durable.
// The first also replaces an update that a former operator key signed.
[[nodiscard]] Result<> save_first_roster(const Config& config, const Roster& roster);
[[nodiscard]] Result<> save_roster_update(const Config& config, const Roster& roster);
// The same for the agent, which must not undo a concurrent `roster apply`.
[[nodiscard]] Result<> save_newer_roster(const Config& config, const Roster& roster);

}  // namespace tocsin
