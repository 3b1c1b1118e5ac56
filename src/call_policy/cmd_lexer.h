#pragma once

#include <string_view>

#include "call_policy/shell_lexer.h"

// The command interpreter of Windows.
namespace tocsin {

[[nodiscard]] bool is_cmd_interpreter(std::string_view program);

// Returns the commands of a `cmd /c` script, without redirections and without a leading `call` or
// `start`. Variables are not expanded. Accepts any bytes, in time linear in their number.
[[nodiscard]] std::vector<ShellCommand> split_cmd_commands(const SourceText& script);

}  // namespace tocsin
