#include "overlay/wan/summary_exchange.h"

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSiteSummaryInterval = 125ms;
constexpr Duration kSiteAnnouncementInterval = 25ms;
// A closed site needs its WAN budget for statements.
constexpr std::uint64_t kClosedAnnouncementDivisor = 2;
constexpr Duration kSiteReplyInterval = 60ms;
constexpr std::int64_t kReplyBurstCount = 3;
constexpr double kReplyAllowanceCount = 32;
constexpr Duration kMinPartnerInterval = 250ms;
constexpr Duration kLanInterval = 5s;
constexpr Duration kUnlinkedInterval = 1s;
constexpr Duration kHintDelay = 700ms;
constexpr Duration kUrgentLanInterval = 40ms;
// In a 75% hostile site, a host gets no hint, or asks only hostile hosts, with probability 6e-5.
constexpr std::size_t kUrgentLanCount = 40;
constexpr std::size_t kMaxBuildTagCount = 32;

}  // namespace

void SummaryExchange::announce_state() {
  urgent_partner_count_ = partners_.get_partners().size();
  partner_cursor_ = context_.random.draw_integer() >> 1;
  next_partner_time_ =
      get_time() + context_.random.draw_duration(scale_interval(kSiteAnnouncementInterval));
  next_site_time_ = get_time() + context_.random.draw_duration(kLanInterval);
  next_unlinked_time_ = std::min(next_unlinked_time_, get_time() + kUnlinkedInterval);
  schedule_run();
}

void SummaryExchange::announce_claim(const Claim& claim) {
  hint_ = {compute_build_key(claim.service, claim.build_id), compute_claim_key(claim)};
  hint_time_ = std::min(hint_time_, get_time() + kHintDelay);
  urgent_site_count_ = 0;
  schedule_run(hint_time_);
}

void SummaryExchange::handle_hint(const ClaimHint& hint) {
  const auto is_hinted = [&](const LocalService& service) {
    return service.keys.build_key == hint.build_key;
  };
  if (std::ranges::none_of(context_.services, is_hinted) ||
      context_.logs.verified.contains_key(hint.claim_key))
    return;
  urgent_site_count_ = kUrgentLanCount;
  next_site_time_ = std::min(next_site_time_, get_time() + kUrgentLanInterval);
  schedule_run(next_site_time_);
}

void SummaryExchange::handle_summary(HostIndex sender, Summary summary) {
  Partner* partner = partners_.find_partner(sender);
  const bool is_expected = partners_.may_send_alerts(sender);
  if (partner != nullptr) partner->build_tags = std::move(summary.build_tags);
  if (is_expected && summary.allows_requests) reconciler_.repair_from(sender, summary.alert_digest);

  const bool has_other_alerts = summary.alert_digest.claim_set != index_.get_digest().claim_set;
  if (!summary.is_reply && is_expected && (has_other_alerts || summary.is_introduction)) {
    send_reply(sender, partner);
  }
}

void SummaryExchange::send_reply(HostIndex requester, Partner* partner) {
  Summary reply = make_summary();
  reply.is_reply = true;
  if (partner == nullptr) return uploader_.send_reply(requester, reply);
  if (!partners_.try_charge_budget(partner->summary_budget, kSiteReplyInterval, kReplyBurstCount))
    return;
  // A small site has few partners that could contact it, so it depends on these replies.
  reply.allows_requests =
      context_.random.draw_fraction() * partner->pair_count < kReplyAllowanceCount;
  send_summary(*partner, reply);
}

void SummaryExchange::send_summary(Partner& partner, const Summary& summary) {
  if (summary.allows_requests) uploader_.grant_allowance(partner);
  send_datagram(context_, partner.host, summary);
}

void SummaryExchange::run() {
  if (await_time(next_partner_time_)) contact_next_partner();
  if (await_time(next_site_time_)) contact_site_host();
  if (await_time(hint_time_)) send_hints();
  if (await_time(next_unlinked_time_)) contact_unlinked_neighbours();
  schedule_run(std::min({next_partner_time_, next_site_time_, next_unlinked_time_}));
}

void SummaryExchange::contact_next_partner() {
  if (urgent_partner_count_ > 0 && !context_.is_lease_open &&
      context_.random.draw_index(kClosedAnnouncementDivisor) > 0) {
    next_partner_time_ = get_time() + scale_interval(kSiteAnnouncementInterval);
    return;
  }
  partners_.update_partners();
  std::vector<Partner>& partners = partners_.get_partners();
  const bool is_counted = context_.membership->get_member(context_.self).is_counted;
  next_partner_time_ = is_counted ? kNever : get_time() + kRoundInterval;
  if (partners.empty()) return;
  Partner& partner = partners[partner_cursor_++ % partners.size()];
  Summary summary = make_summary();
  summary.is_introduction = !partner.build_tags;
  summary.allows_requests =
      urgent_partner_count_ == 0 ||
      context_.random.draw_duration(kSiteSummaryInterval) < kSiteAnnouncementInterval;
  send_summary(partner, summary);

  const auto neighbour_count =
      static_cast<int>(context_.peers.count_peers(std::mem_fn(&Peer::is_ready)));
  const Duration interval =
      is_counted ? std::max(scale_interval(kSiteSummaryInterval), kMinPartnerInterval)
                 : kMinPartnerInterval * (1 + neighbour_count);
  Duration delay = interval;
  if (urgent_partner_count_ > 0) {
    delay = --urgent_partner_count_ > 0 ? scale_interval(kSiteAnnouncementInterval)
                                        : 1ms + context_.random.draw_duration(interval);
  }
  next_partner_time_ = get_time() + delay;
}

void SummaryExchange::contact_site_host() {
  send_to_site_host(Summary{index_.get_digest()}, DatagramSecurity::Sealed);
  if (urgent_site_count_ > 0) --urgent_site_count_;
  next_site_time_ = get_time() + (urgent_site_count_ > 0 ? kUrgentLanInterval : kLanInterval);
}

// The lease needs only replies to this process's datagrams, so what links carry must arrive in such
// replies too. Peers push nothing to a process whose key has a link from another, as a clone's has.
void SummaryExchange::contact_unlinked_neighbours() {
  next_unlinked_time_ = get_time() + kUnlinkedInterval;
  for (const auto& peer : context_.peers) {
    if (!context_.lacks_working_link(*peer)) continue;
    context_.network.send_roster_offer(peer->index);
    send_datagram(context_, peer->index, Summary{index_.get_digest()});
  }
}

void SummaryExchange::send_hints() {
  hint_time_ = kNever;
  for (std::size_t count = 0; count < kUrgentLanCount; ++count)
    send_to_site_host(hint_, DatagramSecurity::Plain);
}

void SummaryExchange::send_to_site_host(const Datagram& datagram, DatagramSecurity security) {
  const FleetLayout& layout = context_.membership->get_layout();
  const auto hosts = layout.get_cell_hosts(layout.get_cell(context_.self));
  if (hosts.size() <= context_.settings.neighbour_count + 1) return;
  const std::size_t offset = 1 + context_.random.draw_index(hosts.size() - 1);
  send_datagram(context_, hosts[(layout.get_rank(context_.self) + offset) % hosts.size()], datagram,
                security);
}

Summary SummaryExchange::make_summary() {
  Summary summary{index_.get_digest()};
  for (const ServiceKeys& keys : context_.list_verifiable_services()) {
    if (summary.build_tags.size() == kMaxBuildTagCount) break;
    summary.build_tags.push_back(static_cast<std::uint32_t>(keys.build_key));
  }
  summary.build_tags.push_back(kExtensionTag);
  return summary;
}

Duration SummaryExchange::scale_interval(Duration site_interval) {
  return site_interval * partners_.get_site_pair_count() /
         std::max<std::int64_t>(std::ssize(partners_.get_partners()), 1);
}

}  // namespace tocsin::overlay::wan
