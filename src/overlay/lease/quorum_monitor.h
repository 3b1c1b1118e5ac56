#pragma once

#include "overlay/lease/peer_sample.h"

namespace tocsin::overlay {

// Tracks the quorum time: when a host on this side of any partition last pinged a quorum.
//
// Hosts report it in pings and pongs and keep the maximum, so one poll serves the whole fleet. Each
// host polls its sample when the quorum time reaches an age that it draws at random. The first
// success spreads over the flood links, and postpones all other polls.
//
// Invariants:
// - Among honest hosts the quorum time never exceeds the start of a successful poll, however long
//   messages are delayed. On a side without a quorum it therefore stops.
// - A report can only postpone polls, and causes at most 4 pings per 400 ms. A liar thus cannot
//   close a gate or amplify traffic. It can hide a partition, so the Lease needs own evidence too.
class QuorumMonitor {
 public:
  QuorumMonitor(Context& context, LinkManager& links, const Topology& topology,
                const PeerSample& sample);

  // Requires that the pong, if the report came in one, has been handled.
  void handle_report(const Peer& peer, const QuorumReport& report);
  // Records that a quorum answered pings which this host sent at or after `evidence_time`.
  void add_own_quorum(TimePoint evidence_time);
  // Evaluates the poll and sends the pings that are due. Returns when to call it again.
  [[nodiscard]] TimePoint run();

  // True if run() should follow each pong.
  [[nodiscard]] bool is_polling() const { return poll_time_ > get_quorum_time(); }
  // True if run() should be called now.
  [[nodiscard]] bool has_unforwarded_quorum() const;
  [[nodiscard]] TimePoint get_quorum_time() const {
    return std::max(own_quorum_time_, context_.shared_quorum_time);
  }

 private:
  [[nodiscard]] TimePoint get_next_poll_time() const;
  [[nodiscard]] TimePoint get_next_pull_time() const;
  void start_poll();
  void ping_flood_peers();
  [[nodiscard]] bool joins_large_sites(const Peer& peer) const;
  void draw_rank();

  Context& context_;
  LinkManager& links_;
  const Topology& topology_;
  const PeerSample& sample_;

  double rank_ = 0;  // The expected number of hosts that poll before this one.
  TimePoint own_quorum_time_ = kDistantPast;
  TimePoint forwarded_quorum_time_ = kDistantPast;
  TimePoint poll_time_ = kDistantPast;  // The start of the newest poll.
  bool is_poll_shared_ = false;
  TimePoint flood_ping_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
