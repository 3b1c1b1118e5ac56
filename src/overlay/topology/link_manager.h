#pragma once

#include "overlay/context.h"

namespace tocsin::overlay {

// The cost of a connection in Account::message_budget.
inline constexpr std::int64_t kConnectionTokenCount = 64;

// Opens the links that are needed, closes the others, and exchanges Hello, LinkState and pings.
// A failed peer is redialled with exponential back-off. Pongs carry log heads, which start repair.
class LinkManager : public Component {
 public:
  using Component::Component;

  void handle_connected(Peer& peer);
  void handle_disconnected(Peer& peer);
  void handle_hello(Peer& peer, Hello hello);
  void handle_link_state(Peer& peer, const LinkState& state);
  void handle_ping(Peer& peer, std::uint32_t nonce);
  void handle_pong(Peer& peer, std::uint32_t nonce);

  // No link is dialled or maintained before `start_time`, which replaces that of an earlier call.
  void set_start_time(TimePoint start_time);
  // Tells every connected peer the current roster version and services.
  void broadcast_hello();
  // Closes the link of a misbehaving peer, and delays the next attempt.
  void reject_peer(Peer& peer);

 private:
  void run() override;
  void maintain_link(Peer& peer);
  // Pings the peers that answered longest ago.
  void ping_next_peers();
  void send_ping(Peer& peer);
  void send_hello(Peer& peer, std::uint32_t nonce);

  TimePoint start_time_ = kDistantPast;
  TimePoint round_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
