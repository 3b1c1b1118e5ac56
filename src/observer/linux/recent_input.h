#pragma once

#include <cstdint>

#include "common/effect.h"
#include "platform/files.h"

namespace tocsin {

// Whether input in the service's capture may have chosen the effect. It is the test by which the
// agent's review selects its sessions, and sees no plain text of TLS.
[[nodiscard]] bool is_named_by_recent_input(const Path& pin_directory, std::uint32_t service_id,
                                            const Effect& effect);

// Has the guard keep the input up to now, if the agent is slow to ask for it.
void mark_capture_event(const Path& pin_directory, std::uint32_t service_id);

}  // namespace tocsin
