#include "execution_filter/linux/filter_plans.h"
#include "platform/child_process.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/result_matchers.h"

namespace tocsin::fuzz {
namespace {

const std::string kModule = "freightd";

const std::shared_ptr<BuildImages>& get_images() {
  static const auto images = std::make_shared<BuildImages>(require_value(
      make_replica_spec({get_sibling_path("toys/" + kModule), "{port}"}, Protocol::Tcp)));
  return images;
}

std::vector<Bytes> make_filter_set_seeds() {
  const FrameTable& frames = get_images()->find_module(kModule)->get_frame_table();
  std::vector<Bytes> seeds;
  for (std::uint64_t offset = 0x1000; offset < 0x4000; ++offset) {
    if (frames.find_function(offset).first != offset) continue;
    const auto kind =
        static_cast<CheckKind>(1 + seeds.size() % static_cast<int>(CheckKind::CriticalCall));
    const ExecutionFilter filter{{{CheckKind::Frame, {kModule, offset}}, {kind, {kModule, offset}}},
                                 true};
    seeds.push_back(encode_execution_filter_set({{{BugId(), filter}}, {"sort"}}));
  }
  return seeds;
}

// What a compromised worker can report: any checks, with the right hashes.
bool run_filter_set(ByteView input) {
  Result<ExecutionFilterSet> set = decode_execution_filter_set(input);
  if (!check_result(set)) return false;
  check_invariant(decode_execution_filter_set(encode_execution_filter_set(*set)) == *set,
                  "the encoding preserves the set");
  const ModuleImage& image = *get_images()->find_module(kModule);
  for (auto& [bug_id, filter] : set->filters) {
    check_printable(describe_execution_filter(filter));
    for (ExecutionCheck& check : filter.checks) {
      check.code_hash = hash_function_code(image, check.location.offset);
    }
  }
  const FilterPlans plans = plan_filters(*set, get_images(), {EnforcementMode::Screening});
  for (const auto& plan : plans.functions) {
    for (const FragmentPlan& fragment : plan->fragments) {
      const FragmentPatch patch = require_value(assemble_patch(*plan, fragment, {0, 0x06060606}));
      std::uint64_t previous_end = fragment.begin;
      for (const auto& [offset, replacement] : patch.windows) {
        check_invariant(offset >= std::exchange(previous_end, offset + replacement.size()) &&
                            previous_end <= fragment.begin + fragment.code.size(),
                        "windows are disjoint and inside their function");
        check_invariant(replacement.find_first_not_of(kTrapOpcodes, 1) == Bytes::npos,
                        "every byte inside a window traps");
      }
    }
  }
  return true;
}

}  // namespace

std::vector<Target> list_execution_filter_targets() {
  return {{"execution_filter_set", make_filter_set_seeds, run_filter_set}};
}

}  // namespace tocsin::fuzz
