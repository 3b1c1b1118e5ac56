#pragma once

#include <asio/steady_timer.hpp>
#include <set>

#include "agent/host_context.h"

namespace tocsin {

// The peers' alerts that one service's replicas have refuted, kept across restarts of the agent.
// Not thread-safe. A lost write costs only another check.
class SavedRefutations {
 public:
  static constexpr std::size_t kMaxAlertCount = 8192;

  SavedRefutations(const HostContext& context, const std::string& service);
  ~SavedRefutations() { submit_writes(); }

  // `fingerprint` stands for everything that a verdict depends on. The refutations of other
  // replicas are deleted at the next add_alert(). Without a fingerprint, none is kept.
  void set_replicas(const std::optional<Bytes>& fingerprint);
  void add_alert(const AlertId& alert_id);
  void remove_alert(const AlertId& alert_id);
  // Those of the present replicas.
  [[nodiscard]] const std::set<AlertId>& get_alert_ids() const { return alert_ids_; }

 private:
  [[nodiscard]] std::vector<AlertId> list_marks(const BuildId& group_id) const;
  void replace_saved_groups();
  void schedule_write(StoreWrite write);
  void submit_writes();

  AsyncStore& store_;
  // Each alert has a NonReproductionMark for group_id_, and each such group one for index_id_.
  BuildId index_id_;
  BuildId group_id_;  // Zero without a fingerprint.
  std::set<AlertId> alert_ids_;
  StoreTransaction pending_writes_;
  std::shared_ptr<asio::steady_timer> write_timer_;
};

}  // namespace tocsin
