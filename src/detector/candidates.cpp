#include "detector/candidates.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "verifier/encoding_models.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxShortSessionMessageCount = 8;
// Bounds the time that ranking takes from the agent's event loop.
constexpr std::size_t kMaxSearchedTailBytes = 4096;
constexpr std::size_t kMaxDecodedBytes = 32 << 10;  // At each end of a session.
constexpr std::size_t kHeadMessageCount = 3;        // Enough for a greeting and a login.
constexpr std::size_t kTailMessageCount = 4;
constexpr Duration kMaxQueueingDelay = std::chrono::seconds(2);

// Keeps the other connections, which hold a login.
ReplayScript select_head_and_tail(const ReplayScript& script) {
  const std::size_t message_count = script.messages.size();
  const std::uint8_t own_connection = script.layout.get_route(message_count - 1).connection_index;
  std::vector<bool> is_kept(message_count);
  std::size_t own_count = 0;
  for (std::size_t index = 0; index < message_count; ++index) {
    is_kept[index] = script.layout.get_route(index).connection_index != own_connection ||
                     own_count++ < kHeadMessageCount || index + kTailMessageCount >= message_count;
  }
  return select_messages(script, is_kept);
}

std::size_t count_hints(const ObservedSession& session, const std::vector<Bytes>& hints) {
  if (hints.empty()) return 0;
  const Bytes input = concatenate_messages(session.messages);
  const std::size_t tail_offset = input.size() - std::min(input.size(), kMaxSearchedTailBytes);
  const auto count_from = [&](std::size_t offset) {
    return std::ranges::count_if(
        hints, [&](const Bytes& hint) { return input.find(hint, offset) != Bytes::npos; });
  };
  // A hint in the last message counts twice.
  return count_from(tail_offset) +
         count_from(std::max(tail_offset, input.size() - session.messages.back().size()));
}

// An overflow makes a request long.
SessionList sort_unanswered_sessions(SessionList sessions, SessionList unanswered) {
  std::ranges::stable_sort(unanswered, std::greater(),
                           [](const auto& session) { return session->messages.back().size(); });
  auto next = unanswered.begin();
  for (auto& session : sessions) {
    if (!session->is_answered) session = *next++;
  }
  return sessions;
}

// Clients queue behind the request that a service is working on.
SessionList list_queued_sessions(SessionList unanswered, TimePoint event_time) {
  std::erase_if(unanswered, [&](const auto& session) {
    return session->last_input_time < event_time - kMaxQueueingDelay;
  });
  std::ranges::stable_sort(unanswered, {}, &ObservedSession::last_input_time);
  return unanswered;
}

ReplayScript make_greeting_script(ObservedSession session) {
  session.messages.emplace(session.messages.begin());
  session.replies = {std::exchange(session.greeting, {}), ""};
  session.follows_reply = {false, true};
  return list_replay_scripts(session).front();
}

// A long overflow is mostly padding. If the same padding precedes and follows the discarded input,
// returns the session with that padding in its place, as far as an alert can hold it.
std::optional<ObservedSession> fill_gap(ObservedSession session) {
  constexpr std::size_t kComparedBytes = 48;
  constexpr std::size_t kPeriodBytes = 12;  // A multiple of those of padding in any usual encoding.
  constexpr std::uint64_t kMaxAlertBytes = std::uint64_t{768} << 10;
  const std::size_t index = session.gap_message_index;
  const std::size_t retained_bytes = count_session_bytes(session.messages);
  if (session.gap_bytes == 0 || index == 0 || index >= session.messages.size() ||
      retained_bytes >= kMaxAlertBytes)
    return std::nullopt;
  Bytes& head = session.messages[index - 1];
  if (head.size() < kComparedBytes) return std::nullopt;
  const Bytes padding = head.substr(head.size() - kComparedBytes);
  const ByteView tail = ByteView(session.messages[index]).substr(0, kComparedBytes - kPeriodBytes);
  if (!padding.ends_with(padding.substr(0, kComparedBytes - kPeriodBytes)) ||
      !padding.substr(session.gap_bytes % kPeriodBytes).starts_with(tail))
    return std::nullopt;
  const std::uint64_t max_bytes = kMaxAlertBytes - retained_bytes;
  const std::uint64_t excess_bytes = session.gap_bytes - std::min(session.gap_bytes, max_bytes);
  const std::uint64_t omitted_bytes =
      std::min(session.gap_bytes, (excess_bytes + kPeriodBytes - 1) / kPeriodBytes * kPeriodBytes);
  for (std::size_t offset = 0; offset < session.gap_bytes - omitted_bytes; ++offset)
    head += padding[offset % kPeriodBytes];
  return session;
}

}  // namespace

std::vector<Candidate> list_candidates(const std::shared_ptr<const ObservedSession>& session) {
  std::vector<ReplayScript> scripts = list_replay_scripts(*session);
  // The merged form has fewer messages, so every host replays its alert faster.
  std::ranges::reverse(scripts);
  std::vector<Candidate> candidates;
  const std::size_t message_count = scripts.front().messages.size();
  if (message_count > (session->is_truncated ? 1 : kMaxShortSessionMessageCount)) {
    std::vector<bool> is_last(message_count);
    is_last.back() = true;
    candidates.push_back({select_messages(scripts.front(), is_last), session, false});
  }
  if (message_count > 2 * kMaxShortSessionMessageCount)
    candidates.push_back({select_head_and_tail(scripts.front()), session, false});
  if (session->messages.size() == 1 && !session->greeting.empty() && !session->is_answered) {
    if (ReplayScript script = make_greeting_script(*session);
        script.messages.size() > message_count)
      scripts.push_back(std::move(script));
  }
  for (ReplayScript& script : scripts)
    candidates.push_back({std::move(script), session, !session->is_truncated});
  if (const auto filled = session->gap_bytes > 0 ? fill_gap(*session) : std::nullopt)
    candidates.push_back({list_replay_scripts(*filled).back(), session, false});
  std::vector<Candidate> first_socket_forms;
  for (const Candidate& candidate : candidates) {
    if (std::ranges::any_of(candidate.script.layout.routes, &MessageRoute::socket_index))
      first_socket_forms.push_back({.script = remove_socket_indices(candidate.script),
                                    .session = session,
                                    .is_complete = candidate.is_complete,
                                    .has_other_socket = true});
  }
  candidates.insert(candidates.begin(), first_socket_forms.begin(), first_socket_forms.end());
  return candidates;
}

std::vector<Bytes> list_name_contexts(ByteView flat_call, const SourceText& name) {
  std::vector<Bytes> contexts;
  for (const std::size_t margin : {1, 3, 10}) {
    const std::size_t begin = name.offsets.front() - std::min(name.offsets.front(), margin);
    contexts.emplace_back(flat_call.substr(begin, name.offsets.back() + 1 + margin - begin));
  }
  return contexts;
}

bool contains_program_name(const ObservedSession& session, const std::set<Bytes>& names) {
  if (names.empty()) return false;
  const Bytes input = concatenate_messages(session.messages);
  Bytes ends = input;
  if (ends.size() > 2 * kMaxDecodedBytes)
    ends.erase(kMaxDecodedBytes, ends.size() - 2 * kMaxDecodedBytes);
  return std::ranges::any_of(names, [&](const Bytes& name) {
    return input.find(name) != Bytes::npos ||
           !find_encoded_bytes(ends, name, 0, name.size()).empty();
  });
}

SessionKey make_session_key(const ObservedSession& session) {
  return {session.last_input_time, session.session_id, count_session_bytes(session.messages),
          session.sources.size()};
}

SessionList interleave_sessions(const std::vector<SessionList>& lists) {
  SessionList sessions;
  std::set<SessionKey> keys;
  const std::size_t max_count = std::ranges::max_element(lists, {}, std::ranges::size)->size();
  for (std::size_t index = 0; index < max_count; ++index) {
    for (const SessionList& list : lists) {
      if (index < list.size() && keys.insert(make_session_key(*list[index])).second)
        sessions.push_back(list[index]);
    }
  }
  return sessions;
}

SessionList list_possible_causes(std::vector<ObservedSession> sessions, TimePoint event_time) {
  SessionList causes;
  for (ObservedSession& session : sessions) {
    if (!session.messages.empty() && session.start_time <= event_time)
      causes.push_back(std::make_shared<const ObservedSession>(std::move(session)));
  }
  return causes;
}

SessionList rank_sessions(std::vector<ObservedSession> logged_sessions,
                          const std::vector<Bytes>& hints, TimePoint event_time) {
  SessionList sessions = list_possible_causes(std::move(logged_sessions), event_time);
  SessionList unanswered;
  std::ranges::copy_if(sessions, std::back_inserter(unanswered),
                       [](const auto& session) { return !session->is_answered; });
  sessions = sort_unanswered_sessions(std::move(sessions), unanswered);
  std::multimap<std::size_t, SessionList::value_type, std::greater<>> sessions_by_hint_count;
  for (const auto& session : sessions)
    sessions_by_hint_count.emplace(count_hints(*session, hints), session);
  SessionList hinted;
  for (const auto& [hint_count, session] : sessions_by_hint_count) hinted.push_back(session);
  return interleave_sessions({hinted, sessions, list_queued_sessions(unanswered, event_time)});
}

}  // namespace tocsin
