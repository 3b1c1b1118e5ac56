#pragma once

#include "overlay/topology/candidate_list.h"
#include "overlay/topology/cohort_directory.h"
#include "overlay/topology/link_manager.h"

namespace tocsin::overlay {

// Decides which peers of its site this host needs links to, and for what (Peer::interest):
// - neighbours, with later candidates in place of those that fail or are muted;
// - the candidates after those, for repair;
// - counted hosts, if most neighbours are intermittent or not installed;
// - hosts with the same build as each local service.
// Other sites are reached by datagrams.
class Topology : public Component {
 public:
  Topology(Context& context, LinkManager& links, CohortDirectory& cohorts);

  // Recomputes everything. Required at start and after Context::membership changes.
  void reset_candidates();

 private:
  void run() override;
  void select_neighbours();
  void select_repair_links();
  void select_counted_links();
  void select_cohort_links(const LocalService& service);
  [[nodiscard]] bool is_usable(const Peer& peer) const;

  LinkManager& links_;
  CohortDirectory& cohorts_;
  CandidateList site_candidates_;
  std::size_t site_candidate_count_ = 0;
  TimePoint next_replacement_time_;
};

}  // namespace tocsin::overlay
