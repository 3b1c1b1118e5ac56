#include "agent/control_requests.h"
#include "platform/clock.h"

namespace tocsin {

Result<> handle_sandbox_request(WorkerPool& pool, const Json& request,
                                const ReplySender& send_reply) {
  if (request.at("command") == "alert_verify") {
    TOCSIN_ASSIGN_OR_RETURN(alert, read_request_alert(request));
    pool.check_alert(alert, ClaimMatching::AnyViolation,
                     {.on_verdict = [send_reply](const CheckResult& result) {
                       send_reply(describe_check_result(result));
                     }});
    return {};
  }
  pool.run_self_test([send_reply](const SelfTestResult& result) {
    send_reply(Json{{"passed", result.error.empty()},
                    {"started", result.has_started},
                    {"answered", result.has_answered},
                    {"traceable", result.is_traceable},
                    {"reply", escape_bytes(result.reply)},
                    {"replay_ms", to_milliseconds(result.replay_duration)},
                    {"trace_ms", to_milliseconds(result.trace_duration)},
                    {"instruction_count", result.instruction_count},
                    {"error", result.error}});
  });
  return {};
}

Result<> handle_service_describe_request(Agent& agent, const Json& request,
                                         const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, request.value("service", "")));
  send_reply(service->get_last_start()->replica_spec.describe_build());
  return {};
}

Result<> handle_service_restart_request(Agent& agent, const Json& request,
                                        const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, request.value("service", "")));
  service->restart_service(request.value("force", false));
  send_reply(Json{{"service", service->get_config().name}});
  return {};
}

// A duration of zero ends the override. An empty service name selects every service.
Result<> handle_gate_open_request(Agent& agent, const Json& request,
                                  const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(duration, parse_duration(request.at("duration").get<std::string>()));
  const std::string selected_name = request.value("service", "");
  if (!selected_name.empty()) TOCSIN_RETURN_IF_ERROR(select_service(agent, selected_name));
  for (const auto& [name, service] : agent.get_services()) {
    if (!selected_name.empty() && name != selected_name) continue;
    service->set_gate_override(get_current_time() + duration);
    agent.get_context().events.write_event("gate_overridden",
                                           {{"service", name},
                                            {"duration_ms", to_milliseconds(duration)},
                                            {"reason", request.value("reason", "")}});
  }
  return handle_status_request(agent, request, send_reply);
}

}  // namespace tocsin
