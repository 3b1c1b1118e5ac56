#pragma once

#include <optional>

#include "alert/alert.h"
#include "report/event_index.h"
#include "report/outbreak.h"
#include "roster/roster.h"

namespace tocsin::report {

// Returns the outbreak of one bug: that of `alert`, or else the one that appeared last. Filters
// that share an alert count as one bug in different builds. Hosts outside `roster_hosts`, which may
// be empty, form a site of their own. Fails if the logs do not mention such a bug.
[[nodiscard]] Result<Json> describe_incident(const EventIndex& index,
                                             std::vector<RosterHost> roster_hosts,
                                             const std::optional<Alert>& alert);

}  // namespace tocsin::report
