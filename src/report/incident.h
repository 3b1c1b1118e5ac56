#pragma once

#include <optional>
#include <ostream>

#include "alert/alert.h"
#include "report/event_index.h"
#include "report/outbreak.h"
#include "roster/roster.h"

namespace tocsin::report {

struct IncidentHost {
  std::string name;
  std::string address;
  std::size_t site_index = 0;
  std::string_view state;  // A HostState::name with static storage.
  Json protected_ms;
  Json infected_ms;
};

// An address that sent the exploit.
struct IncidentSource {
  std::string address;
  std::optional<std::size_t> host_index;  // Set if exactly one host has the address.
  std::uint64_t probe_count = 0;
  Json first_seen_ms;
};

// A row takes about 800 bytes as JSON, so only those that a page shows are converted in advance.
struct Incident {
  // Its "hosts" are the first kMaxTableRowCount in each state, and its "sources" are the earliest.
  Json outbreak;
  std::vector<IncidentHost> hosts;
  std::vector<IncidentSource> sources;
};

// Writes the outbreak with all hosts and sources.
void write_incident_json(const Incident& incident, std::ostream& output);

// Returns the incident of one bug: that of `alert`, or else the one that appeared last. Filters
// that share an alert count as one bug in different builds. Hosts outside `roster_hosts`, which may
// be empty, form a site of their own. Fails if the logs do not mention such a bug.
[[nodiscard]] Result<Incident> describe_incident(EventIndex index,
                                                 const std::vector<RosterHost>& roster_hosts,
                                                 const std::optional<Alert>& alert);

}  // namespace tocsin::report
