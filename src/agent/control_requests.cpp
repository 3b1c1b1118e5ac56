#include "agent/control_requests.h"

#include <cctype>

#include "config/file_checks.h"

namespace tocsin {
namespace {

Result<> handle_reload_request(Agent& agent, const Json& request, const ReplySender& send_reply) {
  agent.reload_config(
      [send_reply](const Result<>& result) {
        send_reply(result.map([] { return Json::object(); }));
      },
      request.value("roster_only", false));
  return {};
}

// Checks the agent's own configuration with the agent's rights. Another file gets an empty reply.
Result<> handle_config_check_request(Agent& agent, const Json& request,
                                     const ReplySender& send_reply) {
  const Path& path = agent.get_config().requested_path;
  const auto report_result = [send_reply](const Result<>& result) {
    send_reply(result ? Json::object() : Json{{"mistake", result.error().message}});
  };
  if (std::error_code error; !equivalent(path, request.at("path").get<std::string>(), error)) {
    report_result({});
    return {};
  }
  const Result<> result = load_config(path).and_then([&](Config config) {
    return check_config_files(config).map(
        [&](const HostIdentity&) { agent.check_attachments(config, report_result); });
  });
  if (!result) report_result(result);
  return {};
}

Result<> handle_acknowledge_request(Agent& agent, const Json& /*request*/,
                                    const ReplySender& send_reply) {
  agent.get_incidents().acknowledge_attacks();
  agent.get_context().events.write_event("attacks_acknowledged");
  send_reply(Json::object());
  return {};
}

}  // namespace

void handle_control_request(Agent& agent, const Json& request, const ReplySender& send_reply) {
  static const std::map<std::string, ControlHandler*> handlers = {
      {"alert_list", handle_alert_list_request},
      {"alert_show", handle_alert_show_request},
      {"alert_submit", handle_alert_submit_request},
      {"alert_verify", handle_running_build_request},
      {"attacks_acknowledge", handle_acknowledge_request},
      {"directive_apply", handle_directive_request},
      {"filter_disable", handle_filter_disable_request},
      {"filter_enable", handle_filter_enable_request},
      {"filter_list", handle_filter_list_request},
      {"filter_show", handle_filter_show_request},
      {"filter_test", handle_filter_test_request},
      {"fleet_answers", handle_fleet_answers_request},
      {"fleet_status", handle_fleet_status_request},
      {"fleet_test", handle_fleet_test_request},
      {"gate_open", handle_gate_open_request},
      {"issuer_remove", handle_issuer_remove_request},
      {"issuer_status", handle_issuer_status_request},
      {"policy_apply", handle_policy_apply_request},
      {"roster_save", handle_roster_save_request},
      {"token_create", handle_token_create_request},
      {"token_list", handle_token_list_request},
      {"token_revoke", handle_token_revoke_request},
      {"config_check", handle_config_check_request},
      {"reload", handle_reload_request},
      {"service_declare", handle_service_declare_request},
      {"service_describe", handle_service_describe_request},
      {"service_restart", handle_service_restart_request},
      {"service_test", handle_service_test_request},
      {"status", handle_status_request},
  };
  const auto command = request.at("command").get<std::string>();
  const auto entry = handlers.find(command);
  if (entry == handlers.end())
    return send_reply(make_error("command=\"{}\" is unknown", escape_bytes(command)));
  if (const Result<> result = entry->second(agent, request, send_reply); !result)
    send_reply(forward_error(result));
}

Result<ProtectedService*> select_service(const Agent& agent, std::string_view name) {
  const Agent::ServiceMap& services = agent.get_services();
  if (name.empty() && services.size() == 1) return services.begin()->second.get();
  if (ProtectedService* service = agent.find_service(name)) return service;
  std::string names;
  for (const auto& entry : services) names += (names.empty() ? "" : ", ") + entry.first;
  if (name.empty()) return make_error("--service must name one of the services [{}]", names);
  return make_error("service=\"{}\" is not one of the configured services [{}]", escape_bytes(name),
                    names);
}

Result<ProtectedService*> select_started_service(const Agent& agent, std::string_view name) {
  TOCSIN_ASSIGN_OR_RETURN(service, select_service(agent, name));
  if (service->get_pool() == nullptr) {
    return make_error("service={}: {}", service->get_config().name, service->get_stop_reason());
  }
  return service;
}

bool has_id_prefix(ByteView id, std::string_view prefix) {
  const std::string text = encode_hex(id.substr(0, (prefix.size() + 1) / 2));
  return !prefix.empty() && prefix.size() <= text.size() &&
         std::equal(
             prefix.begin(), prefix.end(), text.begin(),
             [](unsigned char given, char expected) { return std::tolower(given) == expected; });
}

Result<> require_unique_match(std::string_view kind, std::string_view prefix,
                              std::size_t match_count) {
  if (match_count == 1) return {};
  return make_error("id=\"{}\" matches {} {}s; see `tocsin {} list`", escape_bytes(prefix),
                    match_count, kind, kind);
}

Json describe_check_result(const CheckResult& result) {
  Json description{{"verdict", to_string(result.verdict)}, {"description", result.description}};
  if (result.verdict == Verdict::Verified) {
    description.update(
        {{"type", to_string(result.bug.type)},
         {"site", result.bug.code_location},
         {"filter_id", compute_bug_id(result.bug.type, result.bug.code_location).to_hex()}});
  }
  if (!result.listener_indices.empty()) description["listener_indices"] = result.listener_indices;
  if (result.is_contained()) description["contained"] = true;
  if (result.gap)
    description["gap"] = {{"kind", to_string(result.gap->kind)}, {"name", result.gap->name}};
  return description;
}

}  // namespace tocsin
