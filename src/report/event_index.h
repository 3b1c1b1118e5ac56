#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/result.h"

namespace tocsin::report {

// Replaces the time of an event from before 2020, whose host had not set its clock.
inline constexpr std::int64_t kUnknownTimeNs = std::numeric_limits<std::int64_t>::max();

// The estimated memory of an index. It suffices for 40,000 hosts with 40 bugs, or 250,000 with 5.
inline constexpr std::size_t kMaxIndexBytes = std::size_t{256} << 20;

// The value that the latest event gave, in whatever order the logs are read.
template <typename Value>
struct LatestValue {
  Value value{};
  std::int64_t time_ns = std::numeric_limits<std::int64_t>::min();

  void update_value(const LatestValue& other) {
    if (other.time_ns >= time_ns) *this = other;
  }
};

// Repeated events of one kind.
struct Occurrences {
  std::uint64_t count = 0;
  std::int64_t first_time_ns = kUnknownTimeNs;

  void add_occurrences(const Occurrences& other);
};

// What one host logged about one bug.
struct HostEvidence {
  Occurrences exploits;  // Those that reached the live service.
  Occurrences saves;
  // These are independent, because a directive also disables and enables retired filters.
  LatestValue<bool> is_enabled;
  LatestValue<bool> is_retired;
  LatestValue<bool> is_contained;
};

struct BugEvidence {
  std::string service;
  std::string type;
  std::string site;
  std::map<std::string, Occurrences> proofs_by_alert_id;
  std::map<std::string, HostEvidence> hosts_by_name;
  std::map<std::string, Occurrences> exploits_by_address;
  Occurrences events;
  std::uint64_t blocked_count = 0;
};

// In order of increasing urgency.
inline constexpr std::array<std::string_view, 4> kUnprovenStates = {
    "none", "patched", "not_reproduced", "unverifiable"};
inline constexpr std::size_t kAlertIdPrefixLength = 16;

// What one host logged about one service.
struct ServiceEvidence {
  LatestValue<bool> is_observing;
  // Indexes into kUnprovenStates, by alert ID prefix. Forgeries are many, so only the latest are
  // kept.
  std::map<std::string, LatestValue<std::size_t>> unproven_states;
};

// A summary of hosts' event logs (docs/monitoring.md). Its size follows the number of hosts, bugs,
// alerts and client addresses, not the number of events. No I/O.
struct EventIndex {
  std::map<std::string, BugEvidence> bugs_by_filter_id;
  // Has every host that logged an event.
  std::map<std::string, std::map<std::string, ServiceEvidence>> services_by_host;
  std::set<std::string> hosts_with_unset_clock;
  std::uint64_t invalid_line_count = 0;
  std::size_t estimated_bytes = 0;

  // Accepts any bytes, because a compromised host may have written them. Fails once the index
  // exceeds kMaxIndexBytes.
  [[nodiscard]] Result<> add_log(std::string_view content);
};

}  // namespace tocsin::report
