#pragma once

#include <cstdint>

#include "overlay/context.h"

namespace tocsin::overlay {

enum class CheckBudget : std::uint8_t {
  Unlimited,
  PerPeer,      // From a chosen peer: another build, or after a refutation while closed.
  OtherPeers,   // The running build, from a peer that this host did not choose.
  OtherBuilds,  // Another build, from any other source.
  Repeated,     // From an origin with an earlier check that proved nothing.
};

// The rate limits on checks. All but PerPeer are shared between origins, so the rate of wasted
// checks does not grow with their number.
class CheckBudgets {
 public:
  explicit CheckBudgets(Context& context) : context_(context) {}

  [[nodiscard]] TimePoint get_available_time(CheckBudget budget, const Account& origin) const;
  // This host must run `service`.
  void take_token(CheckBudget budget, Account& origin, std::string_view service,
                  bool has_seen_forgery);
  void return_token(CheckBudget budget, Account& origin);
  // An origin's first wasted check drains Repeated too: one slow alert is retried at once, an
  // attack is not.
  void record_first_wasted_check();
  // The bursts are for a fleet without forgers.
  void remove_bursts();

 private:
  [[nodiscard]] std::int64_t count_other_build_tokens(std::string_view service) const;

  Context& context_;
  TokenBucket<2, 2000> other_peers_;
  TokenBucket<3, 2000> other_builds_;
  TokenBucket<4, 4000> repeated_;
};

}  // namespace tocsin::overlay
