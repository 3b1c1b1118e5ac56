#pragma once

#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Passes the heartbeats of one stripe of witnesses on to the carried cells, while this host is the
// root of a cell with a stripe (FleetLayout::has_carriers).
//
// Each carrier visits all those cells in turn, so a hostile one acts as packet loss. A witness
// feeds one carrier per cell, and a carrier sends only what it is fed. That bounds a cell's traffic
// even while several of its hosts take themselves for the root.
class Carrier {
 public:
  explicit Carrier(SharedState& state) : state_(state), context_(state.context) {}

  // A carrier that `is_starved` assumes that the other cells are too.
  void run_tick(bool is_starved);
  // Requires that the table has seen the heartbeat.
  void handle_feed(const FeedHeartbeat& feed);

 private:
  void send_bundles(Stripe stripe, const HeartbeatBundle& bundle, bool is_starved);

  SharedState& state_;
  Context& context_;
  std::size_t tick_count_ = 0;  // As the root.
  double bundle_credit_ = 0;
  std::optional<std::size_t> cell_cursor_;  // In FleetLayout::get_carried_cells().
};

}  // namespace tocsin::overlay::lease
