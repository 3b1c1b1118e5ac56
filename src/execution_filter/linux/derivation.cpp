#include "execution_filter/linux/derivation.h"

#include <algorithm>

#include "execution_filter/linux/check_selection.h"
#include "execution_filter/linux/filter_plans.h"
#include "execution_filter/linux/replay_handler.h"

namespace tocsin {
namespace {

// Completes the checks from the replica's state before any input, and then applies them.
class Trial final : public StopHandler {
 public:
  Trial(const Violation& violation, const std::shared_ptr<BuildImages>& images,
        ExecutionFilter& filter)
      : violation_(violation), images_(images), filter_(filter) {}

  StopAction handle_event(const TaskEvent& event) override {
    if (!handler_) {
      ExecutionCheck& last_check = filter_.checks.back();
      if (last_check.kind == CheckKind::CodeData && is_code_present(event.task_id)) {
        last_check.kind = CheckKind::CodeOverwrite;
      }
      handler_.emplace(ExecutionFilterSet{{{BugId(), filter_}}}, images_);
    }
    return handler_->handle_event(event);
  }

  // Returns why the filter does not cover its bug, or an empty string.
  [[nodiscard]] std::string find_limitation(ReplayEnd end) const {
    if (!handler_) return "the trial did not run";
    const auto& failures = handler_->get_enforcer().get_failures();
    if (!failures.empty()) return failures.begin()->second;
    if (handler_->get_hit() || end == ReplayEnd::HardeningAbort) return {};
    return "its checks did not stop the exploit in a replica";
  }

 private:
  [[nodiscard]] bool is_code_present(int task_id) const {
    if (!violation_.write) return false;
    const std::uint64_t address = violation_.write->slot.address;
    const ModuleMap modules(task_id);
    const MemoryMapping* const mapping = modules.find_mapping(address);
    return mapping != nullptr && mapping->is_executable &&
           read_task_word(task_id, address).value_or(0) != 0;
  }

  const Violation& violation_;
  const std::shared_ptr<BuildImages>& images_;
  ExecutionFilter& filter_;
  std::optional<ExecutionFilterHandler> handler_;
};

ExecutionFilter make_empty_filter(std::string_view limitation) {
  return {.limitation = escape_bytes(limitation).substr(0, kMaxExecutionFilterTextBytes)};
}

// Only a heap overflow depends on a check of every store.
bool has_unchecked_store(const ExecutionCheck& check, BuildImages& images) {
  if (check.kind != CheckKind::HeapStores) return false;
  const auto fragment =
      decode_fragment(*images.find_module(check.location.module), check.location.offset);
  return fragment && std::ranges::any_of(*fragment, &Instruction::has_unsupported_store);
}

}  // namespace

Result<ExecutionFilter> derive_execution_filter(const Violation& violation,
                                                const std::shared_ptr<BuildImages>& images,
                                                const TrialRunner& run_trial) {
  auto checks = select_checks(violation, *images);
  if (!checks) return make_empty_filter(checks.error().message);
  ExecutionFilter filter{std::move(*checks)};
  Trial trial(violation, images, filter);
  TOCSIN_ASSIGN_OR_RETURN(outcome, run_trial(trial));
  if (outcome.end == ReplayEnd::Timeout) {
    return make_error("the trial of the execution filter reached {}", outcome.detail);
  }
  if (const std::string limitation = trial.find_limitation(outcome.end); !limitation.empty()) {
    return make_empty_filter(limitation);
  }
  for (const ExecutionCheck& check : filter.checks) {
    if (!has_unchecked_store(check, *images)) continue;
    filter.limitation = "a checked function has a store that no template fits";
  }
  filter.covers_bug = filter.limitation.empty();
  return filter;
}

}  // namespace tocsin
