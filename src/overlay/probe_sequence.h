#pragma once

#include <vector>

#include "overlay/topology.h"

namespace tocsin::overlay {

// The pings that one lease round sends to the sample. The first leaves at once, and the second
// after 150 ms. Their number then doubles every 70 ms until the round ends. A lost packet thus
// costs a few more pings, and no burst of answers reaches a link that is already congested.
class ProbeSequence {
 public:
  ProbeSequence(Context& context, LinkManager& links, const Topology& topology)
      : context_(context), links_(links), topology_(topology) {}

  // Orders the responsive remote peers, or the local ones if the sample has no remote peer. Each
  // round starts with another peer.
  void start_round();
  // Makes the first `ping_count` pings due now, and doubles from there.
  void accelerate_pings(std::size_t ping_count);
  // Returns when the next ping is due, or kNever once the whole sample has been pinged.
  [[nodiscard]] TimePoint send_due_pings();

  // True if the peer has answered a ping that was sent in this round.
  [[nodiscard]] bool has_answered(const Peer& peer) const {
    return peer.link.evidence_time >= start_time_;
  }
  // True if, in a prefix of the order, peers that answer without suspicion outnumber the others by
  // `lead`. A host that reaches a third of the fleet finds such a prefix with probability 2^-lead,
  // if it ignores no failure.
  [[nodiscard]] bool has_lead(int lead, int ignored_failure_count = 0) const;
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // Of the first peer, or Duration::max() if no peer is responsive.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

 private:
  [[nodiscard]] TimePoint get_next_ping_time() const;

  Context& context_;
  LinkManager& links_;
  const Topology& topology_;

  std::vector<HostIndex> peers_;
  std::size_t sent_count_ = 0;
  std::size_t first_position_ = 0;  // In the sample.
  TimePoint start_time_;
  std::size_t initial_count_ = 1;
  TimePoint doubling_time_;  // When the ping after the first initial_count_ is due.
  Duration round_trip_{};
};

}  // namespace tocsin::overlay
