#pragma once

#include <map>
#include <set>
#include <vector>

#include "store/records.h"

namespace tocsin {

// A bug's ID names its site, which an update can move. This tells from the alert log which IDs are
// one bug. IDs that one alert has proved are linked. That does not suffice, because after a patch
// an alert can run on into another bug; IDs that share a build are always different bugs. No I/O.
class BugLineage {
 public:
  void add_proof(const AlertId& alert_id, const BuildId& build_id, const BugId& bug_id);

  // Returns `source` and the other bugs of its builds that are linked to `target`. If there are
  // several, `target` can be any of them.
  [[nodiscard]] std::vector<BugId> list_candidates(const BugId& source, const BugId& target) const;
  // Returns the IDs that unambiguously are the bug, including bug_id.
  [[nodiscard]] std::set<BugId> list_equivalent_ids(const BugId& bug_id) const;
  [[nodiscard]] bool has_common_build(const BugId& first, const BugId& second) const;

 private:
  struct Proofs {
    std::set<AlertId> alert_ids;
    std::set<BuildId> build_ids;
  };

  [[nodiscard]] std::set<BugId> list_linked_bugs(const BugId& bug_id) const;

  std::map<BugId, Proofs> proofs_by_bug_;
  std::map<AlertId, std::set<BugId>> bugs_by_alert_;
};

}  // namespace tocsin
