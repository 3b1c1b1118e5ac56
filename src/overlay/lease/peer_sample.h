#pragma once

#include "overlay/checks/check_scheduler.h"
#include "overlay/topology/topology.h"

namespace tocsin::overlay {

inline constexpr Duration kUnresponsiveTimeout = std::chrono::milliseconds(700);

// Evaluates the uniform sample of the fleet, and chooses its size.
//
// A quorum is a prefix of the sample in which peers with evidence lead the others by 16. A side
// with a third of the fleet reaches that lead with probability 2^-16. Half of the largest sample is
// also a quorum, which is the rule that small fleets use.
class PeerSample {
 public:
  PeerSample(const Context& context, Topology& topology, const DialPacer& pacer,
             const CheckScheduler& checks)
      : context_(context), topology_(topology), pacer_(pacer), checks_(checks) {}

  [[nodiscard]] bool has_quorum(const PeerPredicate& has_evidence) const;
  // True for a quorum, and for fewer peers if the sample is so much of the fleet that they are as
  // unlikely on a side with a third of it. Requires a sample that is not empty.
  [[nodiscard]] bool exceeds_third_of_fleet(const PeerPredicate& has_evidence) const;
  // True if every alert that the peer reports as verified has been handled.
  [[nodiscard]] bool is_caught_up(const Peer& peer) const;
  // True if the responsive peers are no quorum, and under a quarter of the base sample is
  // responsive and open.
  [[nodiscard]] bool suggests_small_side() const;
  [[nodiscard]] bool is_whole_fleet() const {
    return topology_.get_sample_candidates().get_population() <= kBaseSampleSize;
  }

  // Makes up for peers that are unresponsive, or that have stalled catch-up since the closure, but
  // only if that is likely to produce a quorum.
  void widen_sample();
  // Gradually keeps enough of the sample connected that a quorum needs no new connection.
  void adapt_sample_size();

 private:
  struct Progress {
    std::size_t undialled_count = 0;
    std::size_t unresponsive_count = 0;
    std::size_t responsive_count = 0;
    std::size_t stalled_count = 0;  // Responsive peers that do not finish catch-up.
  };

  [[nodiscard]] std::size_t count_peers(const PeerPredicate& predicate) const;
  [[nodiscard]] Progress measure_progress() const;
  [[nodiscard]] bool is_quorum_likely(const Progress& progress) const;
  // The length of the shortest prefix with the lead of a quorum, or zero.
  [[nodiscard]] std::size_t find_leading_prefix(const PeerPredicate& has_evidence) const;
  // True while sampled peers are still starting, so that waiting replaces further handshakes.
  [[nodiscard]] bool detect_fleet_start();
  [[nodiscard]] bool are_most_responsive_peers_closed() const;
  [[nodiscard]] TimePoint get_time() const { return context_.current_time; }

  const Context& context_;
  Topology& topology_;
  const DialPacer& pacer_;
  const CheckScheduler& checks_;
  std::size_t max_ready_count_ = 0;         // In the base sample.
  TimePoint growth_time_ = kDistantPast;    // When max_ready_count_ last rose.
  TimePoint addition_time_ = kDistantPast;  // When adapt_sample_size() last added a peer.
};

}  // namespace tocsin::overlay
