#include "drill/history.h"

namespace tocsin::drill {
namespace {

// Applies the first event of its name for the first bug.
void apply_first_event(HostHistory& host, const std::string& name, const Json& event) {
  constexpr std::string_view kHostPrefix = "host-";
  if (name == "alert_verified") host.first_check = event;
  if (name == "filter_saved") host.first_commit_ms = event.value("commit_ms", 0.0);
  if (const std::string sender = event.value("sender", ""); sender.starts_with(kHostPrefix))
    host.first_sender = std::stoul(sender.substr(kHostPrefix.size()));
}

void apply_bug_event(FleetHistory& history, HostHistory& host, const std::string& name,
                     const Json& event) {
  const Json& bug_ids = history.get_bug_ids(&host - history.hosts.data());
  const auto entry = std::find(bug_ids.begin(), bug_ids.end(), event.at("filter_id"));
  if (entry != bug_ids.end() && host.role == "vulnerable") {
    auto& event_times = host.bug_event_times.at(entry - bug_ids.begin());
    if (event_times.try_emplace(name, get_event_time(event)).second && entry == bug_ids.begin())
      apply_first_event(host, name, event);
    if (name == "filter_saved") host.last_saved_time = get_event_time(event);
  } else if (name == "filter_enforced") {
    ++host.unexpected_filter_count;
  }
}

void apply_trigger(FleetHistory& history, HostHistory& host, const Json& event) {
  SentTrigger trigger{get_event_time(event), event.at("bug_index")};
  if (event.contains("source")) trigger.source = event.at("source").get<std::size_t>();
  trigger.delay_ms = event.value("delay_ms", 0.0);
  host.triggers.push_back(trigger);
  if (event.at("causes_crash").get<bool>()) {
    UnixTime& first_time = history.first_trigger_times.at(trigger.bug_index);
    first_time = std::min(first_time, trigger.time);
  }
}

// Returns false if `name` is not a fault event.
bool apply_fault_event(HostHistory& host, const std::string& name, const Json& event) {
  const UnixTime time = get_event_time(event);
  if (name == "fault_started") {
    host.faults.push_back(
        {event.at("fault"), event.at("interrupts_service"), event.at("delays_filter"), time, time});
  } else if (name == "cut_repeated") {
    for (HostFault& fault : host.faults) {
      if (event.at("fault") == fault.text) fault.last_cut_time = time;
    }
  } else if (name == "fault_ended") {
    for (HostFault& fault : host.faults) {
      if (event.at("fault") == fault.text) fault.end_time = std::min(fault.end_time, time);
    }
  } else if (name == "host_recovered" || name == "gate_opened") {
    for (HostFault& fault : host.faults) {
      UnixTime& first_time = name == "gate_opened" ? fault.gate_open_time : fault.recovery_time;
      if (fault.end_time <= time) first_time = std::min(first_time, time);
    }
  } else {
    return false;
  }
  return true;
}

// Returns false if HostHistory does not represent the event completely.
bool apply_host_event(FleetHistory& history, HostHistory& host, const std::string& name,
                      const Json& event) {
  const UnixTime time = get_event_time(event);
  if (event.contains("is_agent_event")) host.last_agent_event_time = time;
  if (name == "gate_opened") {
    for (GateClosure& closure : host.gate_closures)
      closure.open_time = std::min(closure.open_time, time);
  }
  // A trigger that was forwarded before the alert can reach the service after its patch. That ends
  // the process as a crash would have, and is subject to the same limit.
  if (name == "execution_filter_hit") {
    if (event.at("action") == "ended_process") host.outages.push_back({time});
  } else if (event.contains("filter_id")) {
    apply_bug_event(history, host, name, event);
  } else if (name == "trigger_sent") {
    apply_trigger(history, host, event);
  } else if (name == "host_infected") {
    host.infection_time = time;
    host.infecting_trigger_time = UnixTime(event.value("sent_unix_ns", time.count()));
  } else if (name == "service_crashed") {
    host.outages.push_back({time});
  } else if (name == "service_started") {
    for (ServiceOutage& outage : host.outages)
      outage.ready_time = std::min(outage.ready_time, time);
  } else if (name == "gate_closed") {
    host.gate_closures.push_back({time, event.value("reason", "")});
  } else if (name == "benign_failed") {
    host.benign_failures.push_back({UnixTime(event.at("sent_unix_ns").get<std::int64_t>()), time,
                                    event.at("has_wrong_reply"), event.at("error"),
                                    event.value("has_reused_login", false)});
  } else if (name == "status_read") {
    host.status = event;
  } else if (name == "host_audited") {
    host.audit_error = event.at("error").get<std::string>();
  } else {
    return apply_fault_event(host, name, event);
  }
  return true;
}

}  // namespace

UnixTime HostHistory::get_event_time(const std::string& event, std::size_t bug_index) const {
  const auto entry = bug_event_times.at(bug_index).find(event);
  return entry == bug_event_times.at(bug_index).end() ? kNever : entry->second;
}

void FleetHistory::apply_event(const Json& event) {
  const auto name = event.at("event").get<std::string>();
  if (scenario.is_null()) {
    scenario = event.at("scenario");
    for (const Json& host : scenario.at("hosts")) {
      hosts.push_back({.site = host.at("site"),
                       .machine = host.value("machine", 0U),
                       .role = host.at("role"),
                       .address = host.at("address")});
    }
  }
  if (name == "drill_started") return;
  if (!event.contains("host") ||
      !apply_host_event(*this, hosts.at(event.at("host").get<std::size_t>()), name, event)) {
    other_events[name].push_back(event);
  }
}

const std::vector<Json>& FleetHistory::get_events(const std::string& name) const {
  static const std::vector<Json> no_events;
  const auto entry = other_events.find(name);
  return entry == other_events.end() ? no_events : entry->second;
}

bool FleetHistory::has_all_filters(const HostHistory& host) const {
  for (std::size_t bug_index = 0; bug_index < get_bug_count(); ++bug_index) {
    if (host.get_saved_time(bug_index) == kNever) return false;
  }
  return true;
}

UnixTime get_event_time(const Json& event) {
  return UnixTime(event.at("time_unix_ns").get<std::int64_t>());
}

}  // namespace tocsin::drill
