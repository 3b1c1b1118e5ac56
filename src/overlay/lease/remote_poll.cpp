#include "overlay/lease/remote_poll.h"

namespace tocsin::overlay::lease {
namespace {

// For a whole cell, each way: 0.12 Mbit/s. A cell with a witness has room for half of that.
constexpr Duration kCellInterval = 80ms;
constexpr std::size_t kAnsweringHostCount = 4;

}  // namespace

void RemotePoll::run_tick(std::size_t needy_count) {
  const FleetLayout& layout = state_.get_layout();
  const CellIndex own_cell = state_.get_cell();
  if (!layout.is_carried(own_cell) || !state_.is_urgent || !state_.is_relay(context_.self) ||
      state_.table.compute_deadline() >= context_.current_time + kUrgentRemainder) {
    return;
  }
  const Duration cost =
      kCellInterval * (layout.get_stripe(own_cell) ? 1 : 2) *
      static_cast<Duration::rep>(std::clamp<std::size_t>(needy_count, 1, state_.relays.size()));
  while (poll_limiter_.try_add_cost(context_.current_time, cost, kTick)) {
    const auto cells = layout.get_carried_cells();
    CellIndex cell = own_cell;
    // At least half of them have a carrier.
    while (cell == own_cell || !layout.get_stripe(cell))
      cell = cells[context_.random.draw_index(cells.size())];
    const auto hosts = layout.get_cell_hosts(cell);
    state_.send_datagram(state_.draw_host(hosts.first(std::min(hosts.size(), kAnsweringHostCount))),
                         HeartbeatPoll{state_.epoch});
  }
}

void RemotePoll::handle_poll(HostIndex sender) {
  const FleetLayout& layout = state_.get_layout();
  if (!layout.get_stripe(state_.get_cell()) ||
      layout.get_rank(context_.self) >= kAnsweringHostCount ||
      !answer_limiter_.try_add_cost(context_.current_time, kCellInterval * kAnsweringHostCount,
                                    2 * kTick)) {
    return;
  }
  HeartbeatBundle bundle;
  const auto entries = state_.table.get_entries();
  const std::size_t first_index = context_.random.draw_index(entries.size() + 1);
  for (std::size_t offset = 0; offset < entries.size(); ++offset) {
    const WitnessEntry& entry = entries[(first_index + offset) % entries.size()];
    if (state_.table.is_fresh(entry) && bundle.heartbeats.size() < kMaxHeartbeatCount)
      bundle.heartbeats.push_back(entry.get_heartbeat());
  }
  if (!bundle.heartbeats.empty()) state_.send_datagram(sender, std::move(bundle));
}

}  // namespace tocsin::overlay::lease
