#pragma once

#include "overlay/context.h"

namespace tocsin::overlay {

// A handshake or ping that takes longer suggests congestion or overload.
inline constexpr Duration kSlowReplyDuration = std::chrono::milliseconds(600);

// Tells a partition, after which dialling quickly shortens the outage, from congestion or CPU
// overload, which dialling prolongs. A partition lets nothing through and then everything at once.
// Congestion delivers late answers before the lease ends, and lets handshakes succeed without
// reopening it. WAN rates are divided by the size of the site, because all its hosts act together
// on one uplink.
class DialPacer {
 public:
  explicit DialPacer(Context& context) : context_(context) {}

  // For a connection that this host dialled at peer.attempt_time.
  void handle_handshake(Peer& peer);
  void handle_slow_pong(Peer& peer);
  // Reports that events run late.
  void handle_overload();
  void handle_dial_burst() { last_burst_time_ = context_.current_time; }
  void handle_lease_opened();
  void handle_lease_closed();

  // Whether the success of a probe dial allows redialling every remote peer now.
  [[nodiscard]] bool try_start_wan_burst(const Peer& probed_peer);

  // While this holds, stalled links are not taken for failed ones.
  [[nodiscard]] bool is_overloaded() const { return context_.current_time < overload_end_time_; }
  // While this holds, stalled WAN links are left to TCP, and WAN dials are rare.
  [[nodiscard]] bool is_wan_congested() const {
    return context_.current_time < congestion_end_time_;
  }
  // True if the WAN has been congested since the lease last opened.
  [[nodiscard]] bool has_met_congestion() const { return congestion_period_count_ > 0; }
  [[nodiscard]] bool are_most_remote_peers_unresponsive() const;
  [[nodiscard]] bool are_neighbours_open() const;
  [[nodiscard]] Duration get_probe_interval() const;
  // The least time between two probe dials to other sites.
  [[nodiscard]] Duration get_wan_probe_interval() const;
  // The longest time between two attempts of a closed host to ping a quorum.
  [[nodiscard]] Duration get_max_refresh_interval() const;
  [[nodiscard]] TimePoint get_last_burst_time() const { return last_burst_time_; }

 private:
  struct PeerCounts {
    std::size_t responsive_count = 0;
    std::size_t unresponsive_count = 0;
  };

  [[nodiscard]] PeerCounts count_remote_peers() const;
  // Each period of congestion is about twice as long as the last, until the lease opens.
  void start_congestion_period();
  [[nodiscard]] std::size_t count_slow_peers(bool is_remote) const;
  [[nodiscard]] Duration scale_by_site_size(Duration duration) const;

  Context& context_;
  TimePoint overload_end_time_ = kDistantPast;
  TimePoint last_burst_time_ = kDistantPast;
  TimePoint last_wan_burst_time_ = kDistantPast;  // Since the lease was last open.
  TimePoint congestion_end_time_ = kDistantPast;
  std::uint32_t congestion_period_count_ = 0;
};

}  // namespace tocsin::overlay
