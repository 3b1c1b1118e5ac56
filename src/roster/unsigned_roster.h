#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <vector>

#include "roster/roster.h"

namespace tocsin {

// The JSON document that `roster build` writes for review and `roster sign` reads.
struct UnsignedRoster {
  std::uint64_t version = 1;
  std::vector<RosterHost> hosts;
};

[[nodiscard]] nlohmann::json encode_unsigned_roster(const UnsignedRoster& roster);
[[nodiscard]] Result<UnsignedRoster> parse_unsigned_roster(std::string_view text);

}  // namespace tocsin
