#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/bytes.h"

// Bounds what hostile hosts can add to the console's tables.
namespace tocsin::console {

// Returns printable ASCII of bounded length.
[[nodiscard]] inline std::string escape_text(ByteView reported_text) {
  constexpr std::size_t kMaxLength = 120;
  return escape_bytes(reported_text.substr(0, kMaxLength)).substr(0, kMaxLength);
}

// Returns {"rows", "omitted_count"} with the max_count entries of the highest rank.
template <typename Map, typename RankFunction, typename Encoder>
[[nodiscard]] nlohmann::json list_ranked_rows(const Map& map, std::size_t max_count,
                                              RankFunction get_rank, Encoder encode_row) {
  std::vector<const typename Map::value_type*> entries;
  entries.reserve(map.size());
  for (const auto& entry : map) entries.push_back(&entry);
  std::stable_sort(entries.begin(), entries.end(), [&](const auto* left, const auto* right) {
    return get_rank(right->second) < get_rank(left->second);
  });
  entries.resize(std::min(entries.size(), max_count));
  nlohmann::json rows = nlohmann::json::array();
  for (const auto* entry : entries) rows.push_back(encode_row(entry->first, entry->second));
  return {{"rows", std::move(rows)}, {"omitted_count", map.size() - entries.size()}};
}

}  // namespace tocsin::console
