#include "overlay/wan/partner_table.h"

#include <numeric>
#include <utility>

namespace tocsin::overlay::wan {
namespace {

// Both ends of a pair must compute it, so these are not settings.
constexpr std::size_t kHostPairCount = 16;
constexpr std::size_t kSitePairCount = 512;
constexpr std::size_t kUncountedSitePairCount = 64;
constexpr std::size_t kMinCountedNeighbourCount = 8;
constexpr std::size_t kFallbackPartnerCount = 16;
constexpr Duration kPreviousRosterRetention = std::chrono::minutes(10);

// Each cell has numbered ports, which its hosts hold in turn. Consecutive ports lead to one cell.
class PairGraph {
 public:
  enum class Cells : std::uint8_t { All, WithCountedHosts };

  PairGraph(const Membership& membership, Cells cells)
      : membership_(membership), layout_(membership.get_layout()) {
    for (CellIndex cell = 0; cell < layout_.get_cell_count(); ++cell) {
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
        partners.push_back(
            {find_holder(reverse, find_first_port(reverse), pair),
             static_cast<double>(std::min(port_counts_[own_cell], port_counts_[cell]))});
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
    const std::size_t rounding = mix_bits(mix_bits(first + 1) + mix_bits(second + 1)) % divisor;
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
    // One side skips a host whenever the pairs would otherwise repeat.
    const std::size_t period =
        std::max<std::size_t>(std::lcm(hosts.size(), get_holders(direction.destination).size()), 1);
    const std::size_t skipped_count = direction.source < direction.destination ? pair / period : 0;
    return hosts[(first_port + pair + skipped_count) % hosts.size()];
  }

  const Membership& membership_;
  const FleetLayout& layout_;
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
  for (Partner& previous :
       std::exchange(partners_, list_partners(*context_.membership, context_.self))) {
    const auto host =
        context_.membership->find_host(previous_membership.get_member(previous.host).host_id);
    if (!host || previous.is_fallback || previous.expiry_time != kNever ||
        find_partner(*host) != nullptr)
      continue;
    previous.host = *host;
    previous.expiry_time = context_.current_time + kPreviousRosterRetention;
    partners_.push_back(std::move(previous));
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
