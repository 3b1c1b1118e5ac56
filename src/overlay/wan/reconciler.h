#pragma once

#include <map>

#include "overlay/wan/gap_finder.h"
#include "overlay/wan/uploader.h"

namespace tocsin::overlay::wan {

// How long a closed service waits for the next delivery. After an index node or a whole alert it is
// a round trip of the worst supported link, and the time to repeat a request against loss.
inline constexpr Duration kReplyTimeout = std::chrono::milliseconds(1250);
// After a chunk or a deferral. Copies of those requests would use up the witness's budget, so they
// start only after one kReplyTimeout of silence.
inline constexpr Duration kTransferTimeout = 2 * kReplyTimeout;

// Fetches what another host's digest covers and this host lacks: first the nodes of its index, and
// then the alerts. It serves catch-up with witnesses, and repair with partners and the own site.
//
// The closed hosts of a site need the same things, so together they send witnesses 200 requests per
// second. Each takes its share from how many of its neighbours catch up. A node proves itself by
// its hash and is passed on over the LAN, where a fetched alert floods like any other.
class Reconciler : public Component {
 public:
  Reconciler(Context& context, PartnerTable& partners, ClaimIndex& index, CheckScheduler& checks)
      : Component(context),
        partners_(partners),
        index_(index),
        checks_(checks),
        gap_finder_(context, partners, index, checks) {}

  // Fetching continues for a second after each call.
  [[nodiscard]] PendingServices catch_up_with(HostIndex witness, const AlertDigest& digest,
                                              ServiceMask services);
  // `host` is a partner or is in this site.
  void repair_from(HostIndex host, const AlertDigest& digest);
  [[nodiscard]] bool has_requested_alert(HostIndex witness, std::size_t alert_bytes) const {
    return catch_ups_.contains(witness) && alert_bytes <= max_requested_bytes_.get_value(witness);
  }
  // Until when the witnesses' deliveries to any host of this site justify waiting for more.
  [[nodiscard]] TimePoint get_extension_time() const;
  // When repair last requested something.
  [[nodiscard]] TimePoint get_repair_time() const { return repair_time_; }
  // Call every 50 ms while a gate will open without the witnesses that do not answer. Unanswered
  // requests are then repeated at once, against packet loss.
  void report_pending_timeout() { timeout_report_time_ = get_time(); }
  // While hundreds of sites catch up at once, each takes only its share of a witness's requests.
  void set_fleet_closed(bool is_closed) { is_fleet_closed_ = is_closed; }
  // Required when the roster or a build changes.
  void reset_goals();

  void handle_node(std::optional<HostIndex> sender, IndexHash hash, IndexNode node);
  void handle_answer(HostIndex sender, std::uint64_t claim_key, const AlertId& alert_id);
  void handle_transfer_progress(HostIndex sender);
  void handle_progress_notice(const ProgressNotice& notice);

 private:
  struct Goal {
    AlertDigest digest{};
    TimePoint expiry_time;
    TimePoint next_request_time = kDistantPast;
    Gaps gaps;
    TimePoint next_comparison_time;
    bool extends_deadline = false;  // Never set for repair.
    std::size_t copy_count = 0;     // Of requests, since the last reply.
    TimePoint copy_start_time = kDistantPast;

    void restart_copies(TimePoint start_time) {
      copy_count = 0;
      copy_start_time = start_time;
    }
  };

  void run() override;
  void run_repair(HostIndex host, Goal& goal);
  [[nodiscard]] GapFinder::Scope select_relay_scope();
  void run_catch_up();
  void send_request_copies(std::vector<HostIndex> hosts);
  // With which this host may send `witness` a request in one tick, while the fleet is closed.
  [[nodiscard]] double compute_request_probability(HostIndex witness, double share) const;
  void notify_neighbours();
  [[nodiscard]] std::vector<Peer*> list_catching_up_neighbours() const;
  void request_nodes_from_neighbour();
  // Returns the request's cost, relative to that for a node.
  double send_request(HostIndex host, Goal& goal, double max_alert_bytes);
  [[nodiscard]] double estimate_request_share() const;
  [[nodiscard]] Gaps find_gaps(HostIndex host, const AlertDigest& digest, GapFinder::Scope scope,
                               ServiceMask services = kAllServices);
  void extend_deadline(const Goal& goal, Duration timeout);

  PartnerTable& partners_;
  ClaimIndex& index_;
  CheckScheduler& checks_;
  GapFinder gap_finder_;
  std::map<HostIndex, Goal> catch_ups_;
  std::map<HostIndex, Goal> repairs_;
  BoundedMap<IndexHash, bool, 4096> missing_nodes_;
  BoundedMap<HostIndex, std::uint32_t, 4 * kMaxWitnessCount> max_requested_bytes_;
  TokenBucket<16, 100> site_repair_budget_;
  std::uint64_t relayed_head_ = 0;
  TimePoint relay_time_ = kDistantPast;  // When repair first saw that head.
  TimePoint repair_time_ = kDistantPast;
  TimePoint notice_time_ = kDistantPast;
  TimePoint extension_time_ = kDistantPast;
  TimePoint timeout_report_time_ = kDistantPast;
  bool is_fleet_closed_ = false;
  RateLimiter progress_notice_limiter_;
  BoundedMap<std::uint64_t, bool, 256> seen_notice_ids_;

  // Of the current catch-up:
  struct Progress {
    TimePoint next_tick_time;
    double request_credit = 0;
    double byte_credit = 0;
    double fetched_node_count = 0;
    double shared_node_count = 0;
    std::uint64_t verified_head = 0;
    bool has_found_claim = false;
  } progress_;
};

}  // namespace tocsin::overlay::wan
