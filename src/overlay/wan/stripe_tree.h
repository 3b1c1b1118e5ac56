#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "overlay/topology/membership.h"

namespace tocsin::overlay::wan {

inline constexpr std::size_t kMaxStripeCount = 8;
// In a site that is 75% hostile, all are hostile with probability 1%.
inline constexpr std::size_t kCollectorCount = 16;

// The paths of one alert's stripes. Each stripe has a tree over all sites with counted hosts except
// the origin's, with as many children for each site as there are stripes. Almost every site has
// children in only one tree, so the origin and each site send about one copy of the alert.
class StripeTree {
 public:
  using SiteIndex = std::uint16_t;

  // Has fewer than max_stripe_count stripes if there are fewer sites.
  StripeTree(const Membership& membership, SiteIndex origin_site, const AlertId& alert_id,
             std::size_t max_stripe_count);

  [[nodiscard]] std::size_t get_stripe_count() const { return orders_.size(); }
  // `site` may be the origin's.
  [[nodiscard]] std::span<const SiteIndex> get_children(std::size_t stripe, SiteIndex site) const;
  // The site to ask after failure_count sources have failed: the parent and the two sites after it,
  // in turn. The origin's replaces any that is not nearer to the root than `site`, so no cycle
  // arises, and only three sites can load the origin's link with each stripe.
  [[nodiscard]] SiteIndex find_source(std::size_t stripe, SiteIndex site,
                                      std::size_t failure_count) const;
  [[nodiscard]] bool is_source(std::size_t stripe, SiteIndex site, SiteIndex source) const;

 private:
  [[nodiscard]] std::size_t find_position(std::size_t stripe, SiteIndex site) const;

  SiteIndex origin_site_;
  std::vector<std::vector<SiteIndex>> orders_;  // By stripe: the sites in breadth-first order.
};

// The up to 16 hosts that receive the stripes for a site.
[[nodiscard]] std::vector<HostId> list_collectors(const Membership& membership, std::size_t site);

}  // namespace tocsin::overlay::wan
