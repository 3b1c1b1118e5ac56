#include "verifier/divergence.h"

#include <algorithm>

#include "binding/reply_comparison.h"

namespace tocsin {

bool have_shifted_replies(const ReplayScript& script, const ReplayOutcome& outcome) {
  return outcome.end == ReplayEnd::Completed && !script.recorded_replies.empty() &&
         count_session_bytes(outcome.replies) == count_session_bytes(script.recorded_replies) &&
         !std::ranges::equal(outcome.replies, script.recorded_replies, {}, &Bytes::size,
                             &Bytes::size);
}

bool is_login_withheld(const ReplayScript& script, const ReplayOutcome& outcome,
                       std::size_t reply_index) {
  const Session& sent = outcome.sent_script.messages;
  const auto is_withheld = [&](std::size_t index) {
    return index < std::min(sent.size(), script.messages.size()) && sent[index].empty() &&
           !script.messages[index].empty();
  };
  return is_withheld(reply_index) || is_withheld(reply_index + 1);
}

std::optional<std::string> describe_divergence(const ReplayScript& script,
                                               const ReplayOutcome& outcome) {
  constexpr std::size_t kQuotedBytes = 80;
  if (outcome.end == ReplayEnd::LimitExceeded || outcome.end == ReplayEnd::Timeout)
    return "the replay exceeded " + outcome.detail;
  if (have_shifted_replies(script, outcome)) return std::nullopt;
  for (std::size_t index = 0;
       index < std::min(script.recorded_replies.size(), outcome.replies.size()); ++index) {
    if (is_login_withheld(script, outcome, index)) continue;
    // Only the start of a reply is recorded.
    const Bytes& recorded = script.recorded_replies[index];
    const ByteView reply = outcome.replies[index];
    if (!recorded.empty() && !binding::have_same_shape(recorded, reply) &&
        !binding::have_same_shape(recorded, reply.substr(0, recorded.size()))) {
      return fmt::format(R"(the reply to message_index={} is "{}" instead of "{}")", index,
                         escape_bytes(reply, kQuotedBytes), escape_bytes(recorded, kQuotedBytes));
    }
  }
  if (outcome.end == ReplayEnd::Completed && outcome.sent_message_count >= script.messages.size())
    return std::nullopt;
  return fmt::format("the replay ended after message_count={}: {} {}", outcome.sent_message_count,
                     to_string(outcome.end), outcome.detail);
}

bool has_other_last_reply(const ReplayScript& script, const ReplayOutcome& outcome) {
  const std::vector<Bytes>& recorded = script.recorded_replies;
  return !recorded.empty() && !recorded.back().empty() &&
         (outcome.replies.size() < recorded.size() ||
          !binding::have_same_shape(recorded.back(), outcome.replies[recorded.size() - 1]));
}

}  // namespace tocsin
