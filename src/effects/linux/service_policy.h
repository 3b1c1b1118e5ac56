#pragma once

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Returns the declared policy, with the directories that systemd manages for the service's unit.
[[nodiscard]] EffectPolicy make_effect_policy(const ReplicaSpec& spec);

}  // namespace tocsin
