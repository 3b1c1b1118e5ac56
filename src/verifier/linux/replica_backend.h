#pragma once

#include <optional>

#include "execution_filter/linux/code/module_image.h"
#include "execution_filter/linux/copied_modules.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "trace/tracer.h"
#include "verifier/replay_backend.h"

namespace tocsin {

// Replays in the replicas of a pool, which must outlive it.
class ReplicaBackend final : public ReplayBackend {
 public:
  explicit ReplicaBackend(ReplicaPool& replicas) : replicas_(replicas) {}

  Result<ReplayOutcome> replay_script(const ReplayScript& script, const RunProbes& probes,
                                      const RunLimits& limits) override;
  Result<Trace> trace_session(const Session& session, const TraceOptions& options) override;
  Result<ExecutionFilter> derive_execution_filter(const Violation& violation,
                                                  const ReplayScript& script) override;
  [[nodiscard]] std::string explain_replay(const ReplayScript& script) override;
  Result<std::vector<std::string>> list_absent_paths(const ReplayScript& script,
                                                     bool includes_mapped_files) override;
  Result<ReplayAudit> audit_replay(const ReplayScript& script) override;
  ReplayAudit audit_proof(const ReplayScript& script,
                          const std::optional<SlotWatch>& watch) override;
  bool is_only_caller(const CallFrame& caller, const CallFrame& callee) override;
  [[nodiscard]] std::string normalize_code_location(const std::string& location) const override {
    return copied_modules_.normalize_code_location(location);
  }
  [[nodiscard]] std::vector<binding::ConfigurationText> list_configuration_texts() const override;
  [[nodiscard]] bool is_code_word(ByteView word) const override;
  bool select_helpers(const HelperSelector& selector) override {
    helper_selector_ = selector;
    return true;
  }
  bool set_program_assumption(ProgramAssumption assumption) override {
    program_assumption_ = assumption;
    return true;
  }
  void set_timer_skipping(bool is_enabled) override { skips_final_timers_ = is_enabled; }
  [[nodiscard]] const ServiceProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const ReplicaSettings& get_settings() const override {
    return replicas_.get_spec().settings;
  }

  // Replays the probe request, so that the first check finds a checkpoint and resident pages. Fails
  // only if no replica starts.
  [[nodiscard]] Result<> warm_up();
  // Takes page faults and lazy initialisation out of the first check. The pool must be full.
  void prepare_first_check();
  // Empty unless the last attempt to get a replica failed.
  [[nodiscard]] const std::string& get_replica_error() const { return replica_error_; }
  // Frees the tracer's translated code and heap. Call it when no trace is expected soon.
  void release_tracer();

 private:
  [[nodiscard]] Result<Replica> acquire_replica(ReplicaUse use);

  ReplicaPool& replicas_;
  const std::shared_ptr<BuildImages> images_ = std::make_shared<BuildImages>(replicas_.get_spec());
  CopiedModules copied_modules_{images_};
  std::optional<bool> can_load_libraries_;
  HelperSelector helper_selector_;
  ProgramAssumption program_assumption_ = ProgramAssumption::None;
  bool skips_final_timers_ = false;
  std::string replica_error_;
  ServiceProfile profile_;
  std::optional<Tracer> tracer_;
};

}  // namespace tocsin
