#include "cli/command_groups.h"
#include "cli/enrolment_commands.h"
#include "cli/program.h"

namespace tocsin {
namespace {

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
  add_join_command(program);
  add_token_commands(program);
  add_issuer_commands(program);
  add_policy_commands(program);
  add_roster_commands(program);
  add_config_commands(program);
  add_system_commands(program);
  add_sibling_commands(program);
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  return tocsin::run_program(argument_count, arguments, [&](CLI::App& program) {
    tocsin::exit_if_error(
        tocsin::execute_sibling_command({arguments + 1, arguments + argument_count}));
    tocsin::add_commands(program);
  });
}
