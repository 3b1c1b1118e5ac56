// What a service's verdicts mean for its status, and the operator's declaration of a patch.
#include "agent/control_requests.h"

namespace tocsin {

std::string find_verification_fault(const Agent& agent, const ProtectedService& service) {
  if (std::string error = service.get_pool_status().error; !error.empty()) return error;
  const std::string& name = service.get_config().name;
  if (const auto& start = service.get_last_start()) {
    const std::string error =
        agent.get_incidents().get_test_failure(name, start->build_id.to_hex());
    if (!error.empty())
      return fmt::format("its last `tocsin service test {}` failed: {}", name, error);
  }
  const Detector* const detector = service.get_detector();
  if (detector == nullptr || !detector->get_health().has_low_fidelity()) return {};
  const DetectorHealth health = detector->get_health();
  return fmt::format(
      "it has a low replay fidelity: {} of {} sampled sessions replay as they ran live",
      health.faithful_count, health.sample_count);
}

bool can_verify(const Agent& agent, const ProtectedService& service) {
  return service.has_working_replicas() && find_verification_fault(agent, service).empty();
}

std::string get_package_version(const ProtectedService& service) {
  const auto& records = service.get_catalog().get_records();
  const auto latest = std::ranges::max_element(
      records, {}, [](const auto& entry) { return entry.second.first_seen_unix_ms; });
  return service.get_ledger().get_package_version(
      latest == records.end() ? "" : latest->second.bug.code_location);
}

Json describe_verdicts(const Agent& agent, const ProtectedService& service) {
  const VerdictLedger& ledger = service.get_ledger();
  const fleet_wire::AlertState state = ledger.get_state();
  return {{"can_verify", can_verify(agent, service)},
          {"verification_error", find_verification_fault(agent, service)},
          {"replica_test", service.get_test_result()},
          {"alert_state", get_state_name(state)},
          {"alert_detail", ledger.describe_state(state)},
          {"package_version", get_package_version(service)}};
}

Result<> handle_service_declare_request(Agent& agent, const Json& request,
                                        const ReplySender& send_reply) {
  constexpr std::size_t kMinPrefixLength = 8;
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, request.value("service", "")));
  const std::string name = service->get_config().name;
  const BuildId& build_id = service->get_last_start()->build_id;
  const auto prefix = request.at("build_id").get<std::string>();
  if (prefix.size() < kMinPrefixLength || !has_id_prefix(build_id.as_bytes(), prefix)) {
    return make_error(
        "service={} runs build={}, and --build=\"{}\" is not its first {} digits or more", name,
        build_id.to_hex(), escape_bytes(prefix), kMinPrefixLength);
  }
  FilterCatalog& catalog = service->get_catalog();
  const bool is_patched = request.at("patched").get<bool>();
  if (is_patched && !catalog.get_records().empty()) {
    return make_error("service={} is not patched: this build has the proven bug of filter={}", name,
                      catalog.get_records().begin()->first.to_hex());
  }
  VerdictLedger& ledger = service->get_ledger();
  TOCSIN_RETURN_IF_ERROR(
      ledger.declare_patched(is_patched, [&agent, name, send_reply](const Result<>& commit) {
        const ProtectedService* const current = agent.find_service(name);
        if (!commit)
          return send_reply(make_error("the declaration is in force but not yet saved: {}",
                                       commit.error().message));
        send_reply(current == nullptr ? Json::object() : describe_verdicts(agent, *current));
      }));
  // It also ends the screening for a filter of an earlier build.
  for (const VerdictLedger::Entry& entry : ledger.get_entries()) {
    if (ledger.get_state(entry) == fleet_wire::PATCHED)
      catalog.record_failed_check(entry.alert_id, {.verdict = Verdict::Refuted});
  }
  return {};
}

bool Agent::awaits_stored_alerts(std::string_view name) {
  ProtectedService* service = find_service(name);
  return service != nullptr && service->get_catalog().awaits_effect_recheck();
}

std::vector<AlertId> Agent::list_refuted_alerts() {
  std::vector<AlertId> alert_ids;
  for (const auto& [name, service] : services_)
    std::ranges::copy(service->get_ledger().list_trusted_refutations(),
                      std::back_inserter(alert_ids));
  return alert_ids;
}

}  // namespace tocsin
