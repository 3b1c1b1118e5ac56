#pragma once

#include <functional>

#include "cli/command.h"

namespace tocsin {

// Runs the command that `arguments` select among those that add_commands adds, reports errors on
// stderr, and returns the exit status.
[[nodiscard]] int run_program(int argument_count, const char* const* arguments,
                              const std::function<void(CLI::App& program)>& add_commands);

}  // namespace tocsin
