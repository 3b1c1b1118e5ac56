#include "drill/report.h"

#include <set>

#include "drill/report_details.h"
#include "drill/report_latencies.h"
#include "drill/report_phases.h"
#include "scenario/summary.h"

namespace tocsin::drill {
namespace {

constexpr std::size_t kMaxListedFailureCount = 20;

bool is_interrupted(const HostHistory& host, UnixTime start_time, UnixTime end_time) {
  return std::any_of(host.faults.begin(), host.faults.end(), [&](const HostFault& fault) {
    return fault.interrupts_service && fault.start_time <= end_time &&
           start_time <= fault.recovery_time;
  });
}

// The lease that was running when a cut started can expire just after a short cut has ended.
bool is_closed_by_fault(const HostHistory& host, UnixTime closure_time) {
  return std::any_of(host.faults.begin(), host.faults.end(), [&](const HostFault& fault) {
    return fault.interrupts_service && fault.start_time <= closure_time &&
           closure_time <= std::max(fault.recovery_time, fault.last_cut_time + kPromisedLeaseLimit);
  });
}

// An outage lasts from the first trigger that can have caused it until the service is ready again.
bool overlaps_worm_crash(const HostHistory& host, const BenignFailure& failure) {
  UnixTime previous_crash_time{};
  for (const ServiceOutage& outage : host.outages) {
    UnixTime trigger_time = kNever;
    for (const SentTrigger& trigger : host.triggers) {
      if (trigger.time <= outage.crash_time) trigger_time = trigger.time;
      if (trigger.time > previous_crash_time) break;
    }
    if (trigger_time <= failure.end_time && failure.start_time <= outage.ready_time) return true;
    previous_crash_time = outage.crash_time;
  }
  return false;
}

// Returns the promises that were broken on one host.
std::vector<std::string> list_violations(const FleetHistory& history, const HostHistory& host) {
  std::vector<std::string> violations;
  if (host.is_honest() && !history.has_all_filters(host))
    violations.emplace_back("has no saved filter");
  if (host.runs_agent() && !host.audit_error.value_or("").empty()) {
    violations.push_back("failed the audit: " + *host.audit_error);
  }
  if (host.unexpected_filter_count > 0)
    violations.emplace_back("has a filter for no triggered bug");
  if (host.infection_time != kNever && host.get_saved_time() < host.infecting_trigger_time) {
    violations.emplace_back("was infected after it saved its filter");
  }
  const auto unfiltered_count = static_cast<std::size_t>(
      std::count_if(host.triggers.begin(), host.triggers.end(), [&](const SentTrigger& trigger) {
        return trigger.time < host.get_saved_time(trigger.bug_index);
      }));
  if (host.outages.size() > unfiltered_count) {
    violations.push_back(fmt::format("has crash_count={}, but only {} triggers preceded its filter",
                                     host.outages.size(), unfiltered_count));
  }
  for (const BenignFailure& failure : host.benign_failures) {
    if (classify_failure(host, failure) == FailureCause::Blocked) {
      violations.push_back(
          fmt::format("failed a benign request sent at {} ms: {}",
                      encode_elapsed_ms(history.first_trigger_times[0], failure.start_time).dump(),
                      failure.error));
    }
  }
  return violations;
}

// The latest filter_saved time among honest hosts that no fault delays, or kNever if one has no
// filter.
UnixTime find_last_saved_time(const FleetHistory& history, std::size_t bug_index) {
  UnixTime last_time = history.first_trigger_times.at(bug_index);
  for (const HostHistory& host : history.hosts) {
    const UnixTime saved_time = host.get_saved_time(bug_index);
    if (host.is_honest() && !is_delayed_by_fault(host, saved_time))
      last_time = std::max(last_time, saved_time);
  }
  return last_time;
}

// An alert cannot leave an origin that is cut off, so the clock of connected hosts then starts when
// the origin returns, unless another origin has protected them by then.
UnixTime find_connected_start_time(const FleetHistory& history, UnixTime last_saved_time) {
  UnixTime start_time = history.first_trigger_times[0];
  for (const HostFault& fault :
       history.hosts.at(history.scenario.at("origin").get<std::size_t>()).faults) {
    if (fault.interrupts_service && fault.delays_filter && fault.start_time <= start_time &&
        fault.end_time <= last_saved_time) {
      start_time = std::max(start_time, fault.end_time);
    }
  }
  return start_time;
}

Json describe_timing(const FleetHistory& history) {
  const UnixTime last_saved_time = find_last_saved_time(history, 0);
  Json timing{
      {"last_connected_host_ms",
       encode_elapsed_ms(find_connected_start_time(history, last_saved_time), last_saved_time)}};
  if (history.get_bug_count() > 1) {
    timing["second_bug_last_host_ms"] =
        encode_elapsed_ms(history.first_trigger_times[1], find_last_saved_time(history, 1));
  }
  return timing;
}

// Once a machine has stopped its agents at the end of the drill, the others may lose their leases.
Json list_connected_closures(const FleetHistory& history) {
  const UnixTime release_time = get_release_time(history);
  UnixTime stop_time = kNever;
  for (const Json& event : history.get_events("machine_stopped")) {
    stop_time = std::min(stop_time, get_event_time(event));
  }
  Json closures = Json::array();
  for (std::size_t host = 0; host < history.hosts.size(); ++host) {
    for (const auto& [time, reason, open_time] : history.hosts[host].gate_closures) {
      if (time < release_time || time >= stop_time || is_closed_by_fault(history.hosts[host], time))
        continue;
      closures.push_back(describe_host_location(history, host));
      closures.back().update({{"time_ms", encode_elapsed_ms(history.first_trigger_times[0], time)},
                              {"duration_ms", encode_elapsed_ms(time, open_time)},
                              {"reason", reason}});
    }
  }
  return closures;
}

Json describe_benign_traffic(const FleetHistory& history, scenario::Summary& summary) {
  std::map<FailureCause, std::size_t> failure_counts;
  for (const HostHistory& host : history.hosts) {
    for (const BenignFailure& failure : host.benign_failures)
      ++failure_counts[classify_failure(host, failure)];
  }
  double max_session_ms = 0;
  for (const Json& event : history.get_events("benign_counted")) {
    summary.benign_sent_count += event.at("sent_count").get<std::size_t>();
    max_session_ms = std::max(max_session_ms, event.at("max_session_ms").get<double>());
  }
  summary.benign_blocked_count = failure_counts[FailureCause::Blocked];
  return {{"benign_lost_to_crash_count", failure_counts[FailureCause::WormCrash]},
          {"benign_lost_to_infection_count", failure_counts[FailureCause::Infection]},
          {"benign_lost_to_fault_count", failure_counts[FailureCause::InjectedFault]},
          {"max_benign_session_ms", max_session_ms}};
}

std::size_t count_muted_honest_hosts(const FleetHistory& history) {
  std::set<std::string> muted_names;
  for (const HostHistory& host : history.hosts) {
    for (const char* key : {"muted_hosts", "throttled_hosts"})
      muted_names.merge(host.status.value(key, std::set<std::string>()));
  }
  std::size_t count = 0;
  for (std::size_t index = 0; index < history.hosts.size(); ++index) {
    if (history.hosts[index].runs_agent())
      count += muted_names.count(fmt::format("host-{}", index));
  }
  return count;
}

scenario::Summary count_hosts(const FleetHistory& history) {
  scenario::Summary summary;
  const UnixTime start_time = history.first_trigger_times[0];
  UnixTime last_saved_time = start_time;
  for (const HostHistory& host : history.hosts) {
    summary.honest_count += host.is_honest() ? 1 : 0;
    if (is_protected(history, host)) {
      ++summary.protected_count;
      last_saved_time = std::max(last_saved_time, host.get_saved_time());
    }
    if (host.infection_time != kNever) {
      ++summary.infected_count;
      summary.infected_after_detection_count += host.infecting_trigger_time > start_time ? 1 : 0;
    }
  }
  summary.honest_count += summary.infected_after_detection_count;
  if (summary.protected_count > 0 && start_time != kNever)
    summary.last_protected_host_ms = to_milliseconds(last_saved_time - start_time);
  return summary;
}

void add_deadline_failures(const Json& report, std::vector<std::string>& failures) {
  const Json& deadline_ms = report.at("deadline_ms");
  if (deadline_ms.is_null()) return;
  const auto check_limit = [&](const Json& object, const char* key, const Json& limit) {
    if (object.value(key, Json()) > limit) {
      failures.push_back(fmt::format("{}={} exceeds {}", key, object[key].dump(), limit.dump()));
    }
  };
  check_limit(report, "last_connected_host_ms", deadline_ms);
  check_limit(report, "second_bug_last_host_ms", deadline_ms);
  for (const Json& fault : report.at("faults")) check_limit(fault, "max_recovery_ms", deadline_ms);
}

void add_failures(const FleetHistory& history, const Json& report, scenario::Summary& summary) {
  std::vector<std::string>& failures = summary.failures;
  scenario::add_standard_failures(summary);
  add_deadline_failures(report, failures);
  const std::size_t finished_count = history.get_events("drill_finished").size();
  if (report.at("machine_count") != finished_count) {
    failures.push_back(fmt::format("{} of machine_count={} finished", finished_count,
                                   report.at("machine_count").dump()));
  }
  if (report.at("muted_honest_count") != 0) {
    failures.push_back(
        fmt::format("muted_honest_count={}, expected 0", report.at("muted_honest_count").dump()));
  }
  for (const Json& event : history.get_events("failure")) failures.push_back(event.at("message"));
  for (std::size_t index = 0; index < history.hosts.size(); ++index) {
    for (const std::string& violation : list_violations(history, history.hosts[index])) {
      failures.push_back(fmt::format("host-{} {}", index, violation));
    }
  }
  if (const std::size_t count = failures.size(); count > kMaxListedFailureCount) {
    failures.resize(kMaxListedFailureCount);
    failures.push_back(fmt::format("and {} more", count - kMaxListedFailureCount));
  }
}

}  // namespace

FailureCause classify_failure(const HostHistory& host, const BenignFailure& failure) {
  // A restarted service has lost its logins, and correctly refuses their tokens.
  if (failure.has_wrong_reply && !failure.has_reused_login) return FailureCause::Blocked;
  // The marker function ends the service, so its clients fail before the drill sees the infection.
  if (host.infecting_trigger_time <= failure.end_time) return FailureCause::Infection;
  if (overlaps_worm_crash(host, failure)) return FailureCause::WormCrash;
  return is_interrupted(host, failure.start_time, failure.end_time) ? FailureCause::InjectedFault
                                                                    : FailureCause::Blocked;
}

Json build_report(const FleetHistory& history) {
  scenario::Summary summary = count_hosts(history);
  Json report = history.scenario;
  report.update(describe_timing(history));
  report.update(describe_benign_traffic(history, summary));
  report.update(describe_details(history));
  const std::vector<HostTimeline> timelines = list_timelines(history);
  report.update(describe_phases(history, timelines));
  report.update(describe_host_latencies(history, timelines));
  report["connected_gate_closures"] = list_connected_closures(history);
  report["muted_honest_count"] = count_muted_honest_hosts(history);
  summary.max_sandbox_checks = report.at("max_per_host").value("verified_check_count", 0U);
  summary.connected_gate_closure_count = report.at("connected_gate_closures").size();
  add_failures(history, report, summary);
  report.update(scenario::encode_summary(summary));
  return report;
}

}  // namespace tocsin::drill
