#pragma once

#include "overlay/context.h"

namespace tocsin::overlay {

// Opens the links that are needed, closes the others, and exchanges Hello, LinkState and pings.
//
// A handshake costs far more than any message, so failed peers have no retry timers of their own.
// One probe dial goes out per interval, to the peer that was tried longest ago, and only its
// success makes the host redial all the others. A partition of any size therefore costs a host at
// most 10 attempts per second, and heals in about two handshakes.
class LinkManager : public Component {
 public:
  using Component::Component;

  void handle_connected(Peer& peer);
  void handle_disconnected(Peer& peer);
  void handle_hello(Peer& peer, Hello hello);
  void handle_link_state(Peer& peer, const LinkState& state);
  void handle_ping(Peer& peer, std::uint32_t nonce);
  void handle_pong(Peer& peer, std::uint32_t nonce);
  void handle_lease_opened();
  // Reports that events run late. For 2 s, stalled links are then not taken for failed ones.
  void handle_overload();
  [[nodiscard]] bool is_overloaded() const { return get_time() < overload_end_time_; }

  // Does nothing unless the peer is ready and has answered the previous ping.
  void send_ping(Peer& peer);
  // Tells every connected peer the current roster version and services.
  void broadcast_hello();
  // Closes the link of a misbehaving peer, and delays the next attempt.
  void reject_peer(Peer& peer);

  [[nodiscard]] bool are_most_remote_peers_unresponsive() const;
  // True if over half of the budget for slow WAN handshakes is spent.
  [[nodiscard]] bool is_wan_congested() const;
  // The last time that many peers were dialled at once.
  [[nodiscard]] TimePoint get_last_dial_burst_time() const { return last_dial_burst_time_; }

 private:
  void run() override;

  [[nodiscard]] Duration get_slow_handshake_interval() const;
  [[nodiscard]] TimePoint get_next_wan_dial_time() const;
  void dial_new_peer(Peer& peer);
  void maintain_link(Peer& peer);
  void handle_slow_pong(Peer& peer);
  [[nodiscard]] Duration get_probe_dial_interval() const;
  [[nodiscard]] Duration scale_by_site_size(Duration duration) const;
  void send_probe_dial();
  void redial_failed_peers(TimePoint probe_time);
  void dial_peer(Peer& peer);
  void close_link(Peer& peer);
  void send_hello(Peer& peer, std::uint32_t nonce);
  [[nodiscard]] LinkState get_link_state(const Peer& peer) const;
  [[nodiscard]] bool can_redial(Peer& peer, Duration min_stall_duration);

  TokenBucket<192, 16> first_dial_budget_;
  TimePoint last_probe_dial_time_ = kDistantPast;
  TimePoint last_dial_burst_time_ = kDistantPast;
  std::uint32_t burst_count_ = 0;  // Since the last one that opened the lease.
  TimePoint next_redial_time_ = kDistantPast;
  TimePoint last_wan_handshake_time_ = kDistantPast;
  // A token bucket whose rate depends on the roster: the time at which it is full again.
  TimePoint slow_handshake_debt_time_ = kDistantPast;
  TimePoint overload_end_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
