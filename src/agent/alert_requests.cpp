#include <set>

#include "agent/control_requests.h"

namespace tocsin {
namespace {

// Returns the first log entry of each alert.
Result<std::vector<AlertLogEntry>> list_distinct_alerts(const Agent& agent) {
  TOCSIN_ASSIGN_OR_RETURN(entries, agent.get_context().archive.list_entries());
  std::set<AlertId> seen_ids;
  std::erase_if(
      entries, [&](const AlertLogEntry& entry) { return !seen_ids.insert(entry.alert_id).second; });
  return entries;
}

Json describe_entry(const AlertLogEntry& entry) {
  return {{"id", entry.alert_id.to_hex()},
          {"service", entry.key.service},
          {"build_id", entry.key.build_id.to_hex()},
          {"filter_id", entry.key.bug_id.to_hex()},
          {"first_seen_unix_ms", entry.first_seen_unix_ms}};
}

Json describe_location(const InputLocation& location) {
  return {{"message_index", location.message_index},
          {"offset", location.offset},
          {"length", location.length}};
}

Json describe_routes(const Alert& alert) {
  Json routes = Json::array();
  for (std::size_t index = 0; index < alert.messages.size(); ++index) {
    const MessageRoute route = alert.layout.get_route(index);
    routes.push_back({{"message_index", index},
                      {"connection_index", route.connection_index},
                      {"listener_index", route.listener_index},
                      {"socket_index", route.socket_index},
                      {"is_replica_login", route.login_number != 0}});
  }
  return routes;
}

Json describe_bindings(const Alert& alert) {
  Json bindings = Json::array();
  for (const Binding& binding : alert.layout.bindings) {
    bindings.emplace_back(describe_location(binding.target))["source"] =
        binding.login_number != 0
            ? "replica login"
            : fmt::format("reply to message {}", binding.source_message_index);
  }
  return bindings;
}

}  // namespace

Json describe_alert(const Alert& alert) {
  Json messages = Json::array();
  for (const Bytes& message : alert.messages) messages.push_back(encode_hex(message));
  return {{"id", compute_alert_id(encode_alert(alert)).to_hex()},
          {"service", alert.service},
          {"type", to_string(alert.type)},
          {"location", describe_location(alert.location)},
          {"routes", describe_routes(alert)},
          {"bindings", describe_bindings(alert)},
          {"messages", std::move(messages)}};
}

Result<Alert> read_request_alert(const Json& request) {
  return decode_hex(request.at("encoded_alert").get<std::string>()).and_then(decode_alert);
}

Result<> handle_alert_list_request(Agent& agent, const Json& /*request*/,
                                   const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(entries, list_distinct_alerts(agent));
  Json alerts = Json::array();
  for (const AlertLogEntry& entry : entries) alerts.push_back(describe_entry(entry));
  send_reply(std::move(alerts));
  return {};
}

Result<> handle_alert_show_request(Agent& agent, const Json& request,
                                   const ReplySender& send_reply) {
  const auto prefix = request.at("id").get<std::string>();
  TOCSIN_ASSIGN_OR_RETURN(entries, list_distinct_alerts(agent));
  std::erase_if(entries, [&](const AlertLogEntry& entry) {
    return !has_id_prefix(entry.alert_id.as_bytes(), prefix);
  });
  TOCSIN_RETURN_IF_ERROR(require_unique_match("alert", prefix, entries.size()));
  TOCSIN_ASSIGN_OR_RETURN(alert, agent.get_context().archive.load_alert(entries.front().alert_id));
  Json reply = describe_entry(entries.front());
  reply["encoded_alert"] = encode_hex(encode_alert(alert));
  send_reply(std::move(reply));
  return {};
}

Result<> handle_alert_submit_request(Agent& agent, const Json& request,
                                     const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(alert, read_request_alert(request));
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, alert.service));
  service->submit_alert(
      alert, ClaimMatching::AnyViolation,
      [send_reply](const CheckResult& result) { send_reply(describe_check_result(result)); });
  return {};
}

}  // namespace tocsin
