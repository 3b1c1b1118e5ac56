#pragma once

#include <chrono>
#include <cstddef>

#include "common/time.h"

namespace tocsin::overlay {

// The guard serves for this long after the newest evidence of contact with the fleet.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(2900);

struct Settings {
  // Flood links that a host keeps inside its site.
  std::size_t neighbour_count = 16;
  // Copies of a small alert that a site sends to other sites at once.
  std::size_t site_wan_link_count = 64;
  // Flood links that a host keeps to hosts with the same build, for each service.
  std::size_t cohort_link_count = 6;
  // Checks of one service that may overlap when earlier ones are slow.
  std::size_t max_concurrent_check_count = 3;
  // An alert that is larger after compression is not pushed. It crosses the WAN in stripes, and
  // peers fetch it if they still need it.
  std::size_t max_wan_push_bytes = std::size_t{32} << 10;
  // False suppresses all alert traffic and keeps the lease: the control in an experiment.
  bool is_flooding_enabled = true;
  // Passes an alert on while its check is slow, and checks what peers pass on in that way. False
  // saves the few checks that forgers can then waste, but puts one check into every hop. See
  // journal/forwarding-order.md.
  bool forwards_before_verifying = true;

  bool operator==(const Settings&) const = default;
};

}  // namespace tocsin::overlay
