#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sandbox/linux/replay/replica_pool.h"
#include "trace/tracer.h"
#include "verifier/call_policy.h"
#include "verifier/replay_budget.h"
#include "verifier/suspect.h"
#include "verifier/trace_window.h"

namespace tocsin {

struct ReplaySettings {
  std::size_t budget_level = 0;  // Index into kReplayBudgets.
  bool use_tracing = true;
  bool use_low_priority = false;
  bool is_check = false;
};

struct ReplayStatistics {
  std::uint32_t native_run_count = 0;
  std::uint32_t traced_run_count = 0;
  bool has_exceeded_budget = false;  // A run needs a higher budget_level.
  std::string tracing_error;         // Why a run fell back to native replay.
};

// What the unmodified input of a session does in a fresh replica.
struct Observation {
  Session session;
  Bytes input;  // The concatenated session.
  std::optional<Trace> trace;
  TraceWindow window;  // What `trace` covers.
  std::optional<ReplayOutcome> native_outcome;
  std::vector<Suspect> suspects;

  // Only such a trace can yield a filter or a safe path.
  [[nodiscard]] bool is_traced_from_start() const {
    return trace && window.begin_offset == 0 && !window.is_divided;
  }
  [[nodiscard]] std::size_t count_consumed_messages() const {
    return native_outcome ? native_outcome->sent_message_count : trace->consumed_message_count;
  }
};

enum class WarmUpScope : std::uint8_t {
  Probe,  // Traces the probe request in one replica, which shows whether tracing works.
  Full,   // Also fills the pool and the tracer's code cache.
};

// Runs sessions in replicas, one replica for each run. An error means that a run was inconclusive.
class Replayer {
 public:
  Replayer(ReplicaPool& replicas, CallPolicy call_policy)
      : replicas_(replicas), call_policy_(std::move(call_policy)) {}

  // Resets the statistics.
  void begin_job(const ReplaySettings& settings);
  [[nodiscard]] const ReplayStatistics& get_statistics() const { return statistics_; }

  // Traces the session, in several windows if necessary, and replays it natively only if the last
  // trace is incomplete or crashes.
  [[nodiscard]] Result<Observation> observe_session(const Session& session,
                                                    const TraceWindow& first_window = {});

  [[nodiscard]] Result<ReplayOutcome> replay_session(const Session& session);
  [[nodiscard]] Result<Trace> trace_session(const Session& session, const TraceWindow& window = {},
                                            ReplicaUse use = ReplicaUse::TracingOnly);

  // Fails only if no replica starts.
  [[nodiscard]] Result<> warm_up(WarmUpScope scope);

 private:
  [[nodiscard]] Result<> trace_windows(Observation& observation);
  [[nodiscard]] tl::unexpected<Error> report_exceeded_budget(const std::string& detail);

  ReplicaPool& replicas_;
  CallPolicy call_policy_;
  Tracer tracer_;
  ReplaySettings settings_;
  ReplayStatistics statistics_;
};

}  // namespace tocsin
