#include "agent/run_agent.h"
#include "cli/command_groups.h"

namespace tocsin {
namespace {

Result<> run_configured_agent(const std::string& config_path) {
  return load_config(config_path).and_then(run_agent);
}

}  // namespace

void add_run_agent_command(CLI::App& program) {
  auto [parser, config_path] =
      add_command(program, "agent", "Run one agent in the foreground", run_configured_agent);
  add_config_option(parser, config_path);
}

}  // namespace tocsin
