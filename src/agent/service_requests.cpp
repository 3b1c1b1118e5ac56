#include "agent/control_requests.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxReportedReplyBytes = std::size_t{16} << 10;

// Passes `handler` the latest sessions that the service has answered, as hexadecimal scripts.
// A service with a probe has none unless is_requested.
void collect_test_samples(Agent& agent, const ProtectedService& service, bool is_requested,
                          std::function<void(Json)> handler) {
  const ServiceConfig& config = service.get_config();
  if (!is_requested && !config.supervisor.replica.probe_request.empty())
    return handler(Json::array());
  agent.get_context().guard.get_recent_sessions(
      config.name, [handler = std::move(handler)](const std::vector<ObservedSession>& sessions) {
        Json samples = Json::array();
        for (const ReplayScript& sample : select_test_samples(sessions))
          samples.push_back(encode_hex(encode_script(sample)));
        handler(std::move(samples));
      });
}

void run_on_running_build(Agent& agent, const Json& request, const ReplySender& send_reply) {
  // A reload may have removed the service meanwhile.
  const Result<> status = handle_running_build_request(agent, request, send_reply);
  if (!status) send_reply(forward_error(status));
}

}  // namespace

Result<> handle_running_build_request(Agent& agent, const Json& request,
                                      const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, request.value("service", "")));
  const auto retry = std::make_shared<std::function<void()>>(
      [&agent, request, send_reply] { run_on_running_build(agent, request, send_reply); });
  service->call_when_abandoned(retry);
  return handle_sandbox_request(*service->get_pool(), request,
                                [service = service, retry, send_reply](Result<Json> reply) {
                                  if (reply && reply->contains("result"))
                                    service->record_test(reply->at("result"), reply->at("error"));
                                  send_reply(std::move(reply));
                                });
}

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
  std::vector<ReplayScript> samples;
  for (const std::string& text : request.value("samples", std::vector<std::string>())) {
    TOCSIN_ASSIGN_OR_RETURN(sample, decode_hex(text).and_then(decode_script));
    samples.push_back(std::move(sample));
  }
  pool.run_self_test(
      [send_reply](const SelfTestResult& result) {
        send_reply(Json{{"passed", result.error.empty()},
                        {"result", to_string(result.reach.value_or(ReplayReach::Divergence))},
                        {"login_detail", result.login_detail},
                        {"started", result.has_started},
                        {"answered", result.error.empty()},
                        {"traceable", result.is_traceable},
                        {"reply", escape_bytes(result.reply, kMaxReportedReplyBytes)},
                        {"replay_ms", to_milliseconds(result.replay_duration)},
                        {"trace_ms", to_milliseconds(result.trace_duration)},
                        {"instruction_count", result.instruction_count},
                        {"tracing_error", result.tracing_error},
                        {"error", result.error}});
      },
      samples);
  return {};
}

Result<> handle_service_describe_request(Agent& agent, const Json& request,
                                         const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, request.value("service", "")));
  collect_test_samples(agent, *service, /*is_requested=*/false,
                       [build = service->get_last_start()->replica_spec.describe_build(),
                        send_reply](Json samples) mutable {
                         build["samples"] = std::move(samples);
                         send_reply(std::move(build));
                       });
  return {};
}

Result<> handle_service_test_request(Agent& agent, const Json& request,
                                     const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, request.value("service", "")));
  collect_test_samples(
      agent, *service, request.value("recent", false),
      [&agent, request = request, send_reply](Json samples) mutable {
        if (samples.empty() && request.value("recent", false))
          return send_reply(make_error("the service has answered no recent session"));
        request["samples"] = std::move(samples);
        run_on_running_build(agent, request, send_reply);
      });
  return {};
}

Result<> handle_service_restart_request(Agent& agent, const Json& request,
                                        const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, request.value("service", "")));
  const bool is_forced = request.value("force", false);
  if (!is_forced && !service->get_config().target.cgroup.empty()) {
    return make_error(
        "service={} has no unit, so only its own manager can restart it; --force kills it",
        service->get_config().name);
  }
  if (!service->restart_service(is_forced)) {
    return make_error("service={} is not running{}", service->get_config().name,
                      service->get_config().supervisor.command.empty() ? "; start its unit" : "");
  }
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
    agent.set_local_gate_deadline(name, get_current_time() + duration);
    agent.get_context().events.write_event("gate_overridden",
                                           {{"service", name},
                                            {"duration_ms", to_milliseconds(duration)},
                                            {"reason", request.value("reason", "")}});
  }
  return handle_status_request(agent, request, send_reply);
}

}  // namespace tocsin
