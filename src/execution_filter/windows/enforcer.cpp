#include "execution_filter/windows/enforcer.h"

#include "execution_filter/windows/policies.h"
#include "sandbox/windows/debug/function_code.h"

namespace tocsin {

ExecutionFilterEnforcer::ExecutionFilterEnforcer(Debugger& debugger, EnforcementMode mode,
                                                 HitHandler on_hit)
    : process_(debugger.get_process()),
      breakpoints_(debugger.get_breakpoints()),
      mode_(mode),
      on_hit_(std::move(on_hit)) {}

void ExecutionFilterEnforcer::set_filters(const ExecutionFilterSet& filters) {
  // The process is running. Unchanged filters keep their breakpoints, and the others lose theirs
  // only once the new ones are in place.
  auto obsolete_filters = std::exchange(filters_.filters, {});
  for (const auto& [bug_id, filter] : filters.filters) {
    if (const auto previous = obsolete_filters.find(bug_id);
        previous != obsolete_filters.end() && previous->second == filter) {
      filters_.filters.insert(obsolete_filters.extract(previous));
      continue;
    }
    failures_.erase(bug_id);
    filters_.filters[bug_id] = filter;
    for (const auto& [base, module] : process_.get_modules()) apply_filter(bug_id, module);
  }
  for (const auto& [bug_id, filter] : obsolete_filters) breakpoints_.remove_breakpoints(&filter);
  std::erase_if(failures_,
                [this](const auto& entry) { return !filters_.filters.contains(entry.first); });
}

void ExecutionFilterEnforcer::handle_module(const LoadedModule& module) {
  for (const auto& [bug_id, filter] : filters_.filters) apply_filter(bug_id, module);
}

void ExecutionFilterEnforcer::apply_filter(const BugId& bug_id, const LoadedModule& module) {
  for (const ExecutionCheck& check : filters_.filters.at(bug_id).checks) {
    if (check.location.module != module.name) continue;
    if (const Result<> result = apply_check(bug_id, check, module); !result)
      failures_[bug_id] = escape_bytes(result.error().message);
  }
}

Result<> ExecutionFilterEnforcer::apply_check(const BugId& bug_id, const ExecutionCheck& check,
                                              const LoadedModule& module) {
  const std::uint64_t offset = check.location.offset;
  if (hash_function_code(*module.image, offset) != check.code_hash)
    return make_error("{}{}", kMissingCodeFailure, to_string(check.location));
  if (check.kind == CheckKind::CriticalCall) return {};
  const void* owner = &filters_.filters.at(bug_id);
  if (check.kind == CheckKind::Frame) {
    return add_frame_check(process_, breakpoints_, module.base + offset, owner,
                           mode_ == EnforcementMode::Screening,
                           std::bind_front(&ExecutionFilterEnforcer::report_hit, this, bug_id));
  }
  TOCSIN_ASSIGN_OR_RETURN(code, decode_function(*module.image, offset));
  if (check.kind != CheckKind::Transfer || !code.contains(offset))
    return make_error("Windows has no {} check for {}", to_string(check.kind),
                      to_string(check.location));
  return breakpoints_.add_breakpoint(
      module.base + offset, owner,
      std::bind_front(&ExecutionFilterEnforcer::check_transfer, this, bug_id));
}

void ExecutionFilterEnforcer::check_transfer(const BugId& bug_id, StoppedThread& thread) {
  const std::uint64_t address = thread.registers.Rip;
  const LoadedModule& module = *process_.find_module(address);
  const auto read_without_breakpoint = [&](std::uint64_t source, std::size_t length) {
    return source == address
               ? Bytes(module.image->get_bytes(address - module.base).substr(0, length))
               : process_.read_memory(source, length);
  };
  const auto branch =
      evaluate_branch(read_without_breakpoint, to_branch_registers(thread.registers));
  if (!branch || is_valid_branch_target(process_, branch->transfer)) return;
  const bool can_skip =
      mode_ == EnforcementMode::Screening && branch->transfer.kind == BranchKind::Call;
  if (can_skip) thread.registers.Rip = branch->next_address;
  report_hit(bug_id, thread, can_skip);
}

std::optional<CallAssessment> ExecutionFilterEnforcer::assess_exec(
    const ObservedExec& call, bool extends_cleared_call) const {
  const auto is_on_stack = [&](const ExecutionCheck& check) {
    return check.kind == CheckKind::CriticalCall &&
           std::ranges::any_of(call.call_stack, [&](const CallFrame& frame) {
             return check.location == CodeAddress{frame.address.module, frame.function_begin};
           });
  };
  return assess_call(
      list_call_filters(filters_), {call.path, call.arguments}, extends_cleared_call,
      [&](const BugId& bug_id) { return !failures_.contains(bug_id); },
      [&](const BugId& bug_id) {
        return std::ranges::all_of(filters_.filters.at(bug_id).checks, is_on_stack);
      });
}

void ExecutionFilterEnforcer::report_hit(const BugId& bug_id, StoppedThread& thread,
                                         bool can_survive) {
  on_hit_({bug_id, can_survive ? HitAction::Skipped : HitAction::EndedProcess,
           process_.get_process_id(), static_cast<int>(thread.id)});
  if (can_survive) return;
  thread.registers.Rip = 0;  // Termination is asynchronous.
  process_.kill_process();
}

std::uint64_t hash_function_code(const PeImage& image, std::uint64_t offset) {
  Bytes code;
  for (const FunctionFragment& fragment : image.list_fragments(offset))
    code += image.get_bytes(fragment.begin).substr(0, fragment.end - fragment.begin);
  return code.empty() ? 0 : load_big_endian<std::uint64_t>(compute_sha256(code).as_bytes());
}

}  // namespace tocsin
