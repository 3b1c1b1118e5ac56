#include "guard/inspection/session_inspector.h"

#include <algorithm>

namespace tocsin {
namespace {

// The capacity of held_frames_ that an idle session keeps, so that requests need no allocation.
constexpr std::size_t kMaxIdleFrameCapacity = 64;
// A frame can need more memory than its bytes, so held input is split only this far ahead.
constexpr std::size_t kMaxSplitFrameCount = 1024;

bool may_end_inside_request(ByteView input, FrameKind last_kind) {
  if (last_kind != FrameKind::Chunk) return last_kind != FrameKind::Request;
  const std::size_t offset = input.rfind('\n');
  return offset != ByteView::npos && offset + 1 < input.size();
}

}  // namespace

SessionInspector::SessionInspector(InspectionContext& context, Delegate& delegate,
                                   const SocketAddress& client, TimePoint current_time,
                                   std::size_t listener_index)
    : context_(context),
      delegate_(delegate),
      session_(context.log.open_session(context.next_session_id++, client, current_time,
                                        listener_index)),
      framer_(make_framer()) {}

Framer SessionInspector::make_framer() const {
  const ListenerSettings listener = context_.settings.get_listener(session_->listener_index);
  return {listener.framing, listener.length_prefix, context_.settings.max_frame_bytes};
}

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
    const FilterAction action = admit_frame(bytes, frame->kind, admission, current_time);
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

FilterAction SessionInspector::admit_frame(ByteView bytes, FrameKind kind, Admission admission,
                                           TimePoint current_time) {
  GuardCounters& counters = context_.counters;
  const bool is_observed = context_.settings.mode == GuardMode::Observe;
  append_to_log(bytes, kind);
  const auto [action, filter_id] = classify_last_frame(admission);
  const bool is_approved = approved_frame_count_ > 0;
  if (is_approved) --approved_frame_count_;
  if (action == FilterAction::Block) delegate_.report_block(filter_id, bytes, false);
  if (is_observed) {
    if (admission == Admission::Hold) ++counters.would_hold_count;
    if (action == FilterAction::Screen) {
      ++counters.would_screen_count;
      delegate_.report_unscreened_frame();
    }
  } else if (action == FilterAction::Screen &&
             (is_approved || delegate_.should_skip_screening(admission, current_time))) {
    ++(is_approved && !is_batch_unscreened_ ? counters.screened_frame_count
                                            : counters.unscreened_frame_count);
  } else if (action != FilterAction::Pass) {
    session_->record.remove_last_frame();
    return action;
  }
  session_->is_answered = false;
  session_->may_end_inside_request = may_end_inside_request(bytes, kind);
  context_.log.enforce_limits(
      session_, {context_.settings.max_session_bytes, context_.settings.max_session_frame_count});
  ++counters.frame_count;
  counters.input_bytes += bytes.size();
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

bool SessionInspector::is_screening_enforced(TimePoint current_time) const {
  return context_.settings.mode == GuardMode::Enforce &&
         (!context_.filters.empty() || get_admission(current_time) == Admission::Screen);
}

ScreeningInput SessionInspector::start_screening(TimePoint current_time) {
  ScreeningInput input{.is_cut_off = get_admission(current_time) == Admission::Screen};
  for (std::size_t length = 0;
       input.frame_count < std::min(max_batch_frame_count_, held_frames_.size());
       ++input.frame_count) {
    const std::size_t size = held_frames_[input.frame_count].size;
    if (length + size > kMaxScreeningBatchBytes) break;
    if (input.messages.empty() || is_datagram()) input.messages.emplace_back();
    input.messages.back().append(held_bytes_, length, size);
    input.ends_request = held_frames_[input.frame_count].kind == FrameKind::Request;
    length += size;
  }
  input.may_end_inside_request =
      input.frame_count > 0 &&
      may_end_inside_request(input.messages.back(), held_frames_[input.frame_count - 1].kind);
  batch_frame_count_ = input.frame_count;
  screening_generation_ = context_.screening_generation;
  state_ = State::AwaitsVerdict;
  return input;
}

void SessionInspector::apply_decision(const ScreeningDecision& decision) {
  state_ = State::Idle;
  if (context_.settings.mode == GuardMode::Observe) return;
  if (decision.discards_history) restart_history(session_->last_input_time);
  const ScreeningAction action = decision.action;
  const bool is_pass = action == ScreeningAction::Pass || action == ScreeningAction::PassUnscreened;
  const bool follows_pass = std::exchange(has_previous_batch_passed_, is_pass);
  if (is_pass) {
    approved_frame_count_ = batch_frame_count_;
    is_batch_unscreened_ = action == ScreeningAction::PassUnscreened;
    if (batch_frame_count_ == held_frames_.size()) {
      max_batch_frame_count_ = kMaxScreeningBatchFrameCount;
    } else if (follows_pass) {  // Both halves have passed, so the reason for halving has gone.
      max_batch_frame_count_ = std::min(2 * max_batch_frame_count_, kMaxScreeningBatchFrameCount);
    }
  } else if (action == ScreeningAction::Split) {
    max_batch_frame_count_ = batch_frame_count_ / 2;
  } else if (action != ScreeningAction::Retry) {
    const std::size_t size = batch_frame_count_ == 0 ? 0 : held_frames_.front().size;
    if (action == ScreeningAction::Block)
      delegate_.report_block(decision.bug_id, ByteView(held_bytes_).substr(0, size), true);
    reject_first_frame();
  }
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
  delegate_.end_history();
  has_discarded_input_ |= !session_->record.empty();
  context_.log.close_session(std::exchange(
      session_, context_.log.open_session(context_.next_session_id++, session_->client,
                                          current_time, session_->listener_index)));
  approved_frame_count_ = 0;
  if (state_ == State::AwaitsVerdict) state_ = State::Idle;
}

void SessionInspector::rewind_input(TimePoint current_time) {
  const Bytes input = Bytes(session_->record.get_view().bytes) + std::exchange(held_bytes_, {});
  session_->record = {};  // It cannot have caused a crash.
  restart_history(current_time);
  framer_ = make_framer();
  held_frames_.clear();
  unsplit_bytes_ = 0;
  state_ = State::Idle;
  hold_input(input);
}

}  // namespace tocsin
