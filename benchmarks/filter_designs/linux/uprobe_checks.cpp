#include "benchmarks/filter_designs/linux/uprobe_checks.h"

#include <bpf/libbpf.h>

#include "benchmarks/filter_designs/linux/uprobe_hook.h"
#include "uprobe_checks.skel.h"

namespace tocsin {
namespace {

// By runtime::Register.
constexpr std::array<std::uint8_t, 17> kRegisterOffsets = {80, 88, 96, 40, 152, 32, 104, 112, 72,
                                                           64, 56, 48, 24, 16,  8,  0,   0};

UprobeHook convert_hook(const runtime::Hook& hook) {
  return {(hook.steps & runtime::kRecordFrame) != 0,
          (hook.steps & runtime::kVerifyFrame) != 0,
          (hook.steps & runtime::kLimitToFrame) != 0 &&
              hook.write.length == runtime::WriteLength::Counted,
          kRegisterOffsets.at(hook.frame.frame_address.base),
          kRegisterOffsets.at(hook.write.destination.base),
          kRegisterOffsets.at(hook.write.count),
          static_cast<std::int32_t>(hook.frame.frame_address.displacement),
          hook.frame.first_saved_offset};
}

}  // namespace

Result<std::size_t> attach_uprobe_checks(const Path& pin_directory, const Path& file,
                                         const FilterPlans& plans, bool has_only_entry_probes) {
  const bpf_object_open_opts options{.sz = sizeof(options), .pin_root_path = pin_directory.c_str()};
  uprobe_checks_bpf* const skeleton = uprobe_checks_bpf__open_opts(&options);
  if (skeleton == nullptr || uprobe_checks_bpf__load(skeleton) != 0)
    return make_system_error("cannot load the uprobe checks");
  std::map<std::uint64_t, UprobeHook> hooks;
  for (const auto& plan : plans.functions) {
    if (has_only_entry_probes) {
      hooks[plan->entry_offset] = {};
      continue;
    }
    for (const auto& [offset, planned] : plan->hooks) hooks[offset] = convert_hook(planned.hook);
  }
  if (hooks.size() > kMaxUprobeCount) return make_error("probe_count={} is too high", hooks.size());
  std::size_t index = 0;
  for (const auto& [offset, hook] : hooks) {
    skeleton->bss->hooks[index] = hook;
    const bpf_uprobe_opts probe{.sz = sizeof(probe), .bpf_cookie = index++};
    bpf_link* const link = bpf_program__attach_uprobe_opts(skeleton->progs.run_check, -1,
                                                           file.c_str(), offset, &probe);
    if (link == nullptr ||
        bpf_link__pin(link, (pin_directory / fmt::format("probe_{}", offset)).c_str()) != 0)
      return make_system_error("cannot probe offset={:#x}", offset);
  }
  return index;
}

}  // namespace tocsin
