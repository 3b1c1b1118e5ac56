#include "drill/report_details.h"

#include "report/outbreak.h"

namespace tocsin::drill {
namespace {

using report::list_host_times;

// JSON null orders before every number.
void keep_maximum(Json& maximum, const Json& value) {
  if (maximum < value) maximum = value;
}

void keep_maxima(Json& maxima, const Json& values) {
  for (const auto& item : values.items()) keep_maximum(maxima[item.key()], item.value());
}

std::string get_final_state(const FleetHistory& history, const HostHistory& host) {
  if (host.role != "vulnerable") return host.role;
  if (!host.is_honest()) return "infected";
  return is_protected(history, host) ? "protected" : "unprotected";
}

Json describe_hosts(const FleetHistory& history) {
  const UnixTime start_time = history.first_trigger_times[0];
  Json hosts = Json::array();
  for (const HostHistory& host : history.hosts) {
    hosts.push_back(
        {{"name", fmt::format("host-{}", hosts.size())},
         {"site", host.site},
         {"address", host.address},
         {"state", get_final_state(history, host)},
         {"detected_ms", encode_elapsed_ms(start_time, host.get_event_time("alert_raised"))},
         {"protected_ms",
          encode_elapsed_ms(start_time,
                            is_protected(history, host) ? host.get_saved_time() : kNever)},
         {"infected_ms", encode_elapsed_ms(start_time, host.infection_time)}});
  }
  return hosts;
}

std::vector<std::string> list_site_names(const FleetHistory& history) {
  std::vector<std::string> names;
  for (const HostHistory& host : history.hosts) {
    while (names.size() <= host.site) names.push_back(fmt::format("site-{}", names.size()));
  }
  return names;
}

// Divides the key number along its path: the host that raised the first alert, then the last host.
Json describe_stages(const FleetHistory& history) {
  const HostHistory* first = &history.hosts.front();
  const HostHistory* last = nullptr;
  for (const HostHistory& host : history.hosts) {
    if (host.get_event_time("alert_raised") < first->get_event_time("alert_raised")) first = &host;
    if (is_protected(history, host) &&
        (last == nullptr || host.get_saved_time() > last->get_saved_time())) {
      last = &host;
    }
  }
  if (last == nullptr || first->outages.empty()) return nullptr;
  const UnixTime crash_time = first->outages.front().crash_time;
  const UnixTime raised_time = first->get_event_time("alert_raised");
  const UnixTime proof_time =
      std::min(last->get_event_time("alert_verified"), last->get_event_time("alert_raised"));
  const UnixTime derived_time = last->get_event_time("filter_derived");
  return {{"detection", encode_elapsed_ms(history.first_trigger_times[0], crash_time)},
          {"alert_construction", encode_elapsed_ms(crash_time, raised_time)},
          {"flooding_and_checks", encode_elapsed_ms(raised_time, proof_time)},
          {"filter_derivation", encode_elapsed_ms(proof_time, derived_time)},
          {"save", encode_elapsed_ms(derived_time, last->get_saved_time())}};
}

Json describe_sources(const FleetHistory& history) {
  std::map<std::size_t, std::vector<UnixTime>> probe_times;
  for (const HostHistory& host : history.hosts) {
    for (const SentTrigger& trigger : host.triggers) {
      if (trigger.source) probe_times[*trigger.source].push_back(trigger.time);
    }
  }
  Json sources = Json::array();
  for (const auto& [source, times] : probe_times) {
    const UnixTime first_time = *std::min_element(times.begin(), times.end());
    sources.push_back(
        {{"name", fmt::format("host-{}", source)},
         {"site", history.hosts.at(source).site},
         {"address", history.hosts.at(source).address},
         {"probe_count", times.size()},
         {"first_seen_ms", encode_elapsed_ms(history.first_trigger_times[0], first_time)}});
  }
  return sources;
}

// Overlapping faults share one recovery, which is timed from the end of the last of them.
Json encode_recovery_ms(const HostHistory& host, const HostFault& fault) {
  UnixTime end_time = fault.end_time;
  for (const HostFault& other : host.faults) {
    if (other.interrupts_service && other.end_time <= fault.recovery_time)
      end_time = std::max(end_time, other.end_time);
  }
  return encode_elapsed_ms(end_time, fault.interrupts_service ? fault.recovery_time : kNever);
}

Json describe_faults(const FleetHistory& history) {
  std::map<std::string, Json> faults_by_text;
  for (const HostHistory& host : history.hosts) {
    for (const HostFault& fault : host.faults) {
      Json& description = faults_by_text[fault.text];
      description.update({{"fault", fault.text}, {"trigger_count", 0}, {"reached_bug_count", 0}});
      add_count(description, "host_count");
      add_count(description, "gate_closure_count", host.gate_closures.size());
      add_count(description, "caught_up_count", host.last_saved_time > fault.end_time ? 1 : 0);
      add_count(description, "reported_unsaved_count",
                host.get_event_time("filter_unsaved") != kNever ? 1 : 0);
      keep_maximum(description["max_gate_open_ms"],
                   encode_elapsed_ms(fault.end_time, fault.gate_open_time));
      keep_maximum(description["max_recovery_ms"], encode_recovery_ms(host, fault));
      keep_maximum(description["last_enforced_ms"],
                   encode_elapsed_ms(history.first_trigger_times[0],
                                     host.get_event_time("filter_enforced")));
    }
  }
  for (const Json& event : history.get_events("fault_trigger_finished")) {
    Json& description = faults_by_text.at(event.at("fault"));
    add_count(description, "trigger_count");
    add_count(description, "reached_bug_count", event.at("reached_bug").get<bool>() ? 1 : 0);
  }
  Json faults = Json::array();
  for (auto& entry : faults_by_text) faults.push_back(std::move(entry.second));
  return faults;
}

}  // namespace

Json describe_details(const FleetHistory& history) {
  const Json hosts = describe_hosts(history);
  Json details{{"hosts", hosts},
               {"sites", report::describe_sites(hosts, list_site_names(history))},
               {"timeline", report::encode_timeline(list_host_times(hosts, "infected_ms"),
                                                    list_host_times(hosts, "protected_ms"))},
               {"origin_count", list_host_times(hosts, "detected_ms").size()},
               {"stages_ms", describe_stages(history)},
               {"sources", describe_sources(history)},
               {"faults", describe_faults(history)},
               {"alert", nullptr},
               {"max_per_host", Json::object()},
               {"resources", Json::object()},
               {"clock_error_ms", 0}};
  for (const Json& event : history.get_events("packets_dropped")) {
    details["dropped_packet_count"] = event.at("packet_count");
  }
  for (const Json& event : history.get_events("wan_measured")) details.update(event.at("traffic"));
  for (const Json& event : history.get_events("alert_read")) details["alert"] = event.at("alert");
  for (const HostHistory& host : history.hosts) {
    keep_maxima(details["max_per_host"], host.status.value("counters", Json::object()));
    for (const SentTrigger& trigger : host.triggers)
      keep_maximum(details["resources"]["max_trigger_delay_ms"], trigger.delay_ms);
  }
  for (const Json& event : history.get_events("resources_measured")) {
    keep_maxima(details["resources"], event.at("resources"));
  }
  for (const Json& event : history.get_events("clock_corrected")) {
    keep_maximum(details["clock_error_ms"],
                 to_milliseconds(Duration(event.at("error_ns").get<std::int64_t>())));
  }
  return details;
}

Json describe_host_location(const FleetHistory& history, std::size_t index) {
  const HostHistory& host = history.hosts.at(index);
  Json description{
      {"name", fmt::format("host-{}", index)}, {"site", host.site}, {"machine", host.machine}};
  for (const Json& event : history.get_events("resources_measured")) {
    if (event.value("machine", 0U) != host.machine) continue;
    for (const char* key : {"cpu_busy_percent", "cpu_steal_percent"})
      description[key] = event.at("resources").value(key, Json());
  }
  return description;
}

void add_count(Json& object, const std::string& key, std::size_t increment) {
  object[key] = object.value(key, std::size_t{0}) + increment;
}

bool is_delayed_by_fault(const HostHistory& host, UnixTime saved_time) {
  return std::any_of(host.faults.begin(), host.faults.end(), [&](const HostFault& fault) {
    return fault.delays_filter && fault.start_time < saved_time;
  });
}

bool is_protected(const FleetHistory& history, const HostHistory& host) {
  return host.is_honest() && history.has_all_filters(host) && host.audit_error == "";
}

UnixTime get_release_time(const FleetHistory& history) {
  UnixTime release_time = kNever;
  for (const Json& event : history.get_events("worm_released"))
    release_time = std::min(release_time, get_event_time(event));
  return release_time;
}

Json encode_elapsed_ms(UnixTime start_time, UnixTime end_time) {
  if (start_time == kNever || end_time == kNever) return nullptr;
  return to_milliseconds(end_time - start_time);
}

}  // namespace tocsin::drill
