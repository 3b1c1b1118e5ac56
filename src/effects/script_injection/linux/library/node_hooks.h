#pragma once

#include "effects/runtime_hooks/hook_message.h"

// Checks each eval and Function of Node's main thread, in V8's callback for code generation from
// strings. That callback cannot see the variables of a direct eval. So it prefixes the text with a
// second eval, whose argument is a function that looks names up, and which it then refuses or
// skips. The functions of `vm` that run text in the main context pass it to the same callback.
namespace tocsin::hooks {

// The calling thread must be the main one.
[[nodiscard]] InstallResult install_node_hooks();

}  // namespace tocsin::hooks
