#include <nlohmann/json.hpp>

#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "config/file_checks.h"

namespace tocsin {
namespace {

struct CheckOptions {
  std::string config_path;
  bool is_syntax_only = false;
  bool is_json = false;
};

// The agent may have other rights and mounts than the caller. The check needs no running agent.
Result<> check_config_as_agent(const std::string& config_path, const Config& config) {
  const auto reply =
      query_agent({.config_path = config_path},
                  {{"command", "config_check"}, {"path", config.requested_path.string()}});
  if (!reply || !reply->contains("mistake")) return {};
  return make_error("the running agent cannot use this file: {}", reply->value("mistake", ""));
}

Result<> check_config(const CheckOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  if (!options.is_syntax_only) {
    TOCSIN_RETURN_IF_ERROR(check_config_files(config));
    TOCSIN_RETURN_IF_ERROR(check_config_as_agent(options.config_path, config));
  }
  nlohmann::json services = nlohmann::json::array();
  std::string text = fmt::format("{} is valid, with service_count={}\n", config.path.string(),
                                 config.services.size());
  for (const ServiceConfig& service : config.services) {
    const GuardServiceSettings& guard = service.guard;
    const std::string listen = guard.listen.port == 0 ? "" : to_string(guard.listen);
    const std::string location = service.target.is_set()
                                     ? service.target.unit + service.target.cgroup
                                     : fmt::format("{} {}", to_string(guard.protocol), listen);
    services.push_back({{"name", service.name},
                        {"data_path", to_string(guard.data_path)},
                        {"protocol", to_string(guard.protocol)},
                        {"listen", listen},
                        {"framing", to_string(guard.framing)},
                        {"mode", to_string(guard.mode)},
                        {"gate_policy", to_string(guard.gate_policy)}});
    text +=
        fmt::format("  {}: {}, framing={}, mode={}, gate_policy={}\n", service.name, location,
                    to_string(guard.framing), to_string(guard.mode), to_string(guard.gate_policy));
  }
  if (options.is_json) {
    print_json({{"valid", true}, {"services", services}});
  } else {
    fmt::print("{}", text);
  }
  return {};
}

Result<> reload_config(const AgentCommandOptions& options) {
  return print_report(
      options, query_agent(options, {{"command", "reload"}}),
      [](const nlohmann::json&) { fmt::print("The agent has reloaded its configuration.\n"); });
}

}  // namespace

void add_config_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "config", "Work with configuration files");
  auto [parser, options] =
      add_command(group, "check",
                  "Validate a configuration, and the key, roster and service files that it names",
                  check_config);
  add_config_option(parser, options.config_path);
  parser.add_flag("--syntax-only", options.is_syntax_only,
                  "Read no other file, as when the configuration is for another host");
  add_json_flag(parser, options.is_json);
  add_agent_command(group, "reload", "Make the agent reload its configuration; fails if it refuses",
                    reload_config);
}

}  // namespace tocsin
