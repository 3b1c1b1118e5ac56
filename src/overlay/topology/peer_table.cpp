#include "overlay/topology/peer_table.h"

#include <algorithm>

namespace tocsin::overlay {

Duration Peer::get_stall_duration(TimePoint current_time) const {
  const TimePoint start_time = phase == LinkPhase::Dialing ? attempt_time : link.ping_time;
  return current_time - std::min(start_time, current_time);
}

bool Peer::runs_build(std::uint64_t build_key) const {
  return std::any_of(link.services.begin(), link.services.end(),
                     [&](const ServiceKeys& keys) { return keys.build_key == build_key; });
}

bool Peer::runs_other_build(const ServiceKeys& keys) const {
  return std::any_of(link.services.begin(), link.services.end(), [&](const ServiceKeys& other) {
    return other.service_key == keys.service_key && other.build_key != keys.build_key;
  });
}

Peer* PeerTable::find_peer(HostIndex index) const {
  const auto found = std::lower_bound(indexes_.begin(), indexes_.end(), index);
  if (found == indexes_.end() || *found != index) return nullptr;
  return peers_[found - indexes_.begin()].get();
}

Peer& PeerTable::add_peer(HostIndex index, bool is_remote) {
  const auto position =
      indexes_.insert(std::lower_bound(indexes_.begin(), indexes_.end(), index), index);
  return **peers_.insert(peers_.begin() + (position - indexes_.begin()),
                         std::make_unique<Peer>(Peer{.index = index, .is_remote = is_remote}));
}

void PeerTable::remove_unused_peers() {
  const auto is_unused = [](const auto& peer) {
    return peer->phase == LinkPhase::Down && !peer->is_needed();
  };
  if (std::erase_if(peers_, is_unused) == 0) return;
  indexes_.clear();
  for (const auto& peer : peers_) indexes_.push_back(peer->index);
}

}  // namespace tocsin::overlay
