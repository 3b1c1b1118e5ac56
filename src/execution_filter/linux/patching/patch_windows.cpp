#include "execution_filter/linux/patching/patch_windows.h"

#include <algorithm>

namespace tocsin {
namespace {

// Indices of a fragment's instructions.
struct IndexRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

// The cost of having the instruction inside a window. A direct jump can move into a trampoline
// itself, but a return from a call or a jump through a table cannot be redirected.
enum ArrivalCost : int { kFallThrough = 0, kDirectJump = 1, kUnknownSource = 8 };

class WindowChooser {
 public:
  WindowChooser(const std::vector<CodeFragment>& function, const CodeFragment& fragment)
      : fragment_(fragment) {
    for (const CodeFragment& part : function) {
      for (const Instruction& instruction : part) {
        if (instruction.direct_target)
          jumps_.emplace(*instruction.direct_target, instruction.offset);
      }
    }
    ControlFlow previous_flow = ControlFlow::Call;
    for (const Instruction& instruction : fragment) {
      const bool is_reached =
          previous_flow == ControlFlow::Next || previous_flow == ControlFlow::ConditionalJump;
      ArrivalCost cost = is_reached || instruction.is_padding ? kFallThrough : kUnknownSource;
      if (jumps_.contains(instruction.offset)) cost = kDirectJump;
      costs_.push_back(previous_flow == ControlFlow::Call ? kUnknownSource : cost);
      if (costs_.back() != kFallThrough || !instruction.is_padding)
        previous_flow = instruction.flow;
    }
  }

  [[nodiscard]] std::vector<IndexRange> choose_ranges(
      const std::set<std::uint64_t>& offsets) const {
    std::vector<IndexRange> ranges;
    for (std::size_t index = 0; index < fragment_.size(); ++index) {
      const std::size_t first_free = ranges.empty() ? 0 : ranges.back().end;
      if (index < first_free || !offsets.contains(fragment_[index].offset)) continue;
      const auto [range, cost] = find_best_range(first_free, index);
      const bool can_extend = !ranges.empty() && get_length({first_free, index}) <= 2 * kJumpBytes;
      if (can_extend && sum_costs({first_free, index + 1}) <= cost) {
        ranges.back().end = index + 1;
      } else {
        ranges.push_back(range);
      }
    }
    return ranges;
  }

  // Adds the jumps that would trap. Returns true if there was a new one.
  bool add_jump_sources(const std::vector<IndexRange>& ranges,
                        std::set<std::uint64_t>& offsets) const {
    const std::size_t previous_count = offsets.size();
    for (const IndexRange& range : ranges) {
      const bool has_jump = get_length(range) >= kJumpBytes;
      for (auto jump = jumps_.lower_bound(fragment_[range.begin].offset + (has_jump ? 1 : 0));
           jump != jumps_.end() && jump->first < fragment_[range.end - 1].get_end(); ++jump) {
        offsets.insert(jump->second);
      }
    }
    return offsets.size() != previous_count;
  }

 private:
  [[nodiscard]] std::uint64_t get_length(IndexRange range) const {
    return fragment_[range.end - 1].get_end() - fragment_[range.begin].offset;
  }

  [[nodiscard]] int sum_costs(IndexRange range) const {
    int total = 0;
    for (std::size_t index = range.begin; index < range.end; ++index) total += costs_[index];
    return total;
  }

  [[nodiscard]] std::pair<IndexRange, int> find_best_range(std::size_t first_free,
                                                           std::size_t index) const {
    // A window that is too short for a jump traps on every arrival.
    std::pair<IndexRange, int> best = {{index, index + 1}, 2 * kUnknownSource};
    for (std::size_t begin = index + 1; begin-- > first_free && begin + kJumpBytes > index;) {
      IndexRange range{begin, index + 1};
      while (get_length(range) < kJumpBytes && range.end < fragment_.size()) ++range.end;
      const int cost = sum_costs({begin + 1, range.end});
      if (get_length(range) < kJumpBytes) continue;
      if (cost <= best.second) best = {range, cost};
      if (range.end == index + 1) break;
    }
    return best;
  }

  const CodeFragment& fragment_;
  std::multimap<std::uint64_t, std::uint64_t> jumps_;  // From the target to the source.
  std::vector<ArrivalCost> costs_;
};

}  // namespace

std::vector<PatchWindow> choose_patch_windows(const std::vector<CodeFragment>& function,
                                              const CodeFragment& fragment,
                                              std::set<std::uint64_t> hook_offsets,
                                              HookEntry entry) {
  std::vector<PatchWindow> windows;
  if (entry == HookEntry::Breakpoint) {
    for (const Instruction& instruction : fragment) {
      if (hook_offsets.contains(instruction.offset)) windows.push_back({{instruction}, false});
    }
    return windows;
  }
  const WindowChooser chooser(function, fragment);
  std::vector<IndexRange> ranges = chooser.choose_ranges(hook_offsets);
  for (int round = 0; round < 4 && chooser.add_jump_sources(ranges, hook_offsets); ++round) {
    ranges = chooser.choose_ranges(hook_offsets);
  }
  for (const auto& [begin, end] : ranges) {
    const bool has_jump = fragment[end - 1].get_end() - fragment[begin].offset >= kJumpBytes;
    windows.push_back({{&fragment[begin], &fragment[end - 1] + 1}, has_jump});
  }
  return windows;
}

}  // namespace tocsin
