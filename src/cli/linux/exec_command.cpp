#include "alert/alert.h"
#include "cli/command_groups.h"
#include "config/config.h"
#include "supervisor/service_monitor.h"

namespace tocsin {
namespace {

struct ExecOptions {
  std::string service_name;
  std::string config_path;
  std::string program;
  std::vector<std::string> remaining_arguments;  // "--", then the arguments of `program`.
};

// Reads no configuration unless asked to, so that a mistake in it cannot keep a service from
// starting.
Result<> execute_service(const ExecOptions& options) {
  TOCSIN_RETURN_IF_ERROR(validate_service_name(options.service_name));
  std::vector<std::string> command = options.remaining_arguments;
  if (command.empty() || command.front() != "--") {
    return make_error("usage: tocsin exec --service NAME [-c FILE] -- PROGRAM [ARGUMENT...]");
  }
  command.front() = options.program;
  Path socket_directory = kDefaultSupervisorSocketDirectory;
  if (!options.config_path.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
    TOCSIN_RETURN_IF_ERROR(get_service_config(config, options.service_name));
    socket_directory = config.supervisor_socket_directory;
  }
  return tl::make_unexpected(exec_supervisor(socket_directory, options.service_name, command));
}

}  // namespace

void add_exec_command(CLI::App& program) {
  auto [parser, options] =
      add_command(program, "exec", "Run a service from its own unit, under the agent's monitors",
                  execute_service);
  parser.add_option("--service", options.service_name, "Name of the service in the configuration")
      ->required();
  parser
      .add_option("-c,--config", options.config_path,
                  "Configuration file; needed only if it sets supervisor_socket_directory")
      ->type_name("FILE");
  parser
      .add_option("PROGRAM", options.program,
                  "The service's program, after --, followed by its arguments")
      ->required();
  // A list option would split an argument of the form [a,b].
  parser.prefix_command()->parse_complete_callback(
      [&parser = parser, &options = options] { options.remaining_arguments = parser.remaining(); });
}

}  // namespace tocsin
