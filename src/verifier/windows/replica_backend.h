#pragma once

#include "sandbox/windows/replay/lookup_observer.h"
#include "sandbox/windows/replay/replica_pool.h"
#include "verifier/replay_backend.h"

namespace tocsin {

// Runs each script in a new replica under the debug API. It has no tracer and inspects no heap.
class ReplicaBackend final : public ReplayBackend {
 public:
  explicit ReplicaBackend(ReplicaPool& replicas) : replicas_(replicas) {}

  Result<ReplayOutcome> replay_script(const ReplayScript& script, const RunProbes& probes,
                                      const RunLimits& limits) override;
  Result<Trace> trace_session(const Session& session, const TraceOptions& options) override;
  Result<ExecutionFilter> derive_execution_filter(const Violation& violation,
                                                  const ReplayScript& script) override;
  Result<std::vector<std::string>> list_absent_paths(const ReplayScript& script,
                                                     bool includes_mapped_files) override;
  Result<ReplayAudit> audit_replay(const ReplayScript& script) override;
  ReplayAudit audit_proof(const ReplayScript& script,
                          const std::optional<SlotWatch>& watch) override;
  [[nodiscard]] std::optional<ReplicaGap> get_start_gap() const override;
  // No clock jumps: replays wait for the threads that poll at long intervals.
  bool advance_clocks(bool is_enabled) override {
    advances_clocks_ = is_enabled;
    return true;
  }
  [[nodiscard]] std::vector<binding::ConfigurationText> list_configuration_texts() const override;
  [[nodiscard]] bool is_code_word(ByteView word, bool includes_c_library) const override;
  [[nodiscard]] bool is_program_constant(ByteView word) const override;
  [[nodiscard]] const ReplicaSettings& get_settings() const override {
    return replicas_.get_spec().settings;
  }
  [[nodiscard]] const ServiceProfile& get_profile() const override { return profile_; }

  // Finds what the start of a replica lacks. Only the first successful call starts one.
  [[nodiscard]] Result<ReplayAudit> audit_start();
  // Why the last replica did not start; empty if it did.
  [[nodiscard]] const std::string& get_replica_error() const { return replica_error_; }

 private:
  [[nodiscard]] Result<std::unique_ptr<Replica>> acquire_replica(const ReplayScript& script,
                                                                 ReplayConditions conditions = {});
  [[nodiscard]] Result<ReplayAudit> run_audit(const ReplayScript& script,
                                              LookupObserver::Subject subject);

  ReplicaPool& replicas_;
  ServiceProfile profile_;  // Empty: replicas differ in their addresses.
  ImagesByName images_;     // Of all replays, because a new replica has yet to load some of them.
  std::string replica_error_;
  std::optional<ReplayAudit> start_audit_;
  bool advances_clocks_ = false;
};

}  // namespace tocsin
