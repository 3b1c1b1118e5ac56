#pragma once

#include "effects/linux/effect_hooks.h"

namespace tocsin {

[[nodiscard]] const EffectHooks& get_file_write_hooks();

}  // namespace tocsin
