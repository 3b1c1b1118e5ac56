#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "overlay/context.h"
#include "overlay/rate_limiter.h"

namespace tocsin::overlay::wan {

class RecentKeys {
 public:
  void add_key(std::uint64_t key) {
    if (has_key(key)) return;
    std::shift_right(keys_.begin(), keys_.end(), 1);
    keys_.front() = key;
  }
  [[nodiscard]] bool has_key(std::uint64_t key) const { return std::ranges::count(keys_, key) > 0; }

 private:
  std::array<std::uint64_t, 4> keys_{};
};

enum class PeerRelease : std::uint8_t {
  Unknown,
  Legacy,    // 0.6.0 or earlier. It counts the datagram types after NewerChunk as malformed.
  Extended,  // It also accepts compressed alerts.
};

// A host of another site that this one exchanges alerts with.
struct Partner {
  HostIndex host = 0;
  // The pairs of the smaller of the two sites. Something that each pair does with probability
  // N / pair_count happens about N times for that site.
  double pair_count = 1;
  TimePoint expiry_time = kNever;  // Set if only the previous roster pairs the two hosts.
  bool is_fallback = false;

  std::optional<std::vector<std::uint32_t>> build_tags;  // From its newest Summary.
  // Of its newest verified records and of its newest records, which need not be sent back.
  RecentKeys received_claim_keys;
  RecentKeys received_alert_keys;

  // What it may still fetch for the last Summary that it was sent.
  std::int64_t allowed_bytes = 0;
  TimePoint allowance_expiry_time = kDistantPast;

  // This pair's shares of the site's WAN budgets.
  RateLimiter summary_budget;
  RateLimiter request_budget;
  RateLimiter upload_budget;
  RateLimiter download_budget;

  [[nodiscard]] bool runs_build(std::uint64_t build_key) const;
};

// The partners of `self`. The relation is symmetric and follows from the roster, so a hostile host
// cannot choose its victims. A site has about 512 pairs, spread evenly over its
// counted hosts and over the other sites, and a host has about 16 at most. If a third of the pairs
// belong to sites without counted hosts, the other sites are paired again among themselves.
[[nodiscard]] std::vector<Partner> list_partners(const Membership& membership, HostIndex self);

// This host's partners. Those of the previous roster stay for ten minutes, for hosts that lag, and
// those of the previous revision for 20 s.
// A host that is not counted may be alone in its site. Without counted neighbours it takes 16
// witnesses as fallback partners, which answer it but do not push to it.
class PartnerTable {
 public:
  explicit PartnerTable(const Context& context);

  void handle_membership_change(const Membership& previous_membership);
  // Removes expired partners, and adds or removes fallback partners.
  void update_partners();

  [[nodiscard]] std::vector<Partner>& get_partners() { return partners_; }
  [[nodiscard]] Partner* find_partner(HostIndex host);
  // Every counted host is then a witness, and any host may send any other an alert.
  [[nodiscard]] bool is_small_fleet() const {
    return context_.membership->get_host_count() <= kMaxWitnessCount;
  }
  // The release of a partner or neighbour, if it has reported it.
  [[nodiscard]] PeerRelease find_release(HostIndex host);
  // True for partners, hosts of this site, and hosts that may have this one as a fallback partner.
  [[nodiscard]] bool may_send_alerts(HostIndex host);
  // Also true, within a budget, for any host of a fleet with an issuer. A revision can change most
  // pairs, and a site may be several revisions behind.
  [[nodiscard]] bool admit_alert_sender(HostIndex host);
  [[nodiscard]] std::int64_t get_site_pair_count() const;
  // Takes one event from a partner's budget, of which the whole site gets one per `site_interval`.
  [[nodiscard]] bool try_charge_budget(RateLimiter& budget, Duration site_interval,
                                       std::int64_t burst_count) const;

 private:
  const Context& context_;
  std::vector<Partner> partners_;
  RateLimiter other_sender_budget_;
};

}  // namespace tocsin::overlay::wan
