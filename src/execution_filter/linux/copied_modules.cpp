#include "execution_filter/linux/copied_modules.h"

#include <algorithm>
#include <set>

#include "common/hash.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxCopyCount = 1024;

}  // namespace

void CopiedModules::observe_replica(const std::vector<int>& task_ids) {
  // Most services make no copy, and then need no further reads of /proc.
  if (task_ids.empty() || (std::exchange(has_observed_replica_, true) && copies_.empty())) return;
  for (const int task_id : task_ids) observe_task(task_id);
}

void CopiedModules::observe_task(int task_id) {
  const BuildImages::ModuleFiles& files = images_->get_module_files();
  std::optional<ModuleMap> build_modules;
  for (const MemoryMapping& mapping : read_memory_mappings(task_id)) {
    if (!mapping.is_executable || mapping.inode == 0) continue;
    const std::string name = get_module_name(mapping);
    if (files.contains(name) || std::ranges::count(copies_, name, &Copy::name) != 0) continue;
    if (!build_modules) build_modules = images_->read_modules(task_id);
    const std::string module = build_modules->to_code_address(mapping.start).module;
    if (files.contains(module)) copies_.push_back({name, module});
    if (copies_.size() > kMaxCopyCount) copies_.pop_front();
  }
}

std::string CopiedModules::normalize_code_location(std::string code_location) const {
  for (const auto& [name, module] : copies_) {
    for (std::size_t index = 0;
         (index = code_location.find(name + '+', index)) != std::string::npos; ++index) {
      if (index != 0 && code_location[index - 1] != ',') continue;
      code_location.replace(index, name.size(),
                            fmt::format("copy-{:016x}", hash_bytes(images_->read_header(module))));
    }
  }
  return code_location;
}

Result<ExecutionFilter> CopiedModules::derive_filter(Violation violation,
                                                     const TrialSetup& setup) const {
  std::set<std::string> modules;
  for (CodeAddress* const address : list_code_addresses(violation)) {
    const auto copy = std::ranges::find(copies_, address->module, &Copy::name);
    if (copy != copies_.end()) modules.insert(address->module = copy->build_module);
  }
  TOCSIN_ASSIGN_OR_RETURN(filter, derive_execution_filter(violation, images_, setup));
  for (const ExecutionCheck& check : std::vector(filter.checks)) {
    if (!modules.contains(check.location.module)) continue;
    for (const std::string& module : images_->list_copies(check.location.module))
      filter.checks.emplace_back(check).location.module = module;
  }
  if (filter.checks.size() <= kMaxExecutionCheckCount) return filter;
  return ExecutionFilter{.limitation = "the build has too many copies of the library"};
}

}  // namespace tocsin
