#pragma once

#include "overlay/context.h"

namespace tocsin::overlay {

// A handshake or ping that takes longer suggests congestion or overload.
inline constexpr Duration kSlowReplyDuration = std::chrono::milliseconds(600);

// Tells a partition, after which dialling quickly shortens the outage, from congestion or CPU
// overload, which dialling prolongs. A partition lets nothing through and then everything at once.
// Congestion lets things through slowly. WAN rates are divided by the number of hosts in the site
// that are in the same state, because they act together on one uplink.
class DialPacer {
 public:
  explicit DialPacer(Context& context) : context_(context) {}

  // For a connection that this host dialled at peer.attempt_time.
  void handle_handshake(const Peer& peer);
  void handle_pong(Peer& peer);
  // Reports that events run late.
  void handle_overload();
  void handle_dial_burst(bool includes_wan);
  void handle_lease_opened();
  void handle_lease_closed();

  // Whether the success of a probe dial allows redialling every remote peer now.
  [[nodiscard]] bool try_start_wan_burst(const Peer& probed_peer);

  // While this holds, stalled links are not taken for failed ones.
  [[nodiscard]] bool is_overloaded() const { return context_.current_time < overload_end_time_; }
  // While this holds, stalled WAN links are left to TCP, and the host makes no attempt to open.
  [[nodiscard]] bool is_wan_congested() const { return was_wan_congested_within({}); }
  [[nodiscard]] bool was_wan_congested_within(Duration interval) const;
  // True if the WAN has been congested since the lease last opened.
  [[nodiscard]] bool has_met_congestion() const { return congestion_period_count_ > 0; }
  [[nodiscard]] bool are_most_remote_peers_unresponsive() const;
  [[nodiscard]] Duration get_probe_interval() const;
  // The least time between two probe dials to other sites.
  [[nodiscard]] Duration get_wan_probe_interval() const;
  [[nodiscard]] bool allows_wan_probe(TimePoint last_probe_time) const;
  // The longest time between two attempts of a closed host to ping a quorum.
  [[nodiscard]] Duration get_max_refresh_interval() const;
  [[nodiscard]] TimePoint get_last_burst_time() const { return last_burst_time_; }

 private:
  void record_wan_reply();
  void detect_congestion(bool is_reply_delayed);
  [[nodiscard]] bool is_delayed(TimePoint request_time) const;
  [[nodiscard]] bool is_wan_burst_stalled() const;
  // Each period of congestion is about twice as long as the last, until the lease opens.
  void start_congestion_period();
  [[nodiscard]] std::size_t count_slow_peers(bool is_remote) const;
  // Multiplies by the size of the site or, on a closed host, by the number of its closed hosts.
  [[nodiscard]] Duration scale_by_host_count(Duration duration) const;

  Context& context_;
  TimePoint overload_end_time_ = kDistantPast;
  TimePoint last_burst_time_ = kDistantPast;
  TimePoint last_wan_burst_time_ = kNever;  // Since the lease was last open.
  Duration min_wan_round_trip_ = kSlowReplyDuration;
  TimePoint wan_reply_time_ = kDistantPast;
  TimePoint wan_contact_start_time_;  // Just before the reply that ended the last outage.
  TimePoint probe_success_time_ = kDistantPast;
  TokenBucket<1, 500> wan_burst_budget_;
  TokenBucket<3, 3000> wan_delay_budget_;  // Ordinary loss delays a few handshakes and pongs.
  TimePoint congestion_start_time_;
  Duration congestion_duration_{};  // For each closed host of the site.
  std::uint32_t congestion_period_count_ = 0;
};

}  // namespace tocsin::overlay
