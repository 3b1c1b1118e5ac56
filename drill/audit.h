#pragma once

#include "drill/benign_driver.h"
#include "drill/context.h"

namespace tocsin::drill {

// Records each local agent's counters, and the first alert if this machine has the origin.
void record_agent_reports(DrillContext& context);

// Tests each local agent's host once, from outside, and blocks until all results are recorded.
// A host passes if two unseen variants of each bug get no reply, the service neither restarts nor
// runs its marker, and near misses are answered. Only hosts with saved filters receive variants,
// because a trigger would make any other host a new origin.
void audit_hosts(DrillContext& context, BenignDriver& benign_driver);

}  // namespace tocsin::drill
