#include "overlay/lease/witness.h"

#include <utility>

namespace tocsin::overlay::lease {
namespace {

// By then the tick's poll has brought the heartbeats of the cell's other witnesses.
constexpr Duration kBundleDelay = 5ms;
// Bundles may run further ahead of the byte budget than statements, which gives them priority. They
// take at most three quarters of it (half in an overloaded cell), or boosts would let every
// statement expire. A closed witness reverses the order, because its fleet probably needs
// statements most.
constexpr Duration kStatementBurst = 200ms;
constexpr Duration kBundleBurst = kStatementBurst + kTick;
constexpr Duration kClosedStatementBurst = 300ms;
constexpr Duration kClosedBundleBurst = kClosedStatementBurst - 20ms;
// Relays by rank get their full share, and all substitutes together a quarter more.
constexpr int kSubstituteShareDivisor = 4;
constexpr std::uint64_t kLastRelayShareDivisor = 4;
// After a carrier's last request. Any host of its cell may replace it once it has missed one.
constexpr Duration kFeedDuration = 2500ms;
constexpr Duration kCarrierTimeout = kFeedRequestInterval + kTick / 2;
// Of the burst, for relays whose own lease is low.
constexpr Duration kUrgentReserve = 50ms;

}  // namespace

void Witness::update_hosts(const HostMapping& mapping) {
  const FleetLayout& layout = state_.get_layout();
  std::vector<Destination> destinations = std::exchange(destinations_, {});
  for (CellIndex cell = 0; cell < destinations.size(); ++cell) {
    const auto host = mapping.find_host(mapping.previous.get_layout().get_cell_hosts(cell).front());
    if (!host) continue;
    std::optional<HostIndex>& last_relay = destinations[cell].last_relay;
    if (last_relay) last_relay = mapping.find_host(*last_relay);
    get_destination(layout.get_cell(*host)) = destinations[cell];
  }
  for (const auto& [cell, feed] : std::exchange(feeds_, {})) {
    if (const auto host = mapping.find_host(feed.carrier))
      feeds_[layout.get_cell(*host)] = {*host, feed.request_time};
  }
  mapping.update_keys(relay_limiters_);
}

bool Witness::release_heartbeat() {
  WitnessEntry* entry = state_.table.find_own_entry();
  if (entry == nullptr) return false;
  if (!chain_) chain_.emplace(state_.secret);
  entry->position = chain_->get_position((get_time() - state_.clock_origin) / kTick);
  if (std::exchange(entry->received_element, entry->position.element) == entry->position.element) {
    return false;
  }
  entry->needs_push = entry->needs_broadcast = true;
  if (state_.has_other_cells()) schedule_run(state_.lateness > kTick / 2 ? 0ms : kBundleDelay);
  return true;
}

bool Witness::admit_request(HostIndex relay, const StatementRequest& request) {
  if (state_.table.find_own_entry() == nullptr) return false;
  const CellIndex cell = state_.get_layout().get_cell(relay);
  const Duration interval =
      state_.get_request_interval(cell, state_.get_cell(), RequestRate::Returning);
  const bool is_within_share =
      state_.get_layout().get_rank(relay) < kRelayCount
          ? relay_limiters_[relay].try_add_cost(get_time(), interval, 4 * interval)
          : get_destination(cell).substitute_limiter.try_add_cost(
                get_time(), interval * kSubstituteShareDivisor / kRelayCount, 2 * interval);
  if (!is_within_share || cell == state_.get_cell()) return is_within_share;
  static const auto reply_bytes = static_cast<Duration::rep>(count_wire_bytes(StatementReply{}));
  Duration burst = favours_statements() ? kClosedStatementBurst : kStatementBurst;
  if (state_.get_layout().has_carriers() && !request.is_urgent) burst -= kUrgentReserve;
  // An overloaded cell cannot answer all cells at once, so urgent ones come first.
  if (state_.get_plan().is_overloaded) burst = request.is_urgent ? kBundleBurst : 0ms;
  return wan_limiter_.try_add_cost(get_time(), reply_bytes * state_.get_plan().byte_interval,
                                   burst);
}

void Witness::send_statement(HostIndex relay, const StatementRequest& request,
                             const wan::AlertDigest& alert_digest, bool has_backlog) {
  release_heartbeat();
  const ChainPosition& position = state_.table.find_own_entry()->position;
  const StatementContent content{
      .chain_id = position.chain_id,
      .clock_ms = static_cast<std::uint64_t>((get_time() - state_.clock_origin) / 1ms),
      .element = position.element,
      .next_commitment = position.next_commitment,
      // A witness that is cut off together with the asking host has little of its lease left.
      .is_serving =
          !context_.is_catching_up && state_.table.compute_deadline() > get_time() + 3 * kTick,
      .alert_digest = alert_digest,
      .has_backlog = has_backlog};
  const Bytes signature =
      context_.network.sign_statement(encode_signed_statement(request.nonce_root, content));
  state_.send_datagram(
      relay, StatementReply{request.cookie, {content, copy_to_array<Signature>(signature)}});
  get_destination(state_.get_layout().get_cell(relay)).last_relay = relay;
}

void Witness::handle_boost_request(HostIndex relay) {
  if (state_.table.find_own_entry() == nullptr) return;
  state_.boost_end_time = get_time() + kBoostDuration;
  get_destination(state_.get_layout().get_cell(relay)).boost_end_time = state_.boost_end_time;
}

// The first host by rank wins, so a hostile host cannot displace the root of its cell.
void Witness::handle_feed_request(HostIndex carrier) {
  const FleetLayout& layout = state_.get_layout();
  const CellIndex cell = layout.get_cell(carrier);
  if (state_.table.find_own_entry() == nullptr ||
      layout.get_stripe(cell) != compute_stripe(context_.get_host_id(context_.self))) {
    return;
  }
  Feed& feed = feeds_[cell];
  if (get_time() >= feed.request_time + kCarrierTimeout ||
      layout.get_rank(carrier) <= layout.get_rank(feed.carrier)) {
    feed = {carrier, get_time()};
  }
}

// With carriers, statements take so long to reach every cell that heartbeats must keep them fresh.
bool Witness::favours_statements() const {
  return !context_.is_lease_open && !state_.get_layout().has_carriers();
}

void Witness::run() {
  const WitnessEntry* own_entry = state_.table.find_own_entry();
  if (own_entry == nullptr) return;
  std::vector<Heartbeat> cell_heartbeats;
  std::vector<Heartbeat> overloaded_heartbeats;
  for (const WitnessEntry& entry : state_.table.get_entries()) {
    if (&entry == own_entry || !state_.table.is_fresh(entry)) continue;
    if (entry.cell == own_entry->cell) {
      cell_heartbeats.push_back(entry.get_heartbeat());
    } else if (state_.traffic_plan.get_cell_plan(entry.cell).is_overloaded) {
      overloaded_heartbeats.push_back(entry.get_heartbeat());
    }
  }
  const CellPlan& plan = state_.get_plan();
  for (const CellIndex cell : list_served_cells(feed_carriers(*own_entry))) {
    for (std::size_t count = count_due_bundles(cell); count > 0; --count) {
      Datagram bundle = HeartbeatBundle{{own_entry->get_heartbeat()}};
      auto& heartbeats = std::get<HeartbeatBundle>(bundle).heartbeats;
      append_sample(heartbeats, cell_heartbeats, kMaxBundledWitnessCount - 1);
      append_sample(heartbeats, overloaded_heartbeats, plan.piggyback_count);
      if (try_charge_heartbeats(bundle)) state_.send_datagram(draw_receiver(cell), bundle);
    }
  }
}

bool Witness::feed_carriers(const WitnessEntry& own_entry) {
  std::erase_if(feeds_, [&](const auto& entry) {
    return get_time() >= entry.second.request_time + kFeedDuration;
  });
  const Datagram heartbeat = FeedHeartbeat{own_entry.get_heartbeat()};
  for (const auto& [cell, feed] : feeds_) {
    if ((own_entry.position.index + cell) % state_.get_plan().feed_tick_count == 0 &&
        try_charge_heartbeats(heartbeat)) {
      state_.send_datagram(feed.carrier, heartbeat);
    }
  }
  return 2 * feeds_.size() >=
         state_.get_layout().get_carrier_count(compute_stripe(own_entry.host_id));
}

std::vector<CellIndex> Witness::list_served_cells(bool relies_on_carriers) {
  const FleetLayout& layout = state_.get_layout();
  std::vector<CellIndex> cells;
  // A full queue or an empty budget drops the end of a burst, so its order varies.
  const std::size_t first_cell = context_.random.draw_index(layout.get_cell_count());
  for (std::size_t offset = 0; offset < layout.get_cell_count(); ++offset) {
    const auto cell = static_cast<CellIndex>((first_cell + offset) % layout.get_cell_count());
    if (cell != state_.get_cell() && (!layout.is_carried(cell) || !relies_on_carriers ||
                                      get_time() < get_destination(cell).boost_end_time)) {
      cells.push_back(cell);
    }
  }
  std::stable_partition(cells.begin(), cells.end(),
                        [&](CellIndex cell) { return !layout.is_carried(cell); });
  return cells;
}

bool Witness::try_charge_heartbeats(const Datagram& datagram) {
  const CellPlan& plan = state_.get_plan();
  const Duration cost = static_cast<Duration::rep>(count_wire_bytes(datagram)) * plan.byte_interval;
  return bundle_limiter_.try_add_cost(get_time(), plan.is_overloaded ? cost * 2 : cost * 4 / 3,
                                      kTick) &&
         wan_limiter_.try_add_cost(get_time(), cost,
                                   favours_statements() ? kClosedBundleBurst : kBundleBurst);
}

std::size_t Witness::count_due_bundles(CellIndex cell) {
  const CellPlan& plan = state_.get_plan();
  Destination& destination = get_destination(cell);
  const bool is_tiny = state_.get_layout().get_cell_hosts(cell).size() <= kMaxTinyCellSize;
  int factor = is_tiny && plan.favours_tiny_cells ? 2 : 1;
  if (get_time() < destination.boost_end_time) {
    // A small committee has fewer witnesses to spare, and more of the receiver's budget.
    const bool is_small = 2 * state_.table.get_entries().size() <= kMaxWitnessCount;
    factor = is_small || plan.is_overloaded ? 4 : factor + 1;
  }
  const Duration interval = plan.bundle_interval / factor;
  TimePoint& next_time = destination.next_bundle_time;
  if (next_time > get_time() + interval || next_time < get_time() - 3 * kTick) {
    next_time = get_time() - kTick + context_.random.draw_duration(interval);
  }
  std::size_t count = 0;
  for (; next_time <= get_time(); next_time += interval) ++count;
  return count;
}

HostIndex Witness::draw_receiver(CellIndex cell) {
  const auto counted_hosts = state_.get_layout().get_counted_hosts(cell);
  const std::optional<HostIndex> last_relay = get_destination(cell).last_relay;
  // A host that is not counted has no other share, and the counted ones may be down.
  if (last_relay && !context_.membership->get_member(*last_relay).is_counted &&
      counted_hosts.size() <= kLastRelayShareDivisor * 2 && context_.random.draw_index(2) == 0) {
    return *last_relay;
  }
  // In a tiny cell every host has a large share already.
  if (last_relay &&
      (counted_hosts.empty() || (counted_hosts.size() > kLastRelayShareDivisor * 2 &&
                                 context_.random.draw_index(kLastRelayShareDivisor) == 0))) {
    return *last_relay;
  }
  const auto hosts = state_.get_receivers(cell);
  if (hosts.size() > kMaxTinyCellSize) return state_.draw_host(hosts);
  // The only honest host of a tiny cell could go without a random draw for a whole lease.
  std::optional<std::size_t>& cursor = get_destination(cell).receiver_cursor;
  cursor = cursor ? *cursor + 1 : context_.random.draw_index(hosts.size());
  return hosts[*cursor % hosts.size()];
}

void Witness::append_sample(std::vector<Heartbeat>& heartbeats,
                            std::span<const Heartbeat> candidates, std::size_t count) {
  count = std::min({count, candidates.size(), kMaxHeartbeatCount - heartbeats.size()});
  if (count == 0) return;
  const std::size_t first_index = context_.random.draw_index(candidates.size());
  for (std::size_t offset = 0; offset < count; ++offset) {
    heartbeats.push_back(candidates[(first_index + offset) % candidates.size()]);
  }
}

Witness::Destination& Witness::get_destination(CellIndex cell) {
  destinations_.resize(state_.get_layout().get_cell_count());
  return destinations_[cell];
}

}  // namespace tocsin::overlay::lease
