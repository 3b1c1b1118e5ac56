#pragma once

#include <functional>
#include <optional>

#include "config/config.h"

// Attaches a running systemd unit by adding its table to the agent's configuration file, and undoes
// that. Neither restarts the unit. All of it needs root.
namespace tocsin {

struct AdoptionContext {
  Path config_path;
  std::function<Result<>()> reload_agent;
  // Fails with the reason if the agent does not protect the service soon.
  std::function<Result<>(const std::string& service_name, bool may_be_idle)> wait_until_attached;
  std::function<bool()> is_agent_running;
};

struct AdoptionChoices {
  std::string service_name;       // Default: as in `service discover`.
  std::optional<GuardMode> mode;  // Default: Observe.
  std::vector<std::string> allowed_networks;
};

struct AdoptionPlan {
  std::string unit_name;  // With its suffix, and without an alias.
  std::string service_name;
  std::string service_table;             // TOML. Empty if the configuration has the unit already.
  std::string observing_table;           // The same in observe mode.
  bool may_be_idle = false;              // A socket unit starts it, so it needs no process.
  std::optional<GuardMode> policy_mode;  // Set if the fleet's policy overrides the table's.
};

// Changes nothing. Fails if the unit does not run, or this kernel cannot attach to it.
[[nodiscard]] Result<AdoptionPlan> plan_adoption(const std::string& unit_name,
                                                 const AdoptionChoices& choices,
                                                 const Path& config_path);
// Idempotent. After a failure the configuration is as it was.
[[nodiscard]] Result<> apply_adoption(const AdoptionPlan& plan, const AdoptionContext& context);
// Idempotent, and needs no agent. Returns the unit's full name, once nothing is attached to it.
// After a failure the configuration is as it was.
[[nodiscard]] Result<std::string> undo_adoption(const std::string& unit_name,
                                                const AdoptionContext& context);

}  // namespace tocsin
