#pragma once

#include <string>
#include <string_view>
#include <vector>

// What systemd expects of a unit's main process; see systemd.exec(5).
namespace tocsin {

[[nodiscard]] bool is_started_by_service_manager();
// The ID with which this program started, also in the child of a MainProcessProxy.
[[nodiscard]] int get_initial_process_id();
// True if that is the unit's $MAINPID.
[[nodiscard]] bool is_unit_main_process();
// True if the manager has started an ancestor of the caller.
[[nodiscard]] bool is_below_start_script();
// The parent of the process that the manager started, which may be a start script.
[[nodiscard]] int find_service_manager_id();
// The KillMode= that the drop-in file states, or "".
[[nodiscard]] std::string_view get_unit_kill_mode();
// The PIDFile= that the drop-in file states, or "".
[[nodiscard]] std::string get_unit_pid_file();
// True if the drop-in file states that systemd finds no main process without Tocsin.
[[nodiscard]] bool is_unit_without_main_process();
// The KillSignal= that the drop-in file states for all processes of the unit, or SIGTERM.
[[nodiscard]] int get_unit_kill_signal();

// The manager addresses the watchdog and passed sockets to one process. Readdresses those that name
// supervisor_id to the caller.
[[nodiscard]] std::vector<std::string> readdress_variables(std::vector<std::string> environment,
                                                           int supervisor_id);

// Writes a line to standard error, or loses it if that fails.
void print_diagnostic(const std::string& line);

}  // namespace tocsin
