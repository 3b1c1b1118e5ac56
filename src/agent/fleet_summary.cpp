#include "agent/fleet_summary.h"

#include <set>

#include "agent/control_client.h"
#include "agent/verdict_ledger.h"

namespace tocsin {
namespace {

using fleet_wire::BugReport;
using fleet_wire::SelfReport;
using fleet_wire::ServiceReport;
using Json = nlohmann::json;

constexpr std::array kStateNames = {
    "protected",    "contained",         "reached",        "exposed",     "disabled",
    "unverifiable", "inconclusive",      "not_reproduced", "patched",     "no_filter",
    "unsaved",      "observing",         "cannot_verify",  "warning",     "cut_off",
    "catching_up",  "missing_directive", "truncated",      "unreachable", "not_asked"};
// Hostile hosts can invent rows without limit. Those that most hosts report are kept.
constexpr std::size_t kMaxListedRowCount = 50'000;

// What the answers show of the fleet as a whole. The querying host counts like any other, so every
// host gives the same states. A claim counts only if more hosts make it than can be hostile.
class FleetConsensus {
 public:
  void add_report(const SelfReport& report) {
    directive_times_.insert(report.newest_directive_unix_ms());
    std::set<BuildKey> counted_keys;
    for (const ServiceReport& service : report.services()) {
      if (!counted_keys.insert(make_key(service)).second) continue;
      Build& build = builds_[make_key(service)];
      const std::uint64_t filter_count = count_filters(service);
      build.filter_counts.insert(filter_count);
      if (filter_count > 0 || service.has_retired_filter() || service.has_retained_filter())
        attacked_services_.insert(service.name());
      for (const std::uint32_t prefix : list_filter_ids(service)) ++build.host_counts_by_id[prefix];
    }
    for (const BugReport& bug : report.bugs()) attacked_services_.insert(bug.service());
  }

  // Call it after the last add_report.
  void finish_counts() {
    directive_time_ = select_supported_maximum(directive_times_);
    for (auto& [key, build] : builds_) {
      build.expected_filter_count = select_supported_maximum(build.filter_counts);
      std::erase_if(build.host_counts_by_id, [&build = build](const auto& entry) {
        return entry.second <= count_tolerated_liars(build.filter_counts.size());
      });
    }
  }

  [[nodiscard]] bool lacks_directive(const SelfReport& report) const {
    return report.newest_directive_unix_ms() < directive_time_;
  }
  [[nodiscard]] bool has_known_bug(const std::string& service_name) const {
    return attacked_services_.contains(service_name);
  }
  // Whether the other hosts with this build have a filter that this one has not.
  [[nodiscard]] bool lacks_filter(const ServiceReport& service) const {
    const Build& build = builds_.at(make_key(service));
    const std::set<std::uint32_t> filter_ids = list_filter_ids(service);
    return count_filters(service) < build.expected_filter_count ||
           (!filter_ids.empty() &&
            std::ranges::any_of(build.host_counts_by_id, [&](const auto& entry) {
              return !filter_ids.contains(entry.first);
            }));
  }

 private:
  using BuildKey = std::pair<std::string, std::uint32_t>;
  struct Build {
    std::multiset<std::uint64_t> filter_counts;  // One for each host.
    std::map<std::uint32_t, std::size_t> host_counts_by_id;
    std::uint64_t expected_filter_count = 0;
  };

  static BuildKey make_key(const ServiceReport& service) {
    return {service.name(), service.build_id_prefix()};
  }
  static std::uint64_t count_filters(const ServiceReport& service) {
    return std::uint64_t{service.saved_filter_count()} + service.disabled_filter_count();
  }
  static std::set<std::uint32_t> list_filter_ids(const ServiceReport& service) {
    return {service.filter_id_prefixes().begin(), service.filter_id_prefixes().end()};
  }
  static std::size_t count_tolerated_liars(std::size_t host_count) { return 3 * host_count / 10; }
  // Returns the greatest value that an honest host has reached.
  static std::uint64_t select_supported_maximum(const std::multiset<std::uint64_t>& values) {
    if (values.empty()) return 0;
    return *std::next(values.rbegin(),
                      static_cast<std::ptrdiff_t>(count_tolerated_liars(values.size())));
  }

  std::map<BuildKey, Build> builds_;
  std::set<std::string> attacked_services_;
  std::multiset<std::uint64_t> directive_times_;
  std::uint64_t directive_time_ = 0;
};

// The state of a service that has neither an unsaved nor a disabled filter.
std::string classify_filters(const ServiceReport& service, const FleetConsensus& fleet) {
  if (fleet.lacks_filter(service) || service.has_unstopped_bug()) return "exposed";
  if (service.contained_filter_count() > 0) return "contained";
  if (service.saved_filter_count() > 0 || service.has_retained_filter()) return "protected";
  const fleet_wire::AlertState state = get_alert_state(service);
  // On a day without a worm, a refuted alert is a forgery.
  const bool is_refutation_reliable =
      service.can_verify() && !service.is_gate_closed() && fleet.has_known_bug(service.name());
  if (state == fleet_wire::NO_ALERT || !fleet_wire::AlertState_IsValid(state) ||
      (state == fleet_wire::NOT_REPRODUCED && !is_refutation_reliable))
    return "no_filter";
  return std::string(get_state_name(state));
}

void select_service(SelfReport& report, const std::string& name) {
  if (name.empty()) return;
  auto& services = *report.mutable_services();
  services.erase(std::remove_if(services.begin(), services.end(),
                                [&](const auto& service) { return service.name() != name; }),
                 services.end());
  auto& bugs = *report.mutable_bugs();
  bugs.erase(std::remove_if(bugs.begin(), bugs.end(),
                            [&](const auto& bug) { return bug.service() != name; }),
             bugs.end());
  const bool is_detached = std::ranges::count(report.detached_services(), name) > 0;
  report.clear_detached_services();
  if (is_detached) report.add_detached_services(name);
}

// Returns the members of kStateNames that apply.
std::set<std::string> classify_host(const SelfReport& report, const FleetConsensus& fleet) {
  std::set<std::string> states;
  const auto add_state = [&](bool condition, const std::string& state) {
    if (condition) states.insert(state);
  };
  add_state(fleet.lacks_directive(report), "missing_directive");
  add_state(report.omits_bugs(), "truncated");
  add_state(report.services().empty(), "no_filter");
  for (const Bytes& name : report.detached_services())
    add_state(fleet.has_known_bug(name), "exposed");
  for (const BugReport& bug : report.bugs()) add_state(bug.reach_time() != 0, "reached");
  for (const ServiceReport& service : report.services()) {
    add_state(!service.can_verify(), "cannot_verify");
    add_state(service.has_warning(), "warning");
    add_state(service.alert_state() == fleet_wire::UNVERIFIABLE, "unverifiable");
    add_state(service.is_gate_closed(), report.is_catching_up() ? "catching_up" : "cut_off");
    add_state(service.unsaved_filter_count() > 0, "unsaved");
    add_state(service.disabled_filter_count() > 0, "disabled");
    add_state(service.is_observing(), "observing");
    add_state(service.unsaved_filter_count() == 0 && service.disabled_filter_count() == 0,
              classify_filters(service, fleet));
  }
  const auto has_state = [&](const char* state) { return states.contains(state); };
  const bool is_at_risk = std::ranges::any_of(
      std::array{"reached", "exposed", "disabled", "unsaved", "observing"}, has_state);
  if (is_at_risk || std::ranges::any_of(std::array{"protected", "contained", "unverifiable",
                                                   "inconclusive", "not_reproduced", "patched"},
                                        has_state))
    states.erase("no_filter");
  if (is_at_risk || has_state("contained")) states.erase("protected");
  return states;
}

// The filters and attacking addresses that the hosts report.
class Outbreak {
 public:
  void add_report(const SelfReport& report) {
    ++report_count_;
    for (const ServiceReport& service : report.services()) {
      const fleet_wire::AlertState state = get_alert_state(service);
      if (state == fleet_wire::NO_ALERT || service.saved_filter_count() > 0) continue;
      const Json row{{"service", escape_bytes(service.name())},
                     {"build", fmt::format("{:08x}", service.build_id_prefix())},
                     {"package", escape_bytes(service.package_version())},
                     {"state", get_state_name(state)},
                     {"lacks", escape_bytes(service.gap())}};
      count_host(builds_[row.dump()], 0);
    }
    for (const BugReport& bug : report.bugs()) {
      if (bug.filter_id().size() == sizeof(BugId) && !bug.is_retired())
        count_host(filters_[bug.filter_id() + bug.service()], 0);
      for (const fleet_wire::AttackSource& source : bug.sources()) {
        if (const auto endpoint = parse_endpoint(to_string(Endpoint{source.address(), 1})))
          count_host(attackers_[endpoint->address], source.exploit_count());
      }
    }
  }

  // The builds that have checked an alert and have no filter.
  [[nodiscard]] Json list_builds() const {
    Json rows = Json::array();
    for (const Entry* entry : select_entries(builds_))
      rows.emplace_back(Json::parse(entry->first))["host_count"] = entry->second.host_count;
    return rows;
  }

  [[nodiscard]] Json list_filters() const {
    Json rows = Json::array();
    for (const Entry* entry : select_entries(filters_)) {
      rows.push_back({{"id", encode_hex(entry->first.substr(0, sizeof(BugId)))},
                      {"service", escape_bytes(entry->first.substr(sizeof(BugId)))},
                      {"host_count", entry->second.host_count}});
    }
    return rows;
  }

  [[nodiscard]] Json list_attackers(const std::vector<RosterHost>& roster_hosts) const {
    std::multimap<std::string, RosterHost> hosts_by_address;
    for (const RosterHost& host : roster_hosts) {
      if (attackers_.contains(host.address.address))
        hosts_by_address.emplace(host.address.address, host);
    }
    Json rows = Json::array();
    for (const Entry* entry : select_entries(attackers_)) {
      const auto& [address, counts] = *entry;
      rows.push_back({{"address", address},
                      {"host_count", counts.host_count},
                      {"exploit_count", counts.exploit_count}});
      if (hosts_by_address.count(address) != 1) continue;
      const RosterHost& host = hosts_by_address.find(address)->second;
      rows.back().update({{"host", host.name}, {"site", host.site}});
    }
    return rows;
  }

 private:
  struct Counts {
    std::uint64_t exploit_count = 0;
    std::uint32_t host_count = 0;
    std::uint32_t last_report_number = 0;
  };
  using CountMap = std::map<std::string, Counts>;
  using Entry = CountMap::value_type;

  void count_host(Counts& counts, std::uint64_t exploit_count) const {
    counts.exploit_count += std::clamp<std::uint64_t>(exploit_count, 1, UINT32_MAX);
    if (std::exchange(counts.last_report_number, report_count_) != report_count_)
      ++counts.host_count;
  }

  static std::vector<const Entry*> select_entries(const CountMap& counts) {
    std::vector<const Entry*> entries;
    entries.reserve(counts.size());
    for (const Entry& entry : counts) entries.push_back(&entry);
    std::ranges::stable_sort(entries, std::greater(),
                             [](const Entry* entry) { return entry->second.host_count; });
    entries.resize(std::min(entries.size(), kMaxListedRowCount));
    return entries;
  }

  CountMap filters_;  // By filter ID followed by service name.
  CountMap attackers_;
  CountMap builds_;  // By the JSON text of their row.
  std::uint32_t report_count_ = 0;
};

// The hosts by the policy that they have in force.
class PolicyTable {
 public:
  void add_report(const std::string& host_name, const SelfReport& report) {
    const Key key{report.policy_version(), report.newest_policy_version(), report.policy_error()};
    if (rows_.size() >= kMaxListedRowCount) return;
    std::set<std::string> absent_services;
    for (const Bytes& name : report.absent_services()) absent_services.insert(escape_bytes(name));
    Row& row = rows_.try_emplace(key, Row{host_name, absent_services}).first->second;
    ++row.host_count;
    std::erase_if(row.absent_services,
                  [&](const std::string& name) { return !absent_services.contains(name); });
  }

  // Empty in a fleet without a policy.
  [[nodiscard]] Json list_rows() const {
    Json rows = Json::array();
    if (rows_.size() == 1 && rows_.begin()->first == Key()) return rows;
    for (const auto& [key, row] : rows_) {
      rows.push_back({{"version", std::get<0>(key)},
                      {"newest_version", std::get<1>(key)},
                      {"error", escape_bytes(std::get<2>(key), 1024)},
                      {"host_count", row.host_count},
                      {"absent_services", row.absent_services},
                      {"example_host", row.example_host}});
    }
    std::stable_sort(rows.begin(), rows.end(), [](const Json& first, const Json& second) {
      return first.at("host_count") > second.at("host_count");
    });
    return rows;
  }

 private:
  using Key = std::tuple<std::uint64_t, std::uint64_t, Bytes>;
  struct Row {
    std::string example_host;
    std::set<std::string> absent_services;  // On all of its hosts, as after a misspelt unit.
    std::size_t host_count = 0;
  };

  std::map<Key, Row> rows_;
};

template <typename EventWriter>
void write_bug_events(const BugReport& bug, EventWriter write_event) {
  const auto add_bug_line = [&](const char* name, std::uint64_t time, Json fields = {}) {
    fields["filter_id"] = encode_hex(bug.filter_id());
    if (time != 0) write_event(name, bug.service(), time, std::move(fields));
  };
  add_bug_line("alert_verified", bug.proof_time(),
               {{"alert_id", encode_hex(bug.alert_id())},
                {"type", bug.type()},
                {"site", bug.code_location()}});
  add_bug_line("filter_saved", bug.save_time(),
               {{"blocked_count", bug.blocked_count()}, {"contained", bug.is_contained()}});
  if (bug.is_disabled()) add_bug_line("filter_disabled", bug.save_time());
  if (bug.is_retired()) add_bug_line("filter_retired", bug.save_time());
  add_bug_line("known_bug_reached", bug.reach_time(), {{"reached_service", true}, {"client", ""}});
  for (const fleet_wire::AttackSource& source : bug.sources()) {
    add_bug_line("attack_source", source.first_time(),
                 {{"address", source.address()}, {"exploit_count", source.exploit_count()}});
  }
}

}  // namespace

fleet_wire::AlertState get_alert_state(const ServiceReport& service) {
  return service.has_refuted_alert() || service.has_retired_filter() ? fleet_wire::NOT_REPRODUCED
                                                                     : service.alert_state();
}

Json summarize_fleet(const std::vector<RosterHost>& roster_hosts,
                     const std::vector<overlay::HostReport>& answers,
                     const std::string& service_name) {
  // Each report is parsed twice, because those of a large fleet take much memory.
  const auto parse_report = [&](const overlay::HostReport& answer, SelfReport& report) {
    if (answer.state != overlay::HostReport::State::Answered ||
        !report.ParseFromString(answer.report))
      return false;
    select_service(report, service_name);
    return true;
  };
  FleetConsensus fleet;
  for (const overlay::HostReport& answer : answers) {
    if (SelfReport report; parse_report(answer, report)) fleet.add_report(report);
  }
  fleet.finish_counts();

  Json empty_counts{{"host_count", 0}};
  for (const std::string state : kStateNames) empty_counts[state + "_count"] = 0;
  Json totals = empty_counts;
  std::map<std::string, Json> counts_by_site;
  Json hosts = Json::array();
  Outbreak outbreak;
  PolicyTable policies;
  for (const overlay::HostReport& answer : answers) {
    const RosterHost& host = roster_hosts.at(answer.host);
    Json& site_counts = counts_by_site.try_emplace(host.site, empty_counts).first->second;
    const auto increment_count = [&](const std::string& key) {
      for (Json* counts : {&totals, &site_counts}) (*counts)[key] = counts->at(key).get<int>() + 1;
    };
    std::set<std::string> states = {
        answer.state == overlay::HostReport::State::NotAsked ? "not_asked" : "unreachable"};
    if (SelfReport report; parse_report(answer, report)) {
      states = classify_host(report, fleet);
      outbreak.add_report(report);
      policies.add_report(host.name, report);
    }
    increment_count("host_count");
    for (const std::string& state : states) increment_count(state + "_count");
    hosts.push_back({{"host", host.name}, {"site", host.site}, {"states", states}});
  }
  Json sites = Json::array();
  for (auto& [site, counts] : counts_by_site) {
    counts["site"] = site;
    sites.push_back(std::move(counts));
  }
  return {{"self_reported", true},
          {"totals", std::move(totals)},
          {"sites", std::move(sites)},
          {"policies", policies.list_rows()},
          {"builds", outbreak.list_builds()},
          {"filters", outbreak.list_filters()},
          {"attackers", outbreak.list_attackers(roster_hosts)},
          {"hosts", std::move(hosts)}};
}

std::string convert_report_to_events(const std::string& host_name, ByteView encoded_report) {
  SelfReport report;
  if (!report.ParseFromString(Bytes(encoded_report))) return "";
  std::string lines;
  const auto write_event = [&](const char* name, const std::string& service, std::uint64_t time,
                               Json fields) {
    fields.update({{"event", name},
                   {"host", host_name},
                   {"service", service},
                   {"time_unix_ns", time * 1000}});
    lines += encode_json(fields) + '\n';
  };
  write_event("agent_started", "", 0, {});
  for (const ServiceReport& service : report.services()) {
    write_event("service_configured", service.name(), 0,
                {{"mode", service.is_observing() ? "observe" : "enforce"}});
    for (const fleet_wire::UnprovenAlert& alert : service.unproven_alerts()) {
      write_event("alert_unproven", service.name(), 0,
                  {{"alert_id", fmt::format("{:016x}", alert.id_prefix())},
                   {"state", get_state_name(alert.state())}});
    }
  }
  std::uint64_t last_save_time = 0;
  for (const BugReport& bug : report.bugs()) {
    write_bug_events(bug, write_event);
    last_save_time = std::max<std::uint64_t>(last_save_time, bug.save_time());
  }
  // After a rollback, the running build's filter is not the one that was saved last.
  for (const BugReport& bug : report.bugs()) {
    if (!bug.overrides_retirement()) continue;
    write_event("filter_restored", bug.service(), last_save_time + 1,
                {{"filter_id", encode_hex(bug.filter_id())},
                 {"disabled", bug.is_disabled()},
                 {"contained", bug.is_contained()}});
  }
  return lines;
}

}  // namespace tocsin
