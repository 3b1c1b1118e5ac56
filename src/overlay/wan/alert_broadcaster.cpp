#include "overlay/wan/alert_broadcaster.h"

#include <cmath>
#include <utility>

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;

// The first rounds of all sites fill a thin link, so few of their copies arrive.
constexpr Duration kFirstRepetitionDelay = 600ms;
constexpr Duration kRepetitionInterval = 100ms;  // For each target.
constexpr std::size_t kDrawCount = 3;
constexpr Duration kRedrawByteInterval = 20us;  // The first downloads have this long to end.
constexpr double kMinContactCount = 64;         // Copies and offers of a site in one round.
constexpr double kOfferedBytes = 384'000;       // If every offer leads to a download.
constexpr double kMinOfferingPairCount = 18;
// Of a record that is probably known elsewhere: the host is closed, proves many in a row, or has
// proved the claim before.
constexpr double kCatchUpWeight = 0.125;
constexpr double kBlindRelayWeight = 0.25;  // From one relay to another.
constexpr double kMinRelayWeight = 0.25;    // To a partner that runs the build, at a limited rate.
constexpr std::uint32_t kMaxNewOriginRelayCount = 8;
constexpr double kMaxRarityWeight = 8;
// For each other site, of which about 4 arrive in an outbreak. A site has at most 512 partners.
constexpr double kOriginSiteCopyCount = 24;
// By then TCP has noticed that a neighbour does not acknowledge the record.
constexpr std::size_t kFirstNeighbourRound = 3;
constexpr std::uint32_t kMaxNeighbourRelayCount = 16;
constexpr std::size_t kFleetOfferRound = 4;
constexpr double kMaxFleetOfferCount = 512;  // For a site.
constexpr std::size_t kMaxSpreadCount = 32;
// Of a large alert in its origin's site, and of a plain form that has a compressed one. By then
// the other sites know whether it is reaching them in a faster way.
constexpr Duration kFirstOfferDelay = 200ms;

double count_offering_pairs(const Record& record, const Partner& partner) {
  return std::min(std::max(kOfferedBytes / record.alert_bytes, kMinOfferingPairCount),
                  partner.pair_count);
}

// The hosts of a rare kind send the whole site's copies. This host is of that kind.
template <typename Predicate>
double compute_rarity_weight(const PeerTable& peers, const Predicate& is_same_kind) {
  return std::min(static_cast<double>(1 + peers.count_peers(std::mem_fn(&Peer::is_ready))) /
                      static_cast<double>(1 + peers.count_peers(is_same_kind)),
                  kMaxRarityWeight);
}

}  // namespace

void AlertBroadcaster::spread_newest_record(LogKind log, const Bytes& encoded_alert,
                                            SpreadRole role) {
  Record record = context_.logs[log].find_record(context_.logs[log].get_head()).value();
  record.encoded_alert = {};
  Spread spread{
      .offer = {log == LogKind::Relayed, record},
      .claim_key = compute_claim_key(record.claim),
      .build_key = compute_build_key(record.claim.service, record.claim.build_id),
      .role = role,
      .needs_signature = role == SpreadRole::Origin || may_be_unknown_to_peers(encoded_alert)};
  assign_weights(spread);
  if (partners_.get_partners().empty() && !spread.reaches_neighbours) return;
  Spread compressed_spread = spread;
  if (Bytes alert = encoded_alert; try_compress_record(compressed_spread.offer.record, alert)) {
    compressed_spread.excluded_release = PeerRelease::Legacy;
    spread.excluded_release = PeerRelease::Extended;
    start_spread(std::move(compressed_spread), alert);
    if (may_be_unknown_to_peers(encoded_alert)) return;
  }
  start_spread(std::move(spread), encoded_alert);
}

void AlertBroadcaster::start_spread(Spread spread, ByteView transferred_alert) {
  if (spreads_.size() == kMaxSpreadCount) {
    spreads_.erase(std::ranges::min_element(spreads_, {}, &Spread::matching_weight));
  }
  Spread& added = spreads_.emplace_back(std::move(spread));
  if (transferred_alert.size() <= context_.settings.max_wan_push_bytes) {
    added.pushed_alert = transferred_alert;
    return run_round(added);
  }
  if (added.role == SpreadRole::Other && added.excluded_release != PeerRelease::Extended)
    return run_round(added);
  added.next_time = get_time() + kFirstOfferDelay;
  schedule_run(added.next_time);
}

double AlertBroadcaster::compute_origin_site_weight() const {
  const auto other_site_count = static_cast<double>(context_.membership->get_site_count() - 1);
  return std::max(kOriginSiteCopyCount * other_site_count / kMinContactCount, 1.0);
}

bool AlertBroadcaster::is_excluded(const Spread& spread, HostIndex host) {
  return spread.excluded_release && spread.excluded_release == partners_.find_release(host);
}

void AlertBroadcaster::spread_unchecked_alert(const Record& record, HostIndex sender) {
  if (record.encoded_alert.size() > kChunkBytes) return;
  const std::uint64_t build_key = compute_build_key(record.claim.service, record.claim.build_id);
  UncheckedChunk datagram{{.record = record, .data = record.encoded_alert}};
  datagram.chunk.record.alert_bytes = record.encoded_alert.size();
  for (const Partner* partner :
       draw_partners(static_cast<double>(context_.settings.site_wan_link_count) *
                     (record.is_in_origin_site ? compute_origin_site_weight() : 1))) {
    if (partner->host != sender && (!partner->build_tags || partner->runs_build(build_key)) &&
        !partner->received_alert_keys.has_key(std::hash<AlertId>{}(record.alert_id))) {
      send_datagram(context_, partner->host, datagram);
    }
  }
}

std::vector<const Partner*> AlertBroadcaster::draw_partners(double copy_count) {
  std::vector<const Partner*> drawn_partners;
  for (const Partner& partner : partners_.get_partners()) {
    if (context_.random.draw_fraction() * partner.pair_count < copy_count &&
        partners_.find_release(partner.host) != PeerRelease::Legacy)
      drawn_partners.push_back(&partner);
  }
  return drawn_partners;
}

void AlertBroadcaster::handle_membership_change() {
  for (Spread& spread : spreads_) spread.step_index -= spread.step_index % kRoundIntervals.size();
}

void AlertBroadcaster::run() {
  for (Spread& spread : spreads_) {
    if (await_time(spread.next_time)) run_round(spread);
    if (!spread.targets.empty() && await_time(spread.repetition_time)) send_repetition(spread);
  }
  std::erase_if(spreads_, [](const Spread& spread) {
    const bool is_small = spread.offer.record.alert_bytes <= kSmallAlertBytes;
    return spread.step_index == kRoundIntervals.size() * (is_small ? 1 : kDrawCount);
  });
}

void AlertBroadcaster::assign_relay_weights(Spread& spread) {
  const auto runs_build = [&](const auto& host) { return host.runs_build(spread.build_key); };
  // It may be forged. An origin's share falls with the square of their number, and N forgeries
  // for a true build cost as much as ln(N). The Reconciler delivers what these weights leave out.
  const Record& record = spread.offer.record;
  const bool is_copy = std::exchange(relayed_alerts_[record.alert_id], true);
  if (!is_copy && relay_origins_[record.origin_id].add_event(get_time()) == 0)
    origin_count_.add_event(get_time());
  const double rank = std::max((is_copy ? relay_count_ : origin_count_).get_count(get_time()), 1U);
  spread.matching_weight = spread.other_weight = kBlindRelayWeight / (rank * rank);
  spread.reaches_neighbours = relay_count_.add_event(get_time()) < kMaxNeighbourRelayCount;
  if (std::ranges::any_of(partners_.get_partners(), runs_build)) {
    spread.matching_weight =
        1.0 / (1 + matching_relay_counts_[spread.build_key].add_event(get_time()));
    // Forgers that have sent many cannot use up the first budget.
    const bool is_new_origin =
        context_.get_account(spread.offer.record.origin_id).relay_count.get_count(get_time()) <=
        kMaxNewOriginRelayCount;
    const double min_weight = is_new_origin ? 1 : kMinRelayWeight;
    if (spread.matching_weight < min_weight &&
        min_weight_budgets_[is_new_origin ? 0 : 1].try_take_tokens(get_time())) {
      spread.matching_weight = min_weight;
    }
    if (!partners_.is_small_fleet()) return;
    // A site's only relay may be a partner's only honest path, and that path may lose packets.
    if (spread.matching_weight >= 1 && !context_.runs_claimed_build(spread.offer.record.claim)) {
      const auto is_relay = [&](const Peer& peer) { return peer.is_ready() && !runs_build(peer); };
      spread.matching_weight = compute_rarity_weight(context_.peers, is_relay);
      if (context_.peers.count_peers(is_relay) == 0 &&
          spread.offer.record.alert_bytes <= kSmallAlertBytes) {
        spread.repetition_time = get_time() + kFirstRepetitionDelay;
      }
    }
    // A partner's newest build may be unknown, and in a small fleet copies for all cost little.
    spread.other_weight = spread.matching_weight;
  }
}

void AlertBroadcaster::assign_weights(Spread& spread) {
  const auto runs_build = [&](const auto& host) { return host.runs_build(spread.build_key); };
  if (spread.offer.is_relayed) return assign_relay_weights(spread);
  double weight = compute_rarity_weight(context_.peers, runs_build);
  const bool is_variant = std::exchange(verified_claims_[spread.claim_key], true);
  if (is_variant || !verified_budget_.try_take_tokens(get_time())) weight *= kCatchUpWeight;
  if (!context_.is_service_open(spread.offer.record.claim.service)) weight *= kCatchUpWeight;
  spread.matching_weight = spread.other_weight = weight;
}

void AlertBroadcaster::draw_targets(Spread& spread) {
  const Record& record = spread.offer.record;
  std::vector<Target>& targets = spread.targets;
  targets.clear();
  for (const Partner& partner : partners_.get_partners()) {
    const double expected_count =
        count_offering_pairs(record, partner) * std::max(spread.matching_weight, 1.0);
    if (!is_excluded(spread, partner.host) &&
        (spread.role == SpreadRole::Origin ||
         context_.random.draw_fraction() * partner.pair_count < expected_count)) {
      targets.push_back({partner.host});
    }
  }
  const auto max_count = static_cast<std::size_t>(
      std::max(kOfferedBytes / record.alert_bytes, kMinOfferingPairCount / 2));
  for (; targets.size() > max_count; targets.pop_back()) {
    std::swap(targets[context_.random.draw_index(targets.size())], targets.back());
  }
}

void AlertBroadcaster::run_round(Spread& spread) {
  const Record& record = spread.offer.record;
  const std::size_t round_index = spread.step_index % kRoundIntervals.size();
  if (round_index == 0) draw_targets(spread);
  // The first records of a flood are as likely to be forged as the later ones.
  const double origin_count = origin_count_.get_count(get_time());
  if (spread.offer.is_relayed && origin_count > kMaxBlindOriginCount &&
      !partners_.is_small_fleet()) {
    spread.other_weight = kBlindRelayWeight / (origin_count * origin_count);
  }
  for (Target& target : spread.targets) send_to_target(spread, target);
  if (spread.reaches_neighbours && round_index >= kFirstNeighbourRound)
    send_to_stalled_neighbours(spread);
  if (spread.step_index == kFleetOfferRound && partners_.is_small_fleet()) offer_to_fleet(spread);

  Duration interval = kRoundIntervals[round_index];
  if (++spread.step_index % kRoundIntervals.size() == 0) {
    interval += kRedrawByteInterval * record.alert_bytes;
    spread.pushed_alert = {};
  }
  spread.next_time = get_time() + interval / 2 + context_.random.draw_duration(interval);
  schedule_run(spread.next_time);
}

// One datagram at a time, because a full queue admits only the start of a burst.
void AlertBroadcaster::send_repetition(Spread& spread) {
  send_to_target(spread, spread.targets[spread.repetition_count++ % spread.targets.size()]);
  spread.repetition_time = get_time() + context_.random.draw_duration(2 * kRepetitionInterval /
                                                                      std::ssize(spread.targets));
  schedule_run(spread.repetition_time);
}

void AlertBroadcaster::send_to_target(Spread& spread, Target& target) {
  Record& record = spread.offer.record;
  const Partner* partner = partners_.find_partner(target.host);
  // An origin may be the only honest host of its site, so in some rounds it counts on no other. Its
  // variant may matter to another build, even if the partner has proved the claim.
  const bool acts_alone =
      spread.role == SpreadRole::Origin && spread.step_index % kOriginRoundPeriod == 0;
  if (partner == nullptr || context_.is_muted(target.host) ||
      partner->received_alert_keys.has_key(std::hash<AlertId>{}(record.alert_id)) ||
      (partner->received_claim_keys.has_key(spread.claim_key) &&
       !(acts_alone && spread.step_index == 0))) {
    return;
  }
  const bool runs_build = partner->runs_build(spread.build_key);
  const std::size_t chunk_count = count_chunks(record.alert_bytes);
  const auto copy_count = static_cast<double>(context_.settings.site_wan_link_count);
  // The pair's random rank among those of the site. The lowest push, and the next ones offer.
  const double pair_count = acts_alone ? static_cast<double>(spread.targets.size())
                                       : count_offering_pairs(record, *partner);
  double weight = runs_build ? spread.matching_weight : spread.other_weight;
  if (spread.role == SpreadRole::OriginSite && spread.step_index == 0 && chunk_count == 1)
    weight *= compute_origin_site_weight();
  const double rank = context_.random.draw_fraction() * pair_count / weight;
  if (rank >= std::max(copy_count, kMinContactCount)) return;

  if (spread.needs_signature || !runs_build) context_.sign_record(spread.offer.get_log(), record);
  // A thin link drops most of a large first round at once, which costs other traffic little.
  const double copy_share = spread.step_index == 0
                                ? 1 / std::sqrt(chunk_count)
                                : kLaterCopyShare / static_cast<double>(chunk_count);
  const bool is_push = !spread.pushed_alert.empty() && rank < copy_count * copy_share;
  if ((!is_push || chunk_count > 1) && !std::exchange(target.has_credit, true)) {
    uploader_.grant_credit(target.host, spread.offer);
  }
  if (!is_push) return uploader_.send_offer(target.host, spread.offer);
  push_alert(spread, target.host);
}

void AlertBroadcaster::send_to_stalled_neighbours(Spread& spread) {
  for (const auto& peer : context_.peers) {
    if (!context_.lacks_working_link(*peer) || is_excluded(spread, peer->index)) continue;
    context_.sign_record(spread.offer.get_log(), spread.offer.record);
    if (spread.offer.record.alert_bytes > kChunkBytes)
      uploader_.grant_credit(peer->index, spread.offer);
    push_alert(spread, peer->index);
    if (spread.pushed_alert.empty()) uploader_.send_offer(peer->index, spread.offer);
  }
}

// After a partial cut, the only honest hosts that a host can reach may not be its partners.
void AlertBroadcaster::offer_to_fleet(Spread& spread) {
  if (spread.other_weight < 1 || spread.offer.record.alert_bytes > kSmallAlertBytes) return;
  const Membership& membership = *context_.membership;
  const std::size_t site_size = membership.get_site_size(context_.self);
  const auto pair_count =
      static_cast<double>(site_size * (membership.get_host_count() - site_size));
  for (HostIndex host = 0; host < membership.get_host_count(); ++host) {
    const Partner* partner = partners_.find_partner(host);
    if (membership.is_same_site(context_.self, host) || is_excluded(spread, host) ||
        (partner != nullptr && partner->received_claim_keys.has_key(spread.claim_key)) ||
        context_.random.draw_fraction() * pair_count >= kMaxFleetOfferCount)
      continue;
    context_.sign_record(spread.offer.get_log(), spread.offer.record);
    uploader_.grant_credit(host, spread.offer);
    uploader_.send_offer(host, spread.offer);
  }
}

void AlertBroadcaster::push_alert(const Spread& spread, HostIndex host) {
  for (std::size_t index = 0; index < count_chunks(spread.pushed_alert.size()); ++index) {
    uploader_.send_chunk(host, spread.offer, spread.pushed_alert, index);
  }
}

}  // namespace tocsin::overlay::wan
