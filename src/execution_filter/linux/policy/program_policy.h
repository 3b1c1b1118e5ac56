#pragma once

#include <span>

#include "execution_filter/linux/filter_plans.h"
#include "sandbox/replay_outcome.h"

// Decides, without knowing the client's input, whether a client chose a program of an execve.
//
// Text that a service runs by design comes from its own constants, configuration or data files. So
// a program is the client's choice if its name is in none, or if it is a command word only because
// of a shell operator that is in none. The second rule also finds an injected command that names a
// program which the service runs itself. Nothing is learned from traffic.
namespace tocsin {

// `callers` are the return addresses outside the runtime libraries, innermost first.
[[nodiscard]] bool has_client_chosen_program(int task_id, const ObservedExec& call,
                                             std::span<const CodeAddress> callers,
                                             const FilterPlans& plans);

}  // namespace tocsin
