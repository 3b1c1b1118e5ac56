#include "cli/agent_client.h"

#include <asio/io_context.hpp>
#include <thread>

#include "agent/control_client.h"
#include "agent/control_requests.h"
#include "cli/candidate_build.h"
#include "config/applied_policy.h"
#include "platform/clock.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

// A service manager can report a service as started just before the agent learns its build.
Result<Json> wait_for_running_build(const AgentCommandOptions& options) {
  const TimePoint deadline = get_current_time() + std::chrono::seconds(3);
  while (true) {
    Result<Json> build = query_agent(options, {{"command", "service_describe"}});
    if (build || get_current_time() >= deadline) return build;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace

void add_agent_options(CLI::App& parser, AgentCommandOptions& options) {
  add_config_option(parser, options.config_path);
  add_json_flag(parser, options.is_json);
}

Result<Json> query_agent(const AgentCommandOptions& options, Json request, Duration timeout) {
  TOCSIN_ASSIGN_OR_RETURN(socket_path, load_control_socket_path(options.config_path));
  request["service"] = options.service;
  return send_control_request(socket_path, request, timeout);
}

Result<Json> run_candidate(const Config& config, const ServiceConfig& service,
                           const Json& running_build,
                           const std::vector<std::string>& candidate_command, const Json& request) {
  TOCSIN_ASSIGN_OR_RETURN(spec,
                          make_candidate_spec(config, service, running_build, candidate_command));
  asio::io_context io_context;
  WorkerPoolOptions pool_options = make_pool_options(service, std::move(spec));
  pool_options.retries_start =
      false;  // A user is waiting, and each attempt can take startup_timeout.
  WorkerPool pool(io_context, std::move(pool_options));
  Result<Json> reply = make_error("the sandbox job did not finish");
  Json local_request = request;
  if (running_build.contains("samples")) local_request["samples"] = running_build["samples"];
  TOCSIN_RETURN_IF_ERROR(handle_sandbox_request(pool, local_request, [&](Result<Json> result) {
    reply = std::move(result);
    io_context.stop();
  }));
  io_context.run();
  return reply;
}

Result<Json> query_sandbox(const AgentCommandOptions& options,
                           const std::vector<std::string>& candidate_command, const Json& request) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config_with_policy(options.config_path));
  TOCSIN_ASSIGN_OR_RETURN(service, get_service_config(config, options.service));
  Json running_build;
  TOCSIN_ASSIGN_OR_RETURN(is_agent_running, has_local_listener(config.control_socket));
  if (is_agent_running) {
    running_build = wait_for_running_build(options).value_or(Json());
    if (candidate_command.empty()) return query_agent(options, request, kSandboxRequestTimeout);
  }
  return run_candidate(config, service, running_build, candidate_command, request);
}

Result<> print_report(const AgentCommandOptions& options, const Result<Json>& report,
                      const ReportPrinter& print_text) {
  TOCSIN_RETURN_IF_ERROR(report);
  if (options.is_json) {
    print_json(*report);
  } else {
    print_text(*report);
  }
  return {};
}

}  // namespace tocsin
