#pragma once

#include "process_hooks/linux/kernel_abi.h"
#include "supervisor/events.h"

namespace tocsin {

// The process may have ended, so a control transfer is found from the event's memory samples where
// possible. It has no code_location.
[[nodiscard]] ServiceCrash decode_crash_event(const CrashEvent& event);

}  // namespace tocsin
