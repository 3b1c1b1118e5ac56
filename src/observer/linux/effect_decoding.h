#pragma once

#include <optional>

#include "common/effect.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {

// Returns std::nullopt unless `header` starts an EffectEvent.
[[nodiscard]] std::optional<Effect> decode_effect_event(const ProcessEvent& header);

}  // namespace tocsin
