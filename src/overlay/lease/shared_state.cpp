#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

void SharedState::set_epoch(Epoch new_epoch) {
  epoch = new_epoch;
  table.set_committee(get_layout().get_committee(epoch));
  update_plans();
}

void SharedState::update_plans() {
  std::map<CellIndex, std::size_t> witness_counts{{get_cell(), 0}};
  for (const WitnessEntry& entry : table.get_entries()) ++witness_counts[entry.cell];
  traffic_plan = TrafficPlan(get_layout(), witness_counts);
  // An overloaded cell needs too long to give every other cell half of its statements.
  for (const auto& [cell, count] : witness_counts) {
    if (traffic_plan.get_cell_plan(cell).is_overloaded && cell != get_cell())
      table.count_individually(cell);
  }
}

Duration SharedState::get_request_interval(CellIndex relay_cell, CellIndex witness_cell,
                                           RequestRate rate) const {
  const CellPlan& plan = traffic_plan.get_cell_plan(witness_cell);
  Duration cell_interval =
      rate == RequestRate::Open ? plan.statement_interval : plan.closed_statement_interval;
  if (!get_layout().has_carriers()) {
    if (rate == RequestRate::Returning) cell_interval /= 2;
  } else if (!get_layout().is_carried(relay_cell)) {
    cell_interval /= kDirectCellWeight;
  }
  if (relay_cell == witness_cell) cell_interval = kMinRoundInterval / 2;
  return cell_interval * static_cast<Duration::rep>(count_relays(relay_cell));
}

void SharedState::send_to_some_relays(std::size_t turn, const Datagram& datagram) {
  const std::size_t stride =
      std::max<std::size_t>(1, std::min(relays.size(), kRelayCount) / (kRelayCount / 4));
  std::vector<HostIndex> hosts;
  for (std::size_t index = (context.self + turn) % stride; index < relays.size(); index += stride) {
    hosts.push_back(relays[index]);
  }
  send_datagram(hosts, datagram);
}

void SharedState::send_datagram(std::span<const HostIndex> hosts, const Datagram& datagram) {
  if (hosts.empty()) return;
  const Bytes payload = encode_datagram(datagram);
  for (const HostIndex host : hosts) {
    if (host == context.self) {
      local_datagrams.push_back(datagram);
    } else {
      context.network.send_datagram(host, payload, get_security(datagram));
    }
  }
}

}  // namespace tocsin::overlay::lease
