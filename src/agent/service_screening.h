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
  ServiceScreening(const HostContext& context, FilterCatalog& catalog, std::string service);

  // Call it whenever the replicas change. start_screener must then get an equivalent spec.
  void prepare_screener(const OpaqueReplicaSpec& spec);
  void stop_screeners() {
    launcher_.discard_standby();
    guard_.discard_verdicts(service_);
  }
  [[nodiscard]] Result<FileDescriptor> start_screener(const OpaqueReplicaSpec& spec);
  // Forwarded input has reached a bug whose filter is enforced. An empty description clears that.
  void set_bypass_description(std::string description);

  [[nodiscard]] const std::string& get_bypass_description() const { return bypass_description_; }
  // No replica can screen, and an uncovered bug forbids passing input without screening.
  [[nodiscard]] bool is_holding_all_input(const GuardServiceStatus& status) const {
    return status.has_screener_failed && !catalog_.is_observed() &&
           catalog_.get_weakest_protection() != BugProtection::Covered;
  }
  // The reasons for which a variant may reach the service despite screening.
  [[nodiscard]] std::vector<std::string> list_warnings(const GuardServiceStatus& status) const;

 private:
  [[nodiscard]] screening_wire::Setup make_setup() const;
  void update_guard();

  GuardClient& guard_;
  const FilterCatalog& catalog_;
  std::string service_;
  ScreenerLauncher launcher_;
  std::string bypass_description_;
  std::uint64_t setup_fingerprint_ = 0;
  std::vector<std::string> unchecked_locations_;
  std::shared_ptr<void> lifetime_token_ = std::make_shared<bool>();  // The catalog lives longer.
};

}  // namespace tocsin
