#include "execution_filter/linux/stop_analysis.h"

#include <algorithm>

#include "execution_filter/linux/patching/runtime_state.h"
#include "execution_filter/linux/policy/target_policy.h"
#include "sandbox/linux/binary/stack_unwinder.h"

namespace tocsin {
namespace {

using runtime::Request;

// A realigned frame keeps the address of its return slot in the frame, within this distance.
constexpr std::uint64_t kMaxRealignmentBytes = 4096 + 32;

std::vector<StackFrame> list_live_frames(BuildImages& images, int task_id,
                                         const Registers& registers, const ModuleMap& modules) {
  StackUnwinder unwinder([&](const std::string& path) {
    const ModuleImage* const image = images.find_module(get_module_name({.path = path}));
    return image == nullptr ? nullptr : &image->get_frame_table();
  });
  return unwinder.list_frames(task_id, registers, modules, kMaxCallStackDepth);
}

CodeAddress find_function_start(BuildImages& images, CodeAddress address) {
  const ModuleImage* const image = images.find_module(address.module);
  address.offset =
      image == nullptr ? 0 : image->get_frame_table().find_function(address.offset).first;
  return address;
}

// Returns the registers with which the service reached the hook that has trapped.
std::optional<Registers> read_hook_registers(const PatchedProcess& process, int task_id,
                                             Registers registers) {
  const auto context = read_task_value<runtime::Context>(task_id, registers.r15);
  if (!context) return std::nullopt;
  const auto address = process.find_original_address(context->return_address + kSkipPathBytes);
  if (!address) return std::nullopt;
  const std::array fields = {&registers.rax, &registers.rcx, &registers.rdx, &registers.rbx,
                             &registers.rsp, &registers.rbp, &registers.rsi, &registers.rdi,
                             &registers.r8,  &registers.r9,  &registers.r10, &registers.r11,
                             &registers.r12, &registers.r13, &registers.r14, &registers.r15};
  for (std::size_t index = 0; index < fields.size(); ++index)
    *fields[index] = context->registers[index];
  registers.rip = *address;
  return registers;
}

bool has_fragment(const FunctionPlan& plan, const CodeAddress& begin) {
  return begin.module == plan.get_module() &&
         std::ranges::count(plan.fragments, begin.offset, &FragmentPlan::begin) != 0;
}

// Whether the stack still has a frame of the plan's function at the return slot in rcx.
bool is_frame_active(BuildImages& images, const PatchedProcess& process, int task_id,
                     const Registers& registers, const FunctionPlan& plan) {
  const auto hook_registers = read_hook_registers(process, task_id, registers);
  if (!hook_registers) return false;
  const ModuleMap modules = images.read_modules(task_id);
  const auto frames = list_live_frames(images, task_id, *hook_registers, modules);
  const auto frame = std::ranges::find(frames, registers.rcx, &StackFrame::return_slot);
  if (frame == frames.end() || frame == frames.begin()) return false;
  const CodeAddress fragment =
      find_function_start(images, modules.to_code_address(frame->address - 1));
  return has_fragment(plan, fragment);
}

bool is_frame_plausible(BuildImages& images, int task_id, const Registers& registers,
                        const FunctionPlan& plan, const runtime::Hook& hook) {
  const std::uint64_t return_slot = registers.rcx;
  const auto return_address = read_task_word(task_id, return_slot);
  if (hook.frame.frame_address.is_indirect) {
    // r15 points to the saved registers, and a copy of the return address follows the saved rbp.
    const std::uint64_t base =
        read_task_word(task_id, registers.r15 + 8 * runtime::kRbp).value_or(0);
    if (return_slot - base - 16 > kMaxRealignmentBytes ||
        read_task_word(task_id, base + 8) != return_address) {
      return false;
    }
  }
  return return_address &&
         is_valid_return_address(task_id, images.read_modules(task_id), images,
                                 {plan.get_module(), plan.entry_offset}, *return_address);
}

// Returns the step that has failed, or 0.
std::uint64_t run_request(const FilterPlans& plans, const RuntimeState& state, int task_id,
                          const Registers& registers, const FunctionPlan& plan,
                          const runtime::Hook& hook) {
  const std::uint64_t value = registers.rcx;
  switch (static_cast<Request>(registers.rdi)) {
    case Request::ReportHit:
      return value;
    case Request::AdoptFrame:
      return is_frame_plausible(*plans.images, task_id, registers, plan, hook)
                 ? 0
                 : +runtime::kVerifyFrame;
    case Request::VerifyTarget:
      return is_valid_branch_target(task_id, plans.images->read_modules(task_id), *plans.images,
                                    plan.get_module(), hook, value)
                 ? 0
                 : +runtime::kVerifyTarget;
    case Request::VerifyCode:
      return state.verify_generated_code(value) ? 0 : +runtime::kVerifyCode;
    case Request::DescribeRegion:
      state.add_region(value);
      break;
    case Request::ConfirmFrame:
    case Request::ReportEdge:
      break;
  }
  return 0;
}

}  // namespace

std::optional<RuntimeHit> answer_runtime_request(const FilterPlans& plans,
                                                 const PatchedProcess& process, int task_id,
                                                 const Registers& registers) {
  const FunctionPlan* const plan = plans.find_function(registers.rsi);
  if (static_cast<Request>(registers.rdi) == Request::ConfirmFrame) {
    Registers answer = registers;
    answer.rax =
        plan == nullptr || !is_frame_active(*plans.images, process, task_id, registers, *plan);
    write_registers(task_id, answer);
    return std::nullopt;
  }
  if (plan == nullptr || !plan->hooks.contains(registers.rdx)) return std::nullopt;
  const auto& [hook, bugs_by_step] = plan->hooks.at(registers.rdx);
  const auto failed_step = static_cast<runtime::Step>(run_request(
      plans, {task_id, process.get_runtime_address()}, task_id, registers, *plan, hook));
  const auto bug = bugs_by_step.find(failed_step);
  if (bug == bugs_by_step.end()) return std::nullopt;
  return RuntimeHit{bug->second, failed_step != runtime::kVerifyFrame};
}

bool has_active_functions(BuildImages& images, int task_id, const Registers& registers,
                          const std::vector<CodeAddress>& functions) {
  if (functions.empty()) return true;
  const ModuleMap modules = images.read_modules(task_id);
  std::vector<CodeAddress> active_functions;
  for (const StackFrame& frame : list_live_frames(images, task_id, registers, modules))
    active_functions.push_back(
        find_function_start(images, modules.to_code_address(frame.address - 1)));
  return std::ranges::all_of(functions, [&](const CodeAddress& function) {
    return std::ranges::any_of(active_functions, [&](const CodeAddress& frame) {
      return frame.offset == function.offset &&
             images.remove_alias(frame.module) == images.remove_alias(function.module);
    });
  });
}

std::optional<BugId> classify_fault(const FilterPlans& plans, const PatchedProcess& process,
                                    int task_id, const Registers& registers) {
  const ModuleMap modules = plans.images->read_modules(task_id);
  const RuntimeState state(task_id, process.get_runtime_address());
  for (const StackFrame& frame : list_live_frames(*plans.images, task_id, registers, modules)) {
    const CodeAddress function =
        find_function_start(*plans.images, modules.to_code_address(frame.address - 1));
    for (const auto& plan : plans.functions) {
      const auto entry = plan->hooks.find(plan->entry_offset);
      if (entry != plan->hooks.end() && has_fragment(*plan, function) &&
          (entry->second.hook.steps & runtime::kRecordFrame) != 0 &&
          state.is_return_address_changed(plan->function_id, frame.return_slot)) {
        return entry->second.bugs_by_step.at(runtime::kRecordFrame);
      }
    }
  }
  return std::nullopt;
}

}  // namespace tocsin
