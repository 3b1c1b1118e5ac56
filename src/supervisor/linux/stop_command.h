#pragma once

#include <cstdint>

// systemd signals no process of a unit while its ExecStop= runs, and does not announce that
// command. It is one of the unit's processes that lead a session and that the caller does not
// trace.
namespace tocsin {

enum class StopCommandState : std::uint8_t {
  Absent,
  Possible,  // Such a process belongs to another user, so its environment is hidden.
  Running,
};

[[nodiscard]] StopCommandState read_stop_command_state();

}  // namespace tocsin
