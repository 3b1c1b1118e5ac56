#include "overlay/lease/lease.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tocsin::overlay::lease {
namespace {

constexpr Duration kOverdueDelay = 10s;
// A shorter lease would probably end before it is renewed.
constexpr Duration kMinOpeningRemainder = 1s;
constexpr Duration kCatchUpPollInterval = 50ms;
// Withheld alerts have timed out by then.
constexpr Duration kFleetPollDelay = 5s;

// Periodic rounds have found a restarted witness by then.
constexpr Duration kMaxDiscoveryDelay = 1min;
constexpr Duration kBusyDuration = 1min;

// Each extension is a message to the guard, so small ones wait until they are needed.
constexpr Duration kMinExtension = 100ms;
constexpr Duration kMinEarlyExtension = 2 * kTick;

}  // namespace

void Lease::start(Duration delay) {
  // A signature that is never sent is as secret as the host's key.
  Bytes seed = "tocsin lease secret 1\n";
  append_big_endian(seed, context_.random.draw_integer());
  state_.secret = compute_sha256(context_.network.sign_statement(seed)).as_bytes();
  state_.clock_origin = get_time() - context_.random.draw_duration(kTick);
  tick_time_ = state_.get_next_tick_time();
  state_.table.restore_committee();
  restart_committees();
  close_lease();
  context_.lease_close_time += delay;
  const auto is_own_committee = [this](const WitnessTable::CommitteeView& committee) {
    const WitnessEntry* const entry = state_.table.find_own_entry();
    return committee.witness_count == 1 && entry != nullptr &&
           (entry->committee_mask & committee.mask) != 0;
  };
  if (membership_->get_revision() > 1 && membership_->get_site_count() > 1 &&
      std::ranges::any_of(state_.table.get_committees(), is_own_committee))
    repair_start_time_ = get_time();
}

bool Lease::awaits_first_repair() {
  if (repair_start_time_ &&
      get_time() >=
          std::min(std::max(*repair_start_time_, catch_up_.get_repair_time()) + wan::kReplyTimeout,
                   *repair_start_time_ + kMinorityShare))
    repair_start_time_.reset();
  return repair_start_time_.has_value();
}

// Hosts that join are not counted, so most revisions of a roster change nothing but the indexes.
void Lease::handle_membership_change() {
  const auto previous = std::exchange(membership_, context_.membership);
  const HostMapping mapping{*previous, *membership_};
  relay_.update_hosts(mapping);
  witness_.update_hosts(mapping);
  exchange_.update_hosts(mapping);
  if (previous->get_version() != membership_->get_version() ||
      previous->get_layout().get_committee_key() != state_.get_layout().get_committee_key()) {
    return restart_committees();
  }
  state_.table.update_hosts();
  state_.update_plans();
  survey_.update_hosts(mapping);
  fleet_poll_.update_hosts(mapping);
}

void Lease::restart_committees() {
  state_.set_epoch(0);
  survey_.reset_relays();
  fleet_poll_.cancel_poll();
  election_.reset_votes();
  relay_.reset_rounds();
  witness_.release_heartbeat();
  client_.reset_backoff();
  evaluation_time_ = get_time();
  schedule_run();
}

bool Lease::handle_datagram(std::optional<HostIndex> sender, ByteView payload) {
  Result<Datagram> datagram = decode_datagram(payload);
  if (!datagram || (!sender && get_security(*datagram) == DatagramSecurity::Sealed)) return false;
  // After a pause, datagrams may be delivered before the timer.
  detect_lapse();
  dispatch_datagram(sender.value_or(context_.self), *datagram);
  schedule_run();
  return true;
}

void Lease::handle_catch_up_progress() {
  if (!has_closed_gate()) return;
  evaluation_time_ = get_time();
  schedule_run();
}

void Lease::handle_service_change(bool has_new_build) {
  const bool has_open_service = std::ranges::any_of(context_.services, &LocalService::is_open);
  if (has_new_build && !has_open_service) return close_lease();
  if (has_new_build) restart_catch_up();
  // The services' masks may have moved.
  for (WitnessEntry& entry : state_.table.get_entries()) entry.attestation.pending = {};
  if (!context_.is_lease_open) return;
  if (!has_closed_gate()) context_.is_catching_up = false;
  publish_closed_services();
  set_deadline(deadline_);
}

void Lease::close_lease() {
  context_.is_lease_open = false;
  for (LocalService& service : context_.services) service.is_open = false;
  if (deadline_ > get_time()) {
    publish_closed_services();
    set_deadline(get_time());
  }
  restart_catch_up();
}

void Lease::restart_catch_up() {
  context_.is_catching_up = true;
  context_.lease_close_time = get_time();
  catch_up_.handle_closure();
  relay_.restart_turns();
  contact_time_ = kNever;
  fleet_poll_.cancel_poll();
  for (WitnessEntry& entry : state_.table.get_entries()) entry.attestation = {};
  client_.reset_backoff();
  evaluation_time_ = get_time();
  schedule_run();
}

bool Lease::has_closed_gate() const {
  return !context_.is_lease_open || !std::ranges::all_of(context_.services, &LocalService::is_open);
}

void Lease::fill_status(NodeStatus& status, TimePoint current_time) const {
  const WitnessTable& table = state_.table;
  if (table.get_committees().empty()) return;
  if (context_.is_lease_open) {
    if (current_time < deadline_)
      status.lease_state = has_closed_gate() ? LeaseState::CatchingUp : LeaseState::Open;
  } else if (current_time < table.compute_deadline()) {
    status.lease_state = LeaseState::CatchingUp;
  }
  status.lease_deadline = deadline_;
  status.agent_delay = std::max(max_tick_delay_, current_time - tick_time_);
  for (const LocalService& service : context_.services) {
    if (!service.is_open && contact_time_ <= current_time - kOverdueDelay)
      status.overdue_services.push_back(service.build.service);
  }
  status.epoch = state_.epoch;
  status.is_handover_overdue = table.is_handover_overdue();
  const WitnessTable::CommitteeView& committee = table.get_committees().front();
  status.witness_quorum = committee.quorum;
  for (const WitnessEntry& entry : table.get_entries()) {
    if ((entry.committee_mask & committee.mask) == 0) continue;
    if (table.is_fresh(entry)) {
      status.heard_witnesses.push_back(entry.host);
      continue;
    }
    status.unheard_witnesses.push_back(entry.host);
    const Peer* peer = context_.peers.find_peer(entry.host);
    if (peer == nullptr) continue;
    const TimePoint unheard_time = std::max(peer->attempt_time, get_time() - table.get_age(entry));
    if (peer->link.answered_ping_time >
        unheard_time + (context_.is_lease_open ? kMaxDiscoveryDelay : kLeaseDuration)) {
      status.udp_blocked_peers.push_back(entry.host);
    }
  }
  // A quorum that is scattered over large cells does not suffice.
  if (get_time() >= table.compute_deadline(committee) &&
      status.heard_witnesses.size() >= committee.quorum) {
    status.witness_quorum = std::max(committee.quorum, (committee.witness_count + 1) / 2);
  }
}

void Lease::run() {
  detect_lapse();
  if (get_time() >= tick_time_) run_tick();
  const std::array<Component*, 5> roles{&exchange_, &client_, &relay_, &witness_, &fleet_poll_};
  do {
    for (auto& queue = state_.local_datagrams; !queue.empty(); queue.pop_front()) {
      dispatch_datagram(context_.self, queue.front());
    }
  } while (std::ranges::any_of(roles, std::mem_fn(&Component::run_if_due)));
  if (get_time() >= evaluation_time_) {
    evaluation_time_ = kNever;
    if (context_.is_lease_open) update_deadline();
    if (has_closed_gate()) try_open_gates();
  }
  schedule_run(
      std::min({tick_time_, evaluation_time_, context_.is_lease_open ? deadline_ : kNever}));
  for (const Component* role : roles) schedule_run(role->get_due_time());
}

void Lease::run_tick() {
  if (get_time() - tick_time_ >= max_tick_delay_ ||
      get_time() > max_tick_delay_time_ + kLeaseDuration) {
    max_tick_delay_ = get_time() - tick_time_;
    max_tick_delay_time_ = get_time();
  }
  state_.lateness =
      std::clamp<Duration>(get_time() - tick_time_, state_.lateness * 7 / 8, 2 * kTick);
  if (std::exchange(check_count_, context_.counters.check_count) != context_.counters.check_count)
    state_.busy_end_time = get_time() + kBusyDuration;
  tick_time_ = state_.get_next_tick_time();
  evaluation_time_ = get_time();
  is_list_awaited_ = true;
  if (state_.table.advance_handover()) state_.update_plans();
  witness_.release_heartbeat();
  survey_.run_tick();
  exchange_.run_tick();
  if (exchange_.is_root()) carrier_.run_tick(exchange_.is_starved());
  client_.demand_statements();
  relay_.maintain_boost();
  remote_poll_.run_tick(relay_.get_demand_count());
  election_.run_tick();
}

void Lease::dispatch_datagram(HostIndex sender, Datagram& datagram) {
  // A relay may get hundreds of heartbeats per tick, which can wait while the lease is long.
  // A late host may not run again for long.
  if (context_.is_lease_open && state_.is_late())
    evaluation_time_ = std::min(evaluation_time_, get_time() + kBatchDelay);
  if (context_.is_lease_open && (deadline_ < get_time() + kUrgentRemainder ||
                                 (std::holds_alternative<HeartbeatList>(datagram) &&
                                  std::exchange(is_list_awaited_, false)))) {
    evaluation_time_ = get_time();
  }
  if (const auto* bundle = std::get_if<HeartbeatBundle>(&datagram)) {
    exchange_.receive_heartbeats(bundle->heartbeats);
  } else if (const auto* forwarded = std::get_if<ForwardedHeartbeats>(&datagram)) {
    state_.table.add_heartbeats(forwarded->heartbeats, WitnessTable::Source::Forwarded);
  } else if (const auto* feed = std::get_if<FeedHeartbeat>(&datagram)) {
    exchange_.receive_heartbeats({&feed->heartbeat, 1});
    carrier_.handle_feed(*feed);
  } else if (std::holds_alternative<FeedRequest>(datagram)) {
    witness_.handle_feed_request(sender);
  } else if (const auto* reply = std::get_if<StatementReply>(&datagram)) {
    relay_.handle_reply(*reply);
  } else if (const auto* request = std::get_if<StatementRequest>(&datagram)) {
    if (!awaits_first_repair() && witness_.admit_request(sender, *request)) {
      witness_.send_statement(sender, *request, catch_up_.get_alert_digest(),
                              catch_up_.has_backlog());
    }
  } else if (std::holds_alternative<BoostRequest>(datagram)) {
    witness_.handle_boost_request(sender);
  } else if (const auto* votes = std::get_if<EpochVotes>(&datagram)) {
    election_.handle_votes(sender, *votes);
  } else if (const auto* notice = std::get_if<EpochNotice>(&datagram)) {
    election_.handle_notice(sender, *notice);
  } else if (const auto* agreement_request = std::get_if<AgreementRequest>(&datagram)) {
    fleet_poll_.handle_request(sender, *agreement_request);
  } else if (const auto* agreement = std::get_if<AgreementReply>(&datagram)) {
    fleet_poll_.handle_reply(sender, *agreement);
  } else if (context_.membership->is_same_site(context_.self, sender)) {
    dispatch_site_datagram(sender, datagram);
  } else if (std::holds_alternative<HeartbeatPoll>(datagram)) {
    remote_poll_.handle_poll(sender);
  }
}

void Lease::dispatch_site_datagram(HostIndex sender, Datagram& datagram) {
  if (const auto* poll = std::get_if<HeartbeatPoll>(&datagram)) {
    exchange_.handle_poll(sender, *poll);
    election_.observe_epoch(sender, poll->epoch);
  } else if (const auto* list = std::get_if<HeartbeatList>(&datagram)) {
    exchange_.handle_list(sender, *list);
    survey_.handle_answer(sender);
    election_.observe_epoch(sender, list->epoch);
  } else if (const auto* call = std::get_if<RoundCall>(&datagram)) {
    client_.handle_call(sender, *call);
    survey_.handle_call(sender);
  } else if (auto* demand = std::get_if<StatementDemand>(&datagram)) {
    relay_.handle_demand(sender, std::move(*demand));
  } else if (const auto* batch = std::get_if<StatementBatch>(&datagram)) {
    client_.handle_batch(sender, *batch);
    evaluation_time_ = get_time();
  }
}

void Lease::detect_lapse() {
  if (get_time() - kLeaseDuration >= tick_time_) state_.table.handle_pause();
  if (!context_.is_lease_open || get_time() < deadline_) return;
  ++context_.counters.lease_lapse_count;
  close_lease();
}

void Lease::try_open_gates() {
  if (awaits_first_repair()) return;
  update_attestations();
  const auto has_margin = [this] {
    return state_.table.compute_deadline() >= get_time() + kMinOpeningRemainder;
  };
  bool is_opening = context_.services.empty() && is_caught_up(nullptr) && has_margin();
  bool awaits_alerts = false;
  for (LocalService& service : context_.services) {
    if (service.is_open) continue;
    if (!is_caught_up(&service)) {
      awaits_alerts = true;
    } else if (has_margin() && !catch_up_.has_unenforced_proof(service)) {
      service.is_open = is_opening = true;
    }
  }
  if (is_opening) {
    if (!std::exchange(context_.is_lease_open, true)) state_.open_time = get_time();
    publish_closed_services();
    set_deadline(state_.table.compute_deadline());
  }
  context_.is_catching_up = awaits_alerts || !context_.is_lease_open;
  if (!context_.is_catching_up) return fleet_poll_.cancel_poll();
  if (contact_time_ != kNever) evaluation_time_ = get_time() + kCatchUpPollInterval;
}

void Lease::update_attestations() {
  ServiceMask closed_services = context_.services.empty() ? kAllServices : 0;
  for (const LocalService& service : context_.services) {
    if (!service.is_open && catch_up_.can_catch_up(service)) closed_services |= service.mask;
  }
  std::size_t attested_count = 0;
  std::size_t serving_count = 0;
  std::size_t corroborating_count = 0;
  for (WitnessEntry& entry : state_.table.get_entries()) {
    Attestation& attestation = entry.attestation;
    // A witness that served before the contact may have been cut off together with this host.
    if (attestation.arrival_time + kLeaseDuration <= std::min(contact_time_, get_time()))
      attestation.is_serving = false;
    if (!state_.table.is_attested(entry)) continue;
    ++attested_count;
    serving_count += attestation.is_serving ? 1 : 0;
    corroborating_count += catch_up_.is_checked_on_own_builds(attestation.alert_digest) ? 1 : 0;
    wan::PendingServices& pending = attestation.pending;
    pending.intersect({closed_services, closed_services});
    if (pending.awaited == 0) continue;
    pending.intersect(
        catch_up_.catch_up_with(entry.host, attestation.alert_digest, pending.awaited));
    if (pending.awaited != 0) evaluation_time_ = get_time() + kCatchUpPollInterval;
  }
  if (corroborating_count > state_.table.get_committees().front().max_hostile_count)
    catch_up_.record_corroboration();
  // Hostile witnesses alone can neither cause nor prevent a majority.
  catch_up_.set_fleet_closed(state_.get_layout().has_carriers() &&
                             2 * serving_count < attested_count);
  const bool has_contact =
      std::ranges::any_of(state_.table.get_committees(), [&](const auto& committee) {
        return count_attestations(committee, 0, {}).caught_up_count >= committee.quorum;
      });
  contact_time_ = has_contact ? std::min(contact_time_, get_time()) : kNever;
  if (!has_contact) fleet_poll_.cancel_poll();
}

bool Lease::is_caught_up(const LocalService* service) {
  const bool can_check = service == nullptr || catch_up_.can_catch_up(*service);
  CatchUpState local_state = can_check ? catch_up_.get_local_state(service) : CatchUpState{};
  local_state.has_fleet_agreement = fleet_poll_.has_agreement();
  local_state.contact_time = std::min(contact_time_, get_time());
  TimePoint deadline = kNever;
  for (const auto& committee : state_.table.get_committees()) {
    const CatchUpState state = count_attestations(
        committee, service != nullptr ? service->mask : kAllServices, local_state);
    deadline = std::min(deadline, compute_opening_deadline(committee, state));
  }
  if (deadline == kNever) return false;
  catch_up_.report_pending_timeout();
  if (get_time() < deadline) {
    if (get_time() >= local_state.contact_time + kFleetPollDelay) fleet_poll_.start_poll();
    return false;
  }
  // The deadline ends transfers. An alert that has arrived by then still gets its verdict.
  return service == nullptr || !can_check ||
         !(catch_up_.has_awaited_alert(*service, deadline) ||
           context_.host.awaits_stored_alerts(service->build.service));
}

void Lease::publish_closed_services() {
  std::vector<std::string> names;
  for (const LocalService& service : context_.services) {
    if (context_.is_lease_open && !service.is_open) names.push_back(service.build.service);
  }
  context_.host.set_closed_services(std::move(names));
}

CatchUpState Lease::count_attestations(const WitnessTable::CommitteeView& committee,
                                       ServiceMask services, CatchUpState state) const {
  for (const WitnessEntry& entry : state_.table.get_entries()) {
    const bool is_self = entry.host == context_.self;
    if (!is_self && !state_.table.is_attested(entry)) {
      state.awaited = std::max(state.awaited, Awaited::Listing);
      continue;
    }
    if ((entry.committee_mask & committee.mask) == 0) continue;
    const Attestation& attestation = entry.attestation;
    if (is_self || (attestation.pending.required & services) == 0) {
      ++state.caught_up_count;
      if (attestation.is_serving) ++state.serving_count;
    } else {
      ++state.pending_count;
      state.has_backlog |= attestation.has_backlog;
    }
    if (!is_self && (attestation.pending.awaited & services) != 0) state.awaited = Awaited::Alert;
  }
  return state;
}

void Lease::update_deadline() {
  const TimePoint deadline = state_.table.compute_deadline();
  const bool is_early = deadline_ > get_time() + kLeaseDuration / 2 && !state_.expects_delay();
  if (deadline < deadline_ ||
      deadline >= deadline_ + (is_early ? kMinEarlyExtension : kMinExtension)) {
    set_deadline(std::max(deadline, get_time()));
  }
}

void Lease::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  context_.host.set_lease_deadline(deadline);
}

}  // namespace tocsin::overlay::lease
