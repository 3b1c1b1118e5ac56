#pragma once

#include <optional>
#include <utility>

#include "overlay/topology/membership.h"

namespace tocsin::overlay::lease {

// Translates the indexes of one membership into those of its successor.
struct HostMapping {
  const Membership& previous;
  const Membership& current;

  // Absent if the host was removed.
  [[nodiscard]] std::optional<HostIndex> find_host(HostIndex previous_host) const {
    return current.find_host(previous.get_member(previous_host).host_id);
  }

  // Drops the entries of removed hosts.
  template <typename Map>
  void update_keys(Map& map) const {
    for (auto& [previous_host, value] : std::exchange(map, {})) {
      if (const auto host = find_host(previous_host)) map.emplace(*host, std::move(value));
    }
  }
};

}  // namespace tocsin::overlay::lease
