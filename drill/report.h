#pragma once

#include <string>

#include "drill/history.h"

namespace tocsin::drill {

// Why a benign request got no correct reply. Only Blocked is the product's fault.
enum class FailureCause : std::uint8_t { Blocked, WormCrash, Infection, InjectedFault };

// A failure has another cause only if it overlaps that cause on this very host. An incorrect reply
// is always Blocked.
[[nodiscard]] FailureCause classify_failure(const HostHistory& host, const BenignFailure& failure);

// Evaluates a finished run and returns its JSON report (docs/drill.md). No I/O.
[[nodiscard]] Json build_report(const FleetHistory& history);

[[nodiscard]] std::string format_report(const Json& report);

}  // namespace tocsin::drill
