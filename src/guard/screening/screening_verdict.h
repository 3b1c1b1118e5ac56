#pragma once

#include <cstdint>
#include <optional>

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
  // Block, but the violation follows the end of the stream, with which every replay ends.
  BlockAtEndOfInput,
};

struct ScreeningVerdict {
  ScreeningOutcome outcome = ScreeningOutcome::Inconclusive;
  BugId bug_id;  // For Block: the proven bug.
};

// What the agent knows about the protection of a service's proven bugs.
struct ScreeningCoverage {
  bool is_covered = false;  // The live service has an execution filter for each of them.
  // Replicas have a check for each of them. Otherwise a variant that does not crash is invisible.
  bool is_checked = false;
  bool has_live_hit = false;  // Forwarded input has reached one of them.

  bool operator==(const ScreeningCoverage&) const = default;
};

// What is known of the client's stream after a ScreeningInput.
enum class Continuation : std::uint8_t {
  Awaitable,     // More input or the end of the stream may follow, and the input can wait for it.
  EndOfStream,   // The client has ended its stream.
  NotAwaitable,  // The batch is full, or the client seems to be waiting for a reply.
  TimedOut,      // The input has waited for hold_timeout, and nothing has followed.
};

// Held input of one session, which the service would receive at once.
struct ScreeningInput {
  Session messages;  // Datagrams, or one run of consecutive frames. Empty: the end of the stream.
  std::size_t frame_count = 0;
  bool is_cut_off = false;    // The gate admits the input only because it is screened.
  bool ends_request = false;  // The framing shows that the last frame is a whole request.
  // The last frame is a fragment or has an unterminated line, so a reply may answer only its start.
  bool may_end_inside_request = false;
  // A stream of text lines ends inside one. That is a body, which a partial request may follow.
  bool has_unterminated_line = false;
  bool can_split = false;  // ScreeningAction::Split would give a smaller batch.
  Continuation continuation = Continuation::NotAwaitable;
  bool follows_wait = false;  // It overlaps input that has had the decision AwaitInput.
  // A frame has been rejected. The job only finds out whether the earlier ones are whole requests.
  bool follows_rejection = false;
  // An input filter matches the first frame on a later socket. Only the agent can overrule that.
  bool is_filter_match = false;
};

enum class ScreeningAction : std::uint8_t {
  Pass,
  PassUnscreened,
  Split,  // Screen fewer frames: one of them is responsible for a failure of the replica.
  Block,
  Shed,  // The input has no verdict, and can neither pass nor wait any longer. See ShedCause.
  Retry,
  // The input would be an exploit if the stream ended after it. Screen it again with what follows.
  AwaitInput,
};

struct ScreeningDecision {
  ScreeningAction action = ScreeningAction::Retry;
  BugId bug_id;  // For Block.
  // The retained history ends a replica by itself, so it does not describe the live service.
  bool discards_history = false;
  bool has_reply = false;  // For AwaitInput: the replica has answered the input.
  // For Split: the datagram of the batch after which the replica failed.
  std::optional<std::size_t> suspect_frame_index;
};

}  // namespace tocsin
