#pragma once

#include <list>

#include "overlay/wan/uploader.h"

namespace tocsin::overlay::wan {

inline constexpr auto kRoundIntervals = [] {
  using namespace std::chrono_literals;
  return std::array<Duration, 7>{100ms, 150ms, 250ms, 400ms, 600ms, 700ms, 1s};
}();
inline constexpr double kLaterCopyShare = 0.25;  // Of the first round's copies.
// In one of this many rounds, the origin sends to all its partners.
inline constexpr std::size_t kOriginRoundPeriod = 3;

enum class SpreadRole : std::uint8_t {
  Origin,      // The alert did not come from a peer.
  OriginSite,  // A site that its first round misses waits for a second WAN crossing.
  Other,
};

// Sends each new record to partners, in seven rounds over 2.2 s. It needs no reply, so it also
// reaches a site that can receive but not send. For the same reason, neighbours in the site whose
// links are down or stalled get copies.
//
// Every host draws independently, such that its site sends 64 copies of a small alert at once, and
// 16 copies and 48 offers in each later round. A site at 50% loss that is 75% hostile misses all
// copies with probability 4e-7. A larger alert has fewer copies, and is offered by
// as few as 18 pairs, which are drawn three times in all. The compressed form and the plain form,
// for hosts of release 0.5.0, spread independently.
class AlertBroadcaster : public Component {
 public:
  AlertBroadcaster(Context& context, PartnerTable& partners, Uploader& uploader)
      : Component(context), partners_(partners), uploader_(uploader) {}

  void spread_newest_record(LogKind log, const Bytes& encoded_alert, SpreadRole role);
  // One round for the partners that may run the claimed build, except `sender`.
  void spread_unchecked_alert(const Record& record, HostIndex sender);
  // The partners that get a datagram of which the site sends `copy_count`.
  [[nodiscard]] std::vector<const Partner*> draw_partners(double copy_count);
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
    SpreadRole role = SpreadRole::Other;
    bool reaches_neighbours = true;
    bool needs_signature = false;
    std::optional<PeerRelease> excluded_release;  // It gets the other form.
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
  void start_spread(Spread spread, ByteView transferred_alert);
  [[nodiscard]] bool is_excluded(const Spread& spread, HostIndex host);
  // The factor on the first round of the site where an alert starts.
  [[nodiscard]] double compute_origin_site_weight() const;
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
