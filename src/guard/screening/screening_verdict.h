#pragma once

#include <chrono>
#include <cstdint>

#include "common/digest.h"

namespace tocsin {

enum class ScreeningOutcome : std::uint8_t {
  Inconclusive,  // The guard asks again, until hold_timeout.
  Pass,
  Block,
  // The replica crashed or closed the connection before the last message, or reached a bug whose
  // filter is disabled.
  EndedEarly,
};

struct ScreeningVerdict {
  ScreeningOutcome outcome = ScreeningOutcome::Inconclusive;
  BugId bug_id;  // For Block: the proven bug.
  // For Block on a host that is short of CPU: how long the next probable exploit waits.
  std::chrono::milliseconds backoff{};
};

}  // namespace tocsin
