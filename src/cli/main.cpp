#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "cli/command_groups.h"
#include "common/bytes.h"

namespace tocsin {
namespace {

constexpr int kUsageExitStatus = 2;

void add_commands(CLI::App& program) {
  add_init_command(program);
  add_up_command(program);
  add_run_agent_command(program);
  add_status_command(program);
  add_alert_commands(program);
  add_filter_commands(program);
  add_service_commands(program);
  add_fleet_commands(program);
  add_gate_commands(program);
  add_report_command(program);
  add_key_commands(program);
  add_roster_commands(program);
  add_config_commands(program);
  add_exec_command(program);
  add_metrics_commands(program);
  add_sibling_commands(program);
}

// CLI11 reports a misspelt subcommand as a missing one, so name the argument here.
void print_usage_error(const CLI::App& program, const CLI::ParseError& error) {
  std::string command_name = program.get_name();
  for (const CLI::App* command = &program; !command->get_subcommands().empty();) {
    command = command->get_subcommands().front();
    command_name += " " + command->get_name();
  }
  const std::vector<std::string> unknown_arguments = program.remaining(true);
  fmt::print(stderr, "{0}: {1}\nRun `{0} --help` for usage.\n", command_name,
             unknown_arguments.empty()
                 ? escape_bytes(error.what())
                 : fmt::format("unknown argument \"{}\"", escape_bytes(unknown_arguments.front())));
}

int run_program(int argument_count, char** arguments) {
  // Only results go to stdout.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tocsin"));
  CLI::App program("Tocsin stops network worms with alerts that every host verifies for itself.",
                   "tocsin");
  program.set_version_flag("--version", "tocsin " TOCSIN_VERSION);
  program.require_subcommand(1);
  add_commands(program);
  try {
    exit_if_error(execute_sibling_command({arguments + 1, arguments + argument_count}));
    program.parse(argument_count, arguments);
    if (std::fflush(stdout) != 0) {
      exit_if_error(make_system_error("cannot write to stdout"));
    }
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::Success& request) {
    return program.exit(request);  // --help or --version.
  } catch (const CLI::ParseError& error) {
    print_usage_error(program, error);
    return kUsageExitStatus;
  }
  return 0;
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  try {
    return tocsin::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "tocsin: %s\n", error.what());
    return 1;
  }
}
