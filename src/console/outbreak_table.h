#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "agent/self_report.pb.h"
#include "overlay/types.h"
#include "roster/roster.h"

namespace tocsin::console {

// The timeline and the first attackers of each service's latest outbreak. Times are the hosts' own,
// so an outbreak is located by a median, and a few wrong clocks or liars cannot displace it.
class OutbreakTable {
 public:
  explicit OutbreakTable(std::uint64_t query_unix_us) : query_unix_us_(query_unix_us) {}

  // Call it once for each host.
  void add_report(HostIndex host, const fleet_wire::SelfReport& report);

  // Returns the latest first, but those that only one or two hosts report last.
  [[nodiscard]] nlohmann::json list_outbreaks(const std::vector<RosterHost>& roster_hosts) const;

  struct HostBug {
    HostIndex host = 0;
    fleet_wire::BugReport bug;
  };

 private:
  std::uint64_t query_unix_us_;
  std::map<std::string, std::vector<HostBug>> bugs_by_service_;
};

}  // namespace tocsin::console
