#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/result.h"
#include "overlay/environment.h"
#include "overlay/settings.h"
#include "overlay/status.h"
#include "overlay/topology/membership.h"
#include "overlay/types.h"

namespace tocsin::overlay {

class DocumentStore;

// One host's overlay: topology, flooding, check scheduling, catch-up and the lease, as a
// deterministic state machine without I/O (docs/overlay.md). Not thread-safe and not re-entrant.
// `current_time` never decreases from one call to the next.
//
// For an alert from a peer, the calls are:
//   HostEnvironment::start_check, handle_check_result, and after a proof handle_filter_enforced.
// For an alert proved elsewhere (detector, operator, stored alert on a new build):
//   publish_alert, handle_filter_enforced.
class Node {
 public:
  // The environments must outlive the Node. `random_seed` must be secret in production.
  Node(const Settings& settings, std::shared_ptr<const Membership> membership, HostIndex self,
       std::uint64_t random_seed, NetworkEnvironment& network, HostEnvironment& host);
  ~Node();

  // Must be the first call. `stored_alerts` lists the store's records, of every build; the filters
  // of the running builds must already be enforced. Dials wait until set_services reports a build,
  // for at most `max_dial_delay`, because catch-up before that would have to be repeated.
  void start(std::vector<ServiceBuild> services, const std::vector<VerifiedAlert>& stored_alerts,
             TimePoint current_time, Duration max_dial_delay = {});
  // Replaces the services that can be checked, at most kMaxServiceCount. Alerts for other services
  // are only relayed. A service with a new name or build is closed until it has caught up.
  // If it is open, extended_service stays open: its process has only loaded further libraries.
  void set_services(std::vector<ServiceBuild> services, TimePoint current_time,
                    std::string_view extended_service = {});
  // A service's replicas have new settings or data, so alerts without a proof are checked again.
  void handle_replica_change(TimePoint current_time);
  // Switches to the indexes of a new roster. `connected_peers` are the links that were kept; all
  // attempts count as cancelled.
  void set_membership(std::shared_ptr<const Membership> membership, HostIndex self,
                      const std::vector<HostIndex>& connected_peers, TimePoint current_time);

  // Replaces the directives that this host spreads, newest first.
  void set_directives(std::vector<Bytes> encodings, TimePoint current_time);
  // Spreads the documents of `store`, and fetches newer ones. Required after each change that no
  // peer has caused; `is_origin` says that no peer has it yet. `store` must outlive the Node.
  void announce_documents(DocumentStore& store, bool is_origin, TimePoint current_time);
  // Lets a joining host of another site fetch them.
  void offer_documents(HostIndex host, TimePoint current_time);

  void handle_connected(HostIndex peer, TimePoint current_time);
  void handle_disconnected(HostIndex peer, TimePoint current_time);
  // An error describes a malformed message, for the log. The sender is then muted, and causes
  // no further error until that ends.
  Result<> handle_message(HostIndex peer, ByteView message, TimePoint current_time);
  // `sender` is absent for DatagramSecurity::Plain. A malformed payload is counted and dropped.
  void handle_datagram(std::optional<HostIndex> sender, ByteView payload, TimePoint current_time);
  void handle_timer(TimePoint current_time);

  // `bug_id` is what the replay proved; it is ignored unless verdict is Verified. A verified alert
  // is forwarded at once.
  void handle_check_result(CheckId check_id, Verdict verdict, const BugId& bug_id,
                           TimePoint current_time);
  // Floods an alert that this host proved on the running build. Idempotent.
  void publish_alert(const Claim& claim, Bytes encoded_alert, TimePoint current_time);
  // Reports that the guard enforces a filter for `claim`, new or not. Required after every proof:
  // until then, checks with the same claim wait and a closed service stays closed.
  void handle_filter_enforced(const Claim& claim, TimePoint current_time);

  // Floods a test alert of at most 1 KiB over the links and partners that alerts use. It enters no
  // log, so it concerns neither catch-up nor the lease.
  void publish_test_alert(Bytes encoding, TimePoint current_time);

  // Asks each of `hosts` (which may include this one) for its self-report. `handler` runs once,
  // within `timeout` and inside a call to the Node, with the results in the order and with the
  // indexes of the current membership. A host may answer with more than `detail`.
  // Fails if a query is already running.
  [[nodiscard]] Result<> start_fleet_query(const std::vector<HostIndex>& hosts, ReportDetail detail,
                                           Duration timeout, FleetQueryHandler handler,
                                           TimePoint current_time);

  // May be called from an environment function.
  [[nodiscard]] NodeStatus get_status(TimePoint current_time) const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace tocsin::overlay
