#include "execution_filter/windows/check_selection.h"

#include "execution_filter/windows/enforcer.h"

namespace tocsin {
namespace {

// A helper that runs commands, and its caller.
constexpr std::size_t kCriticalCallerCount = 2;

std::vector<ExecutionCheck> check_service_functions(CheckKind kind, const CallFrames& frames,
                                                    std::size_t max_count) {
  std::vector<ExecutionCheck> checks;
  for (const CallFrame& frame : frames) {
    if (!frame.is_runtime_library && checks.size() < max_count)
      checks.push_back({kind, {frame.address.module, frame.function_begin}});
  }
  return checks;
}

std::vector<ExecutionCheck> list_checks(const Violation& violation) {
  if (violation.type == ViolationType::FunctionArgument)
    return check_service_functions(CheckKind::CriticalCall, violation.call_stack,
                                   kCriticalCallerCount);
  if (const auto& write = violation.write) {
    const CallFrame& owner = write->call_stack.at(write->slot.owner_frame_index);
    std::vector<ExecutionCheck> checks{
        {CheckKind::Frame, {owner.address.module, owner.function_begin}}};
    // The overflow also reaches a function pointer, which is used before the frame returns.
    if (violation.branch_kind != BranchKind::Return && violation.branch.is_known())
      checks.push_back({CheckKind::Transfer, violation.branch});
    return checks;
  }
  // The binary's own check ends the process.
  if (violation.type == ViolationType::BufferOverflow)
    return check_service_functions(CheckKind::Frame, violation.call_stack, 1);
  return {{violation.branch_kind == BranchKind::Return ? CheckKind::Frame : CheckKind::Transfer,
           violation.branch}};
}

}  // namespace

Result<std::vector<ExecutionCheck>> select_checks(const Violation& violation,
                                                  const ImagesByName& images) {
  std::vector<ExecutionCheck> checks = list_checks(violation);
  if (checks.empty())
    return make_error("the violation has no function of the service on its stack");
  for (ExecutionCheck& check : checks) {
    if (const auto image = images.find(check.location.module); image != images.end())
      check.code_hash = hash_function_code(*image->second, check.location.offset);
    if (check.code_hash == 0) {
      return make_error("the {} check needs a function with unwind information, and has {}",
                        to_string(check.kind), to_string(check.location));
    }
  }
  return checks;
}

}  // namespace tocsin
