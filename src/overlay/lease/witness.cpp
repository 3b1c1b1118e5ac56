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

}  // namespace

void Witness::reset_destinations() {
  // Cells keep their indexes unless their number changes. Hosts do not.
  if (destinations_.size() != state_.get_layout().get_cell_count()) destinations_.clear();
  for (Destination& destination : destinations_) destination.last_relay.reset();
  relay_limiters_.clear();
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
  if (state_.plans.size() > 1) schedule_run(state_.lateness > kTick / 2 ? 0ms : kBundleDelay);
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
  Duration burst = context_.is_lease_open ? kStatementBurst : kClosedStatementBurst;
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

void Witness::run() {
  const WitnessEntry* own_entry = state_.table.find_own_entry();
  if (own_entry == nullptr) return;
  std::vector<Heartbeat> cell_heartbeats;
  std::vector<Heartbeat> overloaded_heartbeats;
  for (const WitnessEntry& entry : state_.table.get_entries()) {
    if (&entry == own_entry || !state_.table.is_fresh(entry)) continue;
    if (entry.cell == own_entry->cell) {
      cell_heartbeats.push_back(entry.get_heartbeat());
    } else if (state_.plans[entry.cell].is_overloaded) {
      overloaded_heartbeats.push_back(entry.get_heartbeat());
    }
  }
  const CellPlan& plan = state_.get_plan();
  // A full queue or an empty budget drops the end of a burst, so its order varies.
  const std::size_t first_cell = context_.random.draw_index(state_.plans.size());
  for (std::size_t offset = 0; offset < state_.plans.size(); ++offset) {
    const auto cell = static_cast<CellIndex>((first_cell + offset) % state_.plans.size());
    if (cell == own_entry->cell) continue;
    for (std::size_t count = count_due_bundles(cell); count > 0; --count) {
      Datagram bundle = HeartbeatBundle{{own_entry->get_heartbeat()}};
      auto& heartbeats = std::get<HeartbeatBundle>(bundle).heartbeats;
      append_sample(heartbeats, cell_heartbeats, kMaxBundledWitnessCount - 1);
      append_sample(heartbeats, overloaded_heartbeats, plan.piggyback_count);
      const auto byte_count = static_cast<Duration::rep>(count_wire_bytes(bundle));
      const Duration cost = byte_count * plan.byte_interval;
      if (bundle_limiter_.try_add_cost(get_time(), plan.is_overloaded ? cost * 2 : cost * 4 / 3,
                                       kTick) &&
          wan_limiter_.try_add_cost(get_time(), cost,
                                    context_.is_lease_open ? kBundleBurst : kClosedBundleBurst)) {
        state_.send_datagram(draw_receiver(cell), bundle);
      }
    }
  }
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
  const auto hosts =
      counted_hosts.empty() ? state_.get_layout().get_cell_hosts(cell) : counted_hosts;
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
  destinations_.resize(state_.plans.size());
  return destinations_[cell];
}

}  // namespace tocsin::overlay::lease
