#pragma once

#include <chrono>
#include <cstddef>

#include "overlay/settings.h"

// The constants that several parts of the lease share. docs/lease.md is the specification.
namespace tocsin::overlay::lease {

using namespace std::chrono_literals;

// Between two heartbeats of a witness, and between two polls of a host.
inline constexpr Duration kTick = 250ms;
// In a 75% hostile cell, all of them are hostile with probability 1e-4.
inline constexpr std::size_t kRelayCount = 32;

// Two clocks differ in rate by at most one part in this many: twice NTP's largest correction.
inline constexpr int kDriftDivisor = 1000;
// Bounds the age that drift adds to a date, and the life of a lease without any round trip.
inline constexpr Duration kMaxStatementAge = 120s;
// A clock that stopped for longer may have hidden an absence that requires catch-up.
inline constexpr Duration kMaxClockSlip = 2s;

// With less of its lease remaining, a host needs statements, which take a round trip.
inline constexpr Duration kUrgentRemainder = 1100ms;

// Work that is due after this delay follows the datagrams that are waiting, in the same run of the
// agent.
inline constexpr Duration kBatchDelay = 1us;

}  // namespace tocsin::overlay::lease
