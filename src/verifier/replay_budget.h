#pragma once

#include <array>
#include <cstdint>

#include "common/time.h"

namespace tocsin {

struct ReplayBudget {
  std::uint64_t max_traced_instruction_count = 0;
  std::uint64_t max_native_step_count = 0;
  Duration native_cpu_limit{};  // ReplicaLimits::replay_cpu_limit applies if it is lower.
  Duration work_limit{};        // See ReplayOptions::work_limit.
};

// A job starts at level 0 and is queued again at the next level if a run exceeds its budget, so an
// input that hangs the service occupies the primary worker for milliseconds only.
inline constexpr std::array<ReplayBudget, 3> kReplayBudgets = {{
    {300'000, 1'000, std::chrono::milliseconds(25), std::chrono::milliseconds(150)},
    {10'000'000, 20'000, std::chrono::milliseconds(100), std::chrono::seconds(1)},
    {10'000'000, 20'000, Duration::max(), Duration::max()},
}};

}  // namespace tocsin
