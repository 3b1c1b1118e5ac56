#include "cli/program.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "common/bytes.h"

namespace tocsin {
namespace {

constexpr int kUsageExitStatus = 2;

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

}  // namespace

int run_program(int argument_count, const char* const* arguments,
                const std::function<void(CLI::App& program)>& add_commands) {
  // Only results go to stdout.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tocsin"));
  CLI::App program("Tocsin stops network worms with alerts that every host verifies for itself.",
                   "tocsin");
  program.set_version_flag("--version", "tocsin " TOCSIN_VERSION);
  program.require_subcommand(1);
  try {
    add_commands(program);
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
  } catch (const std::exception& error) {
    std::fprintf(stderr, "tocsin: %s\n", error.what());
    return 1;
  }
  return 0;
}

}  // namespace tocsin
