#include <nlohmann/json.hpp>

#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "config/host_identity.h"
#include "config/tls_identities.h"

namespace tocsin {
namespace {

struct CheckOptions {
  std::string config_path;
  bool is_syntax_only = false;
  bool is_json = false;
};

Result<> check_path_exists(std::string_view key, const std::string& path) {
  if (std::error_code error; !exists(std::filesystem::status(path, error))) {
    return make_error("{}=\"{}\": {}", key, escape_bytes(path), error.message());
  }
  return {};
}

Result<> check_service_files(const SupervisorSettings& settings) {
  if (!settings.working_directory.empty()) {
    TOCSIN_RETURN_IF_ERROR(check_path_exists("working_directory", settings.working_directory));
  }
  // With `tocsin exec` the service's own user reads the files, and this user may not see them.
  if (settings.command.empty()) {
    return {};
  }
  for (const std::string& path : settings.replica.files) {
    TOCSIN_RETURN_IF_ERROR(check_path_exists("replica.files", path));
  }
  for (const SeedData& seed : settings.replica.seed_data) {
    TOCSIN_RETURN_IF_ERROR(check_path_exists("replica.seed_data.source", seed.source));
  }
  // A bare program name is searched in the agent's PATH, which may differ from this command's.
  const Path program = settings.command.front();
  return program.has_parent_path()
             ? check_path_exists("command", (settings.working_directory / program).string())
             : Result<>();
}

Result<> check_files(const Config& config) {
  TOCSIN_RETURN_IF_ERROR(load_host_identity(config));
  for (const ServiceConfig& service : config.services) {
    if (const Result<> result = check_service_files(service.supervisor); !result) {
      return make_error("{}: service \"{}\": {}", config.path.string(), service.name,
                        result.error().message);
    }
  }
  return {};
}

Result<> check_config(const CheckOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  if (!options.is_syntax_only) {
    TOCSIN_RETURN_IF_ERROR(check_files(config));
    TOCSIN_RETURN_IF_ERROR(load_tls_identities(config));
  }
  nlohmann::json services = nlohmann::json::array();
  std::string text = fmt::format("{} is valid, with service_count={}\n", config.path.string(),
                                 config.services.size());
  for (const ServiceConfig& service : config.services) {
    const GuardServiceSettings& guard = service.guard;
    services.push_back({{"name", service.name},
                        {"protocol", to_string(guard.protocol)},
                        {"listen", to_string(guard.listen)},
                        {"framing", to_string(guard.framing)},
                        {"mode", to_string(guard.mode)},
                        {"gate_policy", to_string(guard.gate_policy)}});
    text +=
        fmt::format("  {}: {} {}, framing={}, mode={}, gate_policy={}\n", service.name,
                    to_string(guard.protocol), to_string(guard.listen), to_string(guard.framing),
                    to_string(guard.mode), to_string(guard.gate_policy));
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
