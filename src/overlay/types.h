#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "common/digest.h"
#include "common/time.h"
#include "common/verdict.h"

namespace tocsin::overlay {

// A host's position in one roster version.
using HostIndex = std::uint32_t;
// Identifies one sandbox check between HostEnvironment::start_check and its result.
using CheckId = std::uint64_t;

// Earlier than every clock reading, and far enough from the limit for arithmetic.
inline constexpr TimePoint kDistantPast{-std::chrono::hours(24 * 3650)};
inline constexpr TimePoint kNever = TimePoint::max();

inline constexpr std::size_t kMaxServiceCount = 256;

// A set of this host's services. Those whose indexes differ by 64 share a bit.
using ServiceMask = std::uint64_t;
inline constexpr ServiceMask kAllServices = ~ServiceMask{0};

// The build of a service that a host runs.
struct ServiceBuild {
  std::string service;
  BuildId build_id;

  bool operator==(const ServiceBuild&) const = default;
};

// The statement "this alert triggers bug_id in build_id of service". A peer's claim is untrusted:
// it selects a queue and the host to penalise, and never causes a filter.
struct Claim {
  std::string service;
  BuildId build_id;
  BugId bug_id;

  bool operator==(const Claim&) const = default;
};

// An alert that this host proved itself, with what it proved.
struct VerifiedAlert {
  AlertId alert_id;
  Claim claim;
};

// What the filters of the running build do with an alert's session.
enum class Coverage : std::uint8_t { None, Screened, Blocked };

// Of a self-report. A summary omits what differs between hosts that are in the same state.
enum class ReportDetail : std::uint8_t { Full, Summary };

}  // namespace tocsin::overlay
