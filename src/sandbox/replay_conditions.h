#pragma once

#include <algorithm>
#include <cctype>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "sandbox/replay_outcome.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// Returns false for a call whose program the client names, in a replay of `input`.
using HelperSelector = std::function<bool(const ObservedExec& call, const Bytes& input)>;

// Whether `input` holds `name`, possibly encoded.
using NameSearch = bool (*)(ByteView input, ByteView name);

// What a sandbox substitutes for the surroundings of the live service in one replay. The defaults
// take input as far as possible, so the verifier repeats a proof under the other values.
struct ReplayConditions {
  // Bit i makes the i-th program that the replica skips exit with status 1 instead of 0. The last
  // bit also covers the later programs.
  std::uint8_t helper_failure_mask = 0;
  Bytes helper_output;  // What each skipped program that succeeds writes to its standard output.
  bool lacks_helpers = false;  // On Linux: the exec call of each skipped program fails with ENOENT.
  // If set, no program is skipped: a selected program of the system runs, and any other ends the
  // replay. See ReplayOutcome::has_unknown_helper_result and ReplayBackend::select_helpers.
  HelperSelector helper_selector;
  // On Linux: a day passes on the replica's clock after the last message. See VirtualClock.
  bool advances_clocks = false;
  // The client's address is kRemoteClientAddress instead of 127.0.0.1.
  bool is_client_remote = false;
  // A task that has changed from root to another user cannot open files that this user cannot.
  bool enforces_private_files = false;
  bool fails_stubs = false;  // Back-end stubs close each connection instead of answering.
  std::optional<Canary> canary{};
  // On Linux: no periodic job is overdue, as it is in a replica that has been frozen for its
  // period. The replica is new, and the sleeps and futex timeouts that are pending at its start do
  // not end.
  bool defers_timers = false;
};

[[nodiscard]] inline bool contains_ignoring_case(ByteView text, ByteView word) {
  const auto is_equal = [](unsigned char first, unsigned char second) {
    return std::tolower(first) == std::tolower(second);
  };
  return !word.empty() &&
         std::search(text.begin(), text.end(), word.begin(), word.end(), is_equal) != text.end();
}

// The lookups that succeed for an absent program which the input names.
enum class ProgramAssumption : std::uint8_t {
  None,
  Metadata,          // access and stat.
  MetadataAndLinks,  // Also realpath.
  Content,           // Also open.
};

}  // namespace tocsin
