#pragma once

#include <nlohmann/json_fwd.hpp>

#include "drill/session.h"
#include "platform/files.h"

// Reads the directory that toys/export.py writes. Functions throw if a file is missing or invalid.
namespace tocsin::drill {

[[nodiscard]] nlohmann::json read_toy_description(const Path& directory);
[[nodiscard]] Protocol parse_protocol(const nlohmann::json& toy_description);
// Returns the first max_count sessions of NAME.jsonl: at least one.
[[nodiscard]] std::vector<Exchanges> read_sessions(const Path& directory, std::string_view name,
                                                   std::size_t max_count = SIZE_MAX);

}  // namespace tocsin::drill
