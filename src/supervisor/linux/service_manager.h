#pragma once

#include <string>
#include <vector>

// What systemd expects of a unit's main process; see systemd.exec(5) and sd_notify(3).
namespace tocsin {

[[nodiscard]] bool is_started_by_service_manager();

// Does nothing unless the unit has a notification socket.
void notify_readiness();

// The manager addresses the watchdog and passed sockets to one process. Readdresses those that name
// supervisor_id to the caller. TOCSIN_HIDE_NOTIFY_SOCKET=1 marks a unit that has Type=notify only
// for the supervisor's sake.
[[nodiscard]] std::vector<std::string> readdress_variables(std::vector<std::string> environment,
                                                           int supervisor_id);

// Writes a line to standard error, or loses it if that fails.
void print_diagnostic(const std::string& line);

}  // namespace tocsin
