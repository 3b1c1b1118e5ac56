#pragma once

#include <set>

#include "execution_filter/linux/patching/function_plan.h"

namespace tocsin {

inline constexpr std::uint64_t kJumpBytes = 5;

// Returns disjoint windows of `fragment` that contain its hooked instructions. Any choice is
// correct, because control that arrives inside a window traps and is redirected. So this only
// avoids such arrivals where the function's code shows them, for speed.
[[nodiscard]] std::vector<PatchWindow> choose_patch_windows(
    const std::vector<CodeFragment>& function, const CodeFragment& fragment,
    std::set<std::uint64_t> hook_offsets, HookEntry entry);

}  // namespace tocsin
