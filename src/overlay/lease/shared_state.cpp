#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

void SharedState::set_epoch(Epoch new_epoch) {
  epoch = new_epoch;
  table.set_committee(get_layout().get_committee(epoch));
  update_plans();
}

void SharedState::update_plans() {
  std::vector<std::size_t> witness_counts(get_layout().get_cell_count());
  for (const WitnessEntry& entry : table.get_entries()) ++witness_counts[entry.cell];
  plans = compute_traffic_plan(get_layout(), witness_counts);
}

Duration SharedState::get_request_interval(CellIndex relay_cell, CellIndex witness_cell,
                                           RequestRate rate) const {
  const CellPlan& plan = plans[witness_cell];
  Duration cell_interval =
      rate == RequestRate::Open ? plan.statement_interval : plan.closed_statement_interval;
  if (rate == RequestRate::Returning) cell_interval /= 2;
  if (relay_cell == witness_cell) cell_interval = kMinRoundInterval / 2;
  return cell_interval * static_cast<Duration::rep>(plans[relay_cell].relay_count);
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
