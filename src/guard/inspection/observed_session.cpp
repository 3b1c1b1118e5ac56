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

}  // namespace tocsin
