#pragma once

#include <span>

#include "execution_filter/linux/code/module_image.h"
#include "sandbox/replay_outcome.h"

// Decides, without knowing the client's input, whether a client chose a program of an execve.
//
// Text that a service runs by design comes from its own constants or configuration. So a program is
// the client's choice if its name is in neither, or if it is a command word only because of a shell
// operator that is in neither. The second rule also finds an injected command that names a program
// which the service runs itself. Nothing is learned from traffic.
namespace tocsin {

// `callers` are the return addresses outside the runtime libraries, innermost first.
[[nodiscard]] bool has_client_chosen_program(const ObservedExec& call,
                                             std::span<const CodeAddress> callers,
                                             BuildImages& images,
                                             const std::vector<std::string>& allowed_programs);

}  // namespace tocsin
