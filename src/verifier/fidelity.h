#pragma once

#include <optional>
#include <string>

#include "verifier/replayer.h"
#include "verifier/verdict.h"

// Whether a replica has got as far with a recorded session as the live service did. A replica has
// no data, so its replies may omit anything. A refusal shows by what it adds: words, or a status
// code.
namespace tocsin {

struct Fidelity {
  ReplayReach reach = ReplayReach::End;
  std::string description;  // Of the first difference, unless `reach` is End.
};

// `observation` is that of `script`. Replies that differ cost one more replay.
[[nodiscard]] Result<Fidelity> measure_fidelity(Replayer& replayer, const ReplayScript& script,
                                                const Observation& observation);

// The same without I/O. `repeated` is another replay's replies, which show what is random.
[[nodiscard]] Fidelity compare_replies(const ReplayScript& script, const ReplayOutcome& outcome,
                                       const std::vector<Bytes>& repeated);

}  // namespace tocsin
