#pragma once

#include "verifier/replayer.h"

namespace tocsin {

// Returns the observed session without the data that its first suspect does not need. It drops
// messages, at a cost of at most 6 runs, and overwrites each byte that the traced path does not
// depend on with filler. The caller must verify the result.
[[nodiscard]] Session minimise_session(Replayer& replayer, const Observation& observation);

}  // namespace tocsin
