#include "overlay/wan/partner_table.h"

#include <map>
#include <numeric>
#include <utility>

#include "overlay/wan/datagrams.h"

namespace tocsin::overlay::wan {
namespace {

// Both ends of a pair must compute it, so these are not settings.
constexpr std::size_t kHostPairCount = 16;
constexpr std::size_t kSitePairCount = 512;
constexpr std::size_t kUncountedSitePairCount = 64;
constexpr std::size_t kMinCountedNeighbourCount = 8;
constexpr std::size_t kFallbackPartnerCount = 16;
constexpr Duration kPreviousRosterRetention = std::chrono::minutes(10);
constexpr Duration kSiteOtherSenderInterval = std::chrono::milliseconds(10);
constexpr int kOtherSenderBurstCount = 32;
constexpr Duration kPreviousRevisionRetention = std::chrono::seconds(20);

// Each cell has numbered ports, and consecutive ports lead to one cell. In the operator's roster
// its hosts hold them in turn, as in release 0.5.0, so that one change moves almost every port. In
// a large fleet's revisions each port goes to a host by rendezvous hashing. A change then moves
// only the ports that it must, and a site that lags keeps most of its partners.
class PairGraph {
 public:
  enum class Cells : std::uint8_t { All, WithCountedHosts };

  PairGraph(const Membership& membership, Cells cells)
      : membership_(membership),
        layout_(membership.get_layout()),
        is_stable_(membership.get_revision() > 1 &&
                   membership.get_host_count() > kMaxWitnessCount) {
    std::map<std::uint64_t, std::uint64_t> cell_counts_by_site;
    for (CellIndex cell = 0; cell < layout_.get_cell_count(); ++cell) {
      const std::uint64_t site = membership.get_member(get_holders(cell).front()).site_index;
      cell_keys_.push_back(
          mix_bits(is_stable_ ? ++cell_counts_by_site[site] << 16 | site : cell + 1));
      const bool is_included = cells == Cells::All || !layout_.get_counted_hosts(cell).empty();
      total_port_count_ += port_counts_.emplace_back(is_included ? count_ports(layout_, cell) : 0);
    }
  }

  static std::size_t count_ports(const FleetLayout& layout, CellIndex cell) {
    return std::clamp(
        kHostPairCount * layout.get_counted_hosts(cell).size(),
        std::min(kHostPairCount * layout.get_cell_hosts(cell).size(), kUncountedSitePairCount),
        kSitePairCount);
  }

  [[nodiscard]] std::size_t get_port_count() const { return total_port_count_; }

  [[nodiscard]] std::vector<Partner> list_partners(HostIndex self) const {
    std::vector<Partner> partners;
    const CellIndex own_cell = layout_.get_cell(self);
    std::size_t first_port = 0;
    for (CellIndex cell = 0; cell < layout_.get_cell_count(); ++cell) {
      const std::size_t pair_count = count_pairs(own_cell, cell);
      for (std::size_t pair = 0; pair < pair_count; ++pair) {
        if (find_holder({own_cell, cell}, first_port, pair) != self) continue;
        const Direction reverse{cell, own_cell};
        const HostIndex host = find_holder(reverse, find_first_port(reverse), pair);
        if (std::ranges::count(partners, host, &Partner::host) > 0) continue;
        partners.push_back(
            {host, static_cast<double>(std::min(port_counts_[own_cell], port_counts_[cell]))});
      }
      first_port += pair_count;
    }
    return partners;
  }

 private:
  struct Direction {
    CellIndex source;
    CellIndex destination;
  };

  [[nodiscard]] std::span<const HostIndex> get_holders(CellIndex cell) const {
    const auto counted_hosts = layout_.get_counted_hosts(cell);
    return counted_hosts.empty() ? layout_.get_cell_hosts(cell) : counted_hosts;
  }

  // Proportional to the ports of both cells, and rounded by hash.
  [[nodiscard]] std::size_t count_pairs(CellIndex first, CellIndex second) const {
    if (port_counts_[first] == 0 || port_counts_[second] == 0 ||
        membership_.is_same_site(get_holders(first).front(), get_holders(second).front()))
      return 0;
    const std::size_t divisor =
        total_port_count_ - std::min(port_counts_[first], port_counts_[second]);
    const std::uint64_t hash = mix_bits(cell_keys_[first] + cell_keys_[second]);
    const std::size_t rounding = is_stable_ ? (hash >> 32) * divisor >> 32 : hash % divisor;
    return std::min((port_counts_[first] * port_counts_[second] + rounding) / divisor,
                    get_holders(first).size() * get_holders(second).size());
  }

  [[nodiscard]] std::size_t find_first_port(Direction direction) const {
    std::size_t port = 0;
    for (CellIndex cell = 0; cell < direction.destination; ++cell) {
      port += count_pairs(direction.source, cell);
    }
    return port;
  }

  [[nodiscard]] HostIndex find_holder(Direction direction, std::size_t first_port,
                                      std::size_t pair) const {
    const auto hosts = get_holders(direction.source);
    if (is_stable_) {
      const std::uint64_t salt = mix_bits(cell_keys_[direction.destination] + pair);
      return std::ranges::max(
          hosts.first(std::min(hosts.size(), kSitePairCount)), {},
          [&](HostIndex host) { return mix_bits(membership_.get_member(host).host_id ^ salt); });
    }
    // One side skips a host whenever the pairs would otherwise repeat.
    const std::size_t period =
        std::max<std::size_t>(std::lcm(hosts.size(), get_holders(direction.destination).size()), 1);
    const std::size_t skipped_count = direction.source < direction.destination ? pair / period : 0;
    return hosts[(first_port + pair + skipped_count) % hosts.size()];
  }

  const Membership& membership_;
  const FleetLayout& layout_;
  bool is_stable_;
  std::vector<std::uint64_t> cell_keys_;
  std::vector<std::size_t> port_counts_;
  std::size_t total_port_count_ = 0;
};

}  // namespace

bool Partner::runs_build(std::uint64_t build_key) const {
  return build_tags && std::ranges::count(*build_tags, static_cast<std::uint32_t>(build_key)) > 0;
}

std::vector<Partner> list_partners(const Membership& membership, HostIndex self) {
  const PairGraph graph(membership, PairGraph::Cells::All);
  std::vector<Partner> partners = graph.list_partners(self);
  // Hosts of release 0.5.0 accept alerts only over the pairs of the operator's roster.
  const Membership* const base = membership.get_base();
  if (const auto base_self =
          base ? base->find_host(membership.get_member(self).host_id) : std::nullopt) {
    for (Partner& partner : list_partners(*base, *base_self)) {
      const auto host = membership.find_host(base->get_member(partner.host).host_id);
      if (!host || std::ranges::count(partners, *host, &Partner::host) > 0) continue;
      partner.host = *host;
      partners.push_back(std::move(partner));
    }
  }
  // In a staged roll-out many of those pairs lead to sites where no agent runs.
  const PairGraph counted_graph(membership, PairGraph::Cells::WithCountedHosts);
  if (3 * counted_graph.get_port_count() > 2 * graph.get_port_count()) return partners;
  for (Partner& partner : counted_graph.list_partners(self)) {
    if (std::ranges::count(partners, partner.host, &Partner::host) == 0)
      partners.push_back(std::move(partner));
  }
  return partners;
}

PartnerTable::PartnerTable(const Context& context)
    : context_(context), partners_(list_partners(*context.membership, context.self)) {}

void PartnerTable::handle_membership_change(const Membership& previous_membership) {
  const bool is_revision = previous_membership.get_version() == context_.membership->get_version();
  const TimePoint current_time = context_.current_time;
  for (Partner& previous :
       std::exchange(partners_, list_partners(*context_.membership, context_.self))) {
    const auto host =
        context_.membership->find_host(previous_membership.get_member(previous.host).host_id);
    if (!host || previous.is_fallback) continue;
    previous.host = *host;
    if (Partner* const current = find_partner(*host)) {
      previous.pair_count = current->pair_count;
      previous.expiry_time = kNever;
      if (is_revision) *current = std::move(previous);
    } else if (previous.expiry_time == kNever) {
      previous.expiry_time =
          current_time + (is_revision ? kPreviousRevisionRetention : kPreviousRosterRetention);
      partners_.push_back(std::move(previous));
    } else if (is_revision && previous.expiry_time > current_time + kPreviousRevisionRetention) {
      partners_.push_back(std::move(previous));
    }
  }
}

void PartnerTable::update_partners() {
  std::erase_if(partners_, [&](const Partner& partner) {
    return partner.expiry_time <= context_.current_time;
  });
  const Membership& membership = *context_.membership;
  const auto is_counted_neighbour = [&](const Peer& peer) {
    return peer.is_neighbour() && membership.get_member(peer.index).is_counted;
  };
  if (membership.get_member(context_.self).is_counted ||
      context_.peers.count_peers(is_counted_neighbour) >= kMinCountedNeighbourCount) {
    std::erase_if(partners_, std::mem_fn(&Partner::is_fallback));
    return;
  }
  const auto& witnesses = membership.get_layout().get_committee(0).witnesses;
  for (std::size_t count = 0; count < kFallbackPartnerCount && !witnesses.empty(); ++count) {
    const HostIndex host =
        witnesses[mix_bits(context_.get_host_id(context_.self) + count) % witnesses.size()];
    if (!membership.is_same_site(context_.self, host) && find_partner(host) == nullptr) {
      partners_.push_back({.host = host, .is_fallback = true});
    }
  }
  // A host with N neighbours has up to N * N others that do the same.
  const std::size_t host_count = 1 + context_.peers.count_peers(std::mem_fn(&Peer::is_ready));
  for (Partner& partner : partners_) {
    if (partner.is_fallback)
      partner.pair_count = static_cast<double>(kFallbackPartnerCount * host_count * host_count);
  }
}

Partner* PartnerTable::find_partner(HostIndex host) {
  const auto found = std::ranges::find(partners_, host, &Partner::host);
  return found == partners_.end() ? nullptr : &*found;
}

PeerRelease PartnerTable::find_release(HostIndex host) {
  const auto to_release = [](bool is_extended) {
    return is_extended ? PeerRelease::Extended : PeerRelease::Legacy;
  };
  if (const Partner* partner = find_partner(host); partner != nullptr && partner->build_tags)
    return to_release(std::ranges::count(*partner->build_tags, kExtensionTag) > 0);
  const Peer* peer = context_.peers.find_peer(host);
  if (peer == nullptr || !peer->is_ready()) return PeerRelease::Unknown;
  return to_release(peer->link.is_extended);
}

bool PartnerTable::admit_alert_sender(HostIndex host) {
  if (may_send_alerts(host)) return true;
  const Duration cost =
      static_cast<std::int64_t>(context_.count_sharing_hosts()) * kSiteOtherSenderInterval;
  return context_.membership->get_revision() > 0 &&
         other_sender_budget_.try_add_cost(context_.current_time, cost,
                                           kOtherSenderBurstCount * cost);
}

bool PartnerTable::may_send_alerts(HostIndex host) {
  const Membership& membership = *context_.membership;
  return is_small_fleet() || find_partner(host) != nullptr ||
         membership.is_same_site(context_.self, host) ||
         (!membership.get_member(host).is_counted &&
          std::ranges::count(membership.get_layout().get_committee(0).witnesses, context_.self) >
              0);
}

std::int64_t PartnerTable::get_site_pair_count() const {
  const FleetLayout& layout = context_.membership->get_layout();
  return static_cast<std::int64_t>(PairGraph::count_ports(layout, layout.get_cell(context_.self)));
}

bool PartnerTable::try_charge_budget(RateLimiter& budget, Duration site_interval,
                                     std::int64_t burst_count) const {
  const Duration cost = site_interval * get_site_pair_count();
  return budget.try_add_cost(context_.current_time, cost, (burst_count - 1) * cost);
}

}  // namespace tocsin::overlay::wan
