#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "common/time.h"

// What the commands that query a running agent share.
namespace tocsin {

struct Config;
struct ServiceConfig;

using ReportPrinter = std::function<void(const nlohmann::json& report)>;

struct AgentCommandOptions {
  std::string config_path;
  bool is_json = false;
  std::string service;  // Empty unless the command selects a service.
};

// Adds --config and --json.
void add_agent_options(CLI::App& parser, AgentCommandOptions& options);

template <typename Options>
Command<Options> add_agent_command(CLI::App& parent, const std::string& name,
                                   const std::string& description,
                                   Result<> (*action)(const Options&)) {
  const Command<Options> command = add_command(parent, name, description, action);
  add_agent_options(command.parser, command.options);
  return command;
}

inline constexpr Duration kQueryTimeout = std::chrono::seconds(20);
// Covers a sandbox job with its retries.
inline constexpr Duration kSandboxRequestTimeout = std::chrono::minutes(3);

[[nodiscard]] Result<nlohmann::json> query_agent(const AgentCommandOptions& options,
                                                 nlohmann::json request,
                                                 Duration timeout = kQueryTimeout);

// Runs an "alert_verify" or "service_test" request in a sandbox of this process. The parameters are
// those of make_candidate_spec.
[[nodiscard]] Result<nlohmann::json> run_candidate(
    const Config& config, const ServiceConfig& service, const nlohmann::json& running_build,
    const std::vector<std::string>& candidate_command, const nlohmann::json& request);

// Runs an "alert_verify" or "service_test" request on the build that is running. If the agent is
// not running, or candidate_command is given, it starts its own sandbox. A candidate that is only a
// program gets the configured arguments.
[[nodiscard]] Result<nlohmann::json> query_sandbox(
    const AgentCommandOptions& options, const std::vector<std::string>& candidate_command,
    const nlohmann::json& request);

// Prints the report as JSON or through print_text, or returns its error.
[[nodiscard]] Result<> print_report(const AgentCommandOptions& options,
                                    const Result<nlohmann::json>& report,
                                    const ReportPrinter& print_text);

}  // namespace tocsin
