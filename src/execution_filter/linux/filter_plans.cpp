#include "execution_filter/linux/filter_plans.h"

#include <algorithm>

#include "execution_filter/linux/code/check_relocation.h"
#include "execution_filter/linux/code/function_code.h"

namespace tocsin {
namespace {

// Each takes a mapping and at least one page in every process.
constexpr std::size_t kMaxFunctionCount = 1024;

using FunctionKey = std::pair<std::string, std::uint64_t>;
using ChecksByFunction = std::map<FunctionKey, std::vector<BugCheck>>;

// Returns the check for each file that has its module's name and its code.
std::vector<ExecutionCheck> list_check_copies(BuildImages& images, const ExecutionFilter& filter,
                                              ExecutionCheck check) {
  std::vector<std::string> modules = images.list_aliases(check.location.module);
  modules.insert(modules.begin(), check.location.module);
  std::vector<ExecutionCheck> copies;
  for (const std::string& module : modules) {
    check.location.module = module;
    if (const auto copy = relocate_check(images, filter, check)) copies.push_back(*copy);
  }
  return copies;
}

Result<> add_filter(const BugId& bug_id, const ExecutionFilter& filter, FilterPlans& plans,
                    ChecksByFunction& checks_by_function) {
  const bool has_persistent_code =
      std::ranges::count(filter.checks, CheckKind::CodeOverwrite, &ExecutionCheck::kind) != 0;
  bool has_writer = false;
  for (const ExecutionCheck& original : filter.checks) {
    if (original.kind == CheckKind::Effect ||
        (original.kind == CheckKind::CriticalCall && !original.location.is_known())) {
      plans.critical_calls.try_emplace(bug_id);
      continue;
    }
    const std::vector<ExecutionCheck> copies = list_check_copies(*plans.images, filter, original);
    if (copies.empty())
      return make_error("{}{}", kMissingCodeFailure, to_string(original.location));
    if (original.kind == CheckKind::CriticalCall) {
      const auto& [module, offset] = copies.front().location;
      const FrameTable& frames = plans.images->find_module(module)->get_frame_table();
      plans.critical_calls[bug_id].push_back({module, frames.find_function(offset).first});
      continue;
    }
    const bool is_writer =
        original.kind >= CheckKind::StackCopies && original.kind <= CheckKind::HeapStores;
    const bool is_outermost_writer = is_writer && !std::exchange(has_writer, true);
    for (const ExecutionCheck& check : copies) {
      const auto& [module, offset] = check.location;
      checks_by_function[{module, find_function_entry(*plans.images->find_module(module), offset)}]
          .push_back({bug_id, check, is_outermost_writer, has_persistent_code});
    }
  }
  return {};
}

// Returns false after adding a failure, which may change other functions' checks.
bool plan_functions(ChecksByFunction& checks_by_function, PlanOptions options,
                    FunctionPlans& known_plans, FilterPlans& plans) {
  plans.functions.clear();
  for (auto& [key, checks] : checks_by_function) {
    std::erase_if(checks,
                  [&](const BugCheck& entry) { return plans.failures.contains(entry.bug_id); });
    if (checks.empty()) continue;
    if (plans.functions.size() == kMaxFunctionCount) {
      for (const BugCheck& entry : checks) {
        plans.failures[entry.bug_id] =
            fmt::format("{}{} is reached", kFunctionLimitFailure, kMaxFunctionCount);
      }
      continue;
    }
    auto known = std::ranges::find(known_plans, checks, &FunctionPlan::checks);
    if (known == known_plans.end()) {
      FunctionPlan plan{plans.next_function_id++, checks};
      if (auto failure = plan_function(*plans.images->find_module(key.first), options, plan)) {
        plans.failures.emplace(failure->bug_id, std::move(failure->reason));
        return false;
      }
      known = known_plans.insert(known, std::make_shared<const FunctionPlan>(std::move(plan)));
    }
    plans.functions.push_back(*known);
  }
  return true;
}

}  // namespace

const FunctionPlan* FilterPlans::find_function(std::uint64_t function_id) const {
  const auto plan = std::ranges::find(functions, function_id, &FunctionPlan::function_id);
  return plan == functions.end() ? nullptr : plan->get();
}

FilterPlans plan_filters(const ExecutionFilterSet& filters, std::shared_ptr<BuildImages> images,
                         PlanOptions options, const FilterPlans& previous) {
  FilterPlans plans{.images = std::move(images), .next_function_id = previous.next_function_id};
  ChecksByFunction checks_by_function;
  for (const auto& [bug_id, filter] : filters.filters) {
    const Result<> added = add_filter(bug_id, filter, plans, checks_by_function);
    if (!added) plans.failures[bug_id] = added.error().message;
  }
  FunctionPlans known_plans = previous.functions;
  while (!plan_functions(checks_by_function, options, known_plans, plans)) {
  }
  for (const auto& [bug_id, reason] : plans.failures) plans.critical_calls.erase(bug_id);
  return plans;
}

void warm_up_planning(const std::shared_ptr<BuildImages>& images, const std::string& program) {
  const std::string module = get_module_name({.path = program});
  const ModuleImage* const image = images->find_module(module);
  if (image == nullptr) return;
  const FrameTable& frames = image->get_frame_table();
  const GElf_Shdr text = frames.get_file().find_section(".text").value_or(GElf_Shdr{});
  const std::uint64_t offset = text.sh_addr + text.sh_size / 2 - frames.get_link_address();
  std::ignore = image->find_import(offset);
  const ExecutionCheck check{
      CheckKind::Frame, {module, offset}, hash_function_code(*image, offset)};
  for (const auto& plan : plan_filters({{{BugId(), {{check}}}}}, images, {}).functions) {
    for (const FragmentPlan& fragment : plan->fragments)
      std::ignore = assemble_patch(*plan, fragment, {});
  }
}

}  // namespace tocsin
