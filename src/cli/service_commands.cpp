#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/text_output.h"

namespace tocsin {
namespace {

struct ServiceOptions : AgentCommandOptions {
  std::vector<std::string> candidate_command;
  bool is_forced = false;
  bool uses_recent_sessions = false;
};

struct DeclarationOptions : AgentCommandOptions {
  std::string build_id;
  bool is_withdrawal = false;
};

Result<> declare_patched(const DeclarationOptions& options) {
  const nlohmann::json request{{"command", "service_declare"},
                               {"build_id", options.build_id},
                               {"patched", !options.is_withdrawal}};
  return print_report(options, query_agent(options, request), [](const nlohmann::json& result) {
    print_fields(result, {{"Unproven alerts", "alert_state"}, {"Package", "package_version"}});
  });
}

Result<> list_services(const AgentCommandOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(status, query_agent(options, {{"command", "status"}}));
  return print_report(options, status.at("services"), [](const nlohmann::json& services) {
    print_table(services, {{"NAME", "name"},
                           {"LISTEN", "listen"},
                           {"PROTOCOL", "protocol"},
                           {"DATA PATH", "data_path"},
                           {"MODE", "mode"},
                           {"RUNNING", "running"},
                           {"CAN VERIFY", "can_verify"},
                           {"GATE", "gate"},
                           {"FILTERS", "filter_count"}});
  });
}

Result<> test_service(const ServiceOptions& options) {
  const nlohmann::json request{{"command", "service_test"},
                               {"recent", options.uses_recent_sessions}};
  const auto report = options.uses_recent_sessions
                          ? query_agent(options, request, kSandboxRequestTimeout)
                          : query_sandbox(options, options.candidate_command, request);
  TOCSIN_RETURN_IF_ERROR(print_report(options, report, [](nlohmann::json result) {
    result["reply"] = result.at("reply").get<std::string>().substr(0, 256);
    print_fields(result, {{"Replica starts", "started"},
                          {"Request answered", "answered"},
                          {"Reply", "reply"},
                          {"Traceable", "traceable"},
                          {"Replay (ms)", "replay_ms"},
                          {"Trace (ms)", "trace_ms"},
                          {"Traced instructions", "instruction_count"},
                          {"Passed", "passed"}});
    if (result.value("result", "") == "passed_until_login") {
      fmt::print(
          "Replicas follow sessions only up to the client's login: {}.\nAn exploit behind it is "
          "unverifiable unless replica.login names an account that replicas have.\n",
          result.at("login_detail").get<std::string>());
    }
  }));
  if (report->at("passed").get<bool>()) return {};
  return make_error("service={}: {}", options.service, report->at("error").get<std::string>());
}

Result<> restart_service(const ServiceOptions& options) {
  const nlohmann::json request{{"command", "service_restart"}, {"force", options.is_forced}};
  return print_report(options, query_agent(options, request), [](const nlohmann::json& result) {
    print_fields(result, {{"Restarting", "service"}});
  });
}

}  // namespace

void add_service_commands(CLI::App& program) {
  CLI::App& group =
      add_command_group(program, "service", "Adopt, list, test and restart protected services");
  add_agent_command(group, "list", "List the protected services", list_services);
  const auto declaration = add_agent_command(
      group, "declare-patched",
      "Declare that the running build fixes the bugs of its unproven alerts", declare_patched);
  declaration.parser.add_option("name", declaration.options.service, "The service")->required();
  declaration.parser
      .add_option("--build", declaration.options.build_id,
                  "The build's ID, or at least 8 digits of it")
      ->required();
  declaration.parser.add_flag("--undo", declaration.options.is_withdrawal,
                              "Withdraw the declaration");
  const auto test = add_agent_command(
      group, "test", "Prove that a replica starts and answers the probe or a recent request",
      test_service);
  const auto restart =
      add_agent_command(group, "restart", "Stop and restart the live service", restart_service);
  for (const auto& command : {test, restart})
    command.parser.add_option("name", command.options.service, "The service")->required();
  restart.parser.add_flag("--force", restart.options.is_forced,
                          "Use SIGKILL at once, so that an exploited service saves nothing");
  test.parser
      .add_option("command", test.options.candidate_command,
                  "After --, the command to test; default: the running build")
      ->excludes(test.parser.add_flag("--recent", test.options.uses_recent_sessions,
                                      "Replay clients' recent sessions instead of the probe"));
}

}  // namespace tocsin
