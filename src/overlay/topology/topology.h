#pragma once

#include <span>
#include <vector>

#include "overlay/topology/candidate_list.h"
#include "overlay/topology/cohort_directory.h"
#include "overlay/topology/link_manager.h"

namespace tocsin::overlay {

// The sample has at least this many hosts, if the fleet does.
inline constexpr std::size_t kBaseSampleSize = 32;

// Decides which peers this host needs, and for what (Peer::interest):
// - neighbours in its site, with later candidates in place of those that fail or are muted;
// - a uniform sample of the fleet, for the lease and catch-up. WAN flood links and repair links
//   are chosen among these, so they need no connections of their own;
// - hosts with the same build as each local service.
class Topology : public Component {
 public:
  Topology(Context& context, LinkManager& links, CohortDirectory& cohorts);

  // Recomputes everything. Required at start and after Context::membership changes.
  void reset_candidates();

  // Valid until the next call to another function of this class.
  [[nodiscard]] std::span<Peer* const> get_sample() const { return sample_; }
  [[nodiscard]] std::span<Peer* const> get_base_sample() const {
    return get_sample().first(std::min(sample_.size(), kBaseSampleSize));
  }
  [[nodiscard]] std::size_t count_base_peers(const PeerPredicate& predicate) const;
  [[nodiscard]] const CandidateList& get_sample_candidates() const { return fleet_candidates_; }
  // `size` is clamped to the range from kBaseSampleSize to the number of candidates.
  void set_sample_size(std::size_t size);

 private:
  void run() override;
  void select_sample();
  void select_site_neighbours();
  void select_wan_links();
  void select_cohort_links(const LocalService& service);
  void select_repair_links();
  // Raises usable sampled peers that satisfy `predicate` to Interest::Flood until `target_count`
  // such peers have it. Returns the number still missing.
  template <typename Predicate>
  std::size_t add_flood_links(std::size_t target_count, const Predicate& predicate);
  [[nodiscard]] bool is_wan_flood_link(const Peer& peer) const;
  [[nodiscard]] bool is_usable(const Peer& peer) const;

  LinkManager& links_;
  CohortDirectory& cohorts_;
  CandidateList site_candidates_;
  CandidateList fleet_candidates_;
  std::size_t sample_size_ = kBaseSampleSize;
  std::vector<Peer*> sample_;  // They are needed, so the table keeps them.
  std::size_t site_candidate_count_ = 0;
  TimePoint next_replacement_time_;
};

}  // namespace tocsin::overlay
