#pragma once

#include "common/result.h"

// Converts a host whose units run under the `tocsin exec` of version 0.5.0 or earlier, during the
// package's upgrade (journal/package-conversion.md). Each step needs root, and may be interrupted
// at any point and then repeated.
namespace tocsin {

// Before the new package is unpacked. Fails, with no change, if a service cannot be converted or
// the kernel lacks a feature. Otherwise it saves the old programs and points the wrapped units at
// them, so that these units can stop and restart until apply_conversion.
[[nodiscard]] Result<> prepare_conversion();

// Reverts prepare_conversion.
[[nodiscard]] Result<> cancel_conversion();

// Stops the wrapped units while the old agent and guard still serve their stop commands, rewrites
// the files, starts the new agent, and starts the units once they are attached.
[[nodiscard]] Result<> apply_conversion();

}  // namespace tocsin
