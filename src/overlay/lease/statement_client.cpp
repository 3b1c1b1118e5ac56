#include "overlay/lease/statement_client.h"

#include "overlay/lease/nonce_tree.h"

namespace tocsin::overlay::lease {
namespace {

// A relay remembers an urgent host, so repetition only repairs a loss or a restart.
constexpr Duration kMaxDemandInterval = 4s;
// A host that is later than this misses the relays' calls.
constexpr Duration kMaxCallLateness = 40ms;
constexpr Duration kLateDemandInterval = 450ms;
constexpr std::int64_t kInvalidSignatureCost = kMaxWitnessCount;
// Periodic rounds find a witness that returns later.
constexpr Duration kMaxRestartDuration = 6s;
// A carried cell may ask a witness of a large site about every 5 s.
constexpr Duration kReserveFetchDuration = 30s;

}  // namespace

void StatementClient::demand_statements() {
  state_.is_urgent = is_urgent();
  if (!state_.is_urgent && !has_lost_witnesses()) {
    if (get_time() > demand_time_ + kMaxDemandInterval) demand_count_ = 0;
    return;
  }
  const Duration max_interval =
      state_.lateness > kMaxCallLateness ? kLateDemandInterval : kMaxDemandInterval;
  if (demand_count_ > 0 &&
      get_time() < demand_time_ + compute_backoff(kTick / 2, demand_count_, max_interval)) {
    return;
  }
  // Frequent repetitions share the relays, which would otherwise be swamped on saturated cores.
  const bool is_frequent = demand_count_ > 0 && get_time() < demand_time_ + kMaxDemandInterval / 4;
  ++demand_count_;
  demand_time_ = get_time();
  if (is_frequent && state_.is_late())
    return state_.send_to_some_relays(demand_count_, make_demand());
  state_.send_datagram(state_.relays, make_demand());
}

void StatementClient::reset_backoff() {
  demand_count_ = 0;
  schedule_run();
}

void StatementClient::handle_call(HostIndex relay, const RoundCall& call) {
  if (!state_.is_relay(relay)) return;
  const StatementDemand demand = make_demand();
  // An empty demand cancels a recent one.
  if (call.is_refresh || !demand.witness_tags.empty() || demand_count_ > 0) {
    state_.send_datagram(relay, demand);
  }
}

void StatementClient::handle_batch(HostIndex relay, const StatementBatch& batch) {
  if (!state_.is_relay(relay) || batch.nonce.code != make_nonce(batch.nonce.time).code) return;
  const TimePoint nonce_time = state_.clock_origin + Duration(batch.nonce.time);
  if (get_time() >= nonce_time + kLeaseDuration) return;
  const ShortHash root = compute_root(batch.nonce, batch.leaf_index, batch.path);
  auto& budget = check_budgets_[relay];
  for (const auto& [witness_id, statement] : batch.entries) {
    for (WitnessEntry& entry : state_.table.find_entries(static_cast<WitnessTag>(witness_id))) {
      if (static_cast<std::uint32_t>(entry.host_id) != witness_id ||
          !state_.table.is_useful(entry, statement.content, nonce_time)) {
        continue;
      }
      // As a relay, this host has checked the signature already.
      if (relay != context_.self) {
        if (!budget.try_take_tokens(get_time())) return;
        if (!context_.network.verify_statement(entry.host,
                                               encode_signed_statement(root, statement.content),
                                               view_bytes(statement.signature))) {
          return budget.take_tokens(get_time(), kInvalidSignatureCost);
        }
      }
      state_.table.add_statement(entry, statement.content, nonce_time);
    }
  }
}

bool StatementClient::is_urgent() const {
  const WitnessTable& table = state_.table;
  if (get_time() < context_.lease_close_time) return false;
  // The previous committee may vanish at any moment of a handover.
  if (context_.is_catching_up ||
      table.compute_deadline(table.get_committees().front()) < get_time() + kUrgentRemainder) {
    return true;
  }
  // Periodic rounds have failed to renew an eighth of the statements, which will soon expire.
  std::size_t fresh_count = 0;
  std::size_t expiring_count = 0;
  for (const WitnessEntry& entry : table.get_entries()) {
    if (!entry.record.has_statement() || !table.is_fresh(entry)) continue;
    ++fresh_count;
    if (get_time() > entry.record.get_nonce_time() + kMaxStatementAge * 3 / 4) ++expiring_count;
  }
  // A lease starts with a bare quorum, which one late heartbeat would end.
  const auto& committee = table.get_committees().front();
  const bool lacks_margin =
      fresh_count + 1 < std::min(committee.witness_count, committee.quorum * 5 / 4);
  // With carriers, a cell could not fetch the other statements in time if 30% fell silent.
  const bool lacks_reserve = state_.get_layout().has_carriers() &&
                             fresh_count < committee.witness_count * 15 / 16 &&
                             get_time() < state_.open_time + kReserveFetchDuration;
  return 8 * expiring_count > fresh_count || (lacks_margin && state_.has_just_opened()) ||
         lacks_reserve;
}

// Restarted witnesses have new chains, and must count again before the next ones restart. That
// calls for rounds, but not for the request rates of a low lease. So do added witnesses, which must
// not pass for absent at the next roster.
bool StatementClient::has_lost_witnesses() const {
  if (!context_.is_lease_open || state_.traffic_plan.has_overloaded_cell()) return false;
  if (state_.table.awaits_added_witness()) return true;
  std::size_t fresh_count = 0;
  std::size_t lost_count = 0;
  for (const WitnessEntry& entry : state_.table.get_entries()) {
    const Duration age = state_.table.get_age(entry);
    if (age < kMaxRestartDuration) ++(age < kLeaseDuration ? fresh_count : lost_count);
  }
  return 8 * lost_count > fresh_count;
}

StatementDemand StatementClient::make_demand() const {
  StatementDemand demand{make_nonce((get_time() - state_.clock_origin).count()),
                         is_urgent() || has_lost_witnesses()};
  for (const WitnessEntry& entry : state_.table.get_entries()) {
    if (state_.table.needs_statement(entry) && demand.witness_tags.size() < UINT8_MAX) {
      demand.witness_tags.push_back(entry.get_tag());
    }
  }
  return demand;
}

Nonce StatementClient::make_nonce(std::uint64_t time) const {
  return {time, derive_secret_value(state_.secret, "nonce", time)};
}

}  // namespace tocsin::overlay::lease
