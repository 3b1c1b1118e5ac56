#pragma once

#include <cstdint>
#include <optional>

#include "alert/alert.h"
#include "overlay/types.h"

namespace tocsin::sim {

// The simulated service. Its inputs are labels that say what a replay would do.

enum class Build : std::uint8_t {
  Vulnerable,
  LargerBuffer,  // Has the same bugs, which only long exploits reach.
  Patched,
  Absent,  // The host does not run the service.
};

// As vulnerable as Build::Vulnerable, with another ID. Requires index < 252.
[[nodiscard]] constexpr Build make_distinct_build(std::size_t index) {
  return static_cast<Build>(static_cast<std::size_t>(Build::Absent) + 1 + index);
}

struct Exploit {
  std::uint32_t bug_index = 0;
  std::uint32_t variant_index = 0;
  bool is_long = true;

  // A specific filter blocks the exploits that take the same one of 16 execution paths.
  [[nodiscard]] bool shares_path(const Exploit& other) const {
    return bug_index == other.bug_index && variant_index % 16 == other.variant_index % 16;
  }
  [[nodiscard]] bool triggers_build(Build build) const {
    return build == Build::Vulnerable || build > Build::Absent ||
           (build == Build::LargerBuffer && is_long);
  }
};

inline constexpr std::size_t kDefaultSessionBytes = 256;

[[nodiscard]] overlay::ServiceBuild make_service_build(Build build);
[[nodiscard]] overlay::Claim make_claim(Build build, std::uint32_t bug_index);

[[nodiscard]] Alert make_exploit_alert(const Exploit& exploit,
                                       std::size_t session_bytes = kDefaultSessionBytes);
[[nodiscard]] Alert make_benign_alert();
[[nodiscard]] Alert make_hanging_alert();

[[nodiscard]] std::optional<Exploit> parse_exploit(const Alert& alert);
[[nodiscard]] bool is_hanging(const Alert& alert);

}  // namespace tocsin::sim
