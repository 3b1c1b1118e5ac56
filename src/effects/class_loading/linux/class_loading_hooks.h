#pragma once

#include "effects/runtime_hooks/linux/runtime_hooks.h"

namespace tocsin {

[[nodiscard]] const EffectHooks& get_class_loading_hooks();

// Allows a class from a host and port that the service's arguments, environment or configuration
// name, and one from a file that a client cannot have written.
[[nodiscard]] EffectAllowance make_origin_allowance(const ReplicaSpec& build);

}  // namespace tocsin
