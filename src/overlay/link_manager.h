#pragma once

#include "overlay/dial_pacer.h"

namespace tocsin::overlay {

// Opens the links that are needed, closes the others, and exchanges Hello, LinkState and pings.
//
// A handshake costs far more than any message, so failed peers have no retry timers of their own.
// One probe dial goes out per interval, to the peer that was tried longest ago, and only its
// success makes the host redial all the others. A partition of any size therefore costs a host at
// most 10 attempts per second, and heals in about two handshakes.
class LinkManager : public Component {
 public:
  LinkManager(Context& context, DialPacer& pacer) : Component(context), pacer_(pacer) {}

  void handle_connected(Peer& peer);
  void handle_disconnected(Peer& peer);
  void handle_hello(Peer& peer, Hello hello);
  void handle_link_state(Peer& peer, const LinkState& state);
  void handle_ping(Peer& peer, std::uint32_t nonce);
  void handle_pong(Peer& peer, std::uint32_t nonce);

  // Does nothing unless the peer is ready and has answered the previous ping.
  void send_ping(Peer& peer);
  // Tells every connected peer the current roster version and services.
  void broadcast_hello();
  // Closes the link of a misbehaving peer, and delays the next attempt.
  void reject_peer(Peer& peer);

 private:
  void run() override;

  void dial_new_peer(Peer& peer);
  void maintain_link(Peer& peer);
  void send_probe_dial();
  void redial_failed_peers(const Peer& probed_peer);
  void dial_peer(Peer& peer);
  void close_link(Peer& peer);
  void send_hello(Peer& peer, std::uint32_t nonce);
  [[nodiscard]] LinkState get_link_state(const Peer& peer) const;
  [[nodiscard]] bool can_redial(Peer& peer, Duration min_stall_duration);

  DialPacer& pacer_;
  TokenBucket<2, 1000> site_burst_budget_;
  TokenBucket<192, 16> first_dial_budget_;
  TimePoint last_probe_dial_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
