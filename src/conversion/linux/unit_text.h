#pragma once

#include <optional>
#include <string>

// The unit files and drop-in files of versions up to 0.5.0, which started a service through
// `tocsin exec`. No I/O.
namespace tocsin {

struct WrapperCall {
  std::string service_name;
  std::string command;  // The value of ExecStart= without the wrapper.
};

// Returns the last ExecStart= of `text` that runs `tocsin exec`.
[[nodiscard]] std::optional<WrapperCall> find_wrapper_call(const std::string& text);
// Returns the last value of ExecStart=, with single spaces between its words, or "".
[[nodiscard]] std::string find_start_command(const std::string& text);

// Removes the wrapper and the settings that it needed, and keeps the operator's own settings.
// Returns "" if none remains. `own_command` is the ExecStart= of the unit's other files; a wrapped
// command that differs stays, because it is the one that runs.
[[nodiscard]] std::string remove_wrapper(const std::string& text, bool is_drop_in,
                                         const std::string& own_command);

// Makes the wrapper and its stop command run from program_directory.
[[nodiscard]] std::string redirect_wrapper(const std::string& text,
                                           const std::string& program_directory);

}  // namespace tocsin
