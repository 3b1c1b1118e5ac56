#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Produces evidence while this host is on a committee: it signs statements for relays, and sends
// heartbeats to carriers and other cells. It does so whether or not its own gate is open.
//
// A bundle goes to a random host, so hostile receivers act as packet loss and cannot be targeted.
// It also carries the heartbeats of the cell's other witnesses, which saves packet headers.
class Witness : public Role {
 public:
  using Role::Role;

  void update_hosts(const HostMapping& mapping);
  // Brings this host's entry in the table up to date. Returns whether it has a new heartbeat.
  bool release_heartbeat();

  // Returns whether `relay` may have a statement now, and charges it.
  [[nodiscard]] bool admit_request(HostIndex relay, const StatementRequest& request);
  // Requires admit_request().
  void send_statement(HostIndex relay, const StatementRequest& request,
                      const wan::AlertDigest& alert_digest, bool has_backlog);
  void handle_boost_request(HostIndex relay);
  void handle_feed_request(HostIndex carrier);

 private:
  struct Destination {
    TimePoint next_bundle_time = kNever;
    TimePoint boost_end_time = kDistantPast;
    // Known to be running, which matters where most hosts are not.
    std::optional<std::size_t> receiver_cursor;  // In a tiny cell.
    std::optional<HostIndex> last_relay;
    RateLimiter substitute_limiter;  // For all requesters that are not relays by rank.
  };

  struct Feed {
    HostIndex carrier = 0;
    TimePoint request_time = kDistantPast;
  };

  void run() override;
  [[nodiscard]] bool favours_statements() const;
  // Returns whether at least half of the stripe's carriers are fed.
  bool feed_carriers(const WitnessEntry& own_entry);
  // In the order of their priority.
  [[nodiscard]] std::vector<CellIndex> list_served_cells(bool relies_on_carriers);
  [[nodiscard]] bool try_charge_heartbeats(const Datagram& datagram);
  [[nodiscard]] std::size_t count_due_bundles(CellIndex cell);
  [[nodiscard]] HostIndex draw_receiver(CellIndex cell);
  // Appends up to `count` consecutive elements of `candidates`, from a random one on.
  void append_sample(std::vector<Heartbeat>& heartbeats, std::span<const Heartbeat> candidates,
                     std::size_t count);
  [[nodiscard]] Destination& get_destination(CellIndex cell);

  std::optional<HashChain> chain_;
  std::vector<Destination> destinations_;  // By CellIndex. Empty until it is needed.
  std::map<CellIndex, Feed> feeds_;
  std::unordered_map<HostIndex, RateLimiter> relay_limiters_;  // At most kRelayCount per cell.
  RateLimiter bundle_limiter_;
  RateLimiter wan_limiter_;
};

// A BoostRequest lasts this long.
inline constexpr Duration kBoostDuration = 60s;

}  // namespace tocsin::overlay::lease
