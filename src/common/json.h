#pragma once

#include <nlohmann/json.hpp>

#include "common/result.h"

namespace tocsin {

inline constexpr int kMaxJsonDepth = 16;
// An unsigned roster or a report of 250,000 hosts has under 2,000,000.
inline constexpr std::size_t kMaxJsonValueCount = 2'500'000;

// Accepts untrusted text. The library has no limits: it allocates up to 160 bytes for each value,
// and copies and prints values recursively.
[[nodiscard]] Result<nlohmann::json> parse_json(std::string_view text);

}  // namespace tocsin
