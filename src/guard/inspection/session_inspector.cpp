#include "guard/inspection/session_inspector.h"

#include <algorithm>
#include <span>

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

// Returns std::nullopt if only later input can tell.
std::optional<bool> starts_with_text_line(ByteView input) {
  for (const unsigned char byte : input) {
    if (byte < ' ' && byte != '\t' && byte != '\r') return byte == '\n';
  }
  return std::nullopt;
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

SessionInspector::~SessionInspector() {
  const std::size_t byte_count = session_->accounted_bytes;
  context_.log.close_session(session_);
  if (const auto& flag = context_.gate.build_flag)
    context_.event_sessions.count_closed_session(context_.log, byte_count, flag->get_event_time());
}

void SessionInspector::add_input(ByteView input, TimePoint current_time) {
  if (is_stream_rejected()) return;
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

void SessionInspector::record_past_input(ByteView input, TimePoint time) {
  can_copy_input_ = false;
  session_->replies.add_input(input.size());
  session_->start_time = std::min(session_->start_time, time);
  session_->last_input_time = time;
  std::vector<Frame> frames;
  framer_.split_input(input, frames);
  framer_.flush_partial_frame(frames);
  for (const Frame frame : frames) {
    const ByteView bytes = input.substr(0, frame.size);
    append_to_log(bytes, frame.kind);
    commit_frame(bytes, frame.kind);
    input.remove_prefix(bytes.size());
  }
}

void SessionInspector::record_past_output(ByteView output) {
  context_.log.add_output(session_, output);
  session_->is_answered = true;
}

void SessionInspector::record_gap() {
  session_->has_capture_gap = true;
  framer_ = make_framer();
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
  if (!is_stream_rejected()) framer_.flush_partial_frame(held_frames_);
}

void SessionInspector::end_input() {
  has_input_ended_ = true;
  flush_partial_frame();
}

Admission SessionInspector::get_admission(TimePoint current_time) const {
  return context_.gate.admit_client(context_.settings, session_->client.address(), current_time);
}

bool SessionInspector::must_hold(Admission admission) const {
  return (admission == Admission::Hold && context_.settings.mode == GuardMode::Enforce) ||
         (is_datagram() && !context_.has_backend());
}

void SessionInspector::split_frames(ByteView input) {
  unsplit_bytes_ = framer_.split_input(input.substr(input.size() - unsplit_bytes_), held_frames_,
                                       std::max(kMaxSplitFrameCount, max_batch_frame_count_));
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
  if (is_deferred(current_time)) return 0;
  if (screening_generation_ != context_.screening_generation) approved_frame_count_ = 0;
  std::size_t length = 0;
  auto frame = held_frames_.begin();
  for (; frame != held_frames_.end(); ++frame) {
    if (is_datagram() && !delegate_.reserve_capacity(frame->size)) break;
    const ByteView bytes = input.substr(length, frame->size);
    const FilterAction action = admit_frame(bytes, frame->kind, admission, current_time);
    session_->has_rejected_input |= action == FilterAction::Block;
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

  if (length > 0) deferral_.reset();

  const bool is_terminated = state_ == State::Terminated;
  if (is_terminated) reject_stream();
  held_frames_.erase(held_frames_.begin(), is_terminated ? held_frames_.end() : frame);
  if (held_frames_.empty() && held_frames_.capacity() > kMaxIdleFrameCapacity) {
    held_frames_.shrink_to_fit();
  }
  return is_terminated ? input.size() : length;
}

bool SessionInspector::is_deferred(TimePoint current_time) const {
  return deferral_ && needs_input() && !has_input_ended_ && current_time < deferral_->deadline &&
         context_.settings.mode == GuardMode::Enforce;
}

FilterAction SessionInspector::admit_frame(ByteView bytes, FrameKind kind, Admission admission,
                                           TimePoint current_time) {
  GuardCounters& counters = context_.counters;
  const bool is_observed = context_.settings.mode == GuardMode::Observe;
  append_to_log(bytes, kind);
  auto [action, filter_id] = classify_last_frame(admission);
  // An input filter describes the first socket's code. On another socket, the agent can overrule a
  // match, which stays blocked if it cannot be screened.
  const bool is_later_match =
      action == FilterAction::Block && session_->socket_index != 0 && !is_observed;
  if (is_later_match && !is_filter_match_) approved_frame_count_ = 0;
  const bool is_approved = approved_frame_count_ > 0;
  if (is_approved) --approved_frame_count_;
  const bool is_unconfirmed_match = is_later_match && !(is_approved && is_batch_unscreened_);
  if (is_unconfirmed_match) action = FilterAction::Screen;
  if (action == FilterAction::Block) delegate_.report_block(filter_id, bytes, false);
  if (is_observed) {
    if (admission == Admission::Hold) ++counters.would_hold_count;
    if (action == FilterAction::Screen) {
      ++counters.would_screen_count;
      delegate_.report_unscreened_frame();
    }
  } else if (action == FilterAction::Screen &&
             (is_approved || (!has_hit_at_end_ && !is_unconfirmed_match &&
                              delegate_.should_skip_screening(admission, current_time)))) {
    ++(is_approved && !is_batch_unscreened_ ? counters.screened_frame_count
                                            : counters.unscreened_frame_count);
  } else if (action != FilterAction::Pass) {
    session_->record.remove_last_frame();
    is_filter_match_ = is_unconfirmed_match;
    return action;
  }
  is_last_frame_screened_ = is_approved && !is_batch_unscreened_;
  commit_frame(bytes, kind);
  ++counters.frame_count;
  counters.input_bytes += bytes.size();
  return FilterAction::Pass;
}

void SessionInspector::commit_frame(ByteView bytes, FrameKind kind) {
  session_->is_answered = false;
  session_->may_end_inside_request = may_end_inside_request(bytes, kind);
  if (kind == FrameKind::Chunk && !has_text_lines_.has_value())
    has_text_lines_ = starts_with_text_line(bytes);
  session_->has_unterminated_line = has_unterminated_line(bytes);
  session_->ends_request = kind == FrameKind::Request;
  copy_input(bytes);
  context_.log.enforce_limits(
      session_, {context_.settings.max_session_bytes, context_.settings.max_session_frame_count});
}

void SessionInspector::copy_input(ByteView last_frame) {
  if (!can_copy_input_ || is_datagram()) return;
  const SessionRecord& record = session_->record;
  const GuardServiceSettings& settings = context_.settings;
  if (!input_copy_.empty()) {
    input_copy_ += last_frame;
  } else if (!record.is_truncated() && record.exceeds_limits({settings.max_session_bytes,
                                                              settings.max_session_frame_count})) {
    input_copy_ = record.get_view().bytes;
  }
  // The log shrinks its sessions when they use too much memory, and so must the copies.
  if (input_copy_.size() > settings.max_session_bytes ||
      (!input_copy_.empty() && context_.log.is_over_budget())) {
    can_copy_input_ = false;
    Bytes().swap(input_copy_);
  }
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
  // An input filter describes input for a listening port, and a match after a gap proves nothing.
  const bool must_screen =
      (verdict.action == FilterAction::Pass && admission == Admission::Screen) ||
      (verdict.action == FilterAction::Block &&
       (session_->opening_flow || session_->has_capture_gap));
  return must_screen ? FilterVerdict{FilterAction::Screen} : verdict;
}

bool SessionInspector::is_screening_enforced(TimePoint current_time) const {
  return context_.settings.mode == GuardMode::Enforce &&
         (!context_.filters.empty() || get_admission(current_time) == Admission::Screen);
}

ScreeningInput SessionInspector::start_screening(TimePoint current_time) {
  ScreeningInput input{.is_cut_off = get_admission(current_time) == Admission::Screen,
                       .follows_wait = has_hit_at_end_,
                       .follows_rejection = is_stream_rejected(),
                       .is_filter_match = is_filter_match_};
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
  input.has_unterminated_line =
      input.frame_count > 0 && has_unterminated_line(input.messages.back());
  batch_frame_count_ = input.frame_count;
  input.can_split = batch_frame_count_ > get_min_batch_frame_count();
  input.continuation = get_continuation();
  screening_generation_ = context_.screening_generation;
  screening_time_ = current_time;
  state_ = State::AwaitsVerdict;
  return input;
}

Continuation SessionInspector::get_continuation() const {
  const bool has_later_frames = batch_frame_count_ < held_frames_.size();
  if (batch_frame_count_ == 0 || (has_input_ended_ && !has_later_frames))
    return Continuation::EndOfStream;
  if (deferral_ && needs_input()) return deferral_->continuation;
  const bool is_full = has_later_frames && batch_frame_count_ < max_batch_frame_count_;
  return is_full || is_datagram() ? Continuation::NotAwaitable : Continuation::Awaitable;
}

// Deferred frames are never screened without the next one again, so halving and deferring end.
std::size_t SessionInspector::get_min_batch_frame_count() const {
  return deferral_ ? deferral_->frame_count + 1 : 1;
}

void SessionInspector::apply_decision(const ScreeningDecision& decision) {
  if (is_stream_rejected()) {
    state_ = State::Terminated;
    return;
  }
  state_ = State::Idle;
  if (context_.settings.mode == GuardMode::Observe) return;
  if (decision.discards_history) {
    restart_history(session_->last_input_time);
    session_->has_erased_history = !is_datagram() && has_discarded_input_;
  }
  const ScreeningAction action = decision.action;
  const bool is_pass = action == ScreeningAction::Pass || action == ScreeningAction::PassUnscreened;
  const bool follows_pass = std::exchange(has_previous_batch_passed_, is_pass);
  const bool was_prefix = std::exchange(precedes_suspect_frame_, false);
  if (is_pass) {
    approve_batch(action == ScreeningAction::Pass, follows_pass);
    if (was_prefix) max_batch_frame_count_ = 1;
  } else if (action == ScreeningAction::Split && decision.suspect_frame_index) {
    precedes_suspect_frame_ = *decision.suspect_frame_index > 0;
    max_batch_frame_count_ = std::max<std::size_t>(*decision.suspect_frame_index, 1);
  } else if (action == ScreeningAction::Split) {
    split_batch();
  } else if (action == ScreeningAction::AwaitInput) {
    defer_batch(decision.has_reply);
  } else if (action != ScreeningAction::Retry) {
    const std::size_t size = batch_frame_count_ == 0 ? 0 : held_frames_.front().size;
    if (action == ScreeningAction::Block)
      delegate_.report_block(decision.bug_id, ByteView(held_bytes_).substr(0, size), true);
    reject_first_frame();
  }
}

void SessionInspector::drop_held_datagrams(std::size_t datagram_count) {
  std::size_t byte_count = 0;
  for (const Frame frame : std::span(held_frames_).first(datagram_count)) byte_count += frame.size;
  held_bytes_.erase(0, byte_count);
  held_frames_.erase(held_frames_.begin(),
                     held_frames_.begin() + static_cast<std::ptrdiff_t>(datagram_count));
  approved_frame_count_ = 0;
  state_ = State::Idle;
}

void SessionInspector::approve_batch(bool is_screened, bool follows_pass) {
  // Only the first datagram decides that a batch skips screening.
  if (is_datagram() && !is_screened)
    batch_frame_count_ = std::min(batch_frame_count_, kMaxScreeningBatchFrameCount);
  approved_frame_count_ = batch_frame_count_;
  is_batch_unscreened_ = !is_screened;
  deferral_.reset();
  if (batch_frame_count_ == held_frames_.size()) {
    has_hit_at_end_ = false;
    max_batch_frame_count_ = kMaxScreeningBatchFrameCount;
  } else if (follows_pass) {  // Both halves have passed, so the reason for halving has gone.
    const std::size_t limit =
        is_datagram() && is_screened ? kMaxDatagramBatchFrameCount : kMaxScreeningBatchFrameCount;
    max_batch_frame_count_ = std::min(2 * max_batch_frame_count_, limit);
  }
}

void SessionInspector::split_batch() {
  max_batch_frame_count_ = (get_min_batch_frame_count() + batch_frame_count_ - 1) / 2;
}

// The client may send nothing until it has the reply. So the batch is divided until the answered
// part has passed. If no such part is harmless, it waits only as long as an incomplete request.
void SessionInspector::defer_batch(bool has_reply) {
  has_hit_at_end_ = true;
  if (has_reply && batch_frame_count_ > get_min_batch_frame_count()) return split_batch();
  if (has_reply && divide_last_chunk()) {
    max_batch_frame_count_ = batch_frame_count_;
    return;
  }
  const GuardServiceSettings& settings = context_.settings;
  deferral_ = {
      batch_frame_count_,
      screening_time_ + (has_reply ? settings.partial_frame_timeout : settings.hold_timeout),
      has_reply ? Continuation::NotAwaitable : Continuation::TimedOut};
  // Only kMaxScreeningBatchBytes limits deferred input, however many segments it has.
  max_batch_frame_count_ = std::max(2 * batch_frame_count_, kMaxScreeningBatchFrameCount);
}

bool SessionInspector::divide_last_chunk() {
  std::size_t offset = 0;
  for (const Frame& frame : std::span(held_frames_).first(batch_frame_count_ - 1))
    offset += frame.size;
  const auto last = held_frames_.begin() + static_cast<std::ptrdiff_t>(batch_frame_count_ - 1);
  const ByteView bytes = ByteView(held_bytes_).substr(offset, last->size);
  if (last->kind != FrameKind::Chunk || bytes.size() < 2) return false;
  last->size = may_end_inside_request(bytes, last->kind) ? bytes.rfind('\n') + 1 : bytes.size() / 2;
  held_frames_.insert(last + 1,
                      {static_cast<std::uint32_t>(bytes.size() - last->size), FrameKind::Chunk});
  return true;
}

void SessionInspector::reject_first_frame() {
  session_->has_rejected_input = true;
  if (is_datagram()) {
    held_bytes_.erase(0, held_frames_.front().size);
    held_frames_.erase(held_frames_.begin());
    max_batch_frame_count_ = kMaxScreeningBatchFrameCount;
    return;
  }
  Bytes().swap(held_bytes_);
  std::vector<Frame>().swap(held_frames_);
  state_ = State::Terminated;
  if (batch_frame_count_ > 0) reject_stream();
}

// The service gets to answer the last forwarded frame only if that is a whole request. Where
// neither the framing, a reply nor a replica has shown that, screening finds out first.
void SessionInspector::reject_stream() {
  unsplit_bytes_ = 0;
  deferral_.reset();
  if (!session_->record.empty() && !session_->is_answered && !session_->ends_request &&
      !session_->may_end_inside_request && !is_last_frame_screened_) {
    state_ = State::NeedsScreening;
  }
}

void SessionInspector::restart_history(TimePoint current_time) {
  delegate_.end_history();
  has_discarded_input_ |= !session_->record.empty();
  const SessionLog::Handle next = context_.log.open_session(
      context_.next_session_id++, session_->client, current_time, session_->listener_index);
  next->socket_index = session_->socket_index;
  next->tls = session_->tls;
  next->opening_flow = session_->opening_flow;
  context_.log.close_session(std::exchange(session_, next));
  approved_frame_count_ = 0;
  if (state_ == State::AwaitsVerdict) state_ = State::Idle;
}

void SessionInspector::rewind_input(TimePoint current_time) {
  const Bytes input = (input_copy_.empty() ? Bytes(session_->record.get_view().bytes)
                                           : std::exchange(input_copy_, {})) +
                      std::exchange(held_bytes_, {});
  session_->record = {};  // It cannot have caused a crash.
  restart_history(current_time);
  framer_ = make_framer();
  held_frames_.clear();
  deferral_.reset();
  unsplit_bytes_ = 0;
  state_ = State::Idle;
  hold_input(input);
}

}  // namespace tocsin
