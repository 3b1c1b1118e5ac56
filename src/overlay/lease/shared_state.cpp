#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

void SharedState::set_epoch(Epoch new_epoch) {
  epoch = new_epoch;
  const Committee& committee = get_layout().get_committee(epoch);
  table.set_committee(committee);
  plans = compute_traffic_plan(get_layout(), committee);
}

Duration SharedState::get_request_interval(CellIndex relay_cell, CellIndex witness_cell) const {
  const Duration cell_interval =
      relay_cell == witness_cell ? kMinRoundInterval / 2 : plans[witness_cell].statement_interval;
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
