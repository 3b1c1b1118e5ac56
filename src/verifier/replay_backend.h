#pragma once

#include <optional>

#include "binding/configuration_values.h"
#include "common/replay_script.h"
#include "execution_filter/execution_filter.h"
#include "sandbox/replay_conditions.h"
#include "sandbox/replay_outcome.h"
#include "sandbox/replica_gap.h"
#include "sandbox/replica_settings.h"
#include "trace/trace_options.h"

namespace tocsin {

// What a native run observes besides its end.
struct RunProbes {
  bool inspects_heap = false;      // Looks for heap damage even if the service does not crash.
  std::optional<SlotWatch> watch;  // Sets ReplayOutcome::write.
  ReplayConditions conditions{};
};

struct RunLimits {
  Duration cpu_limit{};   // Exceeding it ends the run with LimitExceeded.
  Duration work_limit{};  // On CPU time plus sleep. Exceeding it ends the run with Timeout.
  std::optional<Duration> stall_limit;  // Like work_limit, on CPU time without a sign of progress.
  bool limits_sleep = false;  // A sleep beyond replay_timeout ends the run with LimitExceeded.
  // On Linux, a task that sleeps this long, or for replay_timeout, counts as idle.
  Duration min_skipped_sleep = Duration::max();
  bool extends_timeout = false;  // On Linux, see ReplayOptions::extends_timeout.
};

// What a replay of the simplest request has shown. Empty if there has been none.
struct ServiceProfile {
  Duration probe_cpu_time{};
  Duration run_allowance{};                                          // See get_run_allowance.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> code_ranges;  // The start and end of each.
  bool has_generated_code = false;                                   // As a virtual machine has.
};

// The operating system's part of the verifier. Each call runs in a confined replica of one build
// whose state is that of a service which has seen no input. An error means that the sandbox failed,
// and says nothing about the input.
class ReplayBackend {
 public:
  virtual ~ReplayBackend() = default;

  [[nodiscard]] virtual Result<ReplayOutcome> replay_script(const ReplayScript& script,
                                                            const RunProbes& probes,
                                                            const RunLimits& limits) = 0;
  // A back end without a tracer returns a trace that ends with TraceEnd::Unsupported.
  [[nodiscard]] virtual Result<Trace> trace_session(const Session& session,
                                                    const TraceOptions& options) = 0;
  // Chooses the checks for a violation that `script` commits, and tries them on it.
  [[nodiscard]] virtual Result<ExecutionFilter> derive_execution_filter(
      const Violation& violation, const ReplayScript& script) = 0;
  // Replays the script to find what the replica lacks. Each clause of the result starts with "; ".
  [[nodiscard]] virtual std::string explain_replay(const ReplayScript& /*script*/) { return {}; }
  // Replays the script to find the paths of libraries that the replica may lack: those that it
  // looks up in vain, and with includes_mapped_files those that are not part of its build.
  [[nodiscard]] virtual Result<std::vector<std::string>> list_absent_paths(
      const ReplayScript& /*script*/, bool /*includes_mapped_files*/) {
    return std::vector<std::string>();
  }
  // Replays the script to find what it asks for in vain.
  [[nodiscard]] virtual Result<ReplayAudit> audit_replay(const ReplayScript& script) {
    TOCSIN_ASSIGN_OR_RETURN(paths, list_absent_paths(script, /*includes_mapped_files=*/false));
    return ReplayAudit{.library_paths = std::move(paths)};
  }
  // Makes the next replay_script an audit too, which usually saves the replay of audit_replay.
  virtual void audit_next_replay() {}
  // Whether that replay has sent `script` under the present assumptions, and has lacked nothing.
  [[nodiscard]] virtual bool has_clean_audit(const ReplayScript& /*script*/) const { return false; }
  // Replays a proven script to find the substitutes that may cause its violation. An audit that
  // fails has a gap.
  [[nodiscard]] virtual ReplayAudit audit_proof(const ReplayScript& /*script*/,
                                                const std::optional<SlotWatch>& /*watch*/) {
    return {};
  }
  // Names what a replica's start lacks, if the agent has found that it lacks anything.
  [[nodiscard]] virtual std::optional<ReplicaGap> get_start_gap() const { return std::nullopt; }
  // Replays in a replica whose start has found its data files absent and its back ends down.
  // Returns std::nullopt if that one does not start.
  [[nodiscard]] virtual std::optional<ReplayOutcome> replay_without_start_substitutes(
      const ReplayScript& /*script*/) {
    return std::nullopt;
  }
  // Whether the function of `caller` is certain to be the only one that calls that of `callee`.
  [[nodiscard]] virtual bool is_only_caller(const CallFrame& /*caller*/,
                                            const CallFrame& /*callee*/) {
    return false;
  }
  // Replaces module names that differ between replicas.
  [[nodiscard]] virtual std::string normalize_code_location(const std::string& location) const {
    return location;
  }
  // The arguments, the environment and the text files of replicas, which can hold passwords.
  [[nodiscard]] virtual std::vector<binding::ConfigurationText> list_configuration_texts() const {
    return {};
  }
  // Small files in /etc that any program of the host may own. They follow the others in the
  // numbering of values.
  [[nodiscard]] virtual std::vector<binding::ConfigurationText> list_shared_texts() const {
    return {};
  }
  // Whether the build's programs, libraries or scripts hold `word`, so that it is no secret.
  [[nodiscard]] virtual bool is_code_word(ByteView /*word*/, bool /*includes_c_library*/) const {
    return false;
  }
  // The same for the service's own code, within the time of a fraction of a replay.
  [[nodiscard]] virtual bool is_program_word(ByteView word) const {
    return is_code_word(word, /*includes_c_library=*/false);
  }
  // Whether that code holds `word` in any form, also as the operands of instructions.
  [[nodiscard]] virtual bool is_program_constant(ByteView word) const {
    return is_program_word(word);
  }
  // Whether a file of a replica has this name.
  [[nodiscard]] virtual bool is_file_name(ByteView /*name*/) const { return false; }
  // While it is set, an absent program that the input names passes access and stat in native runs
  // and trials. Returns false if the back end cannot do that.
  virtual bool set_program_assumption(ProgramAssumption /*assumption*/) { return false; }
  // Sets ReplayConditions::helper_selector for all later native runs and trials. Returns false if
  // the back end cannot run unlisted helpers.
  virtual bool select_helpers(const HelperSelector& /*selector*/) { return false; }
  // Sets ReplayConditions::advances_clocks for all later native runs, audits and trials. Returns
  // false if the back end cannot do that.
  virtual bool advance_clocks(bool /*is_enabled*/) { return false; }
  // Null if the back end observes no effects.
  [[nodiscard]] virtual const EffectPolicy* get_effect_policy() const { return nullptr; }
  [[nodiscard]] virtual const ServiceProfile& get_profile() const = 0;
  [[nodiscard]] virtual const ReplicaSettings& get_settings() const = 0;
};

}  // namespace tocsin
