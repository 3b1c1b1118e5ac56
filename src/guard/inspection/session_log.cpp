#include "guard/inspection/session_log.h"

#include <algorithm>
#include <array>
#include <span>

#include "binding/token_keys.h"
#include "guard/inspection/suspects.h"

namespace tocsin {
namespace {

// Older unanswered input more probably needs no answer.
constexpr Duration kMaxUnansweredAge = std::chrono::seconds(5);

// Other connections can use a session's first and latest tokens, whose replies ReplyRecord keeps.
constexpr std::size_t kHeadTokenKeyCount = 96;
constexpr std::size_t kMaxTokenKeyCount = 256;
constexpr std::size_t kBytesPerTokenKey = 48;
constexpr std::uint64_t kEagerReplyCount = 32;
// Of the others. It bounds the delay of the detector.
constexpr std::size_t kMaxDeferredReplyCount = 128;
// Sources are sought for this many messages at each end of a session.
constexpr std::size_t kSearchedMessageCount = 4;
// Even if the minimized sessions alone exceed the budget, an exploit stays among the latest.
constexpr std::size_t kMinWholeSessionCount = 16;

std::uint64_t hash_client(const LoggedSession& session) {
  return std::hash<asio::ip::address>()(session.client.address());
}

// The frames before the record's gap are at known offsets from the start of the input, and the
// others at known offsets from its end.
void attach_replies(const ReplyRecord& replies, const SessionRecord& record,
                    ObservedSession& observed) {
  const SessionView view = record.get_view();
  observed.replies.resize(view.frames.size());
  const std::uint64_t missing_bytes =
      replies.get_input_bytes() -
      std::min<std::uint64_t>(replies.get_input_bytes(), view.bytes.size());
  const std::size_t head_count = record.get_head_frame_count();
  const std::size_t head_bytes = head_count == 0 ? 0 : view.frames[head_count - 1].end_offset;
  replies.visit_replies([&](std::uint64_t offset, ByteView reply) {
    if (offset == 0) observed.greeting = reply;
    if (offset == 0 || (offset > head_bytes && offset <= head_bytes + missing_bytes)) return;
    const auto frame = std::ranges::lower_bound(
        view.frames, offset <= head_bytes ? offset : offset - missing_bytes, {},
        [](const FrameBoundary& boundary) -> std::uint64_t { return boundary.end_offset; });
    if (frame != view.frames.end()) observed.replies[frame - view.frames.begin()] += reply;
  });
}

// The end of a message can divide a token.
Bytes join_fragments(const Session& messages, std::size_t first_index) {
  Bytes input;
  for (std::size_t index = first_index;
       index < messages.size() && input.size() < binding::kMaxKeyedBytes; ++index) {
    input.append(messages[index], 0, binding::kMaxKeyedBytes - input.size());
  }
  return input;
}

bool awaits_answer(const LoggedSession& session, TimePoint current_time) {
  return !session.is_answered && current_time - session.last_input_time < kMaxUnansweredAge;
}

std::size_t count_reported_bytes(const ObservedSession& session) {
  std::size_t byte_count = count_session_bytes(session.messages) +
                           count_session_bytes(session.replies) + session.greeting.size() +
                           session.messages.size() * sizeof(Bytes);
  for (const ObservedSession& source : session.sources) byte_count += count_reported_bytes(source);
  return byte_count;
}

}  // namespace

ObservedSession to_observed_session(const LoggedSession& session, bool uses_archive) {
  const SessionRecord& record = uses_archive ? session.archive.value() : session.record;
  ObservedSession result{
      .session_id = session.session_id,
      .listener_index = session.opening_flow ? kReplyPortListenerIndex : session.listener_index,
      .socket_index = session.socket_index,
      .tls = session.tls,
      .is_closed = session.retention != Retention::Open,
      .client = to_endpoint(session.client),
      .start_time = session.start_time,
      .last_input_time = session.last_input_time,
      .is_answered = session.is_answered,
      .is_truncated = uses_archive ? session.has_capture_gap : !session.has_whole_stream()};
  const SessionView view = record.get_view();
  std::size_t offset = 0;
  for (const FrameBoundary& frame : view.frames) {
    result.messages.emplace_back(view.bytes.substr(offset, frame.end_offset - offset));
    result.follows_reply.push_back(frame.is_separate);
    offset = frame.end_offset;
  }
  attach_replies(session.replies, record, result);
  if (record.is_truncated() && !session.has_erased_history && !session.has_capture_gap &&
      session.replies.get_input_bytes() > view.bytes.size()) {
    result.gap_message_index = record.get_head_frame_count();
    result.gap_bytes = session.replies.get_input_bytes() - view.bytes.size();
  }
  return result;
}

std::shared_ptr<const ObservedSession> copy_opening_flow(const LoggedSession& flow) {
  // A replica opens a port for each earlier transfer among them.
  constexpr std::size_t kMaxDatagramCount = 4;
  const SessionView view = flow.record.get_view();
  if (view.frames.empty()) return nullptr;
  ObservedSession result{.listener_index = flow.listener_index,
                         .socket_index = flow.socket_index,
                         .client = to_endpoint(flow.client)};
  for (std::size_t index = view.frames.size() - std::min(view.frames.size(), kMaxDatagramCount);
       index < view.frames.size(); ++index) {
    const std::size_t offset = index == 0 ? 0 : view.frames[index - 1].end_offset;
    result.messages.emplace_back(view.bytes.substr(offset, view.frames[index].end_offset - offset));
    result.follows_reply.push_back(true);
  }
  return std::make_shared<ObservedSession>(std::move(result));
}

SessionLog::Handle SessionLog::open_session(std::uint64_t session_id, const SocketAddress& client,
                                            TimePoint current_time, std::size_t listener_index) {
  std::list<LoggedSession>& sessions = get_tier(Retention::Open).sessions;
  const auto session =
      sessions.insert(sessions.end(), {session_id, client, current_time, current_time});
  session->listener_index = static_cast<std::uint8_t>(listener_index);
  return session;
}

void SessionLog::add_output(Handle session, ByteView output) {
  const bool is_full = get_tier(Retention::Open).used_bytes > scale_budget(kOpenBudgetBytes);
  output = session->replies.add_output(output, ReplyRecord::kDefaultMaxBytes / (is_full ? 4 : 1));
  if (output.empty()) return;
  update_used_bytes(*session);
  set_reducible(*session, true);
  if (session->unindexed_input_offset) return;
  if (session->replies.get_reply_count() > kEagerReplyCount) {
    session->unindexed_input_offset = session->replies.get_input_bytes();
    unindexed_sessions_[{hash_client(*session), session->session_id}] = session;
    return;
  }
  for (const std::uint64_t key :
       binding::list_issued_keys(output, session->record.get_view().bytes))
    add_token_key(session, key ^ hash_client(*session));
}

void SessionLog::index_client_replies(const LoggedSession& session) const {
  const std::uint64_t hash = hash_client(session);
  for (auto entry = unindexed_sessions_.lower_bound({hash, 0});
       entry != unindexed_sessions_.end() && entry->first.first == hash;)
    index_replies(entry++->second);
}

void SessionLog::index_replies(Handle session) const {
  const auto first_offset = std::exchange(session->unindexed_input_offset, std::nullopt);
  if (!first_offset) return;
  unindexed_sessions_.erase({hash_client(*session), session->session_id});
  std::vector<std::pair<std::uint64_t, ByteView>> replies;
  session->replies.visit_replies([&](std::uint64_t offset, ByteView reply) {
    if (offset >= *first_offset) replies.emplace_back(offset, reply);
  });
  // From the latest reply on, until older keys would be displaced.
  std::vector<std::uint64_t> keys;
  const ByteView input = session->record.get_view().bytes;
  std::ranges::reverse(replies);
  replies.resize(std::min(replies.size(), kMaxDeferredReplyCount));
  for (const auto& [offset, reply] : replies) {
    if (keys.size() + session->token_keys.size() >= kMaxTokenKeyCount &&
        keys.size() >= kMaxTokenKeyCount - kHeadTokenKeyCount)
      break;
    const std::size_t later_bytes =
        std::min<std::uint64_t>(session->replies.get_input_bytes() - offset, input.size());
    for (const std::uint64_t key :
         binding::list_issued_keys(reply, input.substr(0, input.size() - later_bytes))) {
      if (std::ranges::count(keys, key) == 0) keys.push_back(key);
    }
  }
  std::ranges::reverse(keys);
  for (const std::uint64_t key : keys) add_token_key(session, key ^ hash_client(*session));
}

void SessionLog::add_token_key(Handle session, std::uint64_t key) const {
  std::vector<std::uint64_t>& keys = session->token_keys;
  if (std::ranges::count(keys, key) > 0) return;
  if (keys.empty()) issuing_sessions_by_id_[session->session_id] = session;
  if (keys.size() == kMaxTokenKeyCount) {
    release_token_key(*session, keys[kHeadTokenKeyCount]);
    keys.erase(keys.begin() + kHeadTokenKeyCount);
  }
  keys.push_back(key);
  sessions_by_token_key_[key] = session;
}

void SessionLog::release_token_key(const LoggedSession& session, std::uint64_t key) const {
  const auto entry = sessions_by_token_key_.find(key);
  if (entry != sessions_by_token_key_.end() && &*entry->second == &session)
    sessions_by_token_key_.erase(entry);
}

void SessionLog::enforce_limits(Handle session, RetentionLimits limits) {
  update_archive(*session, limits);
  session->record.enforce_limits(limits);
  update_used_bytes(*session);
  const std::size_t byte_count = session->record.get_allocated_bytes();
  set_excess_bytes(*session, byte_count - std::min(byte_count, kReducedSessionBytes));
  set_reducible(*session, true);
  while (excess_bytes_ > scale_budget(kOpenBudgetBytes) && large_sessions_.size() > 1)
    reduce_oldest_session(limits);
  minimize_oldest_sessions();
}

void SessionLog::set_memory_limit(std::size_t limit_bytes) {
  memory_limit_bytes_ = std::min(limit_bytes, kMaxMemoryLimitBytes);
  for (LoggedSession& session : get_tier(Retention::Open).sessions) {
    if (archive_bytes_ <= scale_budget(kArchiveBudgetBytes)) break;
    discard_archive(session);
  }
  minimize_oldest_sessions();
}

// A reducible session becomes the last to be minimized.
void SessionLog::set_reducible(LoggedSession& session, bool is_reducible) {
  auto& position = session.reducible_position;
  if (position && is_reducible)
    return reducible_sessions_.splice(reducible_sessions_.end(), reducible_sessions_, *position);
  if (position) reducible_sessions_.erase(*std::exchange(position, std::nullopt));
  if (is_reducible) position = reducible_sessions_.insert(reducible_sessions_.end(), &session);
}

void SessionLog::minimize_oldest_sessions() {
  while (get_tier(Retention::Open).used_bytes > scale_budget(kMaxOpenBytes) &&
         reducible_sessions_.size() > kMinWholeSessionCount) {
    LoggedSession& session = *reducible_sessions_.front();
    session.record.keep_ends(kMinSessionBytes, /*may_continue=*/!session.is_answered);
    session.replies.shrink_to(kMinSessionBytes);
    update_used_bytes(session);
    set_excess_bytes(session, 0);
    set_reducible(session, false);
  }
}

void SessionLog::update_archive(LoggedSession& session, const RetentionLimits& limits) {
  if (session.archive) {
    const SessionView view = session.record.get_view();
    const std::size_t offset = view.frames.size() > 1 ? view.frames.last(2)[0].end_offset : 0;
    archive_bytes_ -= session.archive->get_allocated_bytes();
    session.archive->append_frame(view.bytes.substr(offset), true, view.frames.back().is_separate);
  } else if (session.has_whole_stream() && session.record.exceeds_limits(limits)) {
    session.archive = session.record;
  } else {
    return;
  }
  archive_bytes_ += session.archive->get_allocated_bytes();
  if (archive_bytes_ > scale_budget(kArchiveBudgetBytes) ||
      session.archive->exceeds_limits(
          {kArchiveByteFactor * limits.max_bytes, kArchiveFrameFactor * limits.max_frame_count}))
    discard_archive(session);
}

void SessionLog::discard_archive(LoggedSession& session) {
  if (session.archive) archive_bytes_ -= session.archive->get_allocated_bytes();
  session.archive.reset();
}

void SessionLog::set_excess_bytes(LoggedSession& session, std::size_t byte_count) {
  excess_bytes_ += byte_count - std::exchange(session.excess_bytes, byte_count);
  if (const auto position = std::exchange(session.large_session_position, std::nullopt))
    large_sessions_.erase(*position);
  if (byte_count > 0)
    session.large_session_position = large_sessions_.insert(large_sessions_.end(), &session);
}

void SessionLog::reduce_oldest_session(RetentionLimits limits) {
  LoggedSession& session = *large_sessions_.front();
  limits.max_bytes = std::min(limits.max_bytes, kReducedSessionBytes);
  if (!session.record.get_view().frames.empty()) session.record.enforce_limits(limits);
  session.record.shrink_to_fit();
  update_used_bytes(session);
  set_excess_bytes(session, 0);
}

void SessionLog::close_session(Handle session) {
  index_replies(session);
  release_sources(*session);
  set_excess_bytes(*session, 0);
  set_reducible(*session, false);
  discard_archive(*session);
  if (session->record.empty()) return erase_session(session);
  // A frame that was classified and not forwarded has enlarged the record without enforce_limits.
  if (session->record.get_allocated_bytes() > session->accounted_bytes)
    session->record.shrink_to_fit();
  update_used_bytes(*session);
  move_session(session, Retention::RecentlyClosed);
  // A crash closes idle connections too, and they must not evict the session that caused it.
  std::list<LoggedSession>& closed = get_tier(Retention::RecentlyClosed).sessions;
  const auto previous =
      std::find_if(std::next(closed.rbegin()), closed.rend(), [&](const LoggedSession& other) {
        return other.last_input_time <= session->last_input_time;
      });
  if (session->is_answered) closed.splice(previous.base(), closed, session);
  evict_sessions();
}

void SessionLog::update_used_bytes(LoggedSession& session) {
  const std::size_t byte_count =
      session.record.get_allocated_bytes() + session.replies.get_allocated_bytes() +
      (session.opening_flow ? count_reported_bytes(*session.opening_flow) : 0) +
      session.token_keys.size() * kBytesPerTokenKey +
      (session.token_keys.empty() ? 0 : sizeof(LoggedSession));
  get_tier(session.retention).used_bytes +=
      byte_count - std::exchange(session.accounted_bytes, byte_count);
}

void SessionLog::move_session(Handle session, Retention retention) {
  Tier& source = get_tier(std::exchange(session->retention, retention));
  Tier& destination = get_tier(retention);
  source.used_bytes -= session->accounted_bytes;
  destination.used_bytes += session->accounted_bytes;
  destination.sessions.splice(destination.sessions.end(), source.sessions, session);
}

void SessionLog::evict_sessions() {
  for (Tier& closed = get_tier(Retention::RecentlyClosed);
       closed.used_bytes > kMaxClosedBytes || closed.sessions.size() > kMaxClosedSessionCount;) {
    const auto oldest = closed.sessions.begin();
    if (oldest->token_keys.empty()) {
      erase_session(oldest);
    } else {
      move_session(oldest,
                   oldest->is_token_repeated ? Retention::RepeatedToken : Retention::IssuedToken);
    }
  }
  for (Tier* tier : {&get_tier(Retention::IssuedToken), &get_tier(Retention::RepeatedToken)}) {
    while (tier->used_bytes > kMaxTokenBytes) {
      if (const auto oldest = tier->sessions.begin(); oldest->reference_count == 0) {
        erase_session(oldest);
      } else {
        move_session(oldest, Retention::Referenced);
      }
    }
  }
  for (Tier& tier = get_tier(Retention::Referenced); tier.used_bytes > kMaxReferencedBytes;) {
    erase_session(tier.sessions.begin());
  }
}

void SessionLog::erase_session(Handle session) {
  for (const std::uint64_t key : session->token_keys) release_token_key(*session, key);
  if (!session->token_keys.empty()) issuing_sessions_by_id_.erase(session->session_id);
  Tier& tier = get_tier(session->retention);
  tier.used_bytes -= session->accounted_bytes;
  tier.sessions.erase(session);
}

std::size_t SessionLog::get_allocated_bytes() const {
  std::size_t byte_count = archive_bytes_;
  for (const Tier& tier : tiers_) byte_count += tier.used_bytes;
  return byte_count;
}

std::vector<SessionLog::Handle> SessionLog::look_up_sources(const LoggedSession& session,
                                                            ByteView frame,
                                                            bool includes_binary_keys) const {
  std::vector<Handle> sources;
  if (sessions_by_token_key_.empty()) return sources;
  for (const std::uint64_t key : binding::list_repeated_keys(frame, includes_binary_keys)) {
    const auto entry = sessions_by_token_key_.find(key ^ hash_client(session));
    // A constant in the replies is also among the session's own keys.
    if (entry == sessions_by_token_key_.end() ||
        std::ranges::count(session.token_keys, entry->first) > 0)
      continue;
    if (entry->second->client.address() != session.client.address()) continue;  // Hashes collide.
    if (std::ranges::count(sources, entry->second->session_id, &LoggedSession::session_id) == 0)
      sources.push_back(entry->second);
  }
  return sources;
}

std::vector<std::uint64_t> SessionLog::find_sources(const LoggedSession& session, ByteView frame) {
  index_client_replies(session);
  return mark_sources(session, frame);
}

std::vector<std::uint64_t> SessionLog::mark_sources(const LoggedSession& session, ByteView frame) {
  std::vector<std::uint64_t> session_ids;
  for (const Handle& source : look_up_sources(session, frame)) {
    session_ids.push_back(source->session_id);
    source->is_token_repeated = true;
    if (source->retention >= Retention::IssuedToken) move_session(source, Retention::RepeatedToken);
  }
  return session_ids;
}

void SessionLog::retain_sources(LoggedSession& session, ByteView input) {
  for (const std::uint64_t source_id : mark_sources(session, input)) {
    if (session.source_ids.size() == kMaxScriptConnectionCount ||
        std::ranges::count(session.source_ids, source_id) > 0)
      continue;
    session.source_ids.push_back(source_id);
    ++issuing_sessions_by_id_.at(source_id)->reference_count;
  }
}

void SessionLog::release_sources(LoggedSession& session) {
  for (const std::uint64_t source_id : std::exchange(session.source_ids, {})) {
    const auto entry = issuing_sessions_by_id_.find(source_id);
    if (entry != issuing_sessions_by_id_.end() && --entry->second->reference_count == 0 &&
        entry->second->retention == Retention::Referenced) {
      move_session(entry->second, Retention::RepeatedToken);
    }
  }
}

const LoggedSession* SessionLog::find_session(std::uint64_t session_id) const {
  const auto entry = issuing_sessions_by_id_.find(session_id);
  return entry == issuing_sessions_by_id_.end() ? nullptr : &*entry->second;
}

void SessionLog::append_sources(const LoggedSession& session, const Session& messages,
                                bool includes_binary_keys,
                                std::vector<const LoggedSession*>& members) const {
  for (std::size_t index = messages.size(); index-- > 0;) {
    if (index >= kSearchedMessageCount && index + kSearchedMessageCount < messages.size()) continue;
    std::vector<Handle> found = look_up_sources(session, messages[index], includes_binary_keys);
    if (index + 1 < messages.size())
      std::ranges::copy(
          look_up_sources(session, join_fragments(messages, index), includes_binary_keys),
          std::back_inserter(found));
    for (const Handle& source : found) {
      if (members.size() < kMaxScriptConnectionCount && std::ranges::count(members, &*source) == 0)
        members.push_back(&*source);
    }
  }
}

void SessionLog::attach_sources(const LoggedSession& session, ObservedSession& observed) const {
  std::vector<ObservedSession>& sources = observed.sources;
  if (session.opening_flow) return sources.push_back(*session.opening_flow);
  index_client_replies(session);
  if (sessions_by_token_key_.empty()) return;
  std::vector<const LoggedSession*> members = {&session};
  for (std::size_t member_index = 0; member_index < members.size(); ++member_index) {
    const LoggedSession& member = *members[member_index];
    if (member_index > 0) sources.push_back(to_observed_session(member));
    const Session& messages = member_index == 0 ? observed.messages : sources.back().messages;
    // Chance matches in one message must not displace the source of a word in another.
    if (messages.size() > 1)
      append_sources(member, messages, /*includes_binary_keys=*/false, members);
    append_sources(member, messages, /*includes_binary_keys=*/true, members);
  }
  std::ranges::sort(sources, {}, &ObservedSession::session_id);
}

ObservedSession SessionLog::describe_session(const LoggedSession& session) const {
  ObservedSession observed = to_observed_session(session);
  attach_sources(session, observed);
  return observed;
}

std::vector<const LoggedSession*> SessionLog::list_client_sessions(const LoggedSession& session,
                                                                   std::size_t max_count) const {
  std::vector<const LoggedSession*> result;
  for (const Tier& tier : std::span(tiers_).first(2)) {
    for (const LoggedSession& other : tier.sessions) {
      if (other.session_id != session.session_id && !other.record.empty() &&
          other.has_whole_stream() && !other.opening_flow &&
          other.client.address() == session.client.address()) {
        result.push_back(&other);
      }
    }
  }
  const auto end = result.begin() + static_cast<std::ptrdiff_t>(std::min(max_count, result.size()));
  std::ranges::partial_sort(result, end, std::greater(), &LoggedSession::last_input_time);
  return {std::make_reverse_iterator(end), result.rend()};
}

std::vector<ObservedSession> SessionLog::get_suspect_sessions(std::span<const Bytes> hints,
                                                              TimePoint current_time) const {
  std::vector<const LoggedSession*> sessions;
  std::vector<SuspectTraits> traits;
  for (const Tier& tier : std::span(tiers_).first<2>()) {
    for (const LoggedSession& session : tier.sessions) {
      const SessionView view = session.record.get_view();
      if (view.frames.empty()) continue;
      const std::size_t offset = view.frames.size() > 1 ? view.frames.last(2)[0].end_offset : 0;
      sessions.push_back(&session);
      traits.push_back({view.bytes.substr(offset), session.last_input_time,
                        awaits_answer(session, current_time)});
    }
  }
  std::vector<ObservedSession> result;
  for (const std::size_t index : select_suspects(traits, hints))
    result.push_back(describe_session(*sessions[index]));
  return result;
}

// A service usually fails before it answers, but a smashed return address is often used only after
// the reply. So unanswered and answered sessions alternate, each kind with the latest input first.
std::vector<ObservedSession> SessionLog::get_recent_sessions(TimePoint current_time) const {
  std::array<std::vector<const LoggedSession*>, 2> groups;
  for (const Tier& tier : std::span(tiers_).first<2>()) {
    for (const LoggedSession& session : tier.sessions) {
      if (!session.record.get_view().frames.empty()) {
        groups[awaits_answer(session, current_time) ? 0 : 1].push_back(&session);
      }
    }
  }
  for (auto& group : groups) {
    std::sort(group.begin(), group.end(), [](const auto* left, const auto* right) {
      return left->last_input_time > right->last_input_time;
    });
  }
  std::vector<ObservedSession> result;
  std::size_t byte_count = 0;
  for (std::size_t rank = 0; rank < std::max(groups[0].size(), groups[1].size()); ++rank) {
    for (const auto& group : groups) {
      // Clients queue behind a crashing service, so the oldest unanswered session may be the cause.
      if (rank >= group.size() || (&group == &groups.back() && rank >= kMaxReportedAnsweredCount))
        continue;
      ObservedSession session = describe_session(*group[rank]);
      byte_count += count_reported_bytes(session);
      if (byte_count > kMaxReportedBytes) return result;
      result.push_back(std::move(session));
    }
  }
  return result;
}

}  // namespace tocsin
