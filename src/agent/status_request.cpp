#include "agent/control_requests.h"
#include "agent/enrolment/host_enrolment.h"
#include "agent/lease_status.h"
#include "agent/listener_health.h"
#include "agent/listening_ports.h"
#include "agent/policy/host_policy.h"
#include "agent/saved_state.h"
#include "common/stop_reasons.h"
#include "platform/clock.h"
#include "resources/host_resources.h"

namespace tocsin {
namespace {

double get_remaining_ms(TimePoint deadline) {
  const TimePoint current_time = get_current_time();
  return to_milliseconds(std::max(deadline, current_time) - current_time);
}

Json describe_sandbox_jobs(const WorkerPoolStatus& pool) {
  Json jobs;
  for (std::size_t index = 0; index < kJobKindCount; ++index) {
    const JobCounters& counters = pool.counters.at(index);
    jobs[std::string(to_string(static_cast<JobKind>(index)))] = {
        {"job_count", counters.job_count},
        {"inconclusive_count", counters.inconclusive_count},
        {"native_run_count", counters.native_run_count},
        {"traced_run_count", counters.traced_run_count}};
  }
  return jobs;
}

Json describe_detector(const DetectorCounters& counters) {
  return {{"crash_count", counters.crash_count},
          {"exec_count", counters.exec_count},
          {"investigation_count", counters.search_count},
          {"shadow_replay_count", counters.shadow_replay_count},
          {"shadow_skipped_count", counters.shadow_skipped_count},
          {"detection_count", counters.detection_count},
          {"unexplained_crash_count", counters.unexplained_crash_count}};
}

DetectorHealth get_detector_health(const ProtectedService& service) {
  return service.get_detector() != nullptr ? service.get_detector()->get_health()
                                           : DetectorHealth{};
}

Json describe_guard(const GuardServiceStatus& guard) {
  Json description{{"open_session_count", guard.open_session_count},
                   {"waiting_session_count", guard.waiting_session_count},
                   {"screening_session_count", guard.screening_session_count},
                   {"screener_count", guard.screener_count},
                   {"divergent_share", guard.divergent_share},
                   {"session_log_bytes", guard.session_log_bytes}};
  for (const auto& [name, member] : kGuardCounterFields)
    description[std::string(name)] = guard.counters.*member;
  return description;
}

// A guard or observer outlives the upgrade of its agent.
std::string describe_version(const std::string& version) {
  return version.empty() ? "0.5.0 or older" : version;
}

// Empty if the detector can read the input of every port.
std::string find_detection_fault(const ProtectedService& service, const GuardServiceStatus& guard) {
  const auto& start = service.get_last_start();
  if (!start) return "";
  const bool lacks_secrets =
      guard.counters.missing_secret_count > 0 && guard.counters.decrypted_session_count == 0;
  if (lacks_secrets && start->tls_error.empty())
    return "its clients use TLS, and no OpenSSL or GnuTLS has exported the secrets";
  return lacks_secrets || std::ranges::any_of(start->routes, &BackendRoute::uses_tls)
             ? start->tls_error
             : "";
}

// The ports are those on which the service listened at its last start, whatever is configured.
Json describe_attachment(const ProtectedService& service) {
  const AttachmentTarget& target = service.get_config().target;
  Json description{{"ports", Json::array()}, {"tls_ports", Json::array()}};
  if (!target.unit.empty()) description["unit"] = target.unit;
  if (!target.cgroup.empty()) description["cgroup"] = target.cgroup;
  if (service.get_config().guard.listen.port == 0) description["listen"] = "";
  if (!service.get_last_start()) return description;
  for (const BackendRoute& route : service.get_last_start()->routes) {
    description["ports"].push_back(
        {{"protocol", to_string(route.protocol)}, {"listen", to_string(route.backend)}});
    if (route.uses_tls) description["tls_ports"].push_back(route.backend.port);
  }
  if (!description["ports"].empty()) description.update(Json(description["ports"].front()));
  return description;
}

Json describe_service(const Agent& agent, const ProtectedService& service,
                      const GuardServiceStatus& guard) {
  const GuardServiceSettings& settings = service.get_config().guard;
  const WorkerPoolStatus pool = service.get_pool_status();
  const FilterCounts filters = service.get_catalog().get_counts();
  const bool is_gate_open =
      guard.gate != GateState::Starting &&
      (guard.gate != GateState::Holding || settings.mode == GuardMode::Observe);
  const auto& start = service.get_last_start();
  const std::string listener_error = find_listener_fault(service.get_config().guard, guard);
  Json description{
      {"name", settings.name},
      {"data_path", to_string(settings.data_path)},
      {"listen", to_string(settings.listen)},
      {"protocol", to_string(settings.protocol)},
      {"mode", to_string(settings.mode)},
      {"reached", std::ranges::any_of(agent.get_incidents().get_bugs(),
                                      [&](const auto& bug) {
                                        return bug.service() == settings.name &&
                                               bug.reach_time() != 0;
                                      })},
      {"serving", is_gate_open && guard.has_backend && listener_error.empty() &&
                      !service.is_partially_stopped() &&
                      !service.get_screening().is_holding_all_input(guard)},
      {"listener_error", listener_error},
      {"running", service.get_stop_reason().empty()},
      {"stop_reason", service.get_stop_reason()},
      {"gate", to_string(guard.gate)},
      {"gate_policy", to_string(settings.gate_policy)},
      {"gate_override_remaining_ms", get_remaining_ms(service.get_gate_override())},
      {"exempt_networks", Json::array()},
      {"can_detect", find_detection_fault(service, guard).empty()},
      {"tracing_error", pool.tracing_error},
      {"filter_count", filters.get_enforced_count()},
      {"unsaved_filter_count", filters.unsaved_count},
      {"disabled_filter_count", filters.disabled_count},
      {"demoted_filter_count", filters.demoted_count},
      {"contained_filter_count", filters.contained_count},
      {"retained_filter_ids", service.get_catalog().list_retained_filters()},
      {"covered_filter_count", filters.covered_count},
      {"execution_hit_count", service.get_catalog().get_live_enforcement().get_total_hit_count()},
      {"verified_check_count", service.get_check_count(Verdict::Verified)},
      {"refuted_check_count", service.get_check_count(Verdict::Refuted)},
      {"unverifiable_check_count", service.get_check_count(Verdict::Unverifiable)},
      {"inconclusive_check_count", service.get_check_count(Verdict::Inconclusive)},
      {"worker_count", pool.worker_count},
      {"worker_failure_count", pool.worker_failure_count},
      {"sandbox_jobs", describe_sandbox_jobs(pool)},
      {"detector", describe_detector(service.get_detector_counters())},
      {"guard_version", describe_version(guard.version)},
      {"guard", describe_guard(guard)}};
  description.update(describe_verdicts(agent, service));
  const DetectorHealth health = get_detector_health(service);
  description["replay_sample_count"] = health.sample_count;
  description["replay_fidelity"] = health.sample_count == 0
                                       ? Json()
                                       : Json(static_cast<double>(health.faithful_count) /
                                              static_cast<double>(health.sample_count));
  for (const IpNetwork& network : settings.exempt_networks)
    description["exempt_networks"].push_back(to_string(network));
  if (start) {
    description.update({{"build_id", start->build_id.to_hex()},
                        {"backend", to_string(start->backend)},
                        {"monitor_version", describe_version(start->monitor_version)},
                        {"pid", start->process_id}});
  }
  if (settings.data_path == DataPath::Kernel) description.update(describe_attachment(service));
  return description;
}

Json describe_overlay(const overlay::NodeStatus& node, const TransportStatus& transport,
                      const Roster& roster) {
  const auto list_names = [&](const std::vector<HostIndex>& hosts) {
    Json names = Json::array();
    for (const HostIndex host : hosts) names.push_back(roster.get_host(host).name);
    return names;
  };
  const overlay::Counters& counters = node.counters;
  return {{"flood_peer_count", node.flood_peer_count},
          {"queued_alert_count", node.queued_alert_count},
          {"muted_hosts", list_names(node.muted_hosts)},
          {"throttled_hosts", list_names(node.throttled_hosts)},
          {"dial_count", counters.dial_count},
          {"handshake_count", transport.handshake_count},
          {"sent_bytes", transport.sent_bytes + transport.datagrams.sent_bytes},
          {"received_bytes", transport.received_bytes + transport.datagrams.received_bytes},
          {"rejected_datagram_count", transport.datagrams.rejected_count},
          {"sent_message_count", counters.sent_message_count},
          {"received_message_count", counters.received_message_count},
          {"malformed_message_count",
           counters.malformed_message_count + transport.protocol_error_count},
          {"rate_limited_message_count", counters.rate_limited_message_count},
          {"duplicate_alert_count", counters.duplicate_alert_count},
          {"covered_alert_count", counters.covered_alert_count},
          {"dropped_alert_count", counters.dropped_alert_count},
          {"relayed_alert_count", counters.relayed_alert_count},
          {"penalty_count", counters.penalty_count}};
}

Json describe_resources(const ResourceStatus& resources) {
  return {{"available_bytes", resources.available_bytes},
          {"reserved_bytes", resources.reserved_bytes},
          {"replica_count", resources.replica_count},
          {"can_raise_priority", resources.can_raise_priority},
          {"shortage", resources.shortage}};
}

Json describe_unprotected_listeners(const Agent& agent) {
  const std::optional<PortSet> ports = list_unprotected_ports(agent);
  if (!ports) return Json::object();
  Json names = Json::array();
  for (const auto& [protocol, port] : *ports)
    names.push_back(fmt::format("{}/{}", port, to_string(protocol)));
  return {{"unprotected_listener_count", names.size()}, {"unprotected_listeners", names}};
}

// Lists the conditions that need an operator.
std::vector<std::string> list_warnings(const Agent& agent, const overlay::NodeStatus& node,
                                       const TransportStatus& transport) {
  std::vector<std::string> warnings;
  std::ranges::move(list_lease_warnings(node, *agent.get_network().get_identity().roster),
                    std::back_inserter(warnings));
  std::ranges::move(list_host_warnings(agent), std::back_inserter(warnings));
  for (const std::string& warning : transport.recent_warnings)
    warnings.push_back("peer link: " + warning);
  return warnings;
}

Json describe_host(const Agent& agent,
                   const Result<std::vector<GuardServiceStatus>>& guard_statuses) {
  const HostIdentity& identity = agent.get_network().get_identity();
  const RosterHost host = identity.roster->get_host(identity.index);
  const overlay::NodeStatus node = agent.get_context().node.get_status(get_current_time());
  const TransportStatus transport = agent.get_network().get_transport().get_status();
  Json status{{"version", TOCSIN_VERSION},
              {"host", host.name},
              {"site", host.site},
              {"roster_version", identity.roster->get_version()},
              {"roster_host_count", identity.roster->get_host_count()},
              {"enrolment", agent.get_enrolment().describe_enrolment()},
              {"policy", agent.get_policy().describe_policy()},
              {"peer_count", node.peer_count},
              {"key_cloned", transport.is_key_cloned},
              {"store_failure_count", agent.get_context().store.get_status().failed_commit_count},
              {"lease", describe_lease(node, *identity.roster, identity.index, get_current_time())},
              {"overlay", describe_overlay(node, transport, *identity.roster)},
              {"resources",
               describe_resources(HostResources::get(agent.get_context().io_context).get_status())},
              {"warnings", list_warnings(agent, node, transport)}};
  std::map<std::string, std::vector<std::string>> filter_ids_by_service;
  for (const auto& [name, service] : agent.get_services()) {
    std::vector<std::string>& filter_ids = filter_ids_by_service[name];
    const FilterCatalog& catalog = service->get_catalog();
    const auto add_suspended_ids = [&](const auto& filters) {
      for (const auto& [bug_id, filter] : filters) {
        if (catalog.is_suspended(bug_id)) filter_ids.push_back(bug_id.to_hex());
      }
    };
    add_suspended_ids(catalog.get_records());
    add_suspended_ids(catalog.get_inherited_filters());
  }
  status["directives"] =
      agent.get_directives().describe_directives(host.site, filter_ids_by_service);
  for (const Json& directive : status["directives"]) {
    if (directive.at("in_effect") == false)
      status["warnings"].push_back(
          "a directive is not in effect: this host's clock is over a day behind the issuer's");
  }
  if (!guard_statuses)
    status["warnings"].push_back("the guard does not answer: " + guard_statuses.error().message);

  std::map<std::string, GuardServiceStatus> guard_by_name;
  for (const auto& guard : guard_statuses.value_or(std::vector<GuardServiceStatus>()))
    guard_by_name[guard.name] = guard;
  Json services = Json::array();
  for (const auto& [name, service] : agent.get_services()) {
    if (agent.get_policy().is_uninstalled(name)) continue;
    services.push_back(describe_service(agent, *service, guard_by_name[name]));
    for (std::string& warning : list_service_warnings(agent, *service, guard_by_name[name]))
      status["warnings"].push_back(std::move(warning));
  }

  const auto sum_over_services = [&](const char* key) {
    std::uint64_t sum = 0;
    for (const Json& service : services) sum += service.at(key).get<std::uint64_t>();
    return sum;
  };
  for (const char* key : {"filter_count", "unsaved_filter_count", "verified_check_count"})
    status[key] = sum_over_services(key);
  status["sandbox_check_count"] =
      sum_over_services("verified_check_count") + sum_over_services("refuted_check_count") +
      sum_over_services("unverifiable_check_count") + sum_over_services("inconclusive_check_count");
  const std::size_t serving_count =
      std::count_if(services.begin(), services.end(),
                    [](const Json& service) { return service.at("serving").get<bool>(); });
  const std::size_t configured_count =
      std::ranges::count_if(agent.get_config().services, [&](const ServiceConfig& service) {
        return !agent.get_policy().is_uninstalled(service.name);
      });
  status["serving"] = configured_count == 0 ? node.lease_state == overlay::LeaseState::Open
                                            : serving_count == configured_count;
  status["services"] = std::move(services);
  return status;
}

}  // namespace

std::vector<std::string> list_host_warnings(const Agent& agent) {
  std::vector<std::string> warnings;
  const auto add_warning = [&](const std::string& subject, const std::string& reason) {
    if (!reason.empty()) warnings.push_back(subject + ": " + reason);
  };
  add_warning("the store cannot save", agent.get_context().store.get_status().last_error);
  std::ranges::move(agent.get_writer().list_failures(), std::back_inserter(warnings));
  add_warning("events are being lost", agent.get_context().events.get_write_error());
  add_warning("saved data was damaged, and filters or settings may be lost",
              describe_damaged_files(agent.get_config().data_directory));
  if (agent.get_directives().has_dropped_directive())
    warnings.emplace_back("the new operator key has ended every directive; issue them again");
  if (!agent.get_network().has_counted_host())
    warnings.emplace_back(
        "the roster counts no host, so the gate stays open when this one is cut off");
  for (const auto& crash : agent.get_incidents().get_unexplained_crashes()) {
    if (agent.find_service(crash.service()) == nullptr)
      add_warning("the former service=" + crash.service() + " crashed without an alert",
                  crash.reason());
  }
  for (const auto& [service, alert_id] : agent.get_incidents().get_credential_alert_ids()) {
    warnings.push_back(fmt::format(
        "service={} may have sent a credential to every host, because its exploit needs one: find "
        "it with `tocsin alert show {}`, change it, and run `tocsin alert acknowledge`",
        service, alert_id));
  }
  add_warning("the roster has a new peer port", agent.get_listen_error());
  std::ranges::move(agent.get_enrolment().list_warnings(), std::back_inserter(warnings));
  std::ranges::move(agent.get_policy().list_warnings(), std::back_inserter(warnings));
  add_warning("the last reload was refused", agent.get_reload_error());
  add_warning("a peer offers a newer roster", agent.get_roster_error());
  return warnings;
}

std::vector<std::string> list_service_warnings(const Agent& agent, const ProtectedService& service,
                                               const GuardServiceStatus& guard) {
  std::vector<std::string> warnings;
  const auto add_warning = [&](std::string_view condition, const std::string& reason) {
    if (!reason.empty())
      warnings.push_back(
          fmt::format("service={} {}: {}", service.get_config().name, condition, reason));
  };
  if (guard.version != TOCSIN_VERSION)
    add_warning("has a guard of another version, until tocsin-guard restarts",
                describe_version(guard.version));
  if (const auto& start = service.get_last_start();
      start && start->monitor_version != TOCSIN_VERSION) {
    add_warning("is monitored by another version, until it restarts",
                describe_version(start->monitor_version));
  }
  const std::string& stop_reason = service.get_stop_reason();
  add_warning(stop_reason == kUnrecordedStopReason ? "is not ready" : "is not running",
              stop_reason);
  if (!service.is_observer_responsive())
    add_warning("may have changed or crashed unnoticed", "its tocsin-observer does not respond");
  if (const auto& start = service.get_last_start()) {
    for (const std::string& port : start->unprotected_ports)
      add_warning("has an unprotected port, because its replicas do not open it", port);
    for (const std::string& text : start->port_warnings)
      add_warning("differs from its table", "it " + text);
    for (const std::string& text :
         list_address_mismatches(service.get_config(), start->backend, start->routes))
      add_warning("differs from its table", "it " + text);
  }
  add_warning("CANNOT BE VERIFIED, so an alert may not protect it",
              find_verification_fault(agent, service));
  add_warning("cannot detect an exploit inside TLS, so only other hosts' alerts protect it",
              find_detection_fault(service, guard));
  add_warning("may be vulnerable, because an alert is unverifiable",
              service.get_ledger().describe_state(fleet_wire::UNVERIFIABLE));
  add_warning("may be vulnerable, because an alert has no verdict yet",
              service.get_ledger().describe_state(fleet_wire::INCONCLUSIVE));
  add_warning("screens all input because a variant passed its filter",
              service.get_screening().get_bypass_description());
  if (service.get_pool() != nullptr) {  // Without a build no filter fits.
    add_warning("has a bug that no execution filter covers",
                service.get_catalog().describe_lasting_gap());
  }
  add_warning("keeps a demoted filter because its check is inconclusive",
              service.get_reverifier().describe_stalled_check());
  const auto& execs = agent.get_incidents().get_unexplained_execs();
  if (const auto entry = execs.find(service.get_config().name); entry != execs.end())
    add_warning("ran a program that a client may have named, and its replay is unverifiable",
                entry->second);
  add_warning("may be vulnerable, because a crash is still being analysed",
              service.describe_slow_crash_search());
  add_warning("crashed without an alert",
              agent.get_incidents().get_unexplained_crash(service.get_config().name));
  add_warning(service.get_config().guard.data_path == DataPath::Kernel ? "is not guarded"
                                                                       : "serves no client",
              find_listener_fault(service.get_config().guard, guard));
  std::ranges::move(service.get_screening().list_warnings(guard), std::back_inserter(warnings));
  return warnings;
}

std::optional<PortSet> list_unprotected_ports(const Agent& agent) {
  std::optional<PortSet> ports = list_listening_ports();
  if (!ports) return std::nullopt;
  const HostIdentity& identity = agent.get_network().get_identity();
  const std::uint16_t peer_port = identity.roster->get_host(identity.index).address.port;
  ports->erase({Protocol::Tcp, peer_port});
  ports->erase({Protocol::Udp, peer_port});
  ports->erase({Protocol::Tcp, agent.get_config().metrics_listen.port});
  ports->erase({Protocol::Tcp, kDefaultConsolePort});
  for (const auto& [name, service] : agent.get_services()) {
    const GuardServiceSettings& settings = service->get_config().guard;
    for (std::size_t index = 0; index < settings.count_listeners(); ++index) {
      const ListenerSettings listener = settings.get_listener(index);
      ports->erase({listener.protocol, listener.listen.port});
    }
    if (const auto& start = service->get_last_start()) {
      ports->erase({settings.protocol, start->backend.port});
      for (const BackendRoute& route : start->routes)
        ports->erase({route.protocol, route.backend.port});
    }
  }
  return ports;
}

Result<> handle_status_request(Agent& agent, const Json& request, const ReplySender& send_reply) {
  // This reads every socket of the machine, which a drill shares among 1,000 agents.
  const bool lists_listeners = request.value("lists_listeners", Json()) == true;
  agent.get_context().guard.get_status(
      [&agent, send_reply,
       lists_listeners](const Result<std::vector<GuardServiceStatus>>& guard_statuses) {
        Json status = describe_host(agent, guard_statuses);
        if (lists_listeners) status.update(describe_unprotected_listeners(agent));
        send_reply(status);
      });
  return {};
}

}  // namespace tocsin
