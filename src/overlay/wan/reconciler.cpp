#include "overlay/wan/reconciler.h"

#include <set>
#include <utility>

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;
using Scope = GapFinder::Scope;

constexpr Duration kTick = 50ms;
// For all closed hosts of a site. The second is the size of the downloads that they start.
constexpr double kSiteRequestsPerTick = 10;
constexpr double kSiteBytesPerTick = 10'000;
// From all sites together to the witnesses of one cell: about as many as those can answer.
constexpr double kFleetRequestsPerTick = 10;
constexpr double kClaimRequestCost = 4;
constexpr Duration kCatchUpRetention = 1s;
// A hostile host chooses the size of its index, so comparisons with it get a fixed share of the
// CPU.
constexpr Duration kComparisonDelayPerNode = 3ms;
constexpr Duration kRepairRetention = 3s;
constexpr Duration kRequestTimeout = 300ms;
// On the worst supported link, only the requests of about ten ticks are answered within
// kReplyTimeout. At 50% loss each way, 40 requests all fail with probability 1e-5.
constexpr std::size_t kCopiesPerTick = 4;
constexpr std::size_t kMaxCopyCount = 10 * kCopiesPerTick;
constexpr Duration kSiteRepairInterval = 30ms;
constexpr std::int64_t kRepairBurstCount = 6;
// A host that carries this many alerts for others fetches only those that it needs itself.
constexpr std::size_t kMaxRepairedRelayCount = 256;
constexpr Duration kBlindRepairInterval = 1s;
constexpr std::size_t kMaxRequestedNodeCount = 64;
// Other hosts of the site may be catching up although no neighbour is.
constexpr double kPriorClosedCount = 0.25;
constexpr Duration kNoticeInterval = 500ms;
constexpr Duration kProgressNoticeInterval = 200ms;

}  // namespace

PendingServices Reconciler::catch_up_with(HostIndex witness, const AlertDigest& digest,
                                          ServiceMask services) {
  const auto known = catch_ups_.find(witness);
  if (known != catch_ups_.end() && get_time() < known->second.next_comparison_time &&
      digest != index_.get_digest())
    return {};
  if (catch_ups_.empty()) {
    progress_ = {.next_tick_time = get_time() + kTick / 2 + context_.random.draw_duration(kTick),
                 .request_credit = -context_.random.draw_fraction(),
                 .verified_head = context_.logs.verified.get_head()};
  }
  // Each service fetches one kind of alert at a time, the most important first.
  Gaps gaps = find_gaps(witness, digest, Scope::Verified, services);
  const ServiceMask required_services = gaps.services;
  const auto add_gaps = [&](Scope scope) {
    if (const ServiceMask others = services & ~gaps.services; others != 0)
      gaps.add_gaps(find_gaps(witness, digest, scope, others));
  };
  add_gaps(Scope::Relayed);
  // Forgers can fill an honest witness's relayed log, and anybody can make variants.
  const bool extends_deadline =
      (checks_.suspects_byzantine_peers() ? required_services : gaps.services) != 0;
  add_gaps(Scope::Needed);
  if (gaps.services == 0) {
    catch_ups_.erase(witness);
    return {0, 0};
  }

  notify_neighbours();
  for (const AlertKey& key : gaps.alert_keys) checks_.mark_as_attested(key);
  Goal& goal = catch_ups_[witness];
  goal.extends_deadline = extends_deadline;
  // Repair may have fetched the nodes before the statement arrived.
  if (gaps.node_hashes.empty() && !std::exchange(progress_.has_found_claim, true))
    extend_deadline(goal, kReplyTimeout);
  if (gaps.has_inconclusive_check) handle_transfer_progress(witness);
  if (gaps.awaits_check && !checks_.has_wasted_checks(context_.get_host_id(witness)))
    extend_deadline(goal, kReplyTimeout);
  goal.next_comparison_time =
      get_time() + std::max<Duration>(kTick / 2, kComparisonDelayPerNode * gaps.visited_count);
  goal.digest = digest;
  goal.expiry_time = goal.next_comparison_time + kCatchUpRetention;
  goal.gaps = std::move(gaps);
  schedule_run(progress_.next_tick_time);
  return {required_services, goal.gaps.services};
}

TimePoint Reconciler::get_extension_time() const {
  const auto extends_deadline = [](const auto& entry) { return entry.second.extends_deadline; };
  return std::ranges::any_of(catch_ups_, extends_deadline) ? extension_time_ : kDistantPast;
}

void Reconciler::extend_deadline(const Goal& goal, Duration timeout) {
  if (goal.extends_deadline) extension_time_ = std::max(extension_time_, get_time() + timeout);
}

void Reconciler::repair_from(HostIndex host, const AlertDigest& digest) {
  if (digest == AlertDigest() || digest == index_.get_digest()) return;
  if (partners_.find_partner(host) == nullptr && !site_repair_budget_.try_take_tokens(get_time())) {
    return;
  }
  const auto known = repairs_.find(host);
  if (known != repairs_.end() && get_time() < known->second.expiry_time) return;
  repairs_[host] = {digest, get_time() + kRepairRetention};
  schedule_run();
}

void Reconciler::reset_goals() {
  catch_ups_.clear();
  repairs_.clear();
  gap_finder_.clear_answers();
}

void Reconciler::handle_node(std::optional<HostIndex> sender, IndexHash hash, IndexNode node) {
  if (!missing_nodes_.get_value(hash)) return;
  missing_nodes_[hash] = false;
  if (!catch_ups_.empty()) {
    const bool is_fetched = sender && !context_.membership->is_same_site(context_.self, *sender);
    ++(is_fetched ? progress_.fetched_node_count : progress_.shared_node_count);
    for (const Peer* peer : list_catching_up_neighbours()) {
      send_datagram(context_, peer->index, node, DatagramSecurity::Plain);
    }
  }
  index_.add_foreign_node(hash, std::move(node));
  for (auto* goals : {&catch_ups_, &repairs_}) {
    for (auto& [host, goal] : *goals) {
      if (std::erase(goal.gaps.node_hashes, hash) == 0) continue;
      goal.next_request_time = get_time();
      goal.restart_copies(get_time());
      extend_deadline(goal, kReplyTimeout);
    }
  }
  schedule_run();
}

void Reconciler::handle_answer(HostIndex sender, std::uint64_t claim_key, const AlertId& alert_id) {
  for (auto* goals : {&catch_ups_, &repairs_}) {
    const auto found = goals->find(sender);
    if (found == goals->end() || std::erase(found->second.gaps.claim_keys, claim_key) == 0)
      continue;
    gap_finder_.record_answer(sender, claim_key, alert_id);
    found->second.next_request_time = get_time();
    found->second.restart_copies(get_time());
    extend_deadline(found->second, kReplyTimeout);
    schedule_run();
  }
}

void Reconciler::handle_transfer_progress(HostIndex sender) {
  const auto found = catch_ups_.find(sender);
  if (found == catch_ups_.end() || !found->second.extends_deadline) return;
  found->second.restart_copies(get_time() + kReplyTimeout);
  handle_progress_notice({context_.random.draw_integer()});
}

void Reconciler::handle_progress_notice(const ProgressNotice& notice) {
  if (catch_ups_.empty() || std::exchange(seen_notice_ids_[notice.notice_id], true)) return;
  extension_time_ = get_time() + kTransferTimeout;
  if (!progress_notice_limiter_.try_add_cost(get_time(), kProgressNoticeInterval, {})) return;
  for (const Peer* peer : list_catching_up_neighbours())
    send_datagram(context_, peer->index, notice);
}

void Reconciler::run() {
  const auto is_expired = [&](const auto& entry) { return entry.second.expiry_time <= get_time(); };
  std::erase_if(catch_ups_, is_expired);
  std::erase_if(repairs_, is_expired);
  for (auto& [host, goal] : repairs_) {
    if (await_time(goal.next_request_time)) run_repair(host, goal);
  }
  std::erase_if(repairs_, is_expired);
  if (!catch_ups_.empty() && await_time(progress_.next_tick_time)) run_catch_up();
}

void Reconciler::run_repair(HostIndex host, Goal& goal) {
  goal.gaps = find_gaps(host, goal.digest, Scope::Needed);
  Partner* partner = partners_.find_partner(host);
  if (!goal.gaps.needs_request() && !context_.membership->is_same_site(context_.self, host)) {
    const Scope scope = select_relay_scope();
    if (scope != Scope::Needed) goal.gaps = find_gaps(host, goal.digest, scope);
  }
  if (goal.gaps.needs_request() &&
      (partner != nullptr ? partners_.try_charge_budget(partner->request_budget,
                                                        kSiteRepairInterval, kRepairBurstCount)
                          : site_repair_budget_.try_take_tokens(get_time()))) {
    send_request(host, goal, kMaxEncodedAlertBytes);
    repair_time_ = get_time();
    schedule_run(goal.next_request_time);
  } else {
    goal.expiry_time = goal.next_request_time =
        get_time() + kComparisonDelayPerNode * static_cast<std::int64_t>(goal.gaps.visited_count);
  }
}

// A chain of relays may be the only path to a rare service. Its alerts have few origins, and so a
// small quota. Among forgeries, each further alert is fetched at a low rate.
Scope Reconciler::select_relay_scope() {
  const auto& entries = context_.logs.relayed.get_entries();
  if (std::exchange(relayed_head_, context_.logs.relayed.get_head()) !=
      context_.logs.relayed.get_head()) {
    relay_time_ = get_time();
  }
  if (entries.size() >= kMaxRepairedRelayCount) return Scope::Needed;
  if (get_time() >= relay_time_ + kBlindRepairInterval) return Scope::All;
  std::set<HostId> origin_ids;
  for (const AlertLog::Entry& entry : entries) origin_ids.insert(entry.origin_id);
  return origin_ids.size() < kMaxBlindOriginCount || partners_.is_small_fleet() ? Scope::All
                                                                                : Scope::Forwarded;
}

void Reconciler::run_catch_up() {
  progress_.next_tick_time = get_time() + kTick;
  schedule_run(progress_.next_tick_time);
  request_nodes_from_neighbour();
  // While the LAN keeps bringing alerts, it probably has the others too.
  const std::uint64_t head = context_.logs.verified.get_head();
  if (std::exchange(progress_.verified_head, head) != head && checks_.has_runnable_alerts()) return;

  std::vector<HostIndex> due_hosts;
  std::vector<HostIndex> silent_hosts;
  for (const auto& [host, goal] : catch_ups_) {
    if (!goal.gaps.needs_request()) continue;
    if (goal.next_request_time <= get_time()) due_hosts.push_back(host);
    if (get_time() < timeout_report_time_ + 2 * kTick && goal.extends_deadline &&
        get_time() >= goal.copy_start_time && goal.copy_count < kMaxCopyCount)
      silent_hosts.insert(silent_hosts.end(), kCopiesPerTick, host);
  }
  const double share = estimate_request_share();
  if (is_fleet_closed_) {
    silent_hosts.clear();
    std::erase_if(due_hosts, [&](HostIndex host) {
      return context_.random.draw_fraction() >= compute_request_probability(host, share);
    });
  }
  progress_.byte_credit += share * kSiteBytesPerTick;
  if (!due_hosts.empty() || !silent_hosts.empty()) {
    progress_.request_credit =
        std::min(progress_.request_credit, 0.0) + share * kSiteRequestsPerTick;
  }
  // Requests whose replies cannot postpone the deadline get only the credit that the others leave.
  const auto is_optional = [&](HostIndex host) { return !catch_ups_.at(host).extends_deadline; };
  const std::size_t optional_count =
      std::stable_partition(due_hosts.begin(), due_hosts.end(), is_optional) - due_hosts.begin();
  for (; progress_.request_credit > 0 && !due_hosts.empty(); due_hosts.pop_back()) {
    const std::size_t first = due_hosts.size() > optional_count ? optional_count : 0;
    std::swap(due_hosts[first + context_.random.draw_index(due_hosts.size() - first)],
              due_hosts.back());
    // A download of any size then starts with probability byte_credit / size.
    const double max_alert_bytes =
        std::exchange(progress_.byte_credit, 0) / (1 - context_.random.draw_fraction());
    progress_.request_credit -=
        send_request(due_hosts.back(), catch_ups_.at(due_hosts.back()), max_alert_bytes);
  }
  send_request_copies(std::move(silent_hosts));
}

double Reconciler::compute_request_probability(HostIndex witness, double share) const {
  if (context_.membership->is_same_site(context_.self, witness)) return 1;
  const FleetLayout& layout = context_.membership->get_layout();
  const std::size_t witness_count =
      std::max<std::size_t>(layout.get_committee(0).witness_counts[layout.get_cell(witness)], 1);
  return share * kFleetRequestsPerTick /
         static_cast<double>(layout.get_cell_count() * witness_count);
}

// Copies use only the credit that this tick would discard, so they delay no other request.
void Reconciler::send_request_copies(std::vector<HostIndex> hosts) {
  for (double credit = progress_.request_credit;
       credit > 0 && !hosts.empty() && credit > context_.random.draw_fraction();
       --credit, hosts.pop_back()) {
    std::swap(hosts[context_.random.draw_index(hosts.size())], hosts.back());
    Goal& goal = catch_ups_.at(hosts.back());
    ++goal.copy_count;
    const TimePoint request_time = goal.next_request_time;
    send_request(hosts.back(), goal, 0);
    goal.next_request_time = request_time;
  }
}

void Reconciler::notify_neighbours() {
  if (get_time() < notice_time_ + kNoticeInterval) return;
  notice_time_ = get_time();
  for (const Peer* peer : context_.peers.select_peers(std::mem_fn(&Peer::is_neighbour))) {
    send_datagram(context_, peer->index, CatchUpNotice{});
  }
}

std::vector<Peer*> Reconciler::list_catching_up_neighbours() const {
  return context_.peers.select_peers([&](const Peer& peer) {
    return peer.is_neighbour() && get_time() < peer.link.catch_up_notice_time + 2 * kNoticeInterval;
  });
}

void Reconciler::request_nodes_from_neighbour() {
  std::set<IndexHash> hashes;
  for (const auto& [host, goal] : catch_ups_) {
    hashes.insert(goal.gaps.node_hashes.begin(), goal.gaps.node_hashes.end());
  }
  const auto neighbours = context_.peers.select_peers(std::mem_fn(&Peer::is_neighbour));
  if (hashes.empty() || neighbours.empty()) return;
  NodeRequest request{{hashes.begin(), hashes.end()}};
  for (auto& list = request.hashes; list.size() > kMaxRequestedNodeCount; list.pop_back()) {
    std::swap(list[context_.random.draw_index(list.size())], list.back());
  }
  send_datagram(context_, neighbours[context_.random.draw_index(neighbours.size())]->index,
                std::move(request));
}

double Reconciler::send_request(HostIndex host, Goal& goal, double max_alert_bytes) {
  const auto draw_key = [&](const auto& keys) {
    return keys[context_.random.draw_index(keys.size())];
  };
  goal.next_request_time = get_time() + kRequestTimeout;
  if (goal.gaps.claim_keys.empty()) {
    send_datagram(context_, host, NodeRequest{{draw_key(goal.gaps.node_hashes)}});
    return 1;
  }
  const auto byte_limit = static_cast<std::uint32_t>(
      std::clamp<double>(max_alert_bytes, kSmallAlertBytes, kMaxEncodedAlertBytes));
  const ClaimRequest request{draw_key(goal.gaps.claim_keys),
                             byte_limit + static_cast<std::uint8_t>(kExtensionMark - byte_limit)};
  std::uint32_t& max_requested_bytes = max_requested_bytes_[host];
  max_requested_bytes = std::max(max_requested_bytes, request.max_alert_bytes);
  send_datagram(context_, host, request);
  return kClaimRequestCost;
}

double Reconciler::estimate_request_share() const {
  const auto neighbour_count =
      static_cast<double>(context_.peers.count_peers(std::mem_fn(&Peer::is_neighbour)));
  const auto closed_count = static_cast<double>(list_catching_up_neighbours().size());
  const double closed_share =
      (closed_count + kPriorClosedCount) / (neighbour_count + kPriorClosedCount);
  const auto site_size = static_cast<double>(context_.membership->get_site_size(context_.self));
  const double share = 1 / (1 + closed_share * (site_size - 1));
  // Neighbours may be lying. If they were catching up too, most nodes would arrive over the LAN.
  constexpr double kPriorSharedCount = 8;
  constexpr double kMaxShareAgainstMajority = 0.05;
  const double fetched_share =
      progress_.fetched_node_count /
      (progress_.fetched_node_count + progress_.shared_node_count + kPriorSharedCount);
  if (closed_share < 0.5) return std::max(share, fetched_share);
  if (progress_.fetched_node_count <= progress_.shared_node_count) return share;
  return std::max(share, std::min(fetched_share, kMaxShareAgainstMajority));
}

Gaps Reconciler::find_gaps(HostIndex host, const AlertDigest& digest, Scope scope,
                           ServiceMask services) {
  Gaps gaps = gap_finder_.find_gaps(host, digest, scope, services);
  for (const IndexHash hash : gaps.node_hashes) missing_nodes_[hash] = true;
  return gaps;
}

}  // namespace tocsin::overlay::wan
