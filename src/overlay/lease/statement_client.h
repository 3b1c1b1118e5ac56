#pragma once

#include <map>

#include "common/token_bucket.h"
#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Obtains this host's statements through the relays of its cell, and checks them.
class StatementClient : public Role {
 public:
  using Role::Role;

  // Sends every relay a demand if statements are urgent and the back-off has passed.
  void demand_statements();
  // Ends the back-off, after an event that makes earlier demands obsolete.
  void reset_backoff();

  void handle_call(HostIndex relay, const RoundCall& call);
  void handle_batch(HostIndex relay, const StatementBatch& batch);

 private:
  void run() override { demand_statements(); }
  [[nodiscard]] bool is_urgent() const;
  [[nodiscard]] bool has_lost_witnesses() const;
  [[nodiscard]] StatementDemand make_demand() const;
  [[nodiscard]] Nonce make_nonce(std::uint64_t time) const;

  TimePoint demand_time_ = kDistantPast;
  std::uint32_t demand_count_ = 0;  // Since statements became urgent.
  // Signature checks, by relay. A hostile one costs 0.2% of a core.
  std::map<HostIndex, TokenBucket<4 * kMaxWitnessCount, 50>> check_budgets_;
};

}  // namespace tocsin::overlay::lease
