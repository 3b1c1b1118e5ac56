#pragma once

#include <map>

#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Spreads heartbeats inside the cell, with an effort that depends on the remaining lease.
//
// Normally the cell is a tree: a host polls one relay, and relays and senders of bundles poll the
// first relay that answers. A poll carries new heartbeats up, and its answer carries all of them
// down. A hostile parent that passes for useful makes the lease run low, as loss and delay do, and
// then the host passes heartbeats to every relay at once and polls random hosts too.
//
// A host on a busy CPU runs seldom, so each hop of the tree must cost it one run and not two. It
// polls as soon as it has read new heartbeats, and subscribes to its parent's list, so that a
// recent one waits in its socket.
class HeartbeatExchange : public Role {
 public:
  using Role::Role;

  void run_tick();
  void update_hosts(const HostMapping& mapping) { mapping.update_keys(subscription_end_times_); }
  // For heartbeats that may be new to the cell.
  void receive_heartbeats(std::span<const Heartbeat> heartbeats);
  void handle_poll(HostIndex host, const HeartbeatPoll& poll);
  void handle_list(HostIndex host, const HeartbeatList& list);
  // True if no earlier relay is useful to this host.
  [[nodiscard]] bool is_root() const {
    return parent_index_ < state_.relays.size() && state_.relays[parent_index_] == context_.self;
  }
  [[nodiscard]] bool is_starved() const { return is_starved_; }

 private:
  [[nodiscard]] bool sends_bundles() const;
  [[nodiscard]] bool is_inner_node() const;
  [[nodiscard]] std::vector<HostIndex> select_poll_targets(Duration remainder);
  void run() override;
  void send_list(std::span<const HostIndex> hosts);
  void replace_parent();
  void poll_parent();
  void broadcast_heartbeats();

  std::map<HostIndex, TimePoint> subscription_end_times_;
  TimePoint push_time_ = kDistantPast;
  TimePoint extra_poll_time_ = kDistantPast;
  std::size_t parent_index_ = SIZE_MAX;  // In SharedState::relays.
  bool is_parent_awaited_ = false;
  bool has_unpushed_heartbeats_ = false;  // Of other witnesses.
  bool is_redundant_ = true;              // The tree is not relied on.
  bool is_starved_ = true;                // That is because of this host's own lease.
  std::size_t broadcast_count_ = 0;
  std::size_t low_tick_count_ = 0;
  std::size_t ticks_since_poll_ = 0;  // Of the parent.
  TimePoint broadcast_time_ = kDistantPast;
  TimePoint last_closed_time_;
  TimePoint redundancy_end_time_;
};

}  // namespace tocsin::overlay::lease
