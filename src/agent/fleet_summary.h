#pragma once

#include <nlohmann/json.hpp>

#include "agent/self_report.pb.h"
#include "overlay/status.h"
#include "overlay/types.h"
#include "roster/roster.h"

// Interprets the untrusted answers to a fleet query. No I/O.
namespace tocsin {

// Returns the reply to "fleet_status". An empty service_name selects every service. The result
// depends only on the answers, not on the querying host. Up to 30% of the hosts with one build
// cannot change the states of the others.
[[nodiscard]] nlohmann::json summarize_fleet(const std::vector<RosterHost>& roster_hosts,
                                             const std::vector<overlay::HostReport>& answers,
                                             const std::string& service_name);

// The most urgent state of the alerts that the service has not proved.
[[nodiscard]] fleet_wire::AlertState get_alert_state(const fleet_wire::ServiceReport& service);

// Returns the lines of an event log from which an incident report draws the same conclusions.
[[nodiscard]] std::string convert_report_to_events(const std::string& host_name,
                                                   ByteView encoded_report);

}  // namespace tocsin
