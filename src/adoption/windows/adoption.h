#pragma once

#include <functional>

#include "adoption/windows/service_list.h"

// Adopts a service of the service control manager by two changes: its table in the configuration
// file, and its ImagePath (see HostCommand). A running service is stopped for them, never killed,
// and started again. All of it needs an administrator.
namespace tocsin {

struct AdoptionContext {
  Path config_path;
  std::function<bool()> is_agent_running;
  std::function<Result<>()> reload_agent;
  // Returns "" once the agent serves the service, and otherwise the reason.
  std::function<std::string(const std::string& service_name)> find_attachment_error;
};

struct AdoptionChoices {
  std::string service_name;       // Default: as in `service discover`.
  std::optional<GuardMode> mode;  // Default: Observe.
  std::vector<std::string> allowed_networks;
};

struct AdoptionPlan {
  std::string windows_service;
  std::string service_name;
  std::string config_text;    // As it was found.
  std::string service_table;  // TOML. Empty if the configuration has the service already.
  std::string previous_image_path;
  std::string image_path;

  [[nodiscard]] bool has_changes() const {
    return !service_table.empty() || image_path != previous_image_path;
  }
};

// Changes nothing.
[[nodiscard]] Result<AdoptionPlan> plan_adoption(const DiscoveredService& service,
                                                 const AdoptionChoices& choices,
                                                 const Path& config_path);
// After a failure both settings are as they were.
[[nodiscard]] Result<> apply_adoption(const AdoptionPlan& plan, const AdoptionContext& context);
// Idempotent, and needs no agent. It also removes either change alone.
[[nodiscard]] Result<> undo_adoption(const DiscoveredService& found,
                                     const AdoptionContext& context);

}  // namespace tocsin
