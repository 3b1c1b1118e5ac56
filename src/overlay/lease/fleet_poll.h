#pragma once

#include <deque>

#include "overlay/lease/catch_up_monitor.h"
#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Shows a closed witness that the alerts which it still awaits are not those of the main part.
//
// A returning third and the hostile hosts are 63% of the fleet, and the honest hosts 70%. 128
// witnesses are too small a sample to separate the two, so the witness asks about 4,096 hosts
// whether they run the same builds and have proved the same claims.
class FleetPoll : public Component {
 public:
  FleetPoll(Context& context, SharedState& state, CatchUpMonitor& catch_up)
      : Component(context), state_(state), catch_up_(catch_up) {}

  // Does nothing if the poll has started, or if this host is not a witness.
  void start_poll();
  void cancel_poll() { poll_.reset(); }
  void update_hosts(const HostMapping& mapping);
  // True if the hosts that agree include an honest one outside any third of the fleet.
  [[nodiscard]] bool has_agreement() const { return poll_ && poll_->missing_count == 0; }

  void handle_request(HostIndex sender, const AgreementRequest& request);
  void handle_reply(HostIndex sender, const AgreementReply& reply);

 private:
  struct Poll {
    std::uint64_t poll_id = 0;
    std::deque<HostIndex> pending_hosts;  // In the order of their next requests.
    std::size_t missing_count = 0;        // Replies.
    std::size_t remaining_request_count = 0;
    Duration request_interval{};
    TimePoint next_request_time;
  };

  void run() override;
  [[nodiscard]] bool is_witness(HostIndex host) const;
  [[nodiscard]] bool is_sampled(HostIndex host) const;

  SharedState& state_;
  CatchUpMonitor& catch_up_;
  std::optional<Poll> poll_;
  RateLimiter reply_budget_;
  BoundedMap<HostId, RateLimiter, 2 * kMaxWitnessCount> witness_budgets_;
};

}  // namespace tocsin::overlay::lease
