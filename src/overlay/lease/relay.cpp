#include "overlay/lease/relay.h"

#include <algorithm>
#include <utility>

#include "overlay/lease/witness.h"

namespace tocsin::overlay::lease {
namespace {

// The time that hosts have to answer a call. It adds to the age of all their evidence.
constexpr Duration kCallWindow = 50ms;
// A host that runs too late for that window sends demands unasked.
constexpr Duration kMaxDemandAge = 750ms;

// In each cell. These rounds renew old statements and find witnesses that have restarted.
constexpr Duration kPeriodicRoundInterval = 4s;
// One in this many offers every statement, in case a hostile relay delayed the hosts' last nonces.
constexpr std::uint64_t kRefreshDivisor = 8;

// A boost hides the loss that called for it, so it is renewed for this long if the loss recurs.
constexpr Duration kBoostRetention = 5min;
// While the lease stays low, a cell asks about once per second however few relays it has.
constexpr Duration kLowLeaseBoostInterval = kBoostDuration / 2 / kRelayCount;
// The relays of a cell together ask each witness this often.
constexpr std::size_t kBoostCopyCount = 16;
// Each partial batch costs one datagram per host, so a larger round waits longer for a full one.
constexpr Duration kMinDeliveryDelay = 2ms;
constexpr Duration kDeliveryDelayPerHost = 100us;
// After this many hosts the agent handles other events, so that a round delays no alert.
constexpr std::size_t kDeliveryStepSize = 32;

}  // namespace

void Relay::reset_rounds() {
  demands_.clear();
  rounds_.clear();
  request_time_ = kNever;
  boost_time_ = kDistantPast;
  witness_cursor_ =
      state_.get_layout().get_rank(context_.self) * state_.get_plan().round_request_count;
  boost_cursor_ = witness_cursor_;
  unsent_boost_count_ = 0;
  periodic_round_time_ = get_time() + kPeriodicRoundInterval / 2 +
                         context_.random.draw_duration(scale_interval(kPeriodicRoundInterval));
  schedule_run(periodic_round_time_);
}

void Relay::update_hosts(const HostMapping& mapping) {
  mapping.update_keys(demands_);
  for (Round& round : rounds_) {
    // A removed host keeps its leaf. This host ignores the batches for that nonce.
    for (auto& [host, demand] : round.demands)
      host = mapping.find_host(host).value_or(context_.self);
    for (const auto& [cookie, previous_host] : std::exchange(round.pending_witnesses, {})) {
      if (const auto host = mapping.find_host(previous_host))
        round.pending_witnesses[cookie] = *host;
    }
  }
}

void Relay::handle_demand(HostIndex host, StatementDemand demand) {
  if (!state_.is_relay(context_.self) ||
      (demands_.size() >= kMaxRoundHostCount && !demands_.contains(host))) {
    return;
  }
  if (demand.is_urgent) {
    // After a quiet period, turns by rank are sooner than those with a random phase.
    if (get_time() > urgent_demand_time_ + scale_interval(state_.get_plan().round_interval)) {
      turn_time_ = kNever;
    }
    urgent_demand_time_ = get_time();
    schedule_turn();
  }
  std::ranges::sort(demand.witness_tags);
  const Demand previous = std::exchange(demands_[host], {std::move(demand), get_time()});
  if (previous.is_called && --awaited_count_ == 0) {
    request_time_ = get_time();
    schedule_run();
  }
}

void Relay::handle_reply(const StatementReply& reply) {
  for (Round& round : rounds_) {
    const auto pending = round.pending_witnesses.extract(reply.cookie);
    if (!pending) continue;
    // Hosts stop checking the statements of a relay that delivers invalid ones.
    if (context_.network.verify_statement(
            pending.mapped(),
            encode_signed_statement(round.tree.get_root(), reply.statement.content),
            view_bytes(reply.statement.signature))) {
      round.undelivered_entries.push_back(
          {static_cast<std::uint32_t>(context_.get_host_id(pending.mapped())), reply.statement});
    }
    return schedule_delivery(round);
  }
}

void Relay::maintain_boost() {
  if (is_boost_due()) schedule_turn();
}

void Relay::run() {
  if (request_time_ == kNever && get_time() >= turn_time_) take_turn();
  if (request_time_ == kNever && get_time() >= periodic_round_time_) start_periodic_round();
  if (get_time() >= request_time_) send_requests();
  schedule_run(request_time_ == kNever ? std::min(turn_time_, periodic_round_time_)
                                       : request_time_);
  for (Round& round : rounds_) {
    if (await_time(round.delivery_time)) deliver_statements(round);
  }
  while (!rounds_.empty() && await_time(rounds_.front().start_time + kLeaseDuration)) {
    rounds_.pop_front();
  }
}

void Relay::schedule_turn() {
  if (turn_time_ != kNever) return;
  const Duration interval = state_.get_plan().round_interval;
  const auto rank =
      static_cast<Duration::rep>(state_.get_layout().get_rank(context_.self) % kRelayCount);
  turn_time_ = std::max(get_time() + rank * interval, used_turn_time_ + scale_interval(interval));
  schedule_run(turn_time_);
}

void Relay::take_turn() {
  const Duration period = scale_interval(state_.get_plan().round_interval);
  // Turns continue until every relay's share has recovered. A phase that another host's demand has
  // set is not kept, for the same reason as in restart_turns().
  const Duration delay = demands_.contains(context_.self)
                             ? std::max(turn_time_ + period - get_time(), period / 2)
                             : period / 2 + context_.random.draw_duration(period);
  turn_time_ = get_time() > urgent_demand_time_ + 2 * period ? kNever : get_time() + delay;
  if (!state_.is_relay(context_.self)) return demands_.clear();
  std::erase_if(demands_, [](const auto& demand) { return !demand.second.content.is_urgent; });
  // Statements renew a lease sooner than a boost does.
  if (is_boost_due() && !state_.is_urgent) {
    // A substitute has so few turns that a boost can be due in each. Demands get half of them.
    const bool is_substitute = state_.get_layout().get_rank(context_.self) >= kRelayCount;
    if (!is_substitute || demands_.empty() || context_.random.draw_index(2) == 0)
      return send_boost_requests();
  }
  if (demands_.empty()) return;
  // One hostile host can demand rounds without end. It gets every second one.
  if (!demands_.contains(context_.self) &&
      !courtesy_limiter_.try_add_cost(get_time(), 8 * period, 8 * period) &&
      context_.random.draw_index(2) == 0) {
    return;
  }
  std::vector<HostIndex> called_hosts;
  for (auto& [host, demand] : demands_) {
    demand.is_called = demand.arrival_time < get_time() - kMinRoundInterval;
    if (demand.is_called) called_hosts.push_back(host);
  }
  is_periodic_ = is_refresh_ = false;
  request_budget_ = state_.get_plan().round_request_count;
  awaited_count_ = called_hosts.size();
  request_time_ = called_hosts.empty() ? get_time() : get_time() + kCallWindow;
  state_.send_datagram(called_hosts, RoundCall{});
}

void Relay::start_periodic_round() {
  periodic_round_time_ = get_time() + scale_interval(kPeriodicRoundInterval);
  if (!state_.is_relay(context_.self)) return;
  is_periodic_ = true;
  is_refresh_ = context_.is_lease_open && context_.random.draw_index(kRefreshDivisor) == 0;
  // Urgent rounds use the cell's whole budget.
  request_budget_ =
      turn_time_ == kNever ? kMaxWitnessCount / 2 : state_.get_plan().round_request_count;
  request_time_ = get_time() + kCallWindow;
  state_.send_datagram(state_.get_cell_hosts(), RoundCall{is_refresh_});
}

void Relay::send_requests() {
  request_time_ = kNever;
  std::vector<std::pair<HostIndex, StatementDemand>> demands;
  std::vector<Nonce> nonces;
  std::vector<bool> is_tag_needed(std::size_t{1} << 8 * sizeof(WitnessTag), is_refresh_);
  for (const auto& [host, demand] : demands_) {
    if (demand.arrival_time < get_time() - kMaxDemandAge ||
        (demand.content.witness_tags.empty() && !is_refresh_)) {
      continue;
    }
    demands.emplace_back(host, demand.content);
    nonces.push_back(demand.content.nonce);
    for (const WitnessTag tag : demand.content.witness_tags) is_tag_needed[tag] = true;
    if (demand.content.is_urgent) used_turn_time_ = get_time();
  }
  std::erase_if(demands_, [](const auto& demand) {
    return demand.second.is_called || !demand.second.content.is_urgent;
  });
  if (demands.empty()) return;

  ++context_.counters.statement_round_count;
  ++round_count_;
  Round& round =
      rounds_.emplace_back(Round{get_time(), is_refresh_, std::move(demands), NonceTree(nonces)});
  std::vector<WitnessEntry*> witnesses;
  std::size_t remote_count = 0;
  const auto entries = state_.table.get_entries();
  for (std::size_t offset = 0; offset < entries.size(); ++offset) {
    WitnessEntry& entry = entries[(witness_cursor_ + offset) % entries.size()];
    if (!is_tag_needed[entry.get_tag()]) continue;
    witnesses.push_back(&entry);
    remote_count += entry.cell != state_.get_cell() ? 1 : 0;
  }
  std::size_t budget = request_budget_;
  const std::vector<RequestRate> rates = select_request_rates();
  const Duration sweep_interval = estimate_sweep_interval(witnesses, rates);
  for (WitnessEntry* entry : witnesses) {
    std::size_t count = 1;
    if (entry->cell != state_.get_cell()) {
      const bool has_spare_budget = budget > remote_count-- && !context_.is_lease_open;
      count = take_requests(*entry, rates[entry->cell], sweep_interval,
                            has_spare_budget ? kClosedCopyCount : std::min<std::size_t>(budget, 1));
      budget -= count;
      if (count > 0) witness_cursor_ = entry - entries.data() + 1;
    }
    if (count == 0) continue;
    const auto cookie =
        static_cast<std::uint32_t>(derive_secret_value(state_.secret, "cookie", ++cookie_count_));
    round.pending_witnesses[cookie] = entry->host;
    state_.send_datagram(std::vector(count, entry->host),
                         StatementRequest{cookie, round.tree.get_root(), state_.is_urgent});
  }
}

std::vector<RequestRate> Relay::select_request_rates() const {
  std::vector<RequestRate> rates(state_.get_layout().get_cell_count(), RequestRate::Open);
  if (!state_.is_urgent && context_.is_lease_open) return rates;
  if (context_.is_lease_open && !state_.has_just_opened())
    return std::vector(rates.size(), RequestRate::FleetClosed);
  // By then the cells that started together with this one serve.
  if (!context_.is_lease_open && context_.counters.lease_lapse_count == 0 &&
      get_time() > context_.lease_close_time + kLeaseDuration)
    return std::vector(rates.size(), RequestRate::Returning);
  // Until statements arrive, a lapse suggests a cut, and a start suggests that of the whole fleet.
  std::vector<int> serving_majorities(rates.size(),
                                      context_.counters.lease_lapse_count > 0 ? 1 : 0);
  for (const WitnessEntry& entry : state_.table.get_entries()) {
    if (state_.table.is_attested(entry))
      serving_majorities[entry.cell] += entry.attestation.is_serving ? 1 : -1;
  }
  std::ranges::transform(serving_majorities, rates.begin(), [](int majority) {
    return majority > 0 ? RequestRate::Returning : RequestRate::FleetClosed;
  });
  return rates;
}

// The plan assumes that rounds ask every witness. They skip those that no host needs or that have
// no budget, so a handover's long planned sweep would let all cells spend their credit at once.
Duration Relay::estimate_sweep_interval(std::span<WitnessEntry* const> witnesses,
                                        std::span<const RequestRate> rates) const {
  const CellPlan& plan = state_.get_plan();
  const Duration planned_interval = scale_interval(plan.sweep_interval);
  if (state_.table.get_entries().size() <= kMaxWitnessCount) return planned_interval;
  const Duration turn_interval = scale_interval(plan.round_interval);
  std::size_t budget = 0;
  for (Duration interval = turn_interval; interval < planned_interval; interval += turn_interval) {
    budget += plan.round_request_count;
    double request_count = 0;
    for (const WitnessEntry* entry : witnesses) {
      if (entry->cell == state_.get_cell()) continue;
      request_count += std::min(
          1.0, 1.0 * interval /
                   state_.get_request_interval(state_.get_cell(), entry->cell, rates[entry->cell]));
    }
    if (request_count <= static_cast<double>(budget)) return interval;
  }
  return planned_interval;
}

std::size_t Relay::take_requests(WitnessEntry& entry, RequestRate rate, Duration sweep_interval,
                                 std::size_t max_count) {
  // The credit that idle relays have saved would be too much if hundreds of cells spent it at once.
  if (state_.get_layout().has_carriers() && !is_periodic_)
    return max_count > 0 && is_request_scheduled(entry) ? 1 : 0;
  const Duration interval = state_.get_request_interval(state_.get_cell(), entry.cell, rate);
  // Relays that start together must not all spend a long interval's request at once.
  if (entry.request_limiter.is_unused()) {
    entry.request_limiter.add_cost(get_time(), context_.random.draw_duration(interval));
  }
  std::size_t count = 0;
  while (count < max_count &&
         entry.request_limiter.try_add_cost(get_time(), interval, sweep_interval)) {
    ++count;
  }
  return count;
}

// Relays that take their turns in the order of rank ask a witness at even intervals.
bool Relay::is_request_scheduled(const WitnessEntry& entry) const {
  const CellIndex cell = state_.get_cell();
  const std::size_t relay_count = state_.count_relays(cell);
  const Duration interval =
      state_.get_request_interval(cell, entry.cell, RequestRate::Open) / relay_count;
  const Duration round_interval = state_.get_plan().round_interval;
  const std::size_t turn =
      round_count_ * relay_count + state_.get_layout().get_rank(context_.self) % relay_count;
  const Duration phase(mix_bits(entry.host_id + cell) % interval.count());
  return (phase + turn * round_interval) % interval < round_interval;
}

void Relay::schedule_delivery(Round& round) {
  if (round.undelivered_entries.empty()) return;
  const bool is_ready = round.next_leaf_index > 0 || round.pending_witnesses.empty() ||
                        round.undelivered_entries.size() >= kMaxBatchEntryCount;
  const auto host_count = static_cast<Duration::rep>(round.demands.size());
  const Duration delay = is_ready ? 1us : kMinDeliveryDelay + host_count * kDeliveryDelayPerHost;
  round.delivery_time = std::min(round.delivery_time, get_time() + delay);
  schedule_run(round.delivery_time);
}

void Relay::deliver_statements(Round& round) {
  auto& entries = round.undelivered_entries;
  std::size_t& leaf_index = round.next_leaf_index;
  if (leaf_index == 0) round.batch_size = std::min(entries.size(), kMaxBatchEntryCount);
  const std::size_t end_index = std::min(leaf_index + kDeliveryStepSize, round.demands.size());
  for (; leaf_index < end_index; ++leaf_index) {
    const auto& [host, demand] = round.demands[leaf_index];
    StatementBatch batch{demand.nonce, static_cast<std::uint16_t>(leaf_index)};
    for (const StatementBatch::Entry& entry : std::span(entries).first(round.batch_size)) {
      const auto tag = static_cast<WitnessTag>(entry.witness_id);
      if (round.is_refresh || std::ranges::binary_search(demand.witness_tags, tag)) {
        batch.entries.push_back(entry);
      }
    }
    if (batch.entries.empty()) continue;
    batch.path = round.tree.get_path(leaf_index);
    state_.send_datagram(host, std::move(batch));
  }
  if (leaf_index == round.demands.size()) {
    leaf_index = 0;
    entries.erase(entries.begin(), entries.begin() + static_cast<std::ptrdiff_t>(round.batch_size));
  }
  round.delivery_time = kNever;
  schedule_delivery(round);
}

bool Relay::is_boost_due() const {
  const Duration interval = get_time() < state_.low_lease_time + kLeaseDuration
                                ? scale_interval(kLowLeaseBoostInterval)
                                : kBoostDuration / 2;
  const Duration retention = state_.low_lease_time > first_boost_time_ + kBoostDuration / 2 &&
                                     get_time() < boost_time_ + kBoostRetention
                                 ? kBoostRetention
                                 : kBoostDuration / 4;
  return context_.is_lease_open && state_.has_other_cells() &&
         get_time() < state_.low_lease_time + retention && get_time() >= boost_time_ + interval &&
         state_.is_relay(context_.self);
}

void Relay::send_boost_requests() {
  const CellPlan& plan = state_.get_plan();
  const auto entries = state_.table.get_entries();
  if (unsent_boost_count_ == 0) {
    unsent_boost_count_ =
        std::min(entries.size(),
                 std::max(plan.round_request_count, kBoostCopyCount * entries.size() /
                                                        state_.count_relays(state_.get_cell())));
  }
  used_turn_time_ = get_time();
  for (std::size_t budget = plan.round_request_count; budget > 0 && unsent_boost_count_ > 0;
       --unsent_boost_count_) {
    const WitnessEntry& entry = entries[boost_cursor_++ % entries.size()];
    if (entry.cell == state_.get_cell()) continue;
    --budget;
    // Like statement requests, they are thinned out to what the witness's cell can receive.
    const Duration interval =
        state_.get_request_interval(state_.get_cell(), entry.cell, RequestRate::Open) *
        (state_.get_layout().is_carried(state_.get_cell()) ? 2 : 1);
    if (context_.random.draw_duration(interval) < scale_interval(kLowLeaseBoostInterval) / 2) {
      state_.send_datagram(entry.host, BoostRequest{});
    }
  }
  if (unsent_boost_count_ > 0) return;
  if (get_time() >= boost_time_ + kBoostRetention) first_boost_time_ = get_time();
  boost_time_ = get_time();
}

Duration Relay::scale_interval(Duration cell_interval) const {
  // Substitutes may act beside all other relays, so each has half a share.
  if (state_.get_layout().get_rank(context_.self) >= kRelayCount) cell_interval *= 2;
  return cell_interval * static_cast<Duration::rep>(state_.count_relays(state_.get_cell()));
}

}  // namespace tocsin::overlay::lease
