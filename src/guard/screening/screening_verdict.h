#pragma once

#include <cstdint>

#include "common/digest.h"
#include "common/session.h"

namespace tocsin {

// The agent's classification of one session in a fresh replica.
enum class ScreeningOutcome : std::uint8_t {
  Inconclusive,
  Pass,
  Block,
  // The replay did not reach the last message, or reached a bug whose filter is disabled.
  EndedEarly,
};

struct ScreeningVerdict {
  ScreeningOutcome outcome = ScreeningOutcome::Inconclusive;
  BugId bug_id;  // For Block: the proven bug.
};

// What the agent knows about the protection of a service's proven bugs.
struct ScreeningPolicy {
  bool is_covered = false;  // The live service has an execution filter for each of them.
  // Replicas have a check for each of them. Otherwise a variant that does not crash is invisible.
  bool is_checked = false;
  bool has_live_hit = false;  // Forwarded input has reached one of them.

  bool operator==(const ScreeningPolicy&) const = default;
};

// Held input of one session, which the service would receive at once.
struct ScreeningInput {
  Session messages;  // Datagrams, or one run of consecutive frames. Empty: the end of the stream.
  std::size_t frame_count = 0;
  bool is_cut_off = false;    // The gate admits the input only because it is screened.
  bool ends_request = false;  // The framing shows that the last frame is a whole request.
  // The last frame is a fragment or has an unterminated line, so a reply may answer only its start.
  bool may_end_inside_request = false;
};

enum class ScreeningAction : std::uint8_t {
  Pass,
  PassUnscreened,
  Split,  // Screen fewer frames: one of them is responsible for a failure of the replica.
  Block,
  Shed,  // The input is unscreened and may not pass.
  Retry,
};

struct ScreeningDecision {
  ScreeningAction action = ScreeningAction::Retry;
  BugId bug_id;  // For Block.
  // The retained history ends a replica by itself, so it does not describe the live service.
  bool discards_history = false;
};

}  // namespace tocsin
