#pragma once

#include "effects/runtime_hooks/linux/runtime_hooks.h"

namespace tocsin {

[[nodiscard]] inline const EffectHooks& get_script_injection_hooks() {
  static const RuntimeHooks instance(
      {ViolationType::ScriptInjection, {"libnode", "libpython", "node", "nodejs", "python"}});
  return instance;
}

}  // namespace tocsin
