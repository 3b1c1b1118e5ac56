#pragma once

#include "platform/file_descriptor.h"

namespace tocsin {

// Blocks every signal, so that none ends or stops the caller, and returns their signalfd.
[[nodiscard]] FileDescriptor block_all_signals();

// For a child that is about to call execve: undoes block_all_signals.
void restore_inherited_signals();

}  // namespace tocsin
