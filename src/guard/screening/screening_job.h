#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "guard/inspection/session_log.h"
#include "guard/screening/screening_verdict.h"
#include "screening/policy/screening_queue.h"
#include "screening/screening.pb.h"

namespace tocsin {

// The runs that one input can need, in the order in which they can occur.
enum class ScreeningStage : std::uint8_t {
  Shared,                 // In the replica that follows the session. Most input needs no other run.
  Isolated,               // Alone, because that run failed or did not finish.
  NoHistory,              // Alone, because the shared replica's history has a gap.
  EndProbe,               // Alone, and followed by the end of the stream.
  Literal,                // Alone, because the shared replica has changed the input by a guess.
  NativeClassification,   // In a fresh replica, which spares the agent's if it shows nothing new.
  Unresolved,             // No run: the input has no verdict and may not pass, so it waits.
  Classification,         // By the agent, after an isolated crash or a new program.
  HistoryClassification,  // By the agent, without the input.
};

// What a run outside the shared replica contains besides the input.
struct IsolationScope {
  bool has_history = true;
  bool has_recent_sessions = false;  // The client's latest other sessions.
  bool has_end_of_input = false;
  bool needs_fresh_replica = false;  // To prove a hit, or to open the session's reply port.
};

// What the runs of one input have shown.
struct ScreeningEvidence {
  screening_wire::Outcome shared_outcome = screening_wire::CLEAN;
  bool is_attributed = false;      // No other input can have caused shared_outcome.
  bool follows_hit = false;        // That replica had run an exploit before.
  bool has_guesses = false;        // It has changed the input, which has not yet run unchanged.
  bool reports_edges = false;      // As in screening_wire::Result.
  bool has_pending_sleep = false;  // In an isolated replica, so a program may follow a due time.
  bool has_hit = false;            // In any replica, and no later run has refuted it.

  // These describe the latest run.
  screening_wire::Outcome outcome = screening_wire::CLEAN;
  bool is_only_result = false;  // Of its round, so its programs are probably its own.
  // It was on a stream that the client has not sent: one with a gap, or without its start. A
  // failure of such a run proves nothing.
  bool is_inexact = false;
  bool has_failed_at_invented_end = false;  // In EndProbe.
  bool has_reply = false;
  bool ends_request = false;  // The end of the stream cannot turn the input into an exploit.
  BugId bug_id;
  std::vector<Bytes> exec_signatures;  // Those that await classification.

  // These two are as in ScreeningDecision.
  bool discards_history = false;
  std::optional<std::size_t> suspect_frame_index;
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

  ScreeningStage stage = ScreeningStage::Shared;
  IsolationScope scope;
  ScreeningEvidence evidence;
  bool is_running = false;  // A screener has the stage's request.
  bool has_tried_archive = false;
  bool is_sample = false;  // Its classification is optional.
  std::size_t shard_index = 0;
  std::uint64_t replica_number = 0;  // The shared replica for which its request was built.
  std::uint64_t classification_id = 0;
  std::size_t retry_count = 0;
  std::size_t discarded_run_count = 0;      // Consecutive isolated runs with has_discarded_input.
  TimePoint retry_time = TimePoint::max();  // In stage Unresolved.
  std::vector<std::uint64_t> source_ids;    // Of its latest request, from connection_index 1 on.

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
