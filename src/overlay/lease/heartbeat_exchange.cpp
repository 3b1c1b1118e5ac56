#include "overlay/lease/heartbeat_exchange.h"

#include <utility>

namespace tocsin::overlay::lease {
namespace {

// Thresholds of the remaining lease. With more than this, a host skips its poll.
constexpr Duration kAmpleRemainder = 2100ms;
// The tree keeps an inner node above this on a path with a 300 ms round trip. A leaf is one poll
// further from the source.
constexpr Duration kLowRemainder = 1650ms;
// Leaves time for three polls of every relay.
constexpr Duration kCriticalRemainder = 3 * kTick;

// A witness's poll carries its heartbeat, which its parent needs even if the witness's lease is
// ample. A lease that only polls renew falls below kAmpleRemainder within this many ticks.
constexpr std::size_t kMaxWitnessPollTickCount = 4;

constexpr std::size_t kParentCandidateCount = 4;
// Each broadcast wakes every relay, and a host of a small cell gets many bundles per tick.
constexpr Duration kMinBroadcastInterval = kTick / 2;
constexpr Duration kRedundancyRetention = 10s;
// A lease that stays low for longer has a cause on the WAN.
constexpr std::size_t kLocalRepairTickCount = 2;

// The last heartbeat of a poll that subscribes. Release 0.6.0 discards it as invalid.
constexpr Heartbeat kSubscriptionMark{};
constexpr Duration kMinSubscriptionLateness = kTick / 2;
constexpr Duration kSubscriptionDuration = 2s;
constexpr Duration kMinPushInterval = kTick / 2;
// By then the tick's poll has been answered.
constexpr Duration kPushDelay = 5ms;

}  // namespace

void HeartbeatExchange::run_tick() {
  const TimePoint current_time = context_.current_time;
  const WitnessTable::CommitteeView& committee = state_.table.get_committees().front();
  const Duration current_remainder = state_.table.compute_deadline(committee) - current_time;
  // Once the current committee has given a quorum, the previous one must not hide a failed parent.
  const Duration remainder =
      committee.has_had_quorum ? current_remainder : state_.table.compute_deadline() - current_time;
  const bool is_low = remainder < (is_inner_node() ? kLowRemainder : kLowRemainder - kTick);
  if (!context_.is_lease_open) last_closed_time_ = current_time;
  // A lease starts with a bare quorum, which says nothing about the path.
  low_tick_count_ = is_low && current_time > last_closed_time_ + 1s ? low_tick_count_ + 1 : 0;
  if (low_tick_count_ > 0) redundancy_end_time_ = current_time + kRedundancyRetention;
  // A boost would add work for agents that are starting on saturated cores.
  const bool is_starting_late = state_.is_late() && current_time < last_closed_time_ + 5s;
  if (low_tick_count_ > kLocalRepairTickCount && !is_starting_late)
    state_.low_lease_time = current_time;
  is_starved_ = is_low || current_time < redundancy_end_time_;
  // A cell that asks this witness for a boost also depends on the heartbeats that it repeats.
  is_redundant_ = is_starved_ || current_time < state_.boost_end_time;

  const std::size_t relay_count = state_.relays.size();
  if (parent_index_ >= relay_count) {
    parent_index_ = is_inner_node() ? 0 : context_.random.draw_index(relay_count);
  } else if (is_parent_awaited_) {
    replace_parent();
  }
  is_parent_awaited_ = false;
  // A handover ends by the current committee's evidence, even if the previous one's is ample.
  const bool is_own_heartbeat_due =
      ++ticks_since_poll_ >= kMaxWitnessPollTickCount && state_.table.find_own_entry() != nullptr;
  if (current_remainder < kAmpleRemainder || state_.expects_delay() || sends_bundles() ||
      has_unpushed_heartbeats_ || is_own_heartbeat_due)
    poll_parent();
  if (is_redundant_) broadcast_heartbeats();
  if (!subscription_end_times_.empty()) schedule_run(state_.is_late() ? kBatchDelay : kPushDelay);
  state_.send_datagram(select_poll_targets(remainder), HeartbeatPoll{state_.epoch});
}

void HeartbeatExchange::receive_heartbeats(std::span<const Heartbeat> heartbeats) {
  if (heartbeats.empty()) return;
  state_.table.add_heartbeats(heartbeats, WitnessTable::Source::NewToCell);
  has_unpushed_heartbeats_ = true;
  if (state_.is_late()) schedule_run(kBatchDelay);
  if (is_redundant_ && context_.current_time >= broadcast_time_ + kMinBroadcastInterval)
    broadcast_heartbeats();
}

void HeartbeatExchange::handle_poll(HostIndex host, const HeartbeatPoll& poll) {
  std::span<const Heartbeat> heartbeats = poll.heartbeats;
  if (!heartbeats.empty() && heartbeats.back().element == kSubscriptionMark.element) {
    heartbeats = heartbeats.first(heartbeats.size() - 1);
    if (state_.is_relay(context_.self))
      subscription_end_times_[host] = get_time() + kSubscriptionDuration;
  }
  receive_heartbeats(heartbeats);
  send_list({&host, 1});
}

void HeartbeatExchange::run() {
  if (has_unpushed_heartbeats_ && state_.is_late() && parent_index_ < state_.relays.size() &&
      get_time() >= extra_poll_time_ + kTick) {
    extra_poll_time_ = get_time();
    // The next tick may follow at once, so only the polls of ticks test the parent.
    const bool was_parent_awaited = is_parent_awaited_;
    poll_parent();
    is_parent_awaited_ = was_parent_awaited;
  }
  std::erase_if(subscription_end_times_,
                [&](const auto& entry) { return entry.second <= get_time(); });
  if (subscription_end_times_.empty() || get_time() < push_time_ + kMinPushInterval) return;
  push_time_ = get_time();
  std::vector<HostIndex> hosts;
  hosts.reserve(subscription_end_times_.size());
  for (const auto& [host, end_time] : subscription_end_times_) hosts.push_back(host);
  send_list(hosts);
}

void HeartbeatExchange::send_list(std::span<const HostIndex> hosts) {
  const auto entries = state_.table.get_entries();
  // One datagram per committee holds far more than a quorum, and the omitted witnesses vary.
  std::size_t datagram_count = entries.size() > kMaxWitnessCount ? 2 : 1;
  HeartbeatList list{state_.epoch};
  list.heartbeats.reserve(kMaxHeartbeatCount);
  const std::size_t first_index = context_.random.draw_index(entries.size() + 1);
  for (std::size_t offset = 0; offset < entries.size(); ++offset) {
    const WitnessEntry& entry = entries[(first_index + offset) % entries.size()];
    if (!state_.table.is_fresh(entry)) continue;
    if (list.heartbeats.size() == kMaxHeartbeatCount) {
      if (--datagram_count == 0) break;
      state_.send_datagram(hosts, std::exchange(list, {state_.epoch}));
    }
    list.heartbeats.push_back(entry.get_heartbeat());
  }
  state_.send_datagram(hosts, std::move(list));
}

void HeartbeatExchange::handle_list(HostIndex host, const HeartbeatList& list) {
  const std::size_t index = std::ranges::find(state_.relays, host) - state_.relays.begin();
  const bool is_other_relay = index != parent_index_ && index < state_.relays.size();
  const TimePoint previous_deadline = is_other_relay ? state_.table.compute_deadline() : kNever;
  const std::size_t valid_count =
      state_.table.add_heartbeats(list.heartbeats, WitnessTable::Source::Polled);
  // A parent with little to offer is replaced like a silent one. Closed hosts all have little.
  if (context_.is_lease_open && valid_count < state_.table.get_committees().front().quorum / 4)
    return;
  if (is_other_relay &&
      (is_inner_node() ? index < parent_index_
                       : state_.table.compute_deadline() >= previous_deadline + 2 * kTick)) {
    parent_index_ = index;
  }
  if (index == parent_index_) is_parent_awaited_ = false;
}

bool HeartbeatExchange::sends_bundles() const {
  return state_.has_other_cells() && state_.table.find_own_entry() != nullptr;
}

bool HeartbeatExchange::is_inner_node() const {
  return sends_bundles() || state_.is_relay(context_.self);
}

// Random hosts matter because hostile relays could starve the honest ones while they keep all other
// hosts, which receive the bundles, relying on the tree.
std::vector<HostIndex> HeartbeatExchange::select_poll_targets(Duration remainder) {
  std::vector<HostIndex> targets;
  std::size_t random_host_count = 0;
  if (context_.is_lease_open && remainder < kCriticalRemainder && !state_.is_late()) {
    targets = state_.relays;
    random_host_count = kRelayCount / 2;
  } else if (context_.is_lease_open &&
             remainder <
                 std::min(kCriticalRemainder + 2 * state_.lateness, kLowRemainder - kTick)) {
    while (targets.size() < kRelayCount / 4) targets.push_back(state_.draw_host(state_.relays));
    random_host_count = kRelayCount / 4;
  } else if (is_redundant_) {
    targets.push_back(state_.draw_host(state_.relays));
    if (is_starved_) random_host_count = is_inner_node() ? 3 : 1;
    // A relay that became its own parent is outside the tree if an earlier relay has returned.
    if (low_tick_count_ > 0 && parent_index_ > 0 && is_root())
      targets.push_back(state_.draw_host(std::span(state_.relays).first(parent_index_)));
  } else if (is_inner_node() && parent_index_ > 0 && context_.random.draw_index(8) == 0) {
    targets.push_back(state_.draw_host(std::span(state_.relays).first(parent_index_)));
  }
  while (random_host_count-- > 0) targets.push_back(state_.draw_host(state_.get_cell_hosts()));
  std::ranges::sort(targets);
  targets.erase(std::unique(targets.begin(), targets.end()), targets.end());
  std::erase(targets, context_.self);
  if (is_parent_awaited_) std::erase(targets, state_.relays[parent_index_]);
  return targets;
}

// A machine or rack that fails takes many relays with it, so several are tried at once. The first
// that answers wins in handle_list().
void HeartbeatExchange::replace_parent() {
  const std::size_t relay_count = state_.relays.size();
  const auto advance_index = [&] {
    parent_index_ = is_inner_node() ? (parent_index_ + 1) % relay_count
                                    : context_.random.draw_index(relay_count);
  };
  advance_index();
  for (std::size_t count = 1; count < kParentCandidateCount && !is_root(); ++count) {
    state_.send_datagram(state_.relays[parent_index_], HeartbeatPoll{state_.epoch});
    advance_index();
  }
}

void HeartbeatExchange::poll_parent() {
  has_unpushed_heartbeats_ = false;
  ticks_since_poll_ = 0;
  const HostIndex parent = state_.relays[parent_index_];
  if (parent == context_.self) return;
  HeartbeatPoll poll{state_.epoch};
  for (WitnessEntry& entry : state_.table.get_entries()) {
    if (poll.heartbeats.size() < kMaxHeartbeatCount && std::exchange(entry.needs_push, false)) {
      poll.heartbeats.push_back(entry.get_heartbeat());
    }
  }
  if (state_.lateness > kMinSubscriptionLateness && poll.heartbeats.size() < kMaxHeartbeatCount)
    poll.heartbeats.push_back(kSubscriptionMark);
  is_parent_awaited_ = true;
  state_.send_datagram(parent, std::move(poll));
}

void HeartbeatExchange::broadcast_heartbeats() {
  // A host of a large cell is rarely the first to get a witness's heartbeat. A hostile host that
  // sends it more must not have them multiplied.
  const Duration min_interval = static_cast<Duration::rep>(state_.get_cell_hosts().size()) * 4ms;
  ForwardedHeartbeats forwarded;
  for (WitnessEntry& entry : state_.table.get_entries()) {
    if (forwarded.heartbeats.size() < kMaxHeartbeatCount &&
        std::exchange(entry.needs_broadcast, false) &&
        entry.received_element == entry.position.element &&
        (entry.host == context_.self ||
         entry.broadcast_limiter.try_add_cost(context_.current_time, min_interval, min_interval))) {
      forwarded.heartbeats.push_back(entry.get_heartbeat());
    }
  }
  if (forwarded.heartbeats.empty()) return;
  broadcast_time_ = context_.current_time;
  if (is_starved_ && !state_.is_late())
    return state_.send_datagram(state_.relays, std::move(forwarded));
  state_.send_to_some_relays(++broadcast_count_, std::move(forwarded));
}

}  // namespace tocsin::overlay::lease
