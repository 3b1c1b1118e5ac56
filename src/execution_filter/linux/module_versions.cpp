#include "execution_filter/linux/module_versions.h"

#include <algorithm>

#include "execution_filter/linux/code/check_relocation.h"

namespace tocsin {
namespace {

// On btrfs and overlayfs, a mapping has another device number than its file.
bool is_mapped(const std::vector<MemoryMapping>& mappings, const ModuleVersion& version) {
  return std::ranges::any_of(mappings, [&](const MemoryMapping& mapping) {
    return mapping.inode == version.metadata.inode && (mapping.device == version.metadata.device ||
                                                       get_module_name(mapping) == version.module);
  });
}

bool has_checked_code(BuildImages& images, const std::string& module,
                      const ExecutionFilterSet& filters) {
  return std::ranges::any_of(filters.filters, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.checks, [&](const ExecutionCheck& check) {
      return check.location.module == module && relocate_check(images, entry.second, check);
    });
  });
}

}  // namespace

void ModuleVersions::add_version(const ModuleVersion& version) {
  std::erase_if(versions_, [&](const ModuleVersion& known) {
    return known.metadata.is_same_file(version.metadata);
  });
  versions_.push_back(version);
}

std::shared_ptr<BuildImages> ModuleVersions::select_images(
    int task_id, const std::shared_ptr<BuildImages>& build, const ExecutionFilterSet& filters) {
  if (versions_.empty()) return build;
  const std::vector<MemoryMapping> mappings = read_memory_mappings(task_id);
  std::erase_if(versions_, [&](const ModuleVersion& version) {
    return has_module_version(*build, version) || !is_mapped(mappings, version);
  });
  std::shared_ptr<BuildImages> images = build;
  for (const ModuleVersion& version : versions_) {
    const auto& files = images->get_module_files();
    const auto other = files.find(version.module);
    const bool has_both_files =
        other != files.end() && is_mapped(mappings, {other->first, other->second});
    auto candidate = images->replace_module(version.module, version.file);
    if (!has_both_files || (!has_checked_code(*images, version.module, filters) &&
                            has_checked_code(*candidate, version.module, filters))) {
      images = std::move(candidate);
    } else {
      images = images->add_version(version.module, version.file);
    }
  }
  return images;
}

std::vector<ModuleVersion> list_replaced_modules(const BuildImages& previous,
                                                 const BuildImages& current) {
  std::vector<ModuleVersion> versions;
  for (const auto& [module, file] : previous.get_module_files()) {
    ModuleVersion version{module, file};
    if (!has_module_version(current, version)) versions.push_back(std::move(version));
  }
  return versions;
}

bool has_module_version(const BuildImages& build, const ModuleVersion& version) {
  const auto entry = build.get_module_files().find(version.module);
  return entry != build.get_module_files().end() &&
         read_file_metadata(entry->second->get()).is_same_file(version.metadata);
}

}  // namespace tocsin
