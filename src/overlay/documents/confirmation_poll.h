#pragma once

#include <set>

#include "overlay/documents/role.h"
#include "overlay/rate_limiter.h"

namespace tocsin::overlay::documents {

// Asks the witnesses whether they have adopted the store's confirmation goal, and answers such
// questions. A site sends 250 requests per second to other sites at most.
class ConfirmationPoll : public Role {
 public:
  using Role::Role;

  void handle_request(HostIndex sender, const ConfirmationRequest& request);
  void handle_confirmation(HostIndex sender, const Confirmation& confirmation);

 private:
  void run() override;
  void start_round();

  std::optional<DocumentDigest> digest_;  // Set during a round.
  std::vector<HostId> unasked_ids_;
  std::set<HostId> awaited_ids_;
  std::size_t missing_count_ = 0;
  TimePoint next_time_ = kDistantPast;
  RateLimiter reply_budget_;
};

}  // namespace tocsin::overlay::documents
