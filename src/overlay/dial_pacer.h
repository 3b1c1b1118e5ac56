#pragma once

#include "overlay/context.h"

namespace tocsin::overlay {

// A handshake or ping that takes longer suggests congestion or overload.
inline constexpr Duration kSlowReplyDuration = std::chrono::milliseconds(600);

// Tells a partition, after which dialling quickly shortens the outage, from congestion or CPU
// overload, which dialling prolongs. A partition lets nothing through and then everything at once;
// congestion lets things through slowly. WAN rates are divided by the size of the site, because
// all its hosts act together on one uplink.
class DialPacer {
 public:
  explicit DialPacer(Context& context) : context_(context) {}

  // For a connection that this host dialled at peer.attempt_time.
  void handle_handshake(const Peer& peer);
  void handle_slow_pong(Peer& peer);
  // Reports that events run late.
  void handle_overload();
  void handle_dial_burst() { last_burst_time_ = context_.current_time; }
  void handle_lease_opened();

  // Whether the success of a probe dial allows redialling every remote peer now.
  [[nodiscard]] bool try_start_wan_burst(const Peer& probed_peer);

  // While this holds, stalled links are not taken for failed ones.
  [[nodiscard]] bool is_overloaded() const { return context_.current_time < overload_end_time_; }
  // True if over half of the budget for slow WAN handshakes is spent.
  [[nodiscard]] bool is_wan_congested() const;
  [[nodiscard]] bool are_most_remote_peers_unresponsive() const;
  [[nodiscard]] TimePoint get_next_wan_dial_time() const;
  [[nodiscard]] Duration get_probe_interval() const;
  [[nodiscard]] TimePoint get_last_burst_time() const { return last_burst_time_; }

 private:
  [[nodiscard]] Duration scale_by_site_size(Duration duration) const;
  [[nodiscard]] bool has_recent_slow_handshake() const;

  Context& context_;
  TimePoint overload_end_time_ = kDistantPast;
  TimePoint last_burst_time_ = kDistantPast;
  TimePoint next_wan_burst_time_ = kDistantPast;
  std::uint32_t wan_burst_count_ = 0;  // Since the last one that opened the lease.
  // A token bucket whose rate depends on the roster: the time at which it is full again.
  TimePoint slow_handshake_full_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
