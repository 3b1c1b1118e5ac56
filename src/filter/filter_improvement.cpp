#include "filter/filter_improvement.h"

#include <algorithm>

namespace tocsin {
namespace {

// A session must repeat the length of the example, so padding makes any condition useless.
bool is_better_input_filter(const Filter& candidate, const Filter& current) {
  if (!candidate.specific || !current.specific) return candidate.specific.has_value();
  const std::size_t candidate_bytes = candidate.specific->example.size();
  const std::size_t current_bytes = current.specific->example.size();
  if (candidate_bytes > current_bytes) return false;
  const auto get_rank = [](const Filter& filter) {
    return std::pair(!filter.specific->runs.empty(), filter.can_block);
  };
  return 2 * candidate_bytes < current_bytes || get_rank(candidate) > get_rank(current);
}

ExecutionFilter combine_execution_filters(ExecutionFilter current,
                                          const ExecutionFilter& candidate) {
  if (!current.covers_bug)
    return candidate.covers_bug || !current.is_derived() ? candidate : current;
  if (!candidate.covers_bug) return current;
  // A sender chooses the input of a later proof, so that must not widen what the check permits.
  if (current.effect) return current;
  const auto has_check = [](const ExecutionFilter& filter, const ExecutionCheck& check) {
    return std::ranges::any_of(filter.checks, [&](const ExecutionCheck& other) {
      const bool is_branch =
          check.kind == CheckKind::Transfer || check.kind == CheckKind::CodeEntry;
      return is_branch ? other == check
                       : other.kind == check.kind && other.code_hash == check.code_hash;
    });
  };
  // A critical call that is reached through another caller no longer requires either caller.
  if (current.checks.front().kind == CheckKind::CriticalCall) {
    if (has_check(candidate, current.checks.front())) {
      std::erase_if(current.checks,
                    [&](const auto& check) { return !has_check(candidate, check); });
    }
    // Likewise, another command no longer requires the programs in which they differ.
    CallProfile& profile = current.call_profile;
    std::vector<std::string>& leading = profile.leading_programs;
    leading.erase(std::ranges::mismatch(leading, candidate.call_profile.leading_programs).in1,
                  leading.end());
    profile.needs_trace |= candidate.call_profile.needs_trace;
    profile.lacks_first_program &= candidate.call_profile.lacks_first_program;
    return current;
  }
  for (const ExecutionCheck& check : candidate.checks) {
    if (current.checks.size() < kMaxExecutionCheckCount && !has_check(current, check)) {
      current.checks.push_back(check);
      if (const auto entry = candidate.signatures.find(check.code_hash);
          entry != candidate.signatures.end())
        current.signatures.insert(*entry);
    }
  }
  return current;
}

}  // namespace

std::optional<Filter> improve_filter(const Filter& current, const Filter& candidate) {
  const bool has_better_input_filter = is_better_input_filter(candidate, current);
  Filter improved = has_better_input_filter ? candidate : current;
  improved.execution = combine_execution_filters(current.execution, candidate.execution);
  // A filter of an earlier version keeps blocking unless an execution filter can take over.
  const bool adopts_reachability =
      candidate.reachability == Reachability::Confirmed ||
      (candidate.reachability == Reachability::Contained &&
       current.reachability == Reachability::Untested && improved.execution.covers_bug);
  improved.reachability = (adopts_reachability ? candidate : current).reachability;
  improved.substitute = (adopts_reachability ? candidate : current).substitute;
  improved.alias_ids = current.alias_ids;
  // A variant may end at another instruction, which is no reason to save the filter again.
  if (improved.alias_ids.empty()) improved.alias_ids = candidate.alias_ids;
  if (!has_better_input_filter && improved.alias_ids == current.alias_ids &&
      improved.execution == current.execution && improved.reachability == current.reachability)
    return std::nullopt;
  return improved;
}

}  // namespace tocsin
