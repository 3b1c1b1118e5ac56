#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "guard/inspection/session_log.h"
#include "guard/screening/guess_trials.h"
#include "guard/screening/input_features.h"
#include "guard/screening/screening_queue.h"
#include "guard/screening/screening_verdict.h"
#include "screening/screening.pb.h"

namespace tocsin {

// The runs that one input can need, in the order in which they can occur.
enum class ScreeningStage : std::uint8_t {
  Precheck,               // Isolated, to keep a probable exploit out of the shared replica.
  Shared,                 // In the shared replica. Most input needs no other run.
  Candidate,              // No run: it waits for the runs of the other input of a failed round.
  Attribution,            // Isolated, after a failed round.
  NoHistory,              // Isolated, because the shared replica's history has a gap.
  EndProbe,               // Isolated, and followed by the end of the stream.
  Literal,                // Isolated, without some of the replica's guesses.
  Confirmation,           // In a fresh replica, after an isolated hit.
  Unproven,               // No run: it can neither pass nor be blocked, and waits for coverage.
  Classification,         // By the agent, after an isolated crash or a new program.
  HistoryClassification,  // By the agent, without the input.
};

// What a run in an isolated or fresh replica contains besides the input.
struct IsolationScope {
  bool has_history = true;
  bool has_recent_sessions = false;  // The client's latest other sessions.
  bool has_end_of_input = false;
  binding::GuessSet literal_guesses = 0;
  // A reused one has not opened the session's reply port, or cannot probe an adjacent guess.
  bool needs_fresh_replica = false;
};

// One input on its way through screening.
struct ScreeningJob {
  ScreeningEntry entry;
  const LoggedSession* session = nullptr;
  std::unique_ptr<const LoggedSession> session_copy;  // Once the job has outlived the session.
  Protocol protocol = Protocol::Tcp;
  ScreeningInput input;
  // The number of the session's frames before the input. In observe mode it has later ones too.
  std::uint64_t frame_index = 0;
  std::function<void(const ScreeningDecision&)> on_decision;  // Empty in observe mode.
  TimePoint start_time;
  InputFeatures features;
  float content_risk = 0;
  bool is_unusual = true;       // As in WaitingInput.
  TimePoint next_ranking_time;  // When those two and entry.risk are estimated again.

  ScreeningStage stage = ScreeningStage::Shared;
  bool is_running = false;  // A screener has the stage's request.
  IsolationScope scope;
  std::uint64_t round_id = 0;        // The failed round of which it is a candidate, or 0.
  std::uint64_t replica_number = 0;  // The shared replica for which its request was built.
  std::uint64_t classification_id = 0;
  std::size_t retry_count = 0;
  std::size_t discarded_run_count = 0;  // Consecutive isolated runs with has_discarded_input.
  bool has_complete_run = false;        // A replica has survived the whole input.
  bool is_prechecked = false;           // Its Precheck was clean.
  bool has_failed_alone = false;
  // Its latest run was on a stream that the client has not sent: one with a gap, or without its
  // start. A failure of such a run proves nothing.
  bool is_run_inexact = false;
  bool has_inexact_failure = false;
  bool has_tried_archive = false;
  bool has_failed_at_invented_end = false;  // In EndProbe.
  bool has_reply = false;
  bool ends_request = false;  // The end of the stream cannot turn the input into an exploit.
  bool discards_history = false;
  GuessTrials guess_trials;
  BugId bug_id;
  std::vector<Bytes> exec_signatures;     // Those that await classification.
  std::vector<std::uint64_t> source_ids;  // Of its latest request, from connection_index 1 on.

  [[nodiscard]] bool is_probable_exploit() const { return entry.risk > kMaxBenignRisk; }
  // The session's frames up to the end of the input. The end of the stream counts as one.
  [[nodiscard]] std::uint64_t get_end_frame_count() const {
    return frame_index + std::max<std::size_t>(input.frame_count, 1);
  }
  // Whether an isolated run costs about as much as the input alone.
  [[nodiscard]] bool has_short_history() const;
  // Returns the retained frames before the input, and the sessions that they or the input depend
  // on.
  [[nodiscard]] ObservedSession describe_session(const SessionLog& log, bool includes_input,
                                                 bool uses_archive = false) const;
};

// Returns a batch of the frames from frame_index on, and advances frame_index over those that are
// no longer retained.
[[nodiscard]] ScreeningInput copy_forwarded_frames(const LoggedSession& session, Protocol protocol,
                                                   std::uint64_t& frame_index);

void add_history_operations(screening_wire::Request& request, const ObservedSession& session,
                            std::uint32_t connection_index);
void add_input_operations(screening_wire::Request& request, const ScreeningJob& job);

}  // namespace tocsin
