// The readers of a service's ELF files, call frame information and instructions.

#include <sys/mman.h>

#include "execution_filter/linux/filter_plans.h"
#include "platform/child_process.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/result_matchers.h"

namespace tocsin::fuzz {
namespace {

const std::string kModule = "module.so";

std::vector<Bytes> make_module_seeds() {
  std::vector<Bytes> seeds;
  for (const char* name :
       {"fixtures/libsample-eh-frame-hdr.so", "fixtures/libsample-no-eh-frame-hdr.so"})
    seeds.push_back(require_value(read_file(get_sibling_path(name), 8192)));
  return seeds;
}

// Returns whether any check fits the function.
bool plan_all_checks(const std::shared_ptr<BuildImages>& images, const CodeAddress& location) {
  const std::uint64_t hash = hash_function_code(*images->find_module(kModule), location.offset);
  bool has_patch = false;
  for (const CheckKind kind : {CheckKind::StackStores, CheckKind::HeapStores}) {
    const ExecutionFilter filter{{{CheckKind::Frame, location, hash}, {kind, location, hash}}};
    for (const auto& plan : plan_filters({{{BugId(), filter}}}, images, {}).functions) {
      for (const FragmentPlan& fragment : plan->fragments)
        has_patch |= check_result(assemble_patch(*plan, fragment, {}));
    }
  }
  return has_patch;
}

bool run_module(ByteView input) {
  const auto file = std::make_shared<FileDescriptor>(memfd_create("module", MFD_CLOEXEC));
  require_value(write_file(fmt::format("/proc/self/fd/{}", file->get()), input));
  ReplicaSpec build;
  build.files["/" + kModule].descriptor = file;
  const auto images = std::make_shared<BuildImages>(build);
  const ModuleImage* const image = images->find_module(kModule);
  if (image == nullptr) return false;
  std::ignore = image->get_frame_table().get_file().read_interpreter();
  bool has_patch = false;
  for (const char* name : {"copy_text", "format_text"}) {
    const CodeAddress location{kModule, image->find_export(name).value_or(0)};
    const auto [begin, end] = image->get_frame_table().find_function(location.offset);
    check_invariant(end == 0 || (begin <= location.offset && location.offset < end),
                    "a function contains the offset by which it was found");
    std::ignore = image->is_address_taken(location.offset);
    std::ignore = list_local_callees(*image, location.offset);
    std::ignore = list_tail_calls(*image, location.offset);
    has_patch |= plan_all_checks(images, location);
  }
  return has_patch;
}

}  // namespace

std::vector<Target> list_binary_targets() {
  return {{"elf_module", make_module_seeds, run_module}};
}

}  // namespace tocsin::fuzz
