#pragma once

#include <optional>

#include "effects/linux/service_policy.h"
#include "execution_filter/linux/code/module_image.h"
#include "execution_filter/linux/copied_modules.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "trace/tracer.h"
#include "verifier/linux/build_texts.h"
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
  void audit_next_replay() override { audits_next_replay_ = true; }
  [[nodiscard]] bool has_clean_audit(const ReplayScript& script) const override;
  ReplayAudit audit_proof(const ReplayScript& script,
                          const std::optional<SlotWatch>& watch) override;
  [[nodiscard]] std::optional<ReplicaGap> get_start_gap() const override;
  std::optional<ReplayOutcome> replay_without_start_substitutes(
      const ReplayScript& script) override;
  bool is_only_caller(const CallFrame& caller, const CallFrame& callee) override;
  [[nodiscard]] std::string normalize_code_location(const std::string& location) const override {
    return copied_modules_.normalize_code_location(location);
  }
  [[nodiscard]] std::vector<binding::ConfigurationText> list_configuration_texts() const override {
    return tocsin::list_configuration_texts(replicas_.get_spec());
  }
  [[nodiscard]] std::vector<binding::ConfigurationText> list_shared_texts() const override {
    return tocsin::list_shared_texts(replicas_.get_spec());
  }
  [[nodiscard]] bool is_code_word(ByteView word, bool includes_c_library) const override {
    return code_words_.is_code_word(word, includes_c_library);
  }
  [[nodiscard]] bool is_program_word(ByteView word) const override {
    return code_words_.is_program_word(word);
  }
  [[nodiscard]] bool is_program_constant(ByteView word) const override {
    return code_words_.is_program_constant(word);
  }
  [[nodiscard]] bool is_file_name(ByteView name) const override {
    return has_file_name(replicas_.get_spec(), name);
  }
  bool select_helpers(const HelperSelector& selector) override {
    helper_selector_ = selector;
    return true;
  }
  bool set_program_assumption(ProgramAssumption assumption) override {
    program_assumption_ = assumption;
    return true;
  }
  bool advance_clocks(bool is_enabled) override {
    advances_clocks_ = is_enabled;
    return true;
  }
  [[nodiscard]] const EffectPolicy* get_effect_policy() const override { return &effect_policy_; }
  [[nodiscard]] const ServiceProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const ReplicaSettings& get_settings() const override {
    return replicas_.get_spec().settings;
  }

  // Replays the probe request, so that the first check finds a checkpoint and resident pages. Fails
  // only if no replica starts. Calls sample_memory before and after the probe, which may end the
  // replica.
  [[nodiscard]] Result<> warm_up(const std::function<void()>& sample_memory = [] {});
  // Replaces warm_up in a worker that was started for a waiting job.
  void set_run_allowance(Duration allowance) { profile_.run_allowance = allowance; }
  // Takes page faults and lazy initialisation out of the first check. The pool must be full.
  void prepare_first_check();
  // Empty unless the last attempt to get a replica failed.
  [[nodiscard]] const std::string& get_replica_error() const { return replica_error_; }
  // Frees the tracer's translated code and heap. Call it when no trace is expected soon.
  void release_tracer();

 private:
  struct AuditedRun {
    ReplayScript script;
    ReplayScript sent_script;
    ReplayAudit audit;  // Of a refutation, without the start's.
  };

  [[nodiscard]] bool has_assumptions() const;
  [[nodiscard]] Result<ReplayOutcome> replay_with_audit(const ReplayScript& script,
                                                        ReplayOptions options);
  [[nodiscard]] Result<Replica> acquire_replica(ReplicaUse use);
  // Adds the assumptions that hold for every run of the present job.
  [[nodiscard]] ReplayOptions complete_options(ReplayOptions options) const;
  // An error means that the audit is incomplete.
  [[nodiscard]] Result<ReplayAudit> run_audit(const ReplayScript& script, bool is_proof,
                                              const std::optional<SlotWatch>& watch);

  ReplicaPool& replicas_;
  const std::shared_ptr<BuildImages> images_ = std::make_shared<BuildImages>(replicas_.get_spec());
  CopiedModules copied_modules_{images_};
  const EffectPolicy effect_policy_ = make_effect_policy(replicas_.get_spec());
  mutable CodeWords code_words_{replicas_.get_spec()};
  std::optional<bool> can_load_libraries_;
  HelperSelector helper_selector_;
  ProgramAssumption program_assumption_ = ProgramAssumption::None;
  bool advances_clocks_ = false;
  bool audits_next_replay_ = false;
  std::optional<AuditedRun> audited_run_;
  std::string replica_error_;
  ServiceProfile profile_;
  std::optional<Tracer> tracer_;
};

}  // namespace tocsin
