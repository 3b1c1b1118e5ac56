#pragma once

#include <map>

#include "overlay/bounded_map.h"
#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Replaces a committee whose witnesses have been silenced.
//
// While a host has no quorum, it tries the following epochs in turn, and signs a vote for each one
// whose committee it is on. The votes of half of a committee prove that much more than a cut-off
// third, or the hostile hosts, lost the lease. A host adopts the highest epoch for which it has
// such a proof, so hosts need no agreement, and no message can move one back.
class CommitteeElection {
 public:
  explicit CommitteeElection(SharedState& state) : state_(state), context_(state.context) {}

  // Required after the committees change.
  void reset_votes() { votes_.clear(); }
  void run_tick();
  // Reports the epoch in any sealed datagram, and asks for the proof of a higher one.
  void observe_epoch(HostIndex host, Epoch epoch);
  void handle_notice(HostIndex host, const EpochNotice& notice);
  void handle_votes(HostIndex host, const EpochVotes& message);

 private:
  void send_own_votes();
  // Requires is_current_witness().
  void notify_site_witnesses();
  // From the adoption of an epoch to this host's turn among the cell's witnesses or relays.
  [[nodiscard]] Duration compute_announcement_offset() const;
  void announce_epoch();
  [[nodiscard]] bool is_current_witness() const;
  // What a witness sends shrinks in this proportion, so that its cell's total does not grow.
  [[nodiscard]] std::size_t count_cell_witnesses(Epoch epoch) const;

  SharedState& state_;
  Context& context_;
  // Checked votes for the current and higher epochs, by witness index.
  std::map<Epoch, std::map<std::uint8_t, Signature>> votes_;
  BoundedMap<HostIndex, TimePoint, 1024> mute_end_times_;  // After an invalid signature.
  std::size_t stalled_tick_count_ = 0;
  RateLimiter local_limiter_;
  RateLimiter remote_request_limiter_;
  RateLimiter announcement_limiter_;
  std::vector<HostIndex> announced_hosts_;  // One of them may ask for votes from another site.
};

}  // namespace tocsin::overlay::lease
