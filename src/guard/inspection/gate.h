#pragma once

#include <cstdint>

#include "common/time.h"
#include "guard/control/guard_reports.h"
#include "guard/guard_settings.h"
#include "platform/shared_flag.h"

namespace tocsin {

// What the gate does with a client's input. Filters apply in addition.
enum class Admission : std::uint8_t { Serve, Screen, Hold };

// Decides whether a service may be served. It has deadlines and no timer, so it is closed at the
// first check after a pause or a suspend, whatever became of the agent.
struct Gate {
  bool has_filters = false;      // The current agent has supplied the saved filters.
  TimePoint checked_start_time;  // See GuardClient::set_checked_start.
  TimePoint lease_deadline;
  TimePoint override_deadline;
  // The supervisor clears it when the service leaves the build that the filters belong to.
  std::shared_ptr<const SharedFlag> build_flag;

  [[nodiscard]] bool is_build_flag_clear() const { return build_flag && !build_flag->is_set(); }

  [[nodiscard]] GateState get_state(GatePolicy policy, TimePoint current_time) const {
    if (!has_filters || is_build_flag_clear()) return GateState::Starting;
    if (current_time < lease_deadline) return GateState::Open;
    if (current_time < override_deadline) return GateState::Overridden;
    return policy == GatePolicy::Screen ? GateState::Screening : GateState::Holding;
  }

  [[nodiscard]] Admission admit_client(const GuardServiceSettings& settings,
                                       const asio::ip::address& client,
                                       TimePoint current_time) const {
    const GateState state = get_state(settings.gate_policy, current_time);
    if (state == GateState::Starting) return Admission::Hold;
    if (state == GateState::Open || state == GateState::Overridden ||
        contains_address(settings.exempt_networks, client)) {
      return Admission::Serve;
    }
    return state == GateState::Screening ? Admission::Screen : Admission::Hold;
  }
};

}  // namespace tocsin
