#pragma once

#include "effects/effect_class.h"

// Script injection in Python and Node; see docs/runtimes.md. The subject of an effect is a name by
// which evaluated text reaches ambient authority.
namespace tocsin {

[[nodiscard]] const EffectClass& get_script_injection_class();

}  // namespace tocsin
