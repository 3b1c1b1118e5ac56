#pragma once

#include <map>
#include <vector>

#include "overlay/context.h"

namespace tocsin::overlay {

// Finds hosts that run the same build by asking peers about their own peers. Each request yields
// at most one referral, so a hostile peer cannot fill the list.
class CohortDirectory {
 public:
  explicit CohortDirectory(Context& context) : context_(context) {}

  // Returns the referrals for a build, without those that failed or turned out to run another.
  [[nodiscard]] std::vector<HostIndex> refresh_referrals(std::uint64_t build_key);
  // Asks random peers for `count` more referrals, with exponential backoff between searches.
  void request_referrals(std::uint64_t build_key, std::size_t count);
  void clear_referrals() { searches_.clear(); }

  void handle_request(const Peer& peer, const CohortRequest& request);
  void handle_reply(const Peer& peer, const CohortReply& reply);

 private:
  struct Search {
    std::vector<HostIndex> referrals;
    std::vector<HostIndex> asked_peers;
    RecentCount attempt_count;
    TimePoint next_attempt_time;
  };

  Context& context_;
  std::map<std::uint64_t, Search> searches_;  // By build key.
};

}  // namespace tocsin::overlay
