#include "detector/candidates.h"

#include <algorithm>
#include <map>

#include "verifier/encoding_models.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxShortSessionMessageCount = 8;
// Bounds the time that ranking takes from the agent's event loop.
constexpr std::size_t kMaxSearchedTailBytes = 4096;
constexpr std::size_t kHeadMessageCount = 3;  // Enough for a greeting and a login.
constexpr std::size_t kTailMessageCount = 4;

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
  return std::ranges::count_if(
      hints, [&](const Bytes& hint) { return input.find(hint, tail_offset) != Bytes::npos; });
}

// An overflow makes a request long.
void sort_unanswered_sessions(std::vector<ObservedSession>& sessions) {
  std::vector<ObservedSession> unanswered;
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    if (sessions[index].is_answered || sessions[index].messages.empty()) continue;
    indices.push_back(index);
    unanswered.push_back(std::move(sessions[index]));
  }
  std::ranges::stable_sort(unanswered, std::greater(),
                           [](const auto& session) { return session.messages.back().size(); });
  for (std::size_t position = 0; position < indices.size(); ++position)
    sessions[indices[position]] = std::move(unanswered[position]);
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
  for (ReplayScript& script : scripts)
    candidates.push_back({std::move(script), session, !session->is_truncated});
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
  return std::ranges::any_of(names, [&](const Bytes& name) {
    return !find_encoded_bytes(input, name, 0, name.size()).empty();
  });
}

void rank_sessions(std::vector<ObservedSession>& sessions, const std::vector<Bytes>& hints) {
  sort_unanswered_sessions(sessions);
  std::multimap<std::size_t, ObservedSession, std::greater<>> ranked_sessions;
  for (ObservedSession& session : sessions) {
    const std::size_t hint_count = count_hints(session, hints);
    ranked_sessions.emplace(hint_count, std::move(session));
  }
  sessions.clear();
  for (auto& [rank, session] : ranked_sessions) sessions.push_back(std::move(session));
}

}  // namespace tocsin
