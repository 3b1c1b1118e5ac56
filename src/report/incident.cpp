#include "report/incident.h"

#include <fmt/chrono.h>

namespace tocsin::report {
namespace {

using BugEntry = decltype(EventIndex::bugs_by_filter_id)::value_type;

const BugEntry* select_bug(const EventIndex& index, const std::string& alert_id) {
  const auto get_rank = [](const BugEntry& entry) {
    const std::int64_t time_ns = entry.second.events.first_time_ns;
    return time_ns == kUnknownTimeNs ? 0 : time_ns;
  };
  const BugEntry* selected = nullptr;
  for (const BugEntry& entry : index.bugs_by_filter_id) {
    const auto& proofs = entry.second.proofs_by_alert_id;
    if (proofs.empty() || (!alert_id.empty() && !proofs.contains(alert_id))) continue;
    if (selected == nullptr || get_rank(entry) > get_rank(*selected)) selected = &entry;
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
    host.filter_event.update_value(evidence.filter_event.value, evidence.filter_event.time_ns);
  }
  bug.events.add_occurrences(other.events);
  bug.blocked_count += other.blocked_count;
}

BugEvidence merge_other_builds(const EventIndex& index, const BugEntry& selected) {
  std::map<std::string_view, std::vector<const BugEvidence*>> bugs_by_alert_id;
  for (const BugEntry& entry : index.bugs_by_filter_id) {
    for (const auto& proof : entry.second.proofs_by_alert_id)
      bugs_by_alert_id[proof.first].push_back(&entry.second);
  }
  BugEvidence bug = selected.second;
  std::set<const BugEvidence*> merged_bugs = {&selected.second};
  std::vector<const BugEvidence*> queue = {&selected.second};
  for (std::size_t queue_index = 0; queue_index < queue.size(); ++queue_index) {
    for (const auto& proof : queue[queue_index]->proofs_by_alert_id) {
      for (const BugEvidence* other : std::exchange(bugs_by_alert_id[proof.first], {})) {
        if (!merged_bugs.insert(other).second) continue;
        merge_evidence(*other, bug);
        queue.push_back(other);
      }
    }
  }
  return bug;
}

Json encode_elapsed_ms(const BugEvidence& bug, const Occurrences& occurrences) {
  if (occurrences.first_time_ns == kUnknownTimeNs) return nullptr;
  return static_cast<double>(occurrences.first_time_ns - bug.events.first_time_ns) / 1e6;
}

std::string classify_host(const EventIndex& index, const std::string& service,
                          const std::string& host_name, const HostEvidence& evidence) {
  const auto modes = index.service_modes_by_host.find(host_name);
  if (modes == index.service_modes_by_host.end()) return "unknown";
  if (evidence.exploits.count > 0) return "infected";
  const auto mode = modes->second.find(service);
  const std::string& filter_event = evidence.filter_event.value;
  if (mode == modes->second.end() || filter_event == "filter_retired") return "patched";
  if (mode->second.value == "observe") return "observing";
  return filter_event.empty() || filter_event == "filter_disabled" ? "unprotected" : "protected";
}

// Returns the keys "hosts" and "sites".
Json describe_fleet(const EventIndex& index, const BugEvidence& bug,
                    const std::vector<RosterHost>& roster_hosts) {
  std::vector<std::string> site_names;
  std::map<std::string, std::size_t> site_indexes;
  Json hosts = Json::array();
  for (const RosterHost& host : roster_hosts) {
    const auto [site, is_new] = site_indexes.try_emplace(host.site, site_names.size());
    if (is_new) site_names.push_back(host.site);
    const auto entry = bug.hosts_by_name.find(host.name);
    const HostEvidence evidence = entry == bug.hosts_by_name.end() ? HostEvidence{} : entry->second;
    const std::string state = classify_host(index, bug.service, host.name, evidence);
    hosts.push_back(
        {{"name", host.name},
         {"site", site->second},
         {"address", host.address.address},
         {"state", state},
         {"protected_ms", state == "protected" ? encode_elapsed_ms(bug, evidence.saves) : Json()},
         {"infected_ms", encode_elapsed_ms(bug, evidence.exploits)}});
  }
  return {{"sites", describe_sites(hosts, site_names)}, {"hosts", std::move(hosts)}};
}

Json describe_sources(const BugEvidence& bug, const Json& hosts) {
  std::multimap<std::string, const Json*> hosts_by_address;
  for (const Json& host : hosts) hosts_by_address.emplace(host.at("address"), &host);
  Json sources = Json::array();
  for (const auto& [address, exploits] : bug.exploits_by_address) {
    Json source{{"address", address},
                {"probe_count", std::max<std::uint64_t>(exploits.count, 1)},
                {"first_seen_ms", encode_elapsed_ms(bug, exploits)}};
    const bool is_identified = hosts_by_address.count(address) == 1;
    for (const char* key : {"name", "site"})
      source[key] = is_identified ? hosts_by_address.find(address)->second->at(key) : Json();
    sources.push_back(std::move(source));
  }
  return sources;
}

void append_unlisted_hosts(const EventIndex& index, std::vector<RosterHost>& hosts) {
  std::set<std::string> listed_names;
  for (const RosterHost& host : hosts) listed_names.insert(host.name);
  const std::string site = hosts.empty() ? "(all hosts)" : "(not in the roster)";
  for (const auto& [name, modes] : index.service_modes_by_host) {
    if (!listed_names.contains(name)) hosts.push_back({.name = name, .site = site});
  }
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

Result<Json> describe_incident(const EventIndex& index, std::vector<RosterHost> roster_hosts,
                               const std::optional<Alert>& alert) {
  const std::string alert_id = alert ? compute_alert_id(encode_alert(*alert)).to_hex() : "";
  const BugEntry* selected = select_bug(index, alert_id);
  if (selected == nullptr) {
    return make_error("the logs of host_count={} mention no alert{} (invalid_line_count={})",
                      index.service_modes_by_host.size(), alert ? " with id=" + alert_id : "",
                      index.invalid_line_count);
  }
  const BugEvidence bug = merge_other_builds(index, *selected);
  append_unlisted_hosts(index, roster_hosts);
  Json outbreak = describe_fleet(index, bug, roster_hosts);
  const Json& hosts = outbreak["hosts"];
  for (const std::string state : {"protected", "infected"}) {
    outbreak[state + "_count"] = std::count_if(
        hosts.begin(), hosts.end(), [&](const Json& host) { return host["state"] == state; });
  }
  Json last_host_ms;
  for (const Json& site : outbreak["sites"])
    last_host_ms = std::max(last_host_ms, site["last_host_ms"]);
  outbreak.update(
      {{"incident",
        {{"version", 1},
         {"first_seen", format_unix_time(bug.events.first_time_ns)},
         {"logged_host_count", index.service_modes_by_host.size()},
         {"blocked_count", bug.blocked_count}}},
       {"host_count", hosts.size()},
       {"last_host_ms", last_host_ms},
       {"timeline", encode_timeline(list_host_times(hosts, "infected_ms"),
                                    list_host_times(hosts, "protected_ms"))},
       {"sources", describe_sources(bug, hosts)},
       {"warnings", list_warnings(index)},
       {"alert",
        {{"id", alert ? alert_id : find_first_alert_id(bug)},
         {"service", bug.service},
         {"filter", {{"id", selected->first}, {"type", bug.type}, {"site", bug.site}}}}}});
  if (alert) outbreak["alert"]["encoded_alert"] = encode_hex(encode_alert(*alert));
  return outbreak;
}

}  // namespace tocsin::report
