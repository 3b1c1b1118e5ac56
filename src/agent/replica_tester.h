#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "agent/host_context.h"
#include "detector/detector.h"

namespace tocsin {

// Returns the latest few sessions that the service has answered, up to their last replies.
[[nodiscard]] std::vector<ReplayScript> select_test_samples(
    const std::vector<ObservedSession>& sessions, std::size_t max_count = 4);

// Tests one pool's replicas against recent live sessions, as shadow work, until they pass. It
// reports a failure only if the next test fails too, because one sample may have needed live data.
// The detector must outlive it. No handler runs after destruction.
class ReplicaTester {
 public:
  using ResultHandler = std::function<void(const SelfTestResult&)>;

  ReplicaTester(const HostContext& context, std::string service, Detector& detector,
                ResultHandler handler);

 private:
  void schedule_test();
  void test_sessions(const std::vector<ObservedSession>& sessions);
  void handle_result(const SelfTestResult& result);
  // Returns a handler that calls `method` unless the tester has been destroyed.
  template <typename Argument>
  auto bind_weakly(void (ReplicaTester::*method)(const Argument&));

  GuardClient& guard_;
  std::string service_;
  Detector& detector_;
  ResultHandler handler_;
  std::shared_ptr<asio::steady_timer> timer_;
  Duration delay_;
  bool has_failed_ = false;
};

}  // namespace tocsin
