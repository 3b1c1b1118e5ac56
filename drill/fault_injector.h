#pragma once

#include <map>

#include "drill/context.h"

namespace tocsin::drill {

// Starts and ends the plan's faults, and tests the hosts that return from them:
// - Triggers that would run the marker arrive continuously, from the moment that the rest of the
//   fleet is protected and the host's lease has run out, until after the host has recovered.
// - A benign request, repeated until it is answered, times each host's recovery.
class FaultInjector {
 public:
  explicit FaultInjector(DrillContext& context);

  // Records the time between the controller's interruption and now as a fault of every local host.
  void record_machine_restart(UnixTime interruption_time);
  // Ends the active faults, and records a failure for each fault that did not run as scheduled.
  void cancel_faults();

  // Every fault has ended, and every affected host has recovered.
  [[nodiscard]] bool is_finished() const;
  // The latest scheduled start or end that is known so far.
  [[nodiscard]] UnixTime get_last_scheduled_time() const;

 private:
  enum class Phase : std::uint8_t { Pending, Active, Ended };

  struct FaultState {
    std::size_t index = 0;
    const Fault* fault = nullptr;
    Phase phase = Phase::Pending;
    UnixTime lease_expiry_time = kNever;
    UnixTime next_flap_time = kNever;
    bool is_cut = false;
    bool sends_triggers = false;
    std::size_t trigger_count = 0;
  };

  void update_anchors();
  void advance_fault(FaultState& state);
  void start_fault(FaultState& state);
  void toggle_partition(FaultState& state);
  void end_fault(FaultState& state);
  void set_fault_active(FaultState& state, bool is_active);
  void set_hosts_paused(const Fault& fault, bool is_paused);
  void apply_host_fault(const FaultType& type, std::size_t host, bool is_active);
  void send_trigger(const Fault& fault, std::size_t host);
  void probe_recovery(std::size_t host);
  void confirm_saved_filters(std::size_t host);
  [[nodiscard]] UnixTime resolve_time(const FaultTime& time) const;

  DrillContext& context_;
  scenario::SeededRandom random_;
  std::vector<FaultState> states_;
  std::map<Anchor, UnixTime> anchor_times_;
  std::size_t recovering_host_count_ = 0;
  UnixTime last_recovery_time_{};
  bool is_cancelled_ = false;
};

}  // namespace tocsin::drill
