#include <array>

#include "cli/command_groups.h"
#include "platform/child_process.h"
#include "platform/replace_process.h"

namespace tocsin {
namespace {

struct SiblingCommand {
  const char* name;  // The executable is tocsin-NAME.
  const char* package;
  const char* description;
};

// These contain an HTTP server, toy services or hostile behaviour, which stay out of the agent's
// executable.
constexpr std::array<SiblingCommand, 4> kSiblingCommands = {{
    {"console", "tocsin", "Show the fleet in a browser"},
    {"metrics", "tocsin", "Publish the agent's status to Prometheus"},
    {"drill", "tocsin-drill", "Run a synthetic worm against real agents on this machine"},
    {"simulate", "tocsin-drill", "Simulate an outbreak in a large fleet"},
}};

}  // namespace

void add_sibling_commands(CLI::App& program) {
  for (const SiblingCommand& command : kSiblingCommands) {
    program.add_subcommand(command.name, command.description);
  }
}

Result<> execute_sibling_command(std::vector<std::string> arguments) {
  for (const SiblingCommand& command : kSiblingCommands) {
    if (!arguments.empty() && arguments.front() == command.name) {
      arguments.front() = get_sibling_path(fmt::format("tocsin-{}", command.name)).string();
      const Result<> replaced = replace_process(arguments);
      if (replaced) return {};
      return make_error("{}; the package {} has it", replaced.error().message, command.package);
    }
  }
  return {};
}

}  // namespace tocsin
