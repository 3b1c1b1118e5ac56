#pragma once

#include <algorithm>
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

inline constexpr Duration kWatchAllowance = std::chrono::milliseconds(200);
inline constexpr Duration kMaxRunAllowance = std::chrono::seconds(2);

// What each level's times grow by. A TLS handshake makes the probe expensive. A virtual machine
// loads and compiles the code of each request that the probe did not run, as its start does.
[[nodiscard]] constexpr Duration get_run_allowance(Duration probe_cpu_time, Duration start_cpu_time,
                                                   bool has_generated_code) {
  return std::min(8 * probe_cpu_time + (has_generated_code ? 2 * start_cpu_time : Duration()),
                  kMaxRunAllowance);
}

// A first check gives up this early on an endless loop, which a forger can send at no cost. A real
// request runs code and touches memory that the probe did not, so it keeps causing page faults.
[[nodiscard]] constexpr Duration get_stall_limit(Duration probe_cpu_time, std::size_t input_bytes) {
  return std::chrono::milliseconds(1) + 2 * probe_cpu_time + Duration(50 * input_bytes);
}

// An expression node costs about 0.2 microseconds and up to 260 bytes. A peer chooses the input of
// a check, so its first attempt gets no more nodes than a real alert of that size needs.
[[nodiscard]] constexpr std::size_t get_max_expression_count(bool is_first_check_attempt,
                                                             std::size_t input_bytes) {
  return is_first_check_attempt ? std::min<std::size_t>(6'000 + 40 * input_bytes, 80'000)
                                : 1'000'000;
}

}  // namespace tocsin
