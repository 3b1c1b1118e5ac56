#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "sandbox/linux/replay/replica_pool.h"
#include "tests/support/result_matchers.h"
#include "trace/tracer.h"

namespace tocsin {

// Traces and natively replays sessions on replicas of one command.
class TracedService {
 public:
  explicit TracedService(const std::vector<std::string>& command, Protocol protocol = Protocol::Tcp,
                         ReplicaSettings settings = {}) {
    settings.limits.replay_timeout = settings.limits.replay_cpu_limit = std::chrono::seconds(120);
    pool_ = require_value(ReplicaPool::create(
        require_value(make_replica_spec(command, protocol, settings)), {.warm_count = 1}));
  }

  Replica acquire_replica(ReplicaUse use = ReplicaUse::Any) {
    require_value(pool_->replenish());
    return require_value(pool_->acquire(use));
  }
  Trace trace_session(const Session& session, const TraceOptions& options = {}) {
    Replica replica = acquire_replica(ReplicaUse::Restorable);
    return trace_session(replica, session, options);
  }
  Trace trace_session(Replica& replica, const Session& session, const TraceOptions& options = {}) {
    return require_value(tracer_.trace_session(replica, session, options));
  }
  ReplayOutcome replay_natively(const Session& session) {
    return require_value(acquire_replica().replay(session));
  }

 private:
  std::unique_ptr<ReplicaPool> pool_;
  Tracer tracer_;
};

inline TracedService start_fixture(const std::string& behaviour,
                                   const std::string& build = "trace_fixture",
                                   Protocol protocol = Protocol::Tcp) {
  return TracedService(
      {FIXTURE_DIRECTORY "/" + build, "{port}", behaviour, std::string(to_string(protocol))},
      protocol);
}

// Returns the value of every expression on `input`.
inline std::vector<std::uint64_t> evaluate_trace(const Trace& trace, ByteView input) {
  std::vector<std::uint64_t> values;
  trace.expressions.evaluate_all(input, values);
  return values;
}

inline bool is_on_path(const Trace& trace, ByteView input) {
  const std::vector<std::uint64_t> values = evaluate_trace(trace, input);
  return std::all_of(
      trace.conditions.begin(), trace.conditions.end(),
      [&](const PathCondition& condition) { return values[condition.expression] == 1; });
}

}  // namespace tocsin
