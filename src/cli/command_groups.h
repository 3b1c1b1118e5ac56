#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

// Each function is defined in its own file, and called from main().
namespace tocsin {

// A validator for options whose default is the widest scope, which an unset shell variable must not
// select.
[[nodiscard]] inline std::string reject_empty_value(const std::string& value) {
  return value.empty() ? "the value is empty" : "";
}

void add_init_command(CLI::App& program);
void add_up_command(CLI::App& program);
void add_run_agent_command(CLI::App& program);
void add_status_command(CLI::App& program);
void add_alert_commands(CLI::App& program);
void add_filter_commands(CLI::App& program);
void add_service_commands(CLI::App& program);
void add_fleet_commands(CLI::App& program);
void add_fleet_test_command(CLI::App& group);
void add_directive_commands(CLI::App& group);
void add_gate_commands(CLI::App& program);
void add_key_commands(CLI::App& program);
void add_roster_commands(CLI::App& program);
void add_config_commands(CLI::App& program);
void add_report_command(CLI::App& program);

// The commands that only this operating system has. On Linux those are the next two.
void add_system_commands(CLI::App& program);
void add_adopt_command(CLI::App& service_group);

// Lists, for --help, the commands that are separate executables beside this one.
void add_sibling_commands(CLI::App& program);
// Replaces this process if arguments[0] is one of those commands, and otherwise succeeds.
[[nodiscard]] Result<> execute_sibling_command(std::vector<std::string> arguments);

}  // namespace tocsin
