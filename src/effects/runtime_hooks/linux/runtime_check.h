#pragma once

#include "effects/runtime_hooks/linux/runtime_hooks.h"

namespace tocsin {

// The check follows each process of the runtime to its next call that waits for input. There it
// has the process load the hook library, so a restarted service reads no input without it. From
// then on it answers the library's requests. A forked child inherits the hooks. Once the check is
// gone, the hooks get no reply and only pass their calls on. `runtime` must outlive the result.
[[nodiscard]] std::unique_ptr<LiveCheck> make_runtime_check(const RuntimeDescription& runtime,
                                                            LiveCheck::Handlers handlers);

}  // namespace tocsin
