#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <string_view>

namespace tocsin::report {

// Replaces the time of an event from before 2020, whose host had not set its clock.
inline constexpr std::int64_t kUnknownTimeNs = std::numeric_limits<std::int64_t>::max();

// The value that the latest event gave, in whatever order the logs are read.
struct LatestValue {
  std::string value;
  std::int64_t time_ns = std::numeric_limits<std::int64_t>::min();

  void update_value(std::string_view new_value, std::int64_t new_time_ns);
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
  LatestValue filter_event;  // filter_saved, filter_disabled, filter_enabled or filter_retired.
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

// A summary of hosts' event logs (docs/monitoring.md). Its size follows the number of hosts, bugs,
// alerts and client addresses, not the number of events. No I/O.
struct EventIndex {
  std::map<std::string, BugEvidence> bugs_by_filter_id;
  // Has every host that logged an event, and the mode of each of its services.
  std::map<std::string, std::map<std::string, LatestValue>> service_modes_by_host;
  std::set<std::string> hosts_with_unset_clock;
  std::uint64_t invalid_line_count = 0;

  // Accepts any bytes, because a compromised host may have written them.
  void add_log(std::string_view content);
};

}  // namespace tocsin::report
