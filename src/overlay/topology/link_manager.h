#pragma once

#include "overlay/topology/dial_pacer.h"

namespace tocsin::overlay {

// The cost of a connection in Account::message_budget.
inline constexpr std::int64_t kConnectionTokenCount = 64;

// Opens the links that are needed, closes the others, and exchanges Hello, LinkState and pings.
//
// A handshake costs far more than any message, so failed peers have no retry timers of their own.
// One probe dial goes out per interval, to the peer that was tried longest ago, and only its
// success makes the host redial all the others. A closed site shares 100 probe dials per second,
// and spreads the first success by RedialHint, so a partition heals in about two handshakes.
//
// Dials, pings and link states leave for other sites 2 ms apart: the answers to a burst would
// arrive together, and a congested link drops most of a burst.
class LinkManager : public Component {
 public:
  LinkManager(Context& context, DialPacer& pacer) : Component(context), pacer_(pacer) {}

  void handle_connected(Peer& peer);
  void handle_disconnected(Peer& peer);
  void handle_hello(Peer& peer, Hello hello);
  void handle_link_state(Peer& peer, const LinkState& state);
  void handle_ping(Peer& peer, std::uint32_t nonce);
  void handle_pong(Peer& peer, std::uint32_t nonce);
  // Makes a closed host send a probe dial to another site now.
  void handle_redial_hint(const Peer& peer);

  // No link is dialled or maintained before `start_time`, which replaces that of an earlier call.
  void set_start_time(TimePoint start_time);
  // Does nothing unless the peer is ready and has answered the previous ping.
  void send_ping(Peer& peer);
  // Pings up to `max_count` eligible peers, starting with those that answered longest ago.
  void ping_peers(std::size_t max_count, const PeerPredicate& is_eligible);
  // Tells every connected peer the current roster version and services.
  void broadcast_hello();
  // Closes the link of a misbehaving peer, and delays the next attempt.
  void reject_peer(Peer& peer);

 private:
  enum class Scope : std::uint8_t { Site, Fleet };

  void run() override;

  void check_wan_path();
  void dial_new_peer(Peer& peer);
  void maintain_link(Peer& peer);
  void update_link_state(Peer& peer);
  bool try_send_redial_hints();
  void send_probe_dial();
  void redial_failed_peers(const Peer& probed_peer);
  // Redials the peers that have failed, or whose link or dial is stalled.
  void start_dial_burst(Scope scope);
  void dial_peer(Peer& peer);
  void discard_link(Peer& peer);
  void transmit_ping(Peer& peer);
  [[nodiscard]] std::optional<QuorumReport> make_quorum_report(const Peer& peer) const;
  // Returns whether a packet may leave for `peer` now, and otherwise schedules a run.
  [[nodiscard]] bool await_send_slot(const Peer& peer);
  void send_hello(Peer& peer, std::uint32_t nonce);
  [[nodiscard]] LinkState get_link_state(const Peer& peer) const;
  [[nodiscard]] bool can_redial(Peer& peer, Duration min_stall_duration);
  // False if the stall is in the peer's agent, where a new connection would only add work.
  [[nodiscard]] bool is_path_stalled(const Peer& peer, Duration min_stall_duration);

  DialPacer& pacer_;
  TokenBucket<2, 1000> site_burst_budget_;
  TokenBucket<192, 16> first_dial_budget_;
  TokenBucket<1, 500> hint_budget_;
  TokenBucket<2, 30'000> hinted_burst_budget_;
  TimePoint start_time_ = kDistantPast;
  TimePoint next_wan_send_time_ = kDistantPast;
  bool has_wan_backlog_ = false;  // A packet waits for next_wan_send_time_.
  TimePoint path_check_time_ = kNever;
  TimePoint last_first_dial_time_ = kDistantPast;
  TimePoint last_wan_probe_time_ = kDistantPast;
  TimePoint last_probe_dial_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
