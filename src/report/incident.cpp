#include "report/incident.h"

#include <fmt/chrono.h>

#include "report/markup.h"

namespace tocsin::report {
namespace {

using BugEntry = decltype(EventIndex::bugs_by_filter_id)::value_type;

// A filter of a later build is as old as the first proof of its alerts on any build.
BugEntry* select_bug(EventIndex& index, const std::string& alert_id) {
  std::map<std::string_view, Occurrences> proofs_by_alert_id;
  for (const BugEntry& entry : index.bugs_by_filter_id) {
    for (const auto& [proved_alert_id, proofs] : entry.second.proofs_by_alert_id)
      proofs_by_alert_id[proved_alert_id].add_occurrences(proofs);
  }
  const auto get_rank = [&](const BugEntry& entry) {
    std::int64_t time_ns = entry.second.events.first_time_ns;
    for (const auto& proof : entry.second.proofs_by_alert_id)
      time_ns = std::min(time_ns, proofs_by_alert_id[proof.first].first_time_ns);
    return time_ns == kUnknownTimeNs ? 0 : time_ns;
  };
  BugEntry* selected = nullptr;
  std::int64_t selected_rank = -1;
  for (BugEntry& entry : index.bugs_by_filter_id) {
    const auto& proofs = entry.second.proofs_by_alert_id;
    if (proofs.empty() || (!alert_id.empty() && !proofs.contains(alert_id))) continue;
    if (const std::int64_t rank = get_rank(entry); rank > selected_rank) {
      selected = &entry;
      selected_rank = rank;
    }
  }
  return selected;
}

void merge_evidence(const BugEvidence& other, BugEvidence& bug) {
  for (const auto& [alert_id, proofs] : other.proofs_by_alert_id)
    bug.proofs_by_alert_id[alert_id].add_occurrences(proofs);
  for (const auto& [address, exploits] : other.exploits_by_address)
    bug.exploits_by_address[address].add_occurrences(exploits);
  for (const auto& [name, evidence] : other.hosts_by_name) {
    HostEvidence& host = bug.hosts_by_name[name];
    host.exploits.add_occurrences(evidence.exploits);
    host.saves.add_occurrences(evidence.saves);
    host.is_enabled.update_value(evidence.is_enabled);
    host.is_retired.update_value(evidence.is_retired);
    host.is_contained.update_value(evidence.is_contained);
  }
  bug.events.add_occurrences(other.events);
  bug.blocked_count += other.blocked_count;
}

// Returns the other filters that a chain of shared alerts links to `bug`.
std::vector<BugEvidence*> list_other_builds(EventIndex& index, BugEvidence& bug) {
  std::multimap<std::string_view, BugEvidence*> bugs_by_alert_id;
  for (BugEntry& entry : index.bugs_by_filter_id) {
    for (const auto& proof : entry.second.proofs_by_alert_id)
      bugs_by_alert_id.emplace(proof.first, &entry.second);
  }
  std::set<const BugEvidence*> visited_bugs = {&bug};
  std::vector<BugEvidence*> queue = {&bug};
  for (std::size_t queue_index = 0; queue_index < queue.size(); ++queue_index) {
    for (const auto& proof : queue[queue_index]->proofs_by_alert_id) {
      while (const auto node = bugs_by_alert_id.extract(proof.first)) {
        if (visited_bugs.insert(node.mapped()).second) queue.push_back(node.mapped());
      }
    }
  }
  return {queue.begin() + 1, queue.end()};
}

Json encode_elapsed_ms(const BugEvidence& bug, const Occurrences& occurrences) {
  if (occurrences.first_time_ns == kUnknownTimeNs) return nullptr;
  return static_cast<double>(occurrences.first_time_ns - bug.events.first_time_ns) / 1e6;
}

// Returns the most urgent state that the host has logged for an alert of the bug.
std::string_view find_unproven_state(const BugEvidence& bug, const ServiceEvidence& service) {
  std::size_t state_index = 0;
  for (const auto& [prefix, state] : service.unproven_states) {
    const auto proof = bug.proofs_by_alert_id.lower_bound(prefix);
    if (prefix.size() == kAlertIdPrefixLength && proof != bug.proofs_by_alert_id.end() &&
        proof->first.starts_with(prefix))
      state_index = std::max(state_index, state.value);
  }
  return kUnprovenStates.at(state_index);
}

std::string_view classify_host(const EventIndex& index, const BugEvidence& bug,
                               const std::string& host_name, const HostEvidence& evidence) {
  const auto services = index.services_by_host.find(host_name);
  if (services == index.services_by_host.end()) return "unknown";
  if (evidence.exploits.count > 0) return "infected";
  const auto service = services->second.find(bug.service);
  if (service == services->second.end()) return "no_service";
  if (evidence.is_retired.value || evidence.saves.count == 0) {
    if (const auto state = find_unproven_state(bug, service->second); state != "none") return state;
    if (evidence.is_retired.value) return "not_reproduced";
  }
  if (service->second.is_observing.value) return "observing";
  if (!evidence.is_enabled.value) return "unprotected";
  return evidence.is_contained.value ? "contained" : "protected";
}

// Returns the roster's hosts and then the others that logged an event. Fills site_names.
std::vector<IncidentHost> list_hosts(const EventIndex& index, const BugEvidence& bug,
                                     const std::vector<RosterHost>& roster_hosts,
                                     std::vector<std::string>& site_names) {
  std::map<std::string, std::size_t> site_indexes;
  std::vector<IncidentHost> hosts;
  hosts.reserve(roster_hosts.size() + index.services_by_host.size());
  const auto add_host = [&](const RosterHost& host) {
    const auto [site, is_new] = site_indexes.try_emplace(host.site, site_names.size());
    if (is_new) site_names.push_back(host.site);
    const auto entry = bug.hosts_by_name.find(host.name);
    const HostEvidence evidence = entry == bug.hosts_by_name.end() ? HostEvidence{} : entry->second;
    const std::string_view state = classify_host(index, bug, host.name, evidence);
    hosts.push_back({host.name, host.address.address, site->second, state,
                     state == "protected" ? encode_elapsed_ms(bug, evidence.saves) : Json(),
                     encode_elapsed_ms(bug, evidence.exploits)});
  };
  std::set<std::string_view> listed_names;
  for (const RosterHost& host : roster_hosts) {
    add_host(host);
    listed_names.insert(host.name);
  }
  const std::string site = hosts.empty() ? "(all hosts)" : "(not in the roster)";
  for (const auto& [name, modes] : index.services_by_host) {
    if (!listed_names.contains(name)) add_host({.name = name, .site = site});
  }
  return hosts;
}

// Ordered by first_seen_ms.
std::vector<IncidentSource> list_sources(const BugEvidence& bug,
                                         const std::vector<RosterHost>& roster_hosts) {
  std::map<std::string_view, std::optional<std::size_t>> host_indexes;
  for (std::size_t index = 0; index < roster_hosts.size(); ++index) {
    const auto [entry, is_new] =
        host_indexes.try_emplace(roster_hosts[index].address.address, index);
    if (!is_new) entry->second.reset();
  }
  std::vector<IncidentSource> sources;
  sources.reserve(bug.exploits_by_address.size());
  for (const auto& [address, exploits] : bug.exploits_by_address) {
    const auto host = host_indexes.find(address);
    sources.push_back({address, host == host_indexes.end() ? std::nullopt : host->second,
                       std::max<std::uint64_t>(exploits.count, 1),
                       encode_elapsed_ms(bug, exploits)});
  }
  std::stable_sort(sources.begin(), sources.end(), [](const auto& left, const auto& right) {
    return left.first_seen_ms < right.first_seen_ms;
  });
  return sources;
}

Json encode_row(const Incident& /*incident*/, const IncidentHost& host) {
  return {{"name", host.name},
          {"site", host.site_index},
          {"address", host.address},
          {"state", host.state},
          {"protected_ms", host.protected_ms},
          {"infected_ms", host.infected_ms}};
}

Json encode_row(const Incident& incident, const IncidentSource& source) {
  const IncidentHost* host = source.host_index ? &incident.hosts[*source.host_index] : nullptr;
  return {{"address", source.address},
          {"name", host == nullptr ? Json() : Json(host->name)},
          {"site", host == nullptr ? Json() : Json(host->site_index)},
          {"probe_count", source.probe_count},
          {"first_seen_ms", source.first_seen_ms}};
}

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Returns the keys of the outbreak that follow from the incident's rows.
Json summarize_rows(const Incident& incident, const std::vector<std::string>& site_names) {
  Json outbreak{{"sites", describe_sites(Json::array(), site_names)},
                {"hosts", Json::array()},
                {"sources", Json::array()},
                {"host_count", incident.hosts.size()},
                {"source_count", incident.sources.size()},
                {"last_host_ms", nullptr}};
  std::map<std::string_view, std::size_t> counts_by_state;
  std::vector<double> infection_times_ms;
  std::vector<double> protection_times_ms;
  for (const IncidentHost& host : incident.hosts) {
    add_host_to_site(host.state, host.protected_ms, outbreak["sites"][host.site_index]);
    if (++counts_by_state[host.state] <= kMaxTableRowCount)
      outbreak["hosts"].push_back(encode_row(incident, host));
    if (!host.infected_ms.is_null()) infection_times_ms.push_back(host.infected_ms);
    if (!host.protected_ms.is_null()) protection_times_ms.push_back(host.protected_ms);
  }
  for (std::size_t index = 0; index < std::min(incident.sources.size(), kMaxTableRowCount); ++index)
    outbreak["sources"].push_back(encode_row(incident, incident.sources[index]));
  for (const Json& site : outbreak["sites"])
    outbreak["last_host_ms"] = std::max(outbreak["last_host_ms"], site["last_host_ms"]);
  outbreak["protected_count"] = counts_by_state["protected"];
  outbreak["infected_count"] = counts_by_state["infected"];
  outbreak["timeline"] = encode_timeline(infection_times_ms, protection_times_ms);
  return outbreak;
}

std::vector<std::string> list_warnings(const EventIndex& index) {
  std::vector<std::string> warnings;
  if (index.invalid_line_count > 0)
    warnings.push_back(fmt::format("Log lines skipped as invalid: {}", index.invalid_line_count));
  if (const auto& names = index.hosts_with_unset_clock; !names.empty()) {
    warnings.push_back(fmt::format("Hosts missing from the timeline for an unset clock: {} ({}{})",
                                   names.size(), *names.begin(), names.size() > 1 ? ", ..." : ""));
  }
  return warnings;
}

std::string find_first_alert_id(const BugEvidence& bug) {
  const auto is_earlier = [](const auto& left, const auto& right) {
    return left.second.first_time_ns < right.second.first_time_ns;
  };
  const auto& proofs = bug.proofs_by_alert_id;
  return std::min_element(proofs.begin(), proofs.end(), is_earlier)->first;
}

std::string format_unix_time(std::int64_t time_ns) {
  if (time_ns == kUnknownTimeNs) return "at an unknown time";
  return fmt::format("{:%F %T} UTC", fmt::gmtime(time_ns / 1'000'000'000));
}

}  // namespace

void write_incident_json(const Incident& incident, std::ostream& output) {
  const auto write_rows = [&](const char* key, const auto& rows) {
    output << "  \"" << key << "\": [";
    const char* separator = "\n    ";
    for (const auto& row : rows)
      output << std::exchange(separator, ",\n    ") << format_json(encode_row(incident, row));
    output << "\n  ]";
  };
  output << "{\n";
  for (const auto& [key, value] : incident.outbreak.items()) {
    if (key != "hosts" && key != "sources")
      output << "  \"" << key << "\": " << format_json(value) << ",\n";
  }
  write_rows("hosts", incident.hosts);
  output << ",\n";
  write_rows("sources", incident.sources);
  output << "\n}\n";
}

Result<Incident> describe_incident(EventIndex index, const std::vector<RosterHost>& roster_hosts,
                                   const std::optional<Alert>& alert) {
  const std::string alert_id = alert ? compute_alert_id(encode_alert(*alert)).to_hex() : "";
  BugEntry* selected = select_bug(index, alert_id);
  if (selected == nullptr) {
    return make_error("the logs of host_count={} mention no alert{} (invalid_line_count={})",
                      index.services_by_host.size(), alert ? " with id=" + alert_id : "",
                      index.invalid_line_count);
  }
  BugEvidence& bug = selected->second;
  for (BugEvidence* other : list_other_builds(index, bug))
    merge_evidence(std::exchange(*other, {}), bug);
  std::vector<std::string> site_names;
  Incident incident{.hosts = list_hosts(index, bug, roster_hosts, site_names),
                    .sources = list_sources(bug, roster_hosts)};
  Json& outbreak = incident.outbreak = summarize_rows(incident, site_names);
  outbreak.update(
      {{"incident",
        {{"version", 1},
         {"first_seen", format_unix_time(bug.events.first_time_ns)},
         {"logged_host_count", index.services_by_host.size()},
         {"blocked_count", bug.blocked_count}}},
       {"warnings", list_warnings(index)},
       {"alert",
        {{"id", alert ? alert_id : find_first_alert_id(bug)},
         {"service", bug.service},
         {"filter", {{"id", selected->first}, {"type", bug.type}, {"site", bug.site}}}}}});
  if (alert) outbreak["alert"]["encoded_alert"] = encode_hex(encode_alert(*alert));
  return incident;
}

}  // namespace tocsin::report
