#pragma once

#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "filter/filter_set.h"
#include "platform/linux/process/child_process.h"
#include "tests/support/result_matchers.h"
#include "verifier/verifier.h"

namespace tocsin {

// A service's filters and replicas, without a guard or a live service.
class FilteredService {
 public:
  explicit FilteredService(const std::vector<std::string>& command,
                           Protocol protocol = Protocol::Tcp)
      : replicas_(require_value(ReplicaPool::create(
            require_value(make_replica_spec(command, protocol, make_settings())),
            {.warm_count = 1}))),
        replayer_(*replicas_, {}) {
    replayer_.begin_job({.budget_level = kReplayBudgets.size() - 1});
  }

  Observation observe_session(const Session& session) {
    require_value(replicas_->replenish());
    return require_value(replayer_.observe_session(session));
  }

  ReplayOutcome replay_natively(const Session& session) {
    require_value(replicas_->replenish());
    return require_value(replayer_.replay_session(session));
  }

  // Proves `trigger`, and installs its filter after a round trip through the encoding.
  Filter install_filter(const Session& trigger) {
    const CheckResult result = require_value(judge_session(replayer_, trigger, bugs_)).result;
    if (result.verdict != Verdict::Verified) throw std::runtime_error(result.description);
    bugs_.push_back(result.bug);
    Filter filter = require_value(
        decode_filter(encode_filter(derive_observed_filter(observe_session(trigger), result.bug))));
    filters.add_filter({{static_cast<std::uint8_t>(bugs_.size())}}, filter);
    return filter;
  }

  // Whether an input filter matches the session, or a replay proves a violation.
  bool is_blocked(const Session& session) {
    if (filters.classify_session(session).action == FilterAction::Block) return true;
    require_value(replicas_->replenish());
    return require_value(judge_session(replayer_, session, bugs_)).result.verdict ==
           Verdict::Verified;
  }

  FilterSet filters;

 private:
  static ReplicaSettings make_settings() {
    ReplicaSettings settings;
    settings.limits.startup_timeout = settings.limits.replay_timeout = std::chrono::seconds(120);
    settings.limits.replay_cpu_limit = std::chrono::seconds(10);
    return settings;
  }

  std::unique_ptr<ReplicaPool> replicas_;
  Replayer replayer_;
  std::vector<Bug> bugs_;
};

// Starts overflow_service.c.
inline FilteredService start_fixture(const std::string& optimisation = "O2") {
  return FilteredService({get_sibling_path("fixtures/overflow-service-" + optimisation), "{port}"});
}

}  // namespace tocsin
