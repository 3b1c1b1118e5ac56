#include "verifier/verdict.h"

#include <array>

namespace tocsin {

std::string_view to_string(Verdict verdict) {
  constexpr std::array<std::string_view, kVerdictCount> kNames = {"verified", "refuted",
                                                                  "unverifiable", "inconclusive"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

std::string_view to_string(ReplayReach reach) {
  constexpr std::array<std::string_view, kReplayReachCount> kNames = {
      "failed", "passed_until_login", "passed"};
  return kNames.at(static_cast<std::size_t>(reach));
}

CheckResult make_unverifiable_result(ReplicaGap gap) {
  CheckResult result{.verdict = Verdict::Unverifiable, .description = describe_gap(gap)};
  result.gap = std::move(gap);
  return result;
}

}  // namespace tocsin
