#include "guard/inspection/session_inspector.h"

#include <algorithm>

namespace tocsin {
namespace {

// The capacity of held_frames_ that an idle session keeps, so that requests need no allocation.
constexpr std::size_t kMaxIdleFrameCapacity = 64;
// A frame can need more memory than its bytes, so held input is split only this far ahead.
constexpr std::size_t kMaxSplitFrameCount = 1024;
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(2);

}  // namespace

SessionInspector::SessionInspector(InspectionContext& context, Delegate& delegate,
                                   const SocketAddress& client, TimePoint current_time,
                                   std::size_t listener_index)
    : context_(context),
      delegate_(delegate),
      session_(context.log.open_session(context.next_session_id++, client, current_time,
                                        listener_index)),
      framer_(context.settings.get_listener(listener_index).framing,
              context.settings.get_listener(listener_index).length_prefix,
              context.settings.max_frame_bytes) {}

SessionInspector::~SessionInspector() { context_.log.close_session(session_); }

void SessionInspector::add_input(ByteView input, TimePoint current_time) {
  if (state_ == State::Terminated) return;
  if (held_bytes_.empty()) {
    unsplit_bytes_ = input.size();
    split_frames(input);
    input.remove_prefix(process_input(input, current_time));
    if (!input.empty()) held_bytes_ = input;
  } else {
    hold_input(input);
    release_frames(current_time);
  }
}

void SessionInspector::hold_input(ByteView input) {
  held_bytes_ += input;
  unsplit_bytes_ += input.size();
  split_frames(held_bytes_);
}

void SessionInspector::release_frames(TimePoint current_time) {
  held_bytes_.erase(0, process_input(held_bytes_, current_time));
  if (held_bytes_.empty()) held_bytes_.shrink_to_fit();
}

void SessionInspector::flush_partial_frame() {
  if (state_ != State::Terminated) framer_.flush_partial_frame(held_frames_);
}

Admission SessionInspector::get_admission(TimePoint current_time) const {
  return context_.gate.admit_client(context_.settings, session_->client.address(), current_time);
}

bool SessionInspector::must_hold(Admission admission) const {
  return (admission == Admission::Hold && context_.settings.mode == GuardMode::Enforce) ||
         (is_datagram() && !context_.backend);
}

void SessionInspector::split_frames(ByteView input) {
  unsplit_bytes_ = framer_.split_input(input.substr(input.size() - unsplit_bytes_), held_frames_,
                                       kMaxSplitFrameCount);
}

std::size_t SessionInspector::process_input(ByteView input, TimePoint current_time) {
  std::size_t length = process_frames(input, current_time);
  while (unsplit_bytes_ > 0 && state_ != State::Terminated) {
    split_frames(input);
    if (state_ != State::Idle) break;
    length += process_frames(input.substr(length), current_time);
  }
  return length;
}

std::size_t SessionInspector::process_frames(ByteView input, TimePoint current_time) {
  if (state_ == State::AwaitsVerdict || held_frames_.empty()) return 0;
  const Admission admission = get_admission(current_time);
  if (must_hold(admission)) {
    state_ = State::NeedsGate;
    return 0;
  }
  state_ = State::Idle;
  if (screening_generation_ != context_.screening_generation) approved_frame_count_ = 0;
  std::size_t length = 0;
  auto frame = held_frames_.begin();
  for (; frame != held_frames_.end(); ++frame) {
    if (is_datagram() && !delegate_.reserve_capacity(frame->size)) break;
    const ByteView bytes = input.substr(length, frame->size);
    const FilterAction action = admit_frame(bytes, frame->kind, admission);
    if (action == FilterAction::Screen || (action == FilterAction::Block && !is_datagram())) {
      state_ = action == FilterAction::Screen ? State::NeedsScreening : State::Terminated;
      break;
    }
    length += bytes.size();
    if (action == FilterAction::Block) continue;
    session_->last_input_time = current_time;
    if (is_datagram()) delegate_.forward_input(bytes);
  }
  if (!is_datagram() && length > 0) delegate_.forward_input(input.substr(0, length));

  const bool is_terminated = state_ == State::Terminated;
  held_frames_.erase(held_frames_.begin(), is_terminated ? held_frames_.end() : frame);
  if (held_frames_.empty() && held_frames_.capacity() > kMaxIdleFrameCapacity) {
    held_frames_.shrink_to_fit();
  }
  return is_terminated ? input.size() : length;
}

FilterAction SessionInspector::admit_frame(ByteView bytes, FrameKind kind, Admission admission) {
  append_to_log(bytes, kind);
  if (approved_frame_count_ > 0) {
    --approved_frame_count_;
    ++context_.counters.screened_frame_count;
  } else if (context_.settings.mode == GuardMode::Observe) {
    observe_last_frame(bytes, admission);
    has_unscreened_history_ = true;
  } else {
    const FilterVerdict verdict = classify_last_frame(admission);
    if (verdict.action != FilterAction::Pass) {
      session_->record.remove_last_frame();
      if (verdict.action == FilterAction::Block) {
        delegate_.report_block(verdict.filter_id, bytes, false);
      }
      return verdict.action;
    }
    has_unscreened_history_ = true;
  }
  session_->is_answered = false;
  context_.log.enforce_limits(
      session_, {context_.settings.max_session_bytes, context_.settings.max_session_frame_count});
  has_unscreened_history_ |= session_->record.is_truncated();
  ++context_.counters.frame_count;
  continuation_frame_count_ = 0;
  context_.counters.input_bytes += bytes.size();
  return FilterAction::Pass;
}

void SessionInspector::append_to_log(ByteView bytes, FrameKind kind) {
  // Without framing, a reply is the only evidence that a request has ended.
  const bool starts_request =
      kind == FrameKind::Chunk ? session_->is_answered : kind != FrameKind::LaterFragment;
  SessionRecord& record = session_->record;
  if (kind == FrameKind::Chunk) record.mark_boundaries_inferred();
  record.append_frame(bytes, starts_request, session_->is_answered || is_datagram());
}

FilterVerdict SessionInspector::classify_last_frame(Admission admission) const {
  const FilterVerdict verdict = context_.filters.classify_last_frame(session_->record.get_view());
  const bool must_screen = verdict.action == FilterAction::Pass && admission == Admission::Screen;
  return must_screen ? FilterVerdict{FilterAction::Screen} : verdict;
}

void SessionInspector::observe_last_frame(ByteView bytes, Admission admission) {
  if (admission == Admission::Hold) ++context_.counters.would_hold_count;
  const FilterVerdict verdict = classify_last_frame(admission);
  if (verdict.action == FilterAction::Block) {
    delegate_.report_block(verdict.filter_id, bytes, false);
  } else if (verdict.action == FilterAction::Screen) {
    ++context_.counters.would_screen_count;
    delegate_.report_unscreened_frame(bytes);
  }
}

std::optional<ObservedSession> SessionInspector::start_screening(TimePoint current_time) {
  // Filters may have arrived while the session was queued.
  const Frame first_frame = held_frames_.front();
  append_to_log(ByteView(held_bytes_).substr(0, first_frame.size), first_frame.kind);
  const Admission admission = get_admission(current_time);
  const FilterAction action = classify_last_frame(admission).action;
  session_->record.remove_last_frame();
  if (action != FilterAction::Screen) {
    state_ = State::Idle;
    return std::nullopt;
  }

  ObservedSession session = to_observed_session(*session_, select_history());
  if (session.messages.empty()) approve_history();
  std::size_t length = 0;
  batch_frame_count_ = 0;
  while (batch_frame_count_ < std::min(max_batch_frame_count_, held_frames_.size())) {
    const std::size_t size = held_frames_[batch_frame_count_].size;
    if (length + size > kMaxScreeningBatchBytes) break;
    session.messages.push_back(held_bytes_.substr(length, size));
    session.follows_reply.push_back(std::exchange(session.is_answered, false) || is_datagram());
    length += size;
    ++batch_frame_count_;
  }
  session.last_input_time = current_time;
  if (batch_frame_count_ > 0)
    session.history_bytes = count_session_bytes(session.messages) - length;
  screening_generation_ = context_.screening_generation;
  state_ = State::AwaitsVerdict;
  return session;
}

const SessionRecord& SessionInspector::select_history() {
  const SessionRecord* continuation = session_->record.get_continuation();
  if (continuation_frame_count_ > 0 && screening_generation_ != context_.screening_generation) {
    continuation_frame_count_ = 0;
    has_unscreened_history_ = true;
  }
  if (continuation_frame_count_ > 0) {
    max_batch_frame_count_ = std::min(max_batch_frame_count_, continuation_frame_count_);
  }
  is_screening_continuation_ = continuation != nullptr && continuation_frame_count_ == 0;
  return is_screening_continuation_ ? *continuation : session_->record;
}

void SessionInspector::apply_verdict(const ScreeningVerdict& verdict) {
  state_ = State::Idle;
  if (context_.settings.mode == GuardMode::Observe) return;
  if (is_screening_continuation_ && verdict.outcome == ScreeningOutcome::Pass &&
      batch_frame_count_ > 0) {
    continuation_frame_count_ = batch_frame_count_;
    has_unscreened_history_ = true;  // The record itself is screened next.
    retry_delay_ = {};
    return;
  }
  const bool follows_pass =
      std::exchange(has_previous_batch_passed_, verdict.outcome == ScreeningOutcome::Pass);
  if (verdict.outcome == ScreeningOutcome::Inconclusive) {
    // The cause is usually an overloaded host, on which a smaller batch may finish in time.
    if (batch_frame_count_ > 1) max_batch_frame_count_ = batch_frame_count_ / 2;
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    return;
  }
  retry_delay_ = {};
  if (verdict.outcome == ScreeningOutcome::Block) {
    handle_proof(verdict.bug_id);
  } else if (verdict.outcome == ScreeningOutcome::EndedEarly && batch_frame_count_ > 1) {
    max_batch_frame_count_ = batch_frame_count_ / 2;
  } else if (verdict.outcome == ScreeningOutcome::EndedEarly &&
             (is_screening_continuation_ || !session_->record.get_view().frames.empty())) {
    shorten_history();  // The live service has outlasted the replica, and will read the frame.
  } else {
    approved_frame_count_ = batch_frame_count_;
    if (batch_frame_count_ == held_frames_.size()) {
      max_batch_frame_count_ = kMaxScreeningBatchFrameCount;
    } else if (follows_pass) {  // Both halves have passed, so the reason for halving has gone.
      max_batch_frame_count_ = std::min(2 * max_batch_frame_count_, kMaxScreeningBatchFrameCount);
    }
    approve_history();
  }
}

void SessionInspector::approve_history() {
  has_unscreened_history_ = false;
  max_batch_frame_count_ = std::max<std::size_t>(max_batch_frame_count_, 1);
}

// The history alone can commit a violation: a UDP flow outlives an exploit that it delivered
// earlier, and joining the head and tail of a benign session can form one. In both cases a batch of
// no frames is screened before a frame is blamed.
void SessionInspector::handle_proof(const BugId& bug_id) {
  if (batch_frame_count_ == 0) return shorten_history();
  if (batch_frame_count_ > 1 ||
      (has_unscreened_history_ && (is_datagram() || session_->record.is_truncated()))) {
    max_batch_frame_count_ = batch_frame_count_ / 2;
    return;
  }
  delegate_.report_block(bug_id, ByteView(held_bytes_).substr(0, held_frames_.front().size), true);
  reject_first_frame();
}

void SessionInspector::shorten_history() {
  if (is_screening_continuation_) {
    has_unscreened_history_ = true;
    return session_->record.discard_continuation();
  }
  if (session_->record.is_truncated()) return session_->record.widen_gap();
  restart_history(session_->last_input_time);
}

void SessionInspector::reject_first_frame() {
  if (is_datagram()) {
    held_bytes_.erase(0, held_frames_.front().size);
    held_frames_.erase(held_frames_.begin());
    max_batch_frame_count_ = kMaxScreeningBatchFrameCount;
  } else {
    Bytes().swap(held_bytes_);
    std::vector<Frame>().swap(held_frames_);
    state_ = State::Terminated;
  }
}

void SessionInspector::restart_history(TimePoint current_time) {
  context_.log.close_session(std::exchange(
      session_, context_.log.open_session(context_.next_session_id++, session_->client,
                                          current_time, session_->listener_index)));
  has_unscreened_history_ = false;
  approved_frame_count_ = continuation_frame_count_ = 0;
  max_batch_frame_count_ = kMaxScreeningBatchFrameCount;
  // An outstanding verdict is about the old history, so it must neither approve nor blame a frame.
  batch_frame_count_ = 0;
}

}  // namespace tocsin
