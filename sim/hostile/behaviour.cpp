#include "sim/hostile/behaviour.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace tocsin::hostile {
namespace {

// In the order of the enumerators.
constexpr std::array<std::string_view, 20> kNames{
    "silent",        "withhold",        "garble",        "forge",         "forge-hanging",
    "forge-relayed", "flood-variants",  "trickle",       "reconnect",     "lie",
    "collude",       "forge-unchecked", "forge-format",  "forge-stripes", "spoil-stripes",
    "hoard-stripes", "flood-lease",     "invent-digest", "invent-index",  "stall-alert"};

}  // namespace

std::string_view to_string(Behaviour behaviour) {
  return kNames.at(static_cast<std::size_t>(behaviour));
}

Result<std::vector<Behaviour>> parse_behaviours(std::string_view text) {
  std::vector<Behaviour> behaviours;
  for (std::size_t start = 0; start <= text.size();) {
    const std::string_view name = text.substr(start, text.find(',', start) - start);
    start += name.size() + 1;
    const std::size_t previous_count = behaviours.size();
    for (std::size_t index = 0; index < kNames.size(); ++index) {
      const bool is_mixed = name == "mixed" && Behaviour(index) < Behaviour::Collude;
      if (is_mixed || name == kNames[index]) behaviours.push_back(Behaviour(index));
    }
    if (behaviours.size() == previous_count) {
      return make_error("behaviour=\"{}\" is unknown, expected mixed or any of {}",
                        escape_bytes(name), fmt::join(kNames, ", "));
    }
  }
  return behaviours;
}

}  // namespace tocsin::hostile
