#include "agent/replica_tester.h"

#include <asio/io_context.hpp>

#include "platform/random.h"

namespace tocsin {
namespace {

// Each delay is up to twice as long at random, because many hosts change their build together.
constexpr Duration kFirstDelay = std::chrono::seconds(5);
constexpr Duration kMaxDelay = std::chrono::minutes(5);

// Such input may have crashed the live service, and a replica that does the same is no failure.
ObservedSession remove_unanswered_input(ObservedSession session) {
  std::size_t count = session.messages.size();
  for (bool is_answered = session.is_answered; !is_answered && count > 0;)
    is_answered = session.follows_reply.at(--count);
  session.messages.resize(count);
  session.follows_reply.resize(count);
  session.replies.resize(count);
  return session;
}

}  // namespace

std::vector<ReplayScript> select_test_samples(const std::vector<ObservedSession>& sessions,
                                              std::size_t max_count) {
  constexpr std::size_t kMaxSampleBytes = std::size_t{64} << 10;
  std::vector<ReplayScript> samples;
  for (const ObservedSession& live_session : sessions) {
    if (samples.size() == max_count) break;
    const ObservedSession session = remove_unanswered_input(live_session);
    if (session.is_truncated || session.messages.empty() ||
        count_session_bytes(session.messages) > kMaxSampleBytes)
      continue;
    ReplayScript script = list_replay_scripts(session).front();
    if (count_session_bytes(script.recorded_replies) > 0) samples.push_back(std::move(script));
  }
  return samples;
}

template <typename Argument>
auto ReplicaTester::bind_weakly(void (ReplicaTester::*method)(const Argument&)) {
  return [this, method, token = std::weak_ptr(timer_)](const Argument& argument) {
    if (!token.expired()) (this->*method)(argument);
  };
}

ReplicaTester::ReplicaTester(const HostContext& context, std::string service, Detector& detector,
                             ResultHandler handler)
    : guard_(context.guard),
      service_(std::move(service)),
      detector_(detector),
      handler_(std::move(handler)),
      timer_(std::make_shared<asio::steady_timer>(context.io_context)),
      delay_(kFirstDelay) {
  schedule_test();
}

void ReplicaTester::schedule_test() {
  timer_->expires_after(delay_ + Duration(generate_random_uint64() % delay_.count()));
  delay_ = std::min(2 * delay_, kMaxDelay);
  timer_->async_wait([this, token = std::weak_ptr(timer_)](std::error_code /*error*/) {
    if (token.expired()) return;
    if (detector_.is_analysing()) return schedule_test();
    guard_.get_recent_sessions(service_, bind_weakly(&ReplicaTester::test_sessions));
  });
}

void ReplicaTester::test_sessions(const std::vector<ObservedSession>& sessions) {
  const std::vector<ReplayScript> samples = select_test_samples(sessions);
  if (samples.empty() ||
      !detector_.try_test_replicas(samples, bind_weakly(&ReplicaTester::handle_result)))
    schedule_test();
}

void ReplicaTester::handle_result(const SelfTestResult& result) {
  const bool is_failure = result.reach == ReplayReach::Divergence;
  if (result.reach && (!is_failure || std::exchange(has_failed_, true))) handler_(result);
  if (!result.reach || is_failure) schedule_test();
}

}  // namespace tocsin
