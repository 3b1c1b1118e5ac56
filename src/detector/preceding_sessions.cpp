#include "detector/preceding_sessions.h"

#include <algorithm>
#include <map>

#include "binding/text_fields.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxCandidateCount = 8;
// These bound the time that the search takes from the agent's event loop.
constexpr std::size_t kMaxSearchedMessageCount = 4;
constexpr std::size_t kMaxSearchedBytes = 1024;

using Sessions = std::vector<const ObservedSession*>;

std::set<ByteView> list_numbers(std::span<const Bytes> messages) {
  std::set<ByteView> numbers;
  for (ByteView text : messages.last(std::min(messages.size(), kMaxSearchedMessageCount))) {
    text = text.substr(0, kMaxSearchedBytes);
    for (std::size_t offset = 0; offset < text.size(); ++offset) {
      if (!binding::is_digit(text[offset])) continue;
      const auto range = binding::widen_range(text, {offset, offset}, binding::is_digit);
      numbers.insert(range.slice(text));
      offset = range.end;
    }
  }
  return numbers;
}

void rank_predecessors(const ObservedSession& session, Sessions& predecessors) {
  const std::set<ByteView> repeated_numbers = list_numbers(session.messages);
  std::map<ByteView, Sessions> issuers_by_number;
  for (const ObservedSession* other : predecessors) {
    for (const ByteView number : list_numbers(other->replies)) {
      if (repeated_numbers.contains(number)) issuers_by_number[number].push_back(other);
    }
  }
  std::map<const ObservedSession*, double> scores;
  for (const auto& [number, issuers] : issuers_by_number) {
    const double score = static_cast<double>(number.size()) / static_cast<double>(issuers.size());
    for (const ObservedSession* issuer : issuers) scores[issuer] = std::max(scores[issuer], score);
  }
  std::ranges::sort(predecessors, std::greater(), [&](const ObservedSession* other) {
    return std::pair(static_cast<int>(scores[other]), other->session_id);
  });
}

}  // namespace

std::vector<Candidate> join_preceding_sessions(
    const std::shared_ptr<const ObservedSession>& session,
    std::span<const std::shared_ptr<const ObservedSession>> logged_sessions) {
  constexpr std::size_t kMaxSourceCount = kMaxScriptConnectionCount - 1;
  std::vector<ObservedSession> known_sources = session->sources;
  known_sources.resize(std::min(known_sources.size(), kMaxSourceCount - 1));
  Sessions predecessors;
  for (const auto& other : logged_sessions) {
    if (other->session_id != session->session_id &&
        other->client.address == session->client.address &&
        other->start_time <= session->last_input_time &&
        std::ranges::count(known_sources, other->session_id, &ObservedSession::session_id) == 0) {
      predecessors.push_back(other.get());
    }
  }
  rank_predecessors(*session, predecessors);

  std::vector<Candidate> candidates;
  ObservedSession joined = *session;
  for (auto next = predecessors.begin();
       next != predecessors.end() && candidates.size() < kMaxCandidateCount;) {
    joined.sources = known_sources;
    while (next != predecessors.end() && joined.sources.size() < kMaxSourceCount)
      joined.sources.push_back(**next++);
    std::ranges::sort(joined.sources, {}, &ObservedSession::session_id);
    candidates.push_back({.script = list_replay_scripts(joined).back(),
                          .session = session,
                          .is_complete = false,
                          .has_guessed_sources = true});
  }
  return candidates;
}

}  // namespace tocsin
