#include "cli/command_groups.h"
#include "cli/linux/discover_command.h"
#include "config/config.h"

namespace tocsin {

std::string get_default_config_path() { return std::string(kDefaultConfigPath); }

void add_system_commands(CLI::App& program) {
  add_discover_command(*program.get_subcommand("service"));
  // A unit's drop-in file from before version 0.7.0 may still run it. The empty group hides it.
  program.add_subcommand("exec")->group("")->prefix_command()->preparse_callback([](std::size_t) {
    exit_if_error(make_error(
        "version 0.7.0 has removed `tocsin exec`: delete the unit's drop-in file tocsin.conf and "
        "its [[service]] table, restart the unit, and run `tocsin service adopt UNIT --apply`"));
  });
  add_adopt_command(*program.get_subcommand("service"));
}

}  // namespace tocsin
