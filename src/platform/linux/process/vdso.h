#pragma once

#include <cstdint>
#include <ctime>
#include <map>
#include <optional>

// The vDSO's clock functions, as far as an interpreter of another process needs them.
namespace tocsin {

enum class VdsoFunction : std::uint8_t { ClockGetTime, GetTimeOfDay, Time };

// The key is the function's offset in the vDSO.
[[nodiscard]] const std::map<std::uint64_t, VdsoFunction>& get_vdso_functions();
// Returns the clock function that starts at `offset` in the vDSO, which all processes share.
[[nodiscard]] std::optional<VdsoFunction> find_vdso_function(std::uint64_t offset);

// Returns std::nullopt for an invalid clock_id.
[[nodiscard]] std::optional<timespec> read_clock(int clock_id);

}  // namespace tocsin
