#pragma once

#include <list>

#include "overlay/wan/uploader.h"

namespace tocsin::overlay::wan {

// Sends each new record to partners, in seven rounds over 2.2 s. It needs no reply, so it also
// reaches a site that can receive but not send. For the same reason, neighbours in the site whose
// links are down or stalled get copies.
//
// Every host draws independently, such that its site sends 64 copies of a small alert at once, and
// 16 copies and 48 offers in each later round. A site at 50% loss that is 75% hostile misses all
// copies with probability 4e-7. A larger alert has fewer copies, and is offered by
// as few as 12 pairs, which are drawn three times in all.
class Spreader : public Component {
 public:
  Spreader(Context& context, PartnerTable& partners, Uploader& uploader)
      : Component(context), partners_(partners), uploader_(uploader) {}

  // `is_origin` means that the alert did not come from a peer.
  void spread_newest_record(LogKind log, const Bytes& encoded_alert, bool is_origin);
  void handle_membership_change();

 private:
  struct Target {
    HostIndex host = 0;
    bool has_credit = false;
  };
  struct Spread {
    RecordChunk offer;
    Bytes pushed_alert;  // Empty if the alert is only offered.
    std::uint64_t claim_key = 0;
    std::uint64_t build_key = 0;
    bool is_origin = false;
    bool reaches_neighbours = true;
    // Factors on the probability of sending to a partner that runs the build, and to another.
    double matching_weight = 1;
    double other_weight = 1;
    std::vector<Target> targets;
    std::size_t step_index = 0;  // Counts the rounds of all draws.
    TimePoint next_time;
    TimePoint repetition_time = kNever;  // A site's only relay also sends between the rounds.
    std::size_t repetition_count = 0;
  };

  void run() override;
  void assign_weights(Spread& spread);
  void assign_relay_weights(Spread& spread);
  void draw_targets(Spread& spread);
  void run_round(Spread& spread);
  void send_repetition(Spread& spread);
  void send_to_target(Spread& spread, Target& target);
  void send_to_stalled_neighbours(Spread& spread);
  void offer_to_fleet(Spread& spread);
  void push_alert(const Spread& spread, HostIndex host);

  PartnerTable& partners_;
  Uploader& uploader_;
  std::list<Spread> spreads_;
  BoundedMap<std::uint64_t, bool, 256> verified_claims_;
  TokenBucket<3, 1500> verified_budget_;
  BoundedMap<std::uint64_t, RecentCount, 1024> matching_relay_counts_;  // By build key.
  std::array<TokenBucket<3, 3000>, 2> min_weight_budgets_;
  RecentCount relay_count_;
  BoundedMap<AlertId, bool, 1024> relayed_alerts_;
  BoundedMap<HostId, RecentCount, 1024> relay_origins_;
  RecentCount origin_count_;  // Of those.
};

}  // namespace tocsin::overlay::wan
