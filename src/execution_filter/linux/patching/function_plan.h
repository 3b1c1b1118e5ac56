#pragma once

#include <map>
#include <vector>

#include "execution_filter/execution_filter.h"
#include "execution_filter/linux/code/function_code.h"

// Expands the templates of checks into hooks. Everything in a plan comes from the module's own
// code; a check only selects the function, the template and, for some kinds, one instruction.
namespace tocsin {

struct BugCheck {
  BugId bug_id;
  ExecutionCheck check;
  bool is_outermost_writer = false;  // The first check of its filter that limits writes.
  bool has_persistent_code = false;  // Its filter has a CodeOverwrite check.

  bool operator==(const BugCheck&) const = default;
};

struct PlannedHook {
  runtime::Hook hook;  // A RIP-relative target still has a module offset.
  std::map<runtime::Step, BugId> bugs_by_step;
};

// Consecutive instructions that move into a trampoline, and are replaced by a jump or a trap.
struct PatchWindow {
  std::vector<Instruction> instructions;
  bool has_jump = false;
};

struct FragmentPlan {
  std::uint64_t begin = 0;
  ByteView code;
  std::vector<PatchWindow> windows;  // Sorted, and not empty.
  // What `code` and the instructions refer to. The module's file can be overwritten.
  std::shared_ptr<const Bytes> storage;
};

struct FunctionPlan {
  std::uint32_t function_id = 0;
  std::vector<BugCheck> checks;
  std::map<std::uint64_t, PlannedHook> hooks;  // By module offset.
  std::vector<FragmentPlan> fragments;
  std::uint64_t entry_offset = 0;

  [[nodiscard]] const std::string& get_module() const {
    return checks.front().check.location.module;
  }
};

struct PlanOptions {
  EnforcementMode mode = EnforcementMode::Live;
  HookEntry entry = HookEntry::Jump;
};

struct PlanFailure {
  BugId bug_id;
  std::string reason;
};

// Completes a plan that has its first two members. The checks lie in one function of `image`.
[[nodiscard]] std::optional<PlanFailure> plan_function(const ModuleImage& image,
                                                       const PlanOptions& options,
                                                       FunctionPlan& plan);

}  // namespace tocsin
