#include "sandbox/replay_outcome.h"

#include <array>

namespace tocsin {

std::string_view to_string(ReplayEnd end) {
  constexpr std::array kNames = {
      "completed", "bad control transfer", "trap",    "hardening abort",
      "crash",     "limit exceeded",       "timeout", "finished by handler"};
  return kNames.at(static_cast<std::size_t>(end));
}

}  // namespace tocsin
