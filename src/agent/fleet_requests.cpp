#include "agent/control_requests.h"
#include "agent/fleet_summary.h"
#include "agent/policy/host_policy.h"
#include "platform/clock.h"
#include "roster/unicode.h"

namespace tocsin {
namespace {

using AttackSources = google::protobuf::RepeatedPtrField<fleet_wire::AttackSource>;

// True if hosts have answered, and neither they nor this host have a service with that name.
bool is_unknown_service(const std::vector<overlay::HostReport>& answers,
                        const fleet_wire::SelfReport& own_report, const std::string& service_name) {
  const auto has_service = [&](const fleet_wire::SelfReport& report) {
    return std::ranges::any_of(
               report.services(),
               [&](const auto& service) { return service.name() == service_name; }) ||
           std::ranges::count(report.detached_services(), service_name) > 0;
  };
  if (service_name.empty() || has_service(own_report)) return false;
  bool has_answer = false;
  for (const overlay::HostReport& answer : answers) {
    if (answer.state != overlay::HostReport::State::Answered) continue;
    fleet_wire::SelfReport report;
    if (report.ParseFromString(answer.report) && has_service(report)) return false;
    has_answer = true;
  }
  return has_answer;
}

// Newest first. The history is bounded and saved late, and an earlier version may have saved a
// filter, so the catalogs complete it.
std::vector<fleet_wire::BugReport> list_bug_reports(const Agent& agent) {
  constexpr std::size_t kMaxReportCount = 64;
  const auto& history = agent.get_incidents().get_bugs();
  std::vector<fleet_wire::BugReport> bugs(history.rbegin(), history.rend());
  for (const auto& [name, service] : agent.get_services()) {
    for (const auto& [bug_id, record] : service->get_catalog().get_records()) {
      if (!record.has_saved_version) continue;
      auto bug = std::ranges::find_if(bugs, [&, &name = name, &bug_id = bug_id](const auto& entry) {
        return entry.service() == name && entry.filter_id() == bug_id.as_bytes();
      });
      if (bug == bugs.end() && bugs.size() >= kMaxReportCount) continue;
      if (bug == bugs.end()) bug = bugs.emplace(bug);
      const std::uint64_t time = std::max<std::int64_t>(record.first_seen_unix_ms * 1000, 1);
      if (bug->save_time() == 0) bug->set_save_time(time);
      if (!bug->type().empty()) continue;
      bug->set_service(name);
      bug->set_filter_id(Bytes(bug_id.as_bytes()));
      bug->set_proof_time(time);
      bug->set_alert_id(Bytes(record.alert_id.as_bytes()));
      bug->set_type(std::string(to_string(record.bug.type)));
      bug->set_code_location(record.bug.code_location);
    }
  }
  return bugs;
}

bool has_retired_filter(const Agent& agent, const std::string& service_name) {
  return std::ranges::any_of(agent.get_incidents().get_bugs(), [&](const auto& bug) {
    return bug.service() == service_name && bug.is_retired();
  });
}

// A large fleet sends one copy of each distinct summary, so hosts that were not attacked must
// agree.
void summarize_bug_report(fleet_wire::BugReport& bug) {
  constexpr std::uint64_t kTimeStep = 10'000;
  const auto round_up = [](std::uint64_t time) {
    return (time + kTimeStep - 1) / kTimeStep * kTimeStep;
  };
  bug.set_save_time(round_up(bug.save_time()));
  bug.set_proof_time(bug.save_time() != 0 ? bug.save_time() : round_up(bug.proof_time()));
  bug.clear_blocked_count();
  bug.clear_alert_id();
}

// Returns false unless all fit. sources[index] belongs to report.bugs(index).
bool add_attack_sources(const std::vector<AttackSources>& sources, std::size_t max_bytes,
                        fleet_wire::SelfReport& report) {
  for (int index = 0; index < report.bugs_size(); ++index) {
    AttackSources& added_sources = *report.mutable_bugs(index)->mutable_sources();
    for (const fleet_wire::AttackSource& source : sources.at(index)) {
      *added_sources.Add() = source;
      if (report.ByteSizeLong() <= max_bytes) continue;
      added_sources.RemoveLast();
      return false;
    }
  }
  return true;
}

// Each service that an exploit has reached gets one bug report, even beyond max_bytes.
void add_bug_reports(const Agent& agent, std::size_t max_bytes, overlay::ReportDetail detail,
                     fleet_wire::SelfReport& report) {
  std::vector<fleet_wire::BugReport> bugs = list_bug_reports(agent);
  std::stable_partition(bugs.begin(), bugs.end(),
                        [](const auto& bug) { return bug.reach_time() != 0; });
  report.set_omits_bugs(true);
  std::set<std::string> reported_services;
  std::vector<AttackSources> sources;
  for (fleet_wire::BugReport& bug : bugs) {
    const ProtectedService* service = agent.find_service(bug.service());
    const Result<BugId> bug_id = BugId::from_bytes(bug.filter_id());
    if (service != nullptr && bug_id) {
      bug.set_is_disabled(service->get_catalog().is_disabled(*bug_id));
      bug.set_is_contained(service->get_catalog().is_contained(*bug_id));
      if (service->get_catalog().get_records().contains(*bug_id)) bug.set_is_retired(false);
      bug.set_overrides_retirement(service->get_catalog().has_saved_filter(*bug_id) &&
                                   has_retired_filter(agent, bug.service()));
    }
    if (detail == overlay::ReportDetail::Summary) summarize_bug_report(bug);
    const bool is_required =
        bug.reach_time() != 0 && reported_services.insert(bug.service()).second;
    bug.mutable_sources()->Swap(&sources.emplace_back());
    *report.add_bugs() = std::move(bug);
    if (is_required || report.ByteSizeLong() <= max_bytes) continue;
    report.mutable_bugs()->RemoveLast();
    sources.pop_back();
  }
  report.set_omits_bugs(!add_attack_sources(sources, max_bytes, report) ||
                        sources.size() < bugs.size());
}

// Leaves half of max_bytes to the bug reports.
void add_filter_ids(const Agent& agent, std::size_t max_bytes, fleet_wire::SelfReport& report) {
  for (fleet_wire::ServiceReport& entry : *report.mutable_services()) {
    const FilterCatalog& catalog = agent.find_service(entry.name())->get_catalog();
    for (const auto& [bug_id, record] : catalog.get_records()) {
      if (record.has_saved_version)
        entry.add_filter_id_prefixes(load_big_endian<std::uint32_t>(bug_id.as_bytes()));
    }
    if (report.ByteSizeLong() > max_bytes / 2) entry.clear_filter_id_prefixes();
  }
}

// Leaves half of max_bytes to the bug reports.
void add_verdict_details(const Agent& agent, std::size_t max_bytes,
                         fleet_wire::SelfReport& report) {
  constexpr int kMaxAlertCount = 8;
  for (fleet_wire::ServiceReport& entry : *report.mutable_services()) {
    const VerdictLedger& ledger = agent.find_service(entry.name())->get_ledger();
    const fleet_wire::ServiceReport summary = entry;
    entry.set_package_version(get_package_version(*agent.find_service(entry.name())));
    const auto& alerts = ledger.get_entries();
    // NOLINTNEXTLINE(modernize-loop-convert): clang 14 cannot compile the views of libstdc++.
    for (auto alert = alerts.rbegin(); alert != alerts.rend(); ++alert) {
      const fleet_wire::AlertState state = ledger.get_state(*alert);
      if (state == fleet_wire::UNVERIFIABLE && entry.gap().empty())
        entry.set_gap(Bytes(to_string(alert->result.gap->kind)));
      if (entry.unproven_alerts_size() == kMaxAlertCount) continue;
      fleet_wire::UnprovenAlert& unproven = *entry.add_unproven_alerts();
      unproven.set_id_prefix(load_big_endian<std::uint64_t>(alert->alert_id.as_bytes()));
      unproven.set_state(state);
    }
    if (report.ByteSizeLong() > max_bytes / 2) entry = summary;
  }
}

void add_detached_services(const Agent& agent, const PortSet& unprotected_ports,
                           std::size_t max_bytes, fleet_wire::SelfReport& report) {
  std::vector<std::string> names = agent.get_policy().list_unprotected_services();
  for (const fleet_wire::DetachedService& service : agent.get_incidents().get_detached_services()) {
    const Protocol protocol = service.is_udp() ? Protocol::Udp : Protocol::Tcp;
    if (agent.find_service(service.name()) == nullptr &&
        unprotected_ports.contains({protocol, service.port()}))
      names.push_back(service.name());
  }
  for (const std::string& name : names) {
    report.add_detached_services(name);
    if (report.ByteSizeLong() > max_bytes) report.mutable_detached_services()->RemoveLast();
  }
}

// Uses only what the bug reports have left of max_bytes.
void add_unprotected_ports(const PortSet& ports, std::size_t max_bytes,
                           fleet_wire::SelfReport& report) {
  constexpr int kMaxPortCount = 32;
  report.set_unprotected_listener_count(ports.size());
  if (report.ByteSizeLong() > max_bytes) return report.clear_unprotected_listener_count();
  for (const auto& [protocol, port] : ports) {
    auto& list = protocol == Protocol::Tcp ? *report.mutable_unprotected_tcp_ports()
                                           : *report.mutable_unprotected_udp_ports();
    if (list.size() == kMaxPortCount) continue;
    list.Add(port);
    if (report.ByteSizeLong() > max_bytes) return list.RemoveLast();
  }
}

fleet_wire::SelfReport make_self_report(const Agent& agent, std::size_t max_bytes,
                                        overlay::ReportDetail detail) {
  const TimePoint current_time = get_current_time();
  const overlay::LeaseState lease_state =
      agent.get_context().node.get_status(current_time).lease_state;
  const bool has_host_warning =
      !list_host_warnings(agent).empty() || !agent.get_guard_error().empty();
  fleet_wire::SelfReport report;
  report.set_is_catching_up(lease_state == overlay::LeaseState::CatchingUp);
  for (const auto& [name, service] : agent.get_services()) {
    if (agent.get_policy().is_uninstalled(name)) continue;
    const GuardServiceSettings& settings = service->get_config().guard;
    const FilterCounts filters = service->get_catalog().get_counts();
    fleet_wire::ServiceReport& entry = *report.add_services();
    entry.set_name(name);
    if (const auto& start = service->get_last_start())
      entry.set_build_id_prefix(load_big_endian<std::uint32_t>(start->build_id.as_bytes()));
    entry.set_can_verify(can_verify(agent, *service));
    entry.set_is_observing(settings.mode == GuardMode::Observe);
    entry.set_is_gate_closed(lease_state != overlay::LeaseState::Open && !entry.is_observing() &&
                             settings.gate_policy == GatePolicy::Hold &&
                             service->get_gate_override() <= current_time);
    entry.set_saved_filter_count(filters.get_enforced_count());
    entry.set_unsaved_filter_count(filters.unsaved_count);
    entry.set_disabled_filter_count(filters.disabled_count);
    entry.set_has_retained_filter(!service->get_catalog().list_retained_filters().empty());
    entry.set_contained_filter_count(filters.contained_count);
    entry.set_has_unstopped_bug(filters.uncovered_contained_count > 0 && !entry.is_observing());
    entry.set_alert_state(service->get_ledger().get_state());
    entry.set_has_warning(
        has_host_warning ||
        !list_service_warnings(agent, *service, agent.get_recent_guard_status(name)).empty());
  }
  if (const auto directives = agent.get_directives().get_set().get_entries(); !directives.empty())
    report.set_newest_directive_unix_ms(directives.front().directive.issue_unix_ms);
  agent.get_fleet_tester().add_results(report, max_bytes, detail);
  const Json policy = agent.get_policy().describe_policy();
  report.set_policy_version(policy.at("version"));
  report.set_newest_policy_version(policy.at("newest_version"));
  report.set_policy_error(policy.value("error", "").substr(0, max_bytes / 4));
  const PortSet unprotected_ports = list_unprotected_ports(agent).value_or(PortSet());
  add_detached_services(agent, unprotected_ports, max_bytes, report);
  for (const Json& unit : policy.at("absent_units")) {
    if (report.ByteSizeLong() < max_bytes / 2)
      report.add_absent_services(unit.value("service", ""));
  }
  add_filter_ids(agent, max_bytes, report);
  add_verdict_details(agent, max_bytes, report);
  add_bug_reports(agent, max_bytes, detail, report);
  add_unprotected_ports(unprotected_ports, max_bytes, report);
  return report;
}

}  // namespace

Bytes encode_self_report(const Agent& agent, std::size_t max_bytes, overlay::ReportDetail detail) {
  return make_self_report(agent, max_bytes, detail).SerializeAsString();
}

Result<> handle_fleet_status_request(Agent& agent, const Json& request,
                                     const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(timeout, parse_duration(request.at("timeout").get<std::string>()));
  const std::string site = normalise_text(request.value("site", ""));
  TOCSIN_RETURN_IF_ERROR(check_site_name(*agent.get_network().get_identity().roster, site));
  return agent.get_fleet_queries().start_query(
      site, overlay::ReportDetail::Summary, timeout,
      [own_report =
           make_self_report(agent, overlay::kMaxReportBytes, overlay::ReportDetail::Summary),
       service_name = request.value("service", ""),
       send_reply](const Result<FleetAnswers>& answers) {
        if (!answers) return send_reply(tl::unexpected(answers.error()));
        if (is_unknown_service(answers->reports, own_report, service_name)) {
          return send_reply(
              make_error("no host that answered has service=\"{}\"", escape_bytes(service_name)));
        }
        send_reply(summarize_fleet(answers->hosts, answers->reports, service_name));
      });
}

Result<> handle_fleet_answers_request(Agent& agent, const Json& request,
                                      const ReplySender& send_reply) {
  FleetQueries& queries = agent.get_fleet_queries();
  if (request.contains("query_id")) {
    send_reply(queries.take_page(request.at("query_id"), request.at("offset")));
    return {};
  }
  TOCSIN_ASSIGN_OR_RETURN(timeout, parse_duration(request.at("timeout").get<std::string>()));
  const overlay::ReportDetail detail = request.value("is_summary", false)
                                           ? overlay::ReportDetail::Summary
                                           : overlay::ReportDetail::Full;
  return queries.start_query(
      "", detail, timeout, [&queries, send_reply](Result<FleetAnswers> answers) {
        if (!answers) return send_reply(tl::unexpected(answers.error()));
        send_reply(queries.take_page(queries.store_answers(std::move(*answers)), 0));
      });
}

}  // namespace tocsin
