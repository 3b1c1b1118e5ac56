#include "cli/command_groups.h"
#include "config/config.h"

namespace tocsin {

std::string get_default_config_path() { return std::string(kDefaultConfigPath); }

void add_system_commands(CLI::App& program) {
  add_exec_command(program);
  add_adopt_command(*program.get_subcommand("service"));
}

}  // namespace tocsin
