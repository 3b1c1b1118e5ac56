#pragma once

#include "effects/runtime_hooks/hook_message.h"

// Checks each eval and exec of CPython. An audit hook (PEP 578) sees the code but not its
// namespaces, so it sets a profile function, which sees the new frame and then removes itself.
namespace tocsin::hooks {

[[nodiscard]] InstallResult install_python_hooks();

}  // namespace tocsin::hooks
