#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "filter/filter_set.h"
#include "guard/framing/framer.h"
#include "guard/inspection/event_sessions.h"
#include "guard/inspection/gate.h"
#include "guard/inspection/session_log.h"
#include "guard/screening/screening_verdict.h"

namespace tocsin {

// What the sessions of one service share.
struct InspectionContext {
  GuardServiceSettings settings;
  std::optional<SocketAddress> backend;  // Absent while the service is down.
  Gate gate;
  FilterSet filters;
  SessionLog log;
  EventSessions event_sessions;  // Behind the proxy.
  GuardCounters counters;
  std::uint64_t next_session_id = 1;
  // Changes with the build and when the gate reopens. A screening that began before approves
  // nothing.
  std::uint64_t screening_generation = 0;

  // Any user can bind a private port once its supervisor has ended, and the agent may be absent.
  [[nodiscard]] bool has_backend() const {
    return backend && !(gate.build_flag && gate.build_flag->has_owner_ended());
  }
};

// Decides which input of one client reaches the service. No I/O; not thread-safe.
// Invariants, in enforce mode:
// - Input is forwarded in order and in whole frames. A frame is forwarded only while the gate
//   admits the client, and only if no input filter matches. While the service has a proven bug or
//   the gate asks for it, the frame must also have passed or skipped screening.
// - A TCP session forwards nothing after a blocked or shed frame. A UDP flow loses only that
//   datagram.
// - Held frames are screened as one batch. After a failure the batch is halved until the
//   responsible frame is found, so the frames before it are still served.
// - A batch that would be an exploit if the stream ended after it is deferred: it stays held like
//   an incomplete request, and is screened again with the input or the end that follows.
// - Input that passes at once is copied only into the session log.
class SessionInspector {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // If false, the datagram and those after it stay held until release_frames.
    virtual bool reserve_capacity(std::size_t /*datagram_bytes*/) { return true; }
    // `input` is one datagram, or consecutive frames of a stream.
    virtual void forward_input(ByteView input) = 0;
    virtual void report_block(const BugId& bug_id, ByteView frame, bool is_screened) = 0;
    virtual bool should_skip_screening(Admission admission, TimePoint current_time) = 0;
    // Observe mode: the last frame in the log would have been screened.
    virtual void report_unscreened_frame() = 0;
    virtual void report_output(ByteView /*output*/) {}
    // restart_history is about to replace the session.
    virtual void end_history() = 0;
  };

  enum class State : std::uint8_t {
    Idle,  // Nothing prevents release_frames from classifying the next frame.
    NeedsGate,
    NeedsScreening,
    AwaitsVerdict,
    Terminated,  // TCP only: a frame was blocked or shed.
  };

  SessionInspector(InspectionContext& context, Delegate& delegate, const SocketAddress& client,
                   TimePoint current_time, std::size_t listener_index = 0);
  SessionInspector(const SessionInspector&) = delete;
  SessionInspector& operator=(const SessionInspector&) = delete;
  ~SessionInspector();

  // current_time must have been read after the input was received.
  void add_input(ByteView input, TimePoint current_time);
  void add_output(ByteView output) {
    can_copy_input_ = false;
    Bytes().swap(input_copy_);
    context_.log.add_output(session_, output);
    delegate_.report_output(output);
  }
  // These three add to the log what has passed without this inspector. They require no held input.
  void record_past_input(ByteView input, TimePoint time);
  void record_past_output(ByteView output);
  void record_gap();
  // Like add_input, but leaves the classification to release_frames.
  void hold_input(ByteView input);
  // Classifies the held frames again, after any change of the gate or the filters, or a verdict.
  void release_frames(TimePoint current_time);
  // Makes an incomplete request a frame; release_frames classifies it.
  void flush_partial_frame();
  // flush_partial_frame, for a client that has ended its stream.
  void end_input();
  // The end of the stream is then screened like a frame. Requires state Idle and no held input.
  void hold_end_of_input() {
    state_ = State::NeedsScreening;
    is_filter_match_ = false;
  }

  // Drops the oldest ones. Requires a state other than AwaitsVerdict.
  void drop_held_datagrams(std::size_t datagram_count);

  // Requires state NeedsScreening.
  [[nodiscard]] ScreeningInput start_screening(TimePoint current_time);
  void apply_decision(const ScreeningDecision& decision);

  // For a session whose earlier frames no longer describe the state of the service.
  void restart_history(TimePoint current_time);
  // Holds all forwarded input again, for a service that read none of it. Requires a TCP session
  // and can_rewind_input().
  void rewind_input(TimePoint current_time);
  [[nodiscard]] bool can_rewind_input() const {
    return !is_stream_rejected() && !has_discarded_input_ &&
           (!session_->record.is_truncated() || !input_copy_.empty());
  }

  [[nodiscard]] bool is_gate_closed(TimePoint current_time) const {
    return must_hold(get_admission(current_time));
  }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] LoggedSession& get_session() const { return *session_; }
  [[nodiscard]] std::size_t get_held_bytes() const { return held_bytes_.size(); }
  [[nodiscard]] std::size_t get_held_frame_count() const { return held_frames_.size(); }
  // Whether no held frame can proceed without more input, or a timeout.
  [[nodiscard]] bool needs_input() const {
    return held_frames_.size() == (deferral_ ? deferral_->frame_count : 0);
  }
  [[nodiscard]] bool has_approved_frame() const { return approved_frame_count_ > 0; }
  // Whether input waits for screening, unless it may skip it.
  [[nodiscard]] bool is_screening_enforced(TimePoint current_time) const;

 private:
  // The leading held frames, after ScreeningAction::AwaitInput.
  struct Deferral {
    std::size_t frame_count = 0;
    TimePoint deadline;
    Continuation continuation = Continuation::TimedOut;  // At the deadline.
  };

  [[nodiscard]] Framer make_framer() const;
  [[nodiscard]] bool is_datagram() const { return framer_.is_datagram(); }
  [[nodiscard]] bool is_stream_rejected() const {
    return session_->has_rejected_input && !is_datagram();
  }
  [[nodiscard]] Admission get_admission(TimePoint current_time) const;
  [[nodiscard]] bool must_hold(Admission admission) const;
  // `input` starts with held_frames_ and ends with the unsplit bytes. Returns as process_frames.
  std::size_t process_input(ByteView input, TimePoint current_time);
  void split_frames(ByteView input);
  // `input` starts with held_frames_. Returns the number of bytes forwarded or dropped.
  std::size_t process_frames(ByteView input, TimePoint current_time);
  // Returns Pass, with the frame in the log; or another action, with the log unchanged.
  FilterAction admit_frame(ByteView bytes, FrameKind kind, Admission admission,
                           TimePoint current_time);
  [[nodiscard]] bool has_unterminated_line(ByteView last_input) const {
    return has_text_lines_.value_or(false) && !last_input.ends_with('\n');
  }
  // The frame, which is the last in the log, stays there.
  void commit_frame(ByteView bytes, FrameKind kind);
  void copy_input(ByteView last_frame);
  void append_to_log(ByteView bytes, FrameKind kind);
  [[nodiscard]] FilterVerdict classify_last_frame(Admission admission) const;
  [[nodiscard]] bool is_deferred(TimePoint current_time) const;
  [[nodiscard]] Continuation get_continuation() const;
  [[nodiscard]] std::size_t get_min_batch_frame_count() const;
  void approve_batch(bool is_screened, bool follows_pass);
  void split_batch();
  void defer_batch(bool has_reply);
  // Divides the batch's last frame before its unterminated line, or else in half. Returns false
  // unless it is a chunk of several bytes.
  bool divide_last_chunk();
  void reject_first_frame();
  void reject_stream();

  InspectionContext& context_;
  Delegate& delegate_;
  SessionLog::Handle session_;
  Framer framer_;
  Bytes held_bytes_;  // held_frames_, then the incomplete request or the unsplit bytes.
  std::size_t unsplit_bytes_ = 0;  // That the framer has not seen.
  std::vector<Frame> held_frames_;
  std::size_t approved_frame_count_ = 0;  // Leading held frames that screening has passed.
  std::size_t batch_frame_count_ = 0;     // Held frames in the outstanding screening request.
  std::size_t max_batch_frame_count_ = kMaxScreeningBatchFrameCount;
  std::uint64_t screening_generation_ = 0;  // Of the latest screening request.
  TimePoint screening_time_;                // Of the same.
  std::optional<Deferral> deferral_;
  std::optional<bool>
      has_text_lines_;  // The stream has no framing, and starts with a line of text.
  State state_ = State::Idle;
  bool has_input_ended_ = false;
  bool has_hit_at_end_ = false;          // Some held input has had ScreeningAction::AwaitInput.
  bool is_last_frame_screened_ = false;  // Of those forwarded.
  bool is_batch_unscreened_ = false;
  bool is_filter_match_ = false;  // As in ScreeningInput, for the last frame that had to wait.
  bool has_previous_batch_passed_ = false;
  bool precedes_suspect_frame_ = false;  // The next batch does, and that frame then runs alone.
  // All forwarded input, from when the log cuts it until a reply or max_session_bytes.
  Bytes input_copy_;
  bool can_copy_input_ = true;
  bool has_discarded_input_ = false;  // By restart_history.
};

}  // namespace tocsin
