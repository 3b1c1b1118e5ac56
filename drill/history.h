#pragma once

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"
#include "drill/traffic.h"

namespace tocsin::drill {

using Json = nlohmann::json;
// Time since the Unix epoch. The agents' event logs use this clock, so the whole drill does.
using UnixTime = Duration;

inline constexpr UnixTime kNever = UnixTime::max();

// A host that is cut off closes its gate within this time.
inline constexpr Duration kPromisedLeaseLimit = std::chrono::seconds(3);

struct SentTrigger {
  UnixTime time{};
  std::size_t bug_index = 0;
  std::optional<std::size_t> source;  // The infected host, for a worm probe.
  double delay_ms = 0;                // After its planned time.
};

struct ServiceOutage {
  UnixTime crash_time{};
  UnixTime ready_time = kNever;
};

struct GateClosure {
  UnixTime time{};
  std::string reason;
  UnixTime open_time = kNever;
};

struct HostFault {
  std::string text;
  bool interrupts_service = false;
  bool delays_filter = false;
  UnixTime start_time{};
  UnixTime last_cut_time{};  // Later than start_time only for a flapping partition.
  UnixTime end_time = kNever;
  UnixTime gate_open_time = kNever;  // The agent's first "gate_opened" event after end_time.
  UnixTime recovery_time = kNever;   // The first correct benign reply after end_time.
};

struct BenignFailure {
  UnixTime start_time{};
  UnixTime end_time{};
  bool has_wrong_reply = false;
  std::string error;
  bool has_reused_login = false;
};

// What was observed about one host. Vectors are in order of observation.
struct HostHistory {
  std::size_t site = 0;
  std::size_t machine = 0;
  std::string role;
  std::string address;
  // For each bug, the first time of each agent event that names it, such as "filter_saved".
  std::array<std::map<std::string, UnixTime>, kMaxBugCount> bug_event_times;
  Json first_check = Json::object();        // The first "alert_verified" event of the first bug.
  std::optional<std::size_t> first_sender;  // Of the alert of that check.
  double first_commit_ms = 0;
  UnixTime last_saved_time{};  // Later than the first if the host lost its store.
  UnixTime last_agent_event_time{};
  std::size_t unexpected_filter_count = 0;
  UnixTime infection_time = kNever;
  UnixTime infecting_trigger_time = kNever;
  std::vector<SentTrigger> triggers;
  std::vector<ServiceOutage> outages;
  std::vector<HostFault> faults;
  std::vector<BenignFailure> benign_failures;
  std::vector<GateClosure> gate_closures;
  std::optional<std::string> audit_error;  // Absent if not audited; empty if the audit passed.
  Json status = Json::object();            // Counters from the agent, read before the audit.

  // Vulnerable, and neither hostile nor infected.
  [[nodiscard]] bool is_honest() const { return role == "vulnerable" && infection_time == kNever; }
  [[nodiscard]] bool runs_agent() const { return role != "hostile" && infection_time == kNever; }
  // Returns kNever if the event has not occurred.
  [[nodiscard]] UnixTime get_event_time(const std::string& event, std::size_t bug_index = 0) const;
  [[nodiscard]] UnixTime get_saved_time(std::size_t bug_index = 0) const {
    return get_event_time("filter_saved", bug_index);
  }
};

// The state that a sequence of record events (docs/drill.md) implies. No I/O. A running controller
// and the merge step build it in the same way.
struct FleetHistory {
  Json scenario;  // From the first "drill_started" event.
  std::vector<HostHistory> hosts;
  // Every event, by name, that `hosts` does not represent completely.
  std::map<std::string, std::vector<Json>> other_events;
  std::array<UnixTime, kMaxBugCount> first_trigger_times{kNever, kNever};

  // The first event must be "drill_started". Throws a std::exception for a malformed event.
  void apply_event(const Json& event);

  // The filter IDs of the planted bugs on the build that the host runs.
  [[nodiscard]] const Json& get_bug_ids(std::size_t host) const {
    return scenario.at(scenario.at("hosts").at(host).value("is_windows", false) ? "windows_bug_ids"
                                                                                : "bug_ids");
  }
  [[nodiscard]] const std::vector<Json>& get_events(const std::string& name) const;
  [[nodiscard]] std::size_t get_bug_count() const { return scenario.at("bug_ids").size(); }
  [[nodiscard]] bool has_all_filters(const HostHistory& host) const;
};

[[nodiscard]] UnixTime get_event_time(const Json& event);

}  // namespace tocsin::drill
