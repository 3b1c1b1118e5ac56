#pragma once

#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/time.h"

// Describing a full log takes as long as a hundred replays, so the detector first asks for the few
// sessions that most probably have caused an event. No I/O.
namespace tocsin {

inline constexpr std::size_t kMaxSuspectCount = 3;

struct SuspectTraits {
  ByteView last_input;
  TimePoint last_input_time;
  bool awaits_answer = false;
};

// Returns up to kMaxSuspectCount indices, the most likely first: that of the latest session whose
// last input holds the most hints, that of the longest unanswered input, and that of the latest
// answered input.
[[nodiscard]] std::vector<std::size_t> select_suspects(std::span<const SuspectTraits> sessions,
                                                       std::span<const Bytes> hints);

}  // namespace tocsin
