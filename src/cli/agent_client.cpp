#include "cli/agent_client.h"

#include <asio/io_context.hpp>

#include "agent/control_client.h"
#include "agent/control_requests.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

Result<ReplicaSpec> make_candidate_spec(const ServiceConfig& service,
                                        const std::vector<std::string>& candidate_command) {
  const SupervisorSettings& settings = service.supervisor;
  std::vector<std::string> command = candidate_command;
  if (command.size() <= 1 && !settings.command.empty()) {
    command.insert(command.end(), settings.command.begin() + std::ssize(command),
                   settings.command.end());
  }
  if (command.empty()) {
    return make_error(
        "service={} has no command and no agent is running; give the command after --",
        service.name);
  }
  TOCSIN_ASSIGN_OR_RETURN(spec, make_replica_spec(command, settings.protocol, settings.replica));
  if (settings.backend) spec.port = settings.backend->port;
  return spec;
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

Result<Json> query_sandbox(const AgentCommandOptions& options,
                           const std::vector<std::string>& candidate_command, const Json& request) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  if (candidate_command.empty() && connect_local_socket(config.control_socket)) {
    return query_agent(options, request, kSandboxRequestTimeout);
  }
  TOCSIN_ASSIGN_OR_RETURN(service, get_service_config(config, options.service));
  TOCSIN_ASSIGN_OR_RETURN(spec, make_candidate_spec(service, candidate_command));
  asio::io_context io_context;
  WorkerPool pool(io_context, make_pool_options(service, std::move(spec)));
  Result<Json> reply = make_error("the sandbox job did not finish");
  TOCSIN_RETURN_IF_ERROR(handle_sandbox_request(pool, request, [&](Result<Json> result) {
    reply = std::move(result);
    io_context.stop();
  }));
  io_context.run();
  return reply;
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
