#pragma once

#include "overlay/lease/carrier.h"
#include "overlay/lease/catch_up_monitor.h"
#include "overlay/lease/committee_election.h"
#include "overlay/lease/fleet_poll.h"
#include "overlay/lease/heartbeat_exchange.h"
#include "overlay/lease/opening_rule.h"
#include "overlay/lease/relay.h"
#include "overlay/lease/relay_survey.h"
#include "overlay/lease/remote_poll.h"
#include "overlay/lease/statement_client.h"
#include "overlay/lease/witness.h"

namespace tocsin::overlay::lease {

// Decides until when the guard may serve (docs/lease.md), and runs this host's roles in the
// protocol.
class Lease : public Component {
 public:
  Lease(Context& context, CatchUpMonitor& catch_up)
      : Component(context), catch_up_(catch_up), state_(context) {}

  // Must be the first call. Statements are not requested for `delay`, or until a new build.
  void start(Duration delay);
  void handle_membership_change();
  // Requires is_lease_datagram(payload). Returns false if it is malformed.
  [[nodiscard]] bool handle_datagram(std::optional<HostIndex> sender, ByteView payload);
  // A relay that has just started knows of no earlier demand.
  void handle_link_ready(HostIndex peer) { client_.handle_call(peer, {}); }
  // Reports catch-up progress, or a change of the links that it waits for.
  void handle_catch_up_progress();
  // Required after Context::services changes. A service with a new build is closed until it has
  // repeated catch-up with new evidence.
  void handle_service_change(bool has_new_build);

  void fill_status(NodeStatus& status, TimePoint current_time) const;

 private:
  void run() override;
  void restart_committees();
  void run_tick();
  void dispatch_datagram(HostIndex sender, Datagram& datagram);
  void dispatch_site_datagram(HostIndex sender, Datagram& datagram);
  void detect_lapse();
  void close_lease();
  void restart_catch_up();
  // True unless the lease and every service are open.
  [[nodiscard]] bool has_closed_gate() const;
  // The only witness of a joined fleet has no other to catch up with. So after its start it
  // neither opens nor attests before it has repaired its alerts from the other sites.
  [[nodiscard]] bool awaits_first_repair();
  void try_open_gates();
  void update_attestations();
  // The opening rule. `service` is null on a host that has none.
  [[nodiscard]] bool is_caught_up(const LocalService* service);
  // Returns `state` with the witnesses added.
  [[nodiscard]] CatchUpState count_attestations(const WitnessTable::CommitteeView& committee,
                                                ServiceMask services, CatchUpState state) const;
  void publish_closed_services();
  void update_deadline();
  void set_deadline(TimePoint deadline);

  CatchUpMonitor& catch_up_;
  std::shared_ptr<const Membership> membership_ = context_.membership;  // Of the roles' indexes.
  SharedState state_;
  Witness witness_{state_};
  Relay relay_{state_};
  StatementClient client_{state_};
  HeartbeatExchange exchange_{state_};
  Carrier carrier_{state_};
  RemotePoll remote_poll_{state_};
  RelaySurvey survey_{state_};
  CommitteeElection election_{state_};
  FleetPoll fleet_poll_{context_, state_, catch_up_};

  TimePoint deadline_;                          // The guard's.
  std::optional<TimePoint> repair_start_time_;  // Set until the first repair has ended.
  TimePoint tick_time_;
  Duration max_tick_delay_{};
  TimePoint max_tick_delay_time_ = kDistantPast;
  std::uint64_t check_count_ = 0;  // At the previous tick.
  TimePoint evaluation_time_ = kNever;
  bool is_list_awaited_ = false;     // No HeartbeatList has arrived in this tick.
  TimePoint contact_time_ = kNever;  // While closed: since when a quorum has statements.
};

}  // namespace tocsin::overlay::lease
