#pragma once

#include <CLI/CLI.hpp>
#include <optional>

namespace tocsin {

// Returns the exit status if the program must end: 0 after --help, and 2 for an invalid command
// line, as with the other commands.
[[nodiscard]] inline std::optional<int> parse_command_line(CLI::App& parser, int argument_count,
                                                           char** arguments) {
  try {
    parser.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : 2;
  }
  return std::nullopt;
}

}  // namespace tocsin
