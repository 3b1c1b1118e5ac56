#pragma once

#include <optional>
#include <string>

#include "agent/filter_catalog.h"
#include "screening/screener_launcher.h"

namespace tocsin {

// The agent's part in screening one service: it starts the screeners that the guard asks for, and
// tells the guard how far the proven bugs are protected without them. No client input passes
// through it. Not thread-safe.
class ServiceScreening {
 public:
  ServiceScreening(const HostContext& context, const FilterCatalog& catalog, std::string service);

  [[nodiscard]] Result<FileDescriptor> start_screener(const OpaqueReplicaSpec& spec);
  // Call it after each change of the catalog or of the live service's execution filters.
  void update_policy();
  // Forwarded input has reached a bug whose filter is enforced. An empty description clears that.
  void set_bypass_description(std::string description);

  [[nodiscard]] const std::string& get_bypass_description() const { return bypass_description_; }
  // The reasons for which a variant may reach the service despite screening.
  [[nodiscard]] std::vector<std::string> list_warnings(const GuardServiceStatus& status) const;

 private:
  GuardClient& guard_;
  const FilterCatalog& catalog_;
  std::string service_;
  ScreenerLauncher launcher_;
  std::string bypass_description_;
};

}  // namespace tocsin
