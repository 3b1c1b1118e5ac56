#include "execution_filter/linux/derivation.h"

#include <algorithm>
#include <csignal>
#include <set>

#include "execution_filter/linux/check_selection.h"
#include "execution_filter/linux/code/check_relocation.h"
#include "execution_filter/linux/filter_plans.h"
#include "execution_filter/linux/replay_handler.h"
#include "sandbox/linux/binary/allocator_discovery.h"

namespace tocsin {
namespace {

constexpr int kMaxTrialCount = 3;

// Completes the checks from the replica's state before any input, and then applies them.
class Trial final : public StopHandler {
 public:
  Trial(const Violation& violation, const std::shared_ptr<BuildImages>& images,
        ExecutionFilter& filter)
      : violation_(violation), images_(images), filter_(filter) {}

  void attach_tasks(InputSource& input) override { input_ = &input; }

  StopAction handle_event(const TaskEvent& event) override {
    if (!handler_) {
      ExecutionCheck& last_check = filter_.checks.back();
      if (last_check.kind == CheckKind::CodeData && is_code_present(event.task_id)) {
        last_check.kind = CheckKind::CodeOverwrite;
      }
      lacks_red_zones_ =
          std::ranges::count(filter_.checks, CheckKind::HeapStores, &ExecutionCheck::kind) > 0 &&
          discover_allocator(event.task_id, ModuleMap(event.task_id)).kind != AllocatorKind::Other;
      handler_.emplace(ExecutionFilterSet{{{BugId(), filter_}}}, images_, input_->get_tasks(),
                       input_->get_resume_mode());
    }
    if (event.kind == TaskEventKind::Signal && event.value == SIGTRAP)
      record_request(event.task_id);
    return handler_->handle_event(event);
  }

  // A fault at the target of a tail call looks as if the enclosing call had made it. Returns true
  // after adding a check at a tail call of a function that the checked branch has entered.
  bool add_tail_call_checks() {
    const std::size_t previous_count = filter_.checks.size();
    for (const auto& [module, offset] : targets_) {
      const ModuleImage* const image = images_->find_module(module);
      if (image == nullptr) continue;
      for (const Instruction& jump : list_tail_calls(*image, offset)) {
        const ExecutionCheck check{
            CheckKind::Transfer, {module, jump.offset}, hash_function_code(*image, jump.offset)};
        if (jump.indirect_target && filter_.checks.size() < kMaxExecutionCheckCount &&
            std::ranges::count(filter_.checks, check) == 0) {
          filter_.checks.push_back(check);
        }
      }
    }
    return filter_.checks.size() != previous_count;
  }

  // Returns why the filter does not cover its bug, or an empty string.
  [[nodiscard]] std::string find_limitation(const ReplayOutcome& outcome) const {
    if (!handler_) return "the trial did not run";
    const auto& failures = handler_->get_enforcer().get_failures();
    if (!failures.empty()) return failures.begin()->second;
    // The first store to the next slot looks like a correct one.
    if (lacks_red_zones_) return "single stores can be checked only in glibc's heap";
    if (has_hit() || outcome.end == ReplayEnd::HardeningAbort) return {};
    // The check has judged the violation, and the sender has chosen a target of the
    // service itself. Every other choice would have been refused, so the check fits the bug.
    const bool has_accepted_target = violation_.type == ViolationType::ExecutionControl &&
                                     !targets_.empty() && outcome.signal_number == 0;
    if (has_accepted_target) return {};
    return "its checks did not stop the exploit in a replica";
  }

  [[nodiscard]] bool has_hit() const { return handler_ && handler_->get_hit(); }
  // Whether a check has judged a frame from the service's start.
  [[nodiscard]] bool has_adopted_frame() const { return has_adopted_frame_; }

 private:
  void record_request(int task_id) {
    const Registers registers = read_registers(task_id).value_or(Registers{});
    const auto request = static_cast<runtime::Request>(registers.rdi);
    has_adopted_frame_ |= request == runtime::Request::AdoptFrame;
    if (request == runtime::Request::VerifyTarget && targets_.size() < kMaxExecutionCheckCount)
      targets_.push_back(images_->read_modules(task_id).to_code_address(registers.rcx));
  }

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
  const InputSource* input_ = nullptr;
  std::optional<ExecutionFilterHandler> handler_;
  std::vector<CodeAddress> targets_;
  bool has_adopted_frame_ = false;
  bool lacks_red_zones_ = false;  // And the filter needs them.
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

// Whether the checks stop a run of probe_request, or of no input, that is harmless without them.
Result<bool> refuses_probe(const Violation& violation, const std::shared_ptr<BuildImages>& images,
                           ExecutionFilter filter, const TrialSetup& setup) {
  const ReplayScript probe{{Bytes(setup.probe_request)}};
  Trial trial(violation, images, filter);
  TOCSIN_RETURN_IF_ERROR(setup.run_trial(probe, &trial));
  if (!trial.has_hit()) return false;
  TOCSIN_ASSIGN_OR_RETURN(outcome, setup.run_trial(probe, nullptr));
  return outcome.signal_number == 0;
}

Result<ExecutionFilter> select_and_try_checks(const Violation& violation,
                                              const std::shared_ptr<BuildImages>& images,
                                              const TrialSetup& setup) {
  auto checks = select_checks(violation, *images);
  if (!checks) return make_empty_filter(checks.error().message);
  ExecutionFilter filter{std::move(*checks)};
  // Such a check changes no code, and replays rather than constants decide its calls.
  if (has_call_check(filter)) {
    if (filter.checks.front().location.is_known()) add_function_signatures(*images, filter);
    filter.covers_bug = true;
    return filter;
  }
  bool needs_probe = !setup.probe_request.empty();
  for (int trial_count = 1;; ++trial_count) {
    Trial trial(violation, images, filter);
    TOCSIN_ASSIGN_OR_RETURN(outcome, setup.run_trial(setup.exploit, &trial));
    if (outcome.end == ReplayEnd::Timeout) {
      return make_error("the trial of the execution filter reached {}", outcome.detail);
    }
    const std::string limitation = trial.find_limitation(outcome);
    needs_probe |= trial.has_adopted_frame();
    if (limitation.empty()) break;
    if (trial_count == kMaxTrialCount || !trial.add_tail_call_checks())
      return make_empty_filter(limitation);
  }
  add_function_signatures(*images, filter);
  if (needs_probe) {
    TOCSIN_ASSIGN_OR_RETURN(is_refused, refuses_probe(violation, images, filter, setup));
    if (is_refused) return make_empty_filter(kRefusedProbeLimitation);
  }
  for (const ExecutionCheck& check : filter.checks) {
    if (!has_unchecked_store(check, *images)) continue;
    filter.limitation = "a checked function has a store that no template fits";
  }
  filter.covers_bug = filter.limitation.empty();
  return filter;
}

Result<ExecutionFilter> derive_in_named_modules(const Violation& violation,
                                                const std::shared_ptr<BuildImages>& images,
                                                const TrialSetup& setup) {
  TOCSIN_ASSIGN_OR_RETURN(filter, select_and_try_checks(violation, images, setup));
  if (!violation.write || violation.write->slot.kind == SlotKind::CodePointer ||
      violation.branch_kind == BranchKind::Return || !violation.branch.is_known()) {
    return filter;
  }
  // A shorter overflow replaces the same pointer without leaving the allocation or the locals, so
  // the check of the branch must stop the exploit alone.
  const Violation hijack{ViolationType::ExecutionControl, violation.branch_kind, violation.branch};
  TOCSIN_ASSIGN_OR_RETURN(branch_filter, select_and_try_checks(hijack, images, setup));
  filter.checks.insert(filter.checks.end(), branch_filter.checks.begin(),
                       branch_filter.checks.end());
  if (filter.checks.size() > kMaxExecutionCheckCount) return branch_filter;
  branch_filter.checks = std::move(filter.checks);
  branch_filter.signatures.merge(filter.signatures);
  return branch_filter;
}

// A code address has only a file name. Returns the violation for each further file of such a name.
std::vector<Violation> list_alias_violations(Violation violation, const BuildImages& images) {
  std::set<std::string> modules;
  for (const CodeAddress* const address : list_code_addresses(violation))
    modules.insert(address->module);
  std::vector<Violation> violations;
  for (const std::string& module : modules) {
    for (const std::string& alias : images.list_aliases(module)) {
      for (CodeAddress* const address : list_code_addresses(violations.emplace_back(violation))) {
        if (address->module == module) address->module = alias;
      }
    }
  }
  return violations;
}

}  // namespace

std::vector<CodeAddress*> list_code_addresses(Violation& violation) {
  std::vector<CodeAddress*> addresses = {&violation.branch};
  for (CallFrame& frame : violation.call_stack) addresses.push_back(&frame.address);
  if (!violation.write) return addresses;
  for (CallFrame& frame : violation.write->call_stack) addresses.push_back(&frame.address);
  return addresses;
}

Result<ExecutionFilter> derive_execution_filter(const Violation& violation,
                                                const std::shared_ptr<BuildImages>& images,
                                                const TrialSetup& setup) {
  TOCSIN_ASSIGN_OR_RETURN(filter, derive_in_named_modules(violation, images, setup));
  if (!filter.checks.empty()) return filter;
  for (const Violation& candidate : list_alias_violations(violation, *images)) {
    TOCSIN_ASSIGN_OR_RETURN(alias_filter, derive_in_named_modules(candidate, images, setup));
    // An alias holds for one build only. A check applies to each file of the name that has its
    // code.
    for (ExecutionCheck& check : alias_filter.checks)
      check.location.module = images->remove_alias(check.location.module);
    if (!alias_filter.checks.empty()) return alias_filter;
  }
  return filter;
}

}  // namespace tocsin
