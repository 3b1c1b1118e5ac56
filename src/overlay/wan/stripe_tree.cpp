#include "overlay/wan/stripe_tree.h"

#include <algorithm>

#include "overlay/hashing.h"

namespace tocsin::overlay::wan {
namespace {

constexpr std::size_t kSourceCount = 3;

}  // namespace

StripeTree::StripeTree(const Membership& membership, SiteIndex origin_site, const AlertId& alert_id,
                       std::size_t max_stripe_count)
    : origin_site_(origin_site) {
  std::vector<SiteIndex> sites;
  for (std::size_t site = 0; site < membership.get_site_count(); ++site) {
    if (site != origin_site && !membership.get_counted_site_hosts(site).empty())
      sites.push_back(static_cast<SiteIndex>(site));
  }
  const auto salt = load_big_endian<std::uint64_t>(alert_id.as_bytes());
  std::ranges::sort(sites, {}, [&](SiteIndex site) { return mix_bits(salt + site); });
  orders_.resize(std::min(max_stripe_count, sites.size()));
  for (std::size_t stripe = 0; stripe < orders_.size(); ++stripe) {
    for (std::size_t offset = 0; offset < orders_.size(); ++offset) {
      for (std::size_t index = (stripe + offset) % orders_.size(); index < sites.size();
           index += orders_.size()) {
        orders_[stripe].push_back(sites[index]);
      }
    }
  }
}

std::span<const StripeTree::SiteIndex> StripeTree::get_children(std::size_t stripe,
                                                                SiteIndex site) const {
  const std::span<const SiteIndex> order = orders_[stripe];
  if (site == origin_site_) return order.first(1);
  const std::size_t first =
      std::min(find_position(stripe, site) * get_stripe_count() + 1, order.size());
  return order.subspan(first, std::min(get_stripe_count(), order.size() - first));
}

StripeTree::SiteIndex StripeTree::find_source(std::size_t stripe, SiteIndex site,
                                              std::size_t failure_count) const {
  const std::size_t position = find_position(stripe, site);
  if (position == 0) return origin_site_;
  const std::size_t source_position =
      (position - 1) / get_stripe_count() + failure_count % kSourceCount;
  return source_position < position ? orders_[stripe][source_position] : origin_site_;
}

bool StripeTree::is_source(std::size_t stripe, SiteIndex site, SiteIndex source) const {
  for (std::size_t failure_count = 0; failure_count < kSourceCount; ++failure_count) {
    if (find_source(stripe, site, failure_count) == source) return true;
  }
  return false;
}

std::size_t StripeTree::find_position(std::size_t stripe, SiteIndex site) const {
  return std::ranges::find(orders_[stripe], site) - orders_[stripe].begin();
}

std::vector<HostId> list_collectors(const Membership& membership, std::size_t site) {
  if (site >= membership.get_site_count()) return {};
  std::vector<HostId> host_ids;
  for (const HostIndex host : membership.get_counted_site_hosts(site))
    host_ids.push_back(membership.get_member(host).host_id);
  std::vector<HostId> collectors(std::min(host_ids.size(), kCollectorCount));
  std::ranges::partial_sort_copy(host_ids, collectors);
  return collectors;
}

}  // namespace tocsin::overlay::wan
