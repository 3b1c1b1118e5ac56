#include "agent/bug_lineage.h"

#include <algorithm>

namespace tocsin {

void BugLineage::add_proof(const AlertId& alert_id, const BuildId& build_id, const BugId& bug_id) {
  proofs_by_bug_[bug_id].alert_ids.insert(alert_id);
  proofs_by_bug_[bug_id].build_ids.insert(build_id);
  bugs_by_alert_[alert_id].insert(bug_id);
}

bool BugLineage::has_common_build(const BugId& first, const BugId& second) const {
  if (!proofs_by_bug_.contains(first) || !proofs_by_bug_.contains(second)) return false;
  return std::ranges::any_of(proofs_by_bug_.at(first).build_ids, [&](const BuildId& build_id) {
    return proofs_by_bug_.at(second).build_ids.contains(build_id);
  });
}

std::set<BugId> BugLineage::list_linked_bugs(const BugId& bug_id) const {
  std::set<BugId> bug_ids;
  if (!proofs_by_bug_.contains(bug_id)) return bug_ids;
  for (const AlertId& alert_id : proofs_by_bug_.at(bug_id).alert_ids)
    bug_ids.insert(bugs_by_alert_.at(alert_id).begin(), bugs_by_alert_.at(alert_id).end());
  return bug_ids;
}

std::vector<BugId> BugLineage::list_candidates(const BugId& source, const BugId& target) const {
  std::vector<BugId> candidates = {source};
  for (const BugId& bug_id : list_linked_bugs(target)) {
    if (bug_id != source && has_common_build(bug_id, source)) candidates.push_back(bug_id);
  }
  return candidates;
}

std::set<BugId> BugLineage::list_equivalent_ids(const BugId& bug_id) const {
  std::set<BugId> bug_ids = {bug_id};
  for (std::vector<BugId> pending_ids = {bug_id}; !pending_ids.empty();) {
    const BugId source = pending_ids.back();
    pending_ids.pop_back();
    for (const BugId& target : list_linked_bugs(source)) {
      const auto is_other_bug = [&](const BugId& id) { return has_common_build(id, target); };
      if (std::ranges::any_of(bug_ids, is_other_bug) ||
          list_candidates(source, target).size() > 1 || list_candidates(target, source).size() > 1)
        continue;
      bug_ids.insert(target);
      pending_ids.push_back(target);
    }
  }
  return bug_ids;
}

}  // namespace tocsin
