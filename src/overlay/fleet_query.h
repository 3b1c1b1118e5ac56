#pragma once

#include <map>
#include <vector>

#include "overlay/topology/link_manager.h"

namespace tocsin::overlay {

// Collects self-reports over direct links, so that no host can drop or alter another's report and
// a query causes one reply per request. At most 256 hosts are pending, each for at most 3 s.
class FleetQuery : public Component {
 public:
  FleetQuery(Context& context, LinkManager& links) : Component(context), links_(links) {}

  [[nodiscard]] Result<> start_query(const std::vector<HostIndex>& hosts, Duration timeout,
                                     FleetQueryHandler handler);
  // Delivers the results so far. Does nothing if no query is running.
  void finish_query();

  void handle_link_ready(const Peer& peer);
  void handle_disconnected(const Peer& peer);
  void handle_request(const Peer& peer);
  void handle_report(Peer& peer, Bytes content);

 private:
  struct PendingHost {
    std::size_t result_index = 0;
    TimePoint deadline;
  };

  void run() override;
  void ask_host(std::size_t result_index);
  [[nodiscard]] Bytes get_self_report();

  LinkManager& links_;
  FleetQueryHandler handler_;  // Empty unless a query is running.
  TimePoint deadline_;
  std::vector<HostReport> results_;
  std::size_t next_result_index_ = 0;
  std::map<HostIndex, PendingHost> pending_hosts_;
};

}  // namespace tocsin::overlay
