#pragma once

#include <nlohmann/json.hpp>

#include "common/result.h"

namespace tocsin {

inline constexpr int kMaxJsonDepth = 16;

// Accepts untrusted text. The library has no nesting limit: it allocates about 75 bytes for each
// opening bracket, and copies and prints values recursively.
[[nodiscard]] Result<nlohmann::json> parse_json(std::string_view text);

}  // namespace tocsin
