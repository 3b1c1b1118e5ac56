#pragma once

#include "effects/linux/effect_hooks.h"

namespace tocsin {

[[nodiscard]] const EffectHooks& get_library_load_hooks();

}  // namespace tocsin
