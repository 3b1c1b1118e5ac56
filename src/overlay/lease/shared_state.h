#pragma once

#include <deque>

#include "overlay/lease/host_mapping.h"
#include "overlay/lease/witness_table.h"

namespace tocsin::overlay::lease {

// Of a relay's requests. A cell that serves receives few replies, which leaves room for twice the
// requests from returning cells.
enum class RequestRate : std::uint8_t { Open, FleetClosed, Returning };

// The state that the parts of one host's lease share.
struct SharedState {
  explicit SharedState(Context& node_context) : context(node_context), table(node_context) {}

  Context& context;
  WitnessTable table;
  Bytes secret;  // New in each process. Chains, nonces and cookies are derived from it.
  // Ticks fall on multiples of kTick after it, and a witness's clock counts from it.
  TimePoint clock_origin;
  Epoch epoch = 0;
  TrafficPlan traffic_plan;
  std::vector<HostIndex> relays;  // Of this host's cell, in rank order. Never empty.
  // The longest recent delay of a timer. A late host must act while more of its lease remains.
  Duration lateness{};
  TimePoint busy_end_time = kDistantPast;  // Follows the latest check of an alert.
  TimePoint open_time = kDistantPast;
  bool is_urgent = true;                    // This host needs statements now.
  TimePoint low_lease_time = kDistantPast;  // When the open lease last stayed low.
  TimePoint boost_end_time = kDistantPast;  // Until when any cell has a boost from this witness.
  // One host may have several roles. What they send each other waits here.
  std::deque<Datagram> local_datagrams;

  // Starts a handover to the committee of `new_epoch` in the current roster.
  void set_epoch(Epoch new_epoch);
  // During a handover, both committees share the budget of one.
  void update_plans();

  // On a busy CPU, redundant datagrams would delay the useful ones.
  [[nodiscard]] bool is_late() const { return lateness > kTick / 10; }
  // Checks and restarts can stall the agent without warning, so it keeps its whole lease.
  [[nodiscard]] bool expects_delay() const {
    return is_late() || context.current_time < busy_end_time;
  }
  [[nodiscard]] bool has_just_opened() const {
    return context.current_time < open_time + 2 * kLeaseDuration;
  }
  [[nodiscard]] const FleetLayout& get_layout() const { return context.membership->get_layout(); }
  [[nodiscard]] CellIndex get_cell() const { return get_layout().get_cell(context.self); }
  [[nodiscard]] std::span<const HostIndex> get_cell_hosts() const {
    return get_layout().get_cell_hosts(get_cell());
  }
  [[nodiscard]] const CellPlan& get_plan() const { return traffic_plan.get_cell_plan(get_cell()); }
  [[nodiscard]] bool has_other_cells() const { return get_layout().get_cell_count() > 1; }
  // Of the relays by rank.
  [[nodiscard]] std::size_t count_relays(CellIndex cell) const {
    return std::min(get_layout().get_cell_hosts(cell).size(), kRelayCount);
  }
  [[nodiscard]] bool is_relay(HostIndex host) const {
    return std::ranges::find(relays, host) != relays.end();
  }
  [[nodiscard]] TimePoint get_next_tick_time() const {
    return context.current_time + kTick - (context.current_time - clock_origin) % kTick;
  }
  // The shortest mean interval between one relay's requests to one witness.
  [[nodiscard]] Duration get_request_interval(CellIndex relay_cell, CellIndex witness_cell,
                                              RequestRate rate) const;
  // Requires that `hosts` is not empty.
  [[nodiscard]] HostIndex draw_host(std::span<const HostIndex> hosts) {
    return hosts[context.random.draw_index(hosts.size())];
  }

  // The hosts of `cell` that bundles are addressed to.
  [[nodiscard]] std::span<const HostIndex> get_receivers(CellIndex cell) const {
    const auto counted_hosts = get_layout().get_counted_hosts(cell);
    return counted_hosts.empty() ? get_layout().get_cell_hosts(cell) : counted_hosts;
  }

  // Sends to a quarter of a full set of relays. Four consecutive values of `turn` reach all.
  void send_to_some_relays(std::size_t turn, const Datagram& datagram);
  void send_datagram(std::span<const HostIndex> hosts, const Datagram& datagram);
  void send_datagram(HostIndex host, const Datagram& datagram) {
    send_datagram({&host, 1}, datagram);
  }
};

// A part of the lease.
class Role : public Component {
 public:
  explicit Role(SharedState& state) : Component(state.context), state_(state) {}

 protected:
  SharedState& state_;
};

}  // namespace tocsin::overlay::lease
