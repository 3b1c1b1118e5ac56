#include "screening/linux/replica_allocator.h"

#include <algorithm>

#include "execution_filter/linux/code/module_image.h"
#include "platform/linux/process/process_control.h"
#include "sandbox/linux/binary/module_map.h"

namespace tocsin {
namespace {

constexpr char kLibraryImage[] = {
#include "screening/exact_allocator.inc"
};
constexpr std::string_view kLibraryPath = "/tocsin-allocator.so";
constexpr std::string_view kPreloadPrefix = "LD_PRELOAD=";

bool uses_libc_allocator(const ReplicaSpec& spec) {
  BuildImages images(spec);
  std::set<std::string> allocator_modules;
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Code) continue;
    const std::string module = get_module_name({.path = path});
    const ModuleImage* const image = images.find_module(module);
    if (image != nullptr && image->find_export("malloc")) allocator_modules.insert(module);
  }
  return allocator_modules == std::set{std::string(kLibcModule)};
}

}  // namespace

void add_exact_allocator(const ExecutionFilterSet& filters, ReplicaSpec& spec) {
  if (!has_heap_check(filters) || !uses_libc_allocator(spec)) return;
  spec.files[std::string(kLibraryPath)] = {.role = FileRole::Support,
                                           .content = {kLibraryImage, sizeof(kLibraryImage)}};
  std::string_view preload = kPreloadPrefix;
  for (const std::string& variable : spec.environment) {
    if (variable.starts_with(kPreloadPrefix)) preload = variable;
  }
  set_variable(spec.environment, fmt::format("{} {}", preload, kLibraryPath));
  // A mapping is rounded to pages, and the size from which glibc uses one depends on the history.
  set_variable(spec.environment, "MALLOC_MMAP_MAX_=0");
  // That also fixes this threshold. The value is the highest that glibc would choose itself.
  set_variable(spec.environment, fmt::format("MALLOC_TRIM_THRESHOLD_={}", 64 << 20));
}

}  // namespace tocsin
