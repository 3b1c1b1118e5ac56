#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "alert/alert.h"
#include "drill/session.h"
#include "scenario/seeded_random.h"

// The drill's sessions for the freight toy (toys/README.md). No I/O.
namespace tocsin::drill {

inline constexpr std::string_view kServiceName = "freight";
inline constexpr std::size_t kMaxBugCount = 2;

struct Trigger {
  Exchanges exchanges;
  InputLocation location;
};

// What a trigger does to an unprotected service.
enum class TriggerEffect : std::uint8_t { Crash, RunMarker };

// Returns the simplest trigger of a bug. Requires bug_index < kMaxBugCount.
[[nodiscard]] Trigger build_trigger(std::size_t bug_index);
// Varies filler, length, field order, duplicates, encoding, letter case and earlier requests.
[[nodiscard]] Trigger generate_variant(scenario::SeededRandom& random, std::size_t bug_index,
                                       TriggerEffect effect);
// Returns variant number variant_index of a run: the same in the controller and in hostile peers.
[[nodiscard]] Trigger generate_numbered_variant(std::uint64_t seed, std::size_t variant_index,
                                                std::size_t bug_index);
[[nodiscard]] bool has_marker_reply(const std::vector<Bytes>& replies);

// Operations, keys and the session length are skewed; 5% of sessions hold near misses.
[[nodiscard]] Exchanges generate_benign_session(scenario::SeededRandom& random);
// Legal requests that resemble the triggers of both bugs.
[[nodiscard]] Exchanges generate_near_misses(scenario::SeededRandom& random);
// Its reply changes exactly when the service restarts or its marker function runs.
[[nodiscard]] Exchanges build_status_session();

[[nodiscard]] Alert make_alert(const Trigger& trigger);

}  // namespace tocsin::drill
