#include "guard/inspection/observed_session.h"

namespace tocsin {

Session merge_unanswered_messages(const ObservedSession& session) {
  Session merged;
  for (std::size_t index = 0; index < session.messages.size(); ++index) {
    if (merged.empty() || session.follows_reply.at(index)) {
      merged.emplace_back();
    }
    merged.back() += session.messages[index];
  }
  return merged;
}

std::vector<ReplayScript> list_replay_scripts(const ObservedSession& session, Protocol protocol) {
  std::vector<ReplayScript> scripts = {{session.messages}};
  if (protocol == Protocol::Tcp) {
    Session merged = merge_unanswered_messages(session);
    if (merged.size() != session.messages.size()) scripts.push_back({std::move(merged)});
  }
  return scripts;
}

}  // namespace tocsin
