#pragma once

#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "filter/filter_set.h"
#include "platform/child_process.h"
#include "tests/support/result_matchers.h"
#include "verifier/input_filter.h"
#include "verifier/linux/replica_backend.h"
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
        backend_(*replicas_),
        replayer_(backend_, {}) {
    replayer_.begin_job({.budget_level = kReplayBudgets.size() - 1});
  }

  Observation observe_session(const Session& session) {
    Observation observation = require_value(replayer_.observe_script({.messages = session}, false));
    require_value(replayer_.add_trace(observation));
    return observation;
  }

  ReplayOutcome replay_natively(const Session& session) {
    return require_value(replayer_.replay_script({.messages = session}));
  }

  // Proves `trigger`, and installs its filter after a round trip through the encoding.
  Filter install_filter(const Session& trigger) {
    auto [result, proof, observation, audit] = classify_session(trigger);
    if (!proof) throw std::runtime_error(result.description);
    bugs_.insert(result.bug);
    Filter filter = require_value(derive_input_filter(replayer_, std::move(observation), *proof))
                        .value_or(make_script_filter(result.bug, {.messages = trigger}));
    filter = require_value(decode_filter(encode_filter(filter)));
    filters.add_filter({{static_cast<std::uint8_t>(bugs_.size())}}, filter);
    return filter;
  }

  // Whether an input filter matches the session, or a replay proves a violation.
  bool is_blocked(const Session& session) {
    if (filters.classify_session(session).action == FilterAction::Block) return true;
    return classify_session(session).result.verdict == Verdict::Verified;
  }

  FilterSet filters;

 private:
  Verification classify_session(const Session& session) {
    return require_value(classify_script(replayer_, {.messages = session},
                                         {.tracing = TracingPolicy::WhenUnproven}, bugs_));
  }

  static ReplicaSettings make_settings() {
    ReplicaSettings settings;
    settings.limits.startup_timeout = settings.limits.replay_timeout = std::chrono::seconds(120);
    settings.limits.replay_cpu_limit = std::chrono::seconds(10);
    return settings;
  }

  std::unique_ptr<ReplicaPool> replicas_;
  ReplicaBackend backend_;
  Replayer replayer_;
  KnownBugs bugs_;
};

// Starts overflow_service.c.
inline FilteredService start_fixture(const std::string& optimisation = "O2") {
  return FilteredService({get_sibling_path("fixtures/overflow-service-" + optimisation), "{port}"});
}

}  // namespace tocsin
