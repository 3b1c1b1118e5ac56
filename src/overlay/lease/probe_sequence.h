#pragma once

#include <vector>

#include "overlay/topology/topology.h"

namespace tocsin::overlay {

// The pings with which one lease round proves this host's own contact with the fleet. Four go to
// neighbours at once, and the other neighbours follow if those do not suffice. One goes to the
// sample, and that number doubles every 150 ms until the round ends. A lost packet thus costs a few
// more pings, and no burst of answers reaches a link that is already congested.
class ProbeSequence {
 public:
  ProbeSequence(Context& context, LinkManager& links, const Topology& topology)
      : context_(context), links_(links), topology_(topology) {}

  // Orders the sampled peers of other sites, or all of them if this site is most of the fleet. Each
  // round starts with another peer.
  void start_round();
  // Returns when the next ping is due, or kNever once the whole sample has been pinged.
  [[nodiscard]] TimePoint send_due_pings();

  // True if the peer has answered a ping that was sent in this round.
  [[nodiscard]] bool has_answered(const Peer& peer) const {
    return peer.link.evidence_time >= start_time_;
  }
  // True if a peer of the order has answered, and so many peers in all that this host is unlikely
  // to be in a small fragment of its site.
  [[nodiscard]] bool has_contact() const;
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

 private:
  void ping_neighbours(std::size_t max_count);
  [[nodiscard]] TimePoint ping_sample();
  [[nodiscard]] bool has_enough_answers() const;
  [[nodiscard]] Duration estimate_round_trip(const Peer& peer) const;
  [[nodiscard]] TimePoint get_next_ping_time() const;

  Context& context_;
  LinkManager& links_;
  const Topology& topology_;

  std::vector<HostIndex> peers_;
  std::size_t rotation_ = 0;    // Of the next round's order, relative to the sample.
  std::size_t next_index_ = 0;  // In peers_.
  std::size_t sent_count_ = 0;
  TimePoint start_time_;
  TimePoint second_ping_time_;
};

}  // namespace tocsin::overlay
