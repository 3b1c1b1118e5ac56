#include "overlay/checks/check_scheduler.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

// A second check starts this long after the first, and a third twice as long after the second. An
// overlap starts a worker process, so a shorter delay turns CPU overload into more load.
constexpr Duration kMinOverlapDelay = 500ms;
constexpr Duration kMaxOverlapDelay = 2s;
// After a wasted check, alerts with one sender wait a multiple of its duration. Meanwhile true
// alerts gain senders and forgers repeat themselves.
constexpr int kSingleSenderDelayFactor = 10;
constexpr Duration kMaxSingleSenderDelay = 300ms;
// A forger that learns of a true alert first can overtake it by a hop. So after a forgery, an alert
// with one sender waits this fraction of a check for a better one.
constexpr int kRaceDelayDivisor = 16;
constexpr Duration kMaxRaceDelay = 5ms;
constexpr Duration kMaxContestedRetryDelay = 20s;
// After a proof, the queue waits for the filter, which will cover most of it.
constexpr Duration kSameClaimPause = 10s;
constexpr Duration kSameServicePause = 500ms;

// A peer whose alerts for another build keep failing moves to the budget that all such peers share.
constexpr std::uint32_t kMaxOwnBudgetRefutationCount = 3;
constexpr std::size_t kMaxRateLimitedAlertCount = 2;
constexpr std::size_t kMaxRelayedBacklogCount = 16;
constexpr std::uint32_t kImmediateAttemptCount = 4;
constexpr std::uint32_t kMaxFruitlessCheckCount = 64;
constexpr std::uint32_t kMaxCorroboratedCheckCount = 8;
// Honest origins' alerts are mostly variants of a few claims, of which relays carry few. Forgeries
// arrive slowly, because witnesses ration their replies, and each would postpone the opening.
constexpr std::size_t kMaxRefutedOriginCount = 8;
constexpr Duration kDeferralDelay = 500ms;
// Only a job shows that replicas work again.
constexpr Duration kSandboxProbeInterval = 1s;

// A faster check saves less than the further messages cost.
constexpr Duration kUncheckedForwardDelay = 5ms;
constexpr Duration kUncheckedAlertLifetime = 500ms;
constexpr std::size_t kMaxUncheckedAlertCount = 2;
constexpr Duration kMinSpeculationPause = 1s;
constexpr Duration kMaxSpeculationPause = 2min;
// All unchecked alerts share this origin, which is no host.
constexpr HostId kUncheckedOriginId = mix_bits(1);

}  // namespace

CheckScheduler::CheckScheduler(Context& context, Handlers handlers)
    : Component(context), handlers_(std::move(handlers)) {}

bool CheckScheduler::needs_alert(const Record& offer) const {
  if (context_.find_service(offer.claim.service) == nullptr ||
      verdicts_.is_verified(compute_alert_key(offer.alert_id)) ||
      verdicts_.get_history(offer.alert_id).is_unproven) {
    return false;
  }
  // The filter for a claim screens every input that could reach its bug.
  return !context_.runs_claimed_build(offer.claim) ||
         !enforced_claim_keys_.contains(compute_claim_key(offer.claim));
}

bool CheckScheduler::is_behind_backlog(const Record& offer) const {
  if (queue_.count_alerts(offer.origin_id, AlertSource::Relay) >= kMaxRateLimitedAlertCount)
    return true;
  const auto count_refutations = [&](const Record& record) {
    return context_.get_account(record.origin_id)
        .other_build_refutation_count.get_count(get_time());
  };
  const std::uint32_t refutation_count = count_refutations(offer);
  std::size_t preceding_count = 0;
  return std::ranges::any_of(queue_, [&](const QueuedAlert& entry) {
    return entry.source == AlertSource::Relay &&
           count_refutations(entry.record) <= refutation_count &&
           ++preceding_count == kMaxRelayedBacklogCount;
  });
}

bool CheckScheduler::submit_alert(const Record& record, Alert alert, AlertSource source,
                                  bool is_relayed_onward) {
  QueuedAlert entry{record,
                    std::move(alert),
                    source,
                    is_relayed_onward,
                    compute_claim_key(record.claim),
                    context_.random.draw_integer(),
                    get_time()};
  const Disposition disposition = classify_alert(entry);
  if (disposition != Disposition::Check) {
    retire_alert(std::move(entry), disposition);
    return true;
  }

  if (is_backlogged(entry) || !queue_.add_alert(std::move(entry))) {
    ++context_.counters.dropped_alert_count;
    return false;
  }
  // A second copy may also release the first.
  const QueuedAlert& added = *std::prev(queue_.end());
  schedule_run(has_several_senders(added)
                   ? get_time()
                   : get_start_time(added, context_.get_account(record.origin_id)));
  return true;
}

bool CheckScheduler::needs_unchecked_alert(const Record& offer, HostId sender_id) const {
  return may_speculate(offer.claim) && !queue_.has_copy(offer.alert_id, kUncheckedOriginId) &&
         queue_.count_alerts(kUncheckedOriginId, AlertSource::Unchecked) <
             kMaxUncheckedAlertCount &&
         !has_wasted_checks(sender_id) && needs_alert(offer);
}

void CheckScheduler::submit_unchecked_alert(Record record, Alert alert, HostId sender_id) {
  const std::uint64_t claim_key = compute_claim_key(record.claim);
  record.origin_id = kUncheckedOriginId;
  record.signature.clear();
  if (queue_.add_alert({.record = std::move(record),
                        .alert = std::move(alert),
                        .source = AlertSource::Unchecked,
                        .claim_key = claim_key,
                        .arrival_time = get_time(),
                        .unchecked_sender_id = sender_id})) {
    schedule_run();
  }
}

std::optional<Record> CheckScheduler::finish_check(CheckId check_id, Verdict verdict,
                                                   const BugId& bug_id) {
  const auto found =
      std::find_if(running_checks_.begin(), running_checks_.end(),
                   [&](const RunningCheck& check) { return check.check_id == check_id; });
  if (found == running_checks_.end()) return std::nullopt;
  const RunningCheck check = *found;
  running_checks_.erase(found);
  QueuedAlert& entry = *check.entry;
  entry.is_running = false;
  schedule_run();
  if (check.is_speculative && verdict != Verdict::Verified &&
      (check.is_obsolete || verdict == Verdict::Inconclusive))
    handlers_.on_unchecked_failure();
  // The host ends a check without a proof when it discards its replicas, so a proof is current.
  if (check.is_obsolete &&
      (verdict != Verdict::Verified || context_.find_service(entry.alert.service) == nullptr)) {
    return std::nullopt;
  }

  entry.was_deferred = false;
  const Duration duration = get_time() - check.start_time;
  const Claim& claim = entry.record.claim;
  if (verdict == Verdict::Inconclusive && has_sandbox_failure(entry)) {
    budgets_.return_token(check.budget, context_.get_account(entry.record.origin_id));
    service_states_[claim.service].next_probe_time = get_time() + kSandboxProbeInterval;
    return std::nullopt;
  }
  if (is_expedited(claim.service)) record_progress(entry);
  if (verdict != Verdict::Inconclusive && count_attempts(entry) == 0)
    recent_check_duration_ = std::max(recent_check_duration_ / 2, duration);
  if (verdict != Verdict::Verified &&
      (check.is_speculative || entry.source == AlertSource::Unchecked)) {
    speculation_start_time_ =
        get_time() + compute_backoff(kMinSpeculationPause,
                                     failed_speculation_count_.add_event(get_time()),
                                     kMaxSpeculationPause);
  }
  if (verdict != Verdict::Verified) {
    record_failed_check(entry, verdict, duration);
    return std::nullopt;
  }
  Claim proven_claim{claim.service, context_.find_service(claim.service)->build.build_id, bug_id};
  record_proof(check, proven_claim);
  return Record{.alert_id = entry.record.alert_id,
                .claim = std::move(proven_claim),
                .encoded_alert = entry.record.encoded_alert,
                .is_in_origin_site = entry.record.is_in_origin_site};
}

void CheckScheduler::add_stored_alert(const AlertId& alert_id, const Claim& claim,
                                      std::uint64_t claim_key) {
  verdicts_.add_proof(alert_id, claim);
  enforced_claim_keys_.insert(claim_key);
}

void CheckScheduler::add_proof(const AlertId& alert_id, const Claim& claim) {
  verdicts_.add_proof(alert_id, claim);
  const std::uint64_t claim_key = compute_claim_key(claim);
  if (context_.runs_claimed_build(claim) && !enforced_claim_keys_.contains(claim_key)) {
    unenforced_proofs_.try_emplace(claim_key, Proof{claim.service, get_time()});
  }
  schedule_run();
}

void CheckScheduler::add_enforced_filter(const Claim& claim) {
  const std::uint64_t claim_key = compute_claim_key(claim);
  enforced_claim_keys_.insert(claim_key);
  unenforced_proofs_.erase(claim_key);
  ++filter_generation_;
  schedule_run();
}

void CheckScheduler::mark_as_attested(const AlertKey& alert_key) {
  if (!std::exchange(attested_alert_keys_[alert_key], true)) schedule_run();
}

void CheckScheduler::handle_build_change(std::string_view service) {
  std::erase_if(unenforced_proofs_,
                [&](const auto& proof) { return proof.second.service == service; });
  for (RunningCheck& check : running_checks_) {
    if (check.entry->alert.service == service) check.is_obsolete = true;
  }
  handle_replica_change();
}

void CheckScheduler::handle_replica_change() {
  verdicts_.discard_failures();
  other_build_check_counts_ = {};
  reproduced_claim_keys_ = {};
  service_states_.clear();
  forgery_count_ = false_claim_count_ = hanging_alert_count_ = {};
  for (auto& [host_id, account] : context_.accounts) account.discard_check_failures();
  for (QueuedAlert& entry : queue_) entry.retry_time = {};
  ++filter_generation_;
  review_deferred_alerts();
}

void CheckScheduler::handle_closure() {
  fruitless_check_count_ = 0;
  is_corroborated_ = false;
  refuted_origin_ids_.clear();
  review_deferred_alerts();
}

void CheckScheduler::review_deferred_alerts() {
  next_deferred_time_ = get_time();
  schedule_run();
}

bool CheckScheduler::has_direct_alerts(HostId origin_id, std::string_view service) const {
  return has_direct_alerts(origin_id) && std::ranges::any_of(queue_, [&](const QueuedAlert& entry) {
           return entry.record.origin_id == origin_id && entry.source != AlertSource::Relay &&
                  entry.alert.service == service;
         });
}

bool CheckScheduler::is_suspended(const Record& record, AlertSource source) const {
  const std::string& service = record.claim.service;
  return queue_.count_alerts(record.origin_id, source) >= kMaxRateLimitedAlertCount &&
         !is_expedited(service) &&
         ((source == AlertSource::OtherPeer && context_.is_service_open(service)) ||
          has_wasted_checks(record.origin_id));
}

bool CheckScheduler::is_first_attempt_running(const AlertId& alert_id) const {
  return std::ranges::any_of(running_checks_, [&](const RunningCheck& check) {
    return check.entry->record.alert_id == alert_id && count_attempts(*check.entry) == 0;
  });
}

bool CheckScheduler::is_speculating(const AlertId& alert_id) const {
  return std::ranges::any_of(running_checks_, [&](const RunningCheck& check) {
    return check.is_speculative && check.entry->record.alert_id == alert_id;
  });
}

bool CheckScheduler::has_unenforced_proof(std::string_view service) const {
  return std::ranges::any_of(unenforced_proofs_,
                             [&](const auto& proof) { return proof.second.service == service; });
}

bool CheckScheduler::suspects_byzantine_peers() const {
  return false_claim_count_.get_count(get_time()) > 0 ||
         hanging_alert_count_.get_count(get_time()) > 0 ||
         fruitless_check_count_ >=
             (is_corroborated_ ? kMaxCorroboratedCheckCount : kMaxFruitlessCheckCount) ||
         refuted_origin_ids_.size() >= kMaxRefutedOriginCount;
}

bool CheckScheduler::is_expedited(std::string_view service) const {
  return !context_.is_service_open(service) && !suspects_byzantine_peers();
}

bool CheckScheduler::has_sandbox_failure(const QueuedAlert& entry) const {
  const LocalService* service = context_.find_service(entry.alert.service);
  return service != nullptr && service->has_sandbox_failure();
}

bool CheckScheduler::has_awaited_alert(std::string_view service, TimePoint max_arrival_time) const {
  const auto is_for_service = [&](const QueuedAlert& entry) {
    return entry.alert.service == service && !is_known_bug(entry.claim_key);
  };
  if (is_expedited(service)) {
    return std::ranges::any_of(queue_, is_for_service) ||
           std::ranges::any_of(deferred_queue_, is_for_service);
  }
  return std::ranges::any_of(queue_, [&](const QueuedAlert& entry) {
    if (!is_for_service(entry) || entry.arrival_time > max_arrival_time) return false;
    const Account& account = context_.get_account(entry.record.origin_id);
    // A forger of other builds can send alerts faster than this host checks them.
    if (is_corroborated_ && !context_.runs_claimed_build(entry.record.claim) &&
        account.other_build_refutation_count.get_count(get_time()) >=
            kMaxOwnBudgetRefutationCount &&
        !attested_alert_keys_.get_value(compute_alert_key(entry.record.alert_id)))
      return false;
    const CheckBudget budget = select_budget(entry, account);
    const bool has_allowance =
        budget == CheckBudget::PerPeer &&
        (entry.is_running || budgets_.get_available_time(budget, account) <= get_time());
    if (budget != CheckBudget::Unlimited && !has_allowance) return false;
    const CheckAttempt attempt = get_next_attempt(entry);
    return attempt.index == 0 || attempt.has_many_senders;
  });
}

bool CheckScheduler::awaits_verdict(const AlertId& alert_id) const {
  const auto is_awaited = [&](const QueuedAlert& entry) {
    return entry.record.alert_id == alert_id &&
           (count_attempts(entry) < kImmediateAttemptCount + 2 || blocks_opening(entry));
  };
  return queue_.count_origins(alert_id) > 0 || (deferred_queue_.count_origins(alert_id) > 0 &&
                                                std::ranges::any_of(deferred_queue_, is_awaited));
}

bool CheckScheduler::blocks_opening(const QueuedAlert& entry) const {
  return !context_.is_service_open(entry.alert.service) &&
         context_.runs_claimed_build(entry.record.claim);
}

bool CheckScheduler::has_runnable_alerts() const {
  return !running_checks_.empty() || (!queue_.empty() && get_due_time() < get_time() + 1s);
}

void CheckScheduler::run() {
  if (await_time(next_deferred_time_)) resume_deferred_alerts();
  remove_resolved_alerts();
  while (start_next_check()) remove_resolved_alerts();
  forward_unchecked_alerts();
}

bool CheckScheduler::may_speculate(const Claim& claim) const {
  return context_.settings.forwards_before_verifying && get_time() >= speculation_start_time_ &&
         context_.can_prove_claim(claim) && context_.is_service_open(claim.service);
}

void CheckScheduler::forward_unchecked_alerts() {
  // Among forgers, some sender is always new to some host.
  const std::size_t min_voucher_count =
      has_seen_forgery() || failed_speculation_count_.get_count(get_time()) > 0 ? 2 : 1;
  for (RunningCheck& check : running_checks_) {
    const QueuedAlert& entry = *check.entry;
    if (check.is_speculative || check.is_obsolete || check.attempt.index > 0 ||
        !may_speculate(entry.record.claim)) {
      continue;
    }
    check.is_speculative = queue_.has_copy(entry.record.alert_id, kUncheckedOriginId) ||
                           (await_time(check.start_time + kUncheckedForwardDelay) &&
                            count_vouchers(entry.record.alert_id) >= min_voucher_count);
    if (!check.is_speculative) continue;
    handlers_.on_unchecked_forward(
        entry.record,
        context_.membership->find_host(check.attempt.sender_id).value_or(context_.self));
  }
}

void CheckScheduler::remove_resolved_alerts() {
  const std::size_t previous_size = queue_.size();
  for (auto next = queue_.begin(); next != queue_.end();) {
    const auto entry = next++;
    const Disposition disposition = entry->is_running ? Disposition::Check : classify_alert(*entry);
    if (disposition == Disposition::Check) continue;
    QueuedAlert removed = queue_.remove_alert(entry);
    // The alert was slow, and did not hang.
    if (removed.was_inconclusive &&
        (verdicts_.is_verified(compute_alert_key(removed.record.alert_id)) ||
         verdicts_.get_history(removed.record.alert_id).is_unproven)) {
      Account& account = context_.get_account(removed.record.origin_id);
      account.inconclusive_count = {};
      account.next_check_time = kDistantPast;
    }
    retire_alert(std::move(removed), disposition);
  }
  if (queue_.size() != previous_size) handlers_.on_progress();
}

// An origin whose checks are rate-limited holds few alerts. A peer's log keeps the others.
bool CheckScheduler::is_backlogged(const QueuedAlert& entry) const {
  const HostId origin_id = entry.record.origin_id;
  return queue_.count_alerts(origin_id, entry.source) >= kMaxRateLimitedAlertCount &&
         select_budget(entry, context_.get_account(origin_id)) != CheckBudget::Unlimited;
}

CheckScheduler::Disposition CheckScheduler::classify_alert(QueuedAlert& entry) {
  const Record& record = entry.record;
  if (context_.find_service(record.claim.service) == nullptr) return Disposition::Drop;
  const VerdictTable::History history = verdicts_.get_history(record.alert_id);
  if (entry.source == AlertSource::Unchecked &&
      (!may_speculate(record.claim) || history.inconclusive_count > 0 ||
       get_time() > entry.arrival_time + kUncheckedAlertLifetime)) {
    return Disposition::Discard;
  }
  if (verdicts_.is_verified(compute_alert_key(record.alert_id)) || history.is_unproven) {
    ++context_.counters.duplicate_alert_count;
    return Disposition::Drop;
  }
  if (std::exchange(entry.filter_generation, filter_generation_) != filter_generation_) {
    entry.coverage = context_.host.get_coverage(entry.alert);
  }
  const bool is_screened = entry.coverage == Coverage::Screened;
  const bool is_same_build = context_.runs_claimed_build(record.claim);
  if (entry.coverage == Coverage::Blocked ||
      (is_screened && is_same_build && enforced_claim_keys_.contains(entry.claim_key))) {
    ++context_.counters.covered_alert_count;
    is_same_build ? handlers_.on_covered(record) : mark_as_known_bug(entry.claim_key);
    return Disposition::Drop;
  }
  if (entry.was_deferred) return Disposition::Check;
  if (history.inconclusive_count >= kImmediateAttemptCount || has_sandbox_failure(entry))
    return Disposition::Defer;
  // Screening stops most variants, so on an open host they can wait even if they are contested.
  if (is_same_build || history.inconclusive_count > 0 || (!is_screened && record.is_contested) ||
      !context_.is_service_open(record.claim.service)) {
    return Disposition::Check;
  }
  const bool is_claim_checked =
      other_build_check_counts_.get_value(entry.claim_key).get_count(get_time()) > 0;
  return is_claim_checked ? Disposition::Defer : Disposition::Check;
}

void CheckScheduler::retire_alert(QueuedAlert entry, Disposition disposition) {
  if (disposition == Disposition::Defer) return defer_alert(std::move(entry));
  if (disposition == Disposition::Drop && context_.find_service(entry.alert.service) != nullptr)
    verdicts_.mark_as_resolved(entry.record.alert_id, entry.claim_key);
}

void CheckScheduler::defer_alert(QueuedAlert entry) {
  const AlertId alert_id = entry.record.alert_id;
  entry.source = AlertSource::Relay;
  if (deferred_queue_.has_copy(alert_id, entry.record.origin_id) ||
      deferred_queue_.add_alert(std::move(entry))) {
    verdicts_.mark_as_deferred(alert_id);
  } else {
    ++context_.counters.dropped_alert_count;
  }
  next_deferred_time_ = std::min(next_deferred_time_, get_time() + kDeferralDelay);
  schedule_run(next_deferred_time_);
}

void CheckScheduler::resume_deferred_alerts() {
  std::vector<CheckQueue::Iterator> due_entries;
  next_deferred_time_ = kNever;
  for (auto next = deferred_queue_.begin(); next != deferred_queue_.end();) {
    const auto entry = next++;
    entry->was_deferred = false;
    const Disposition disposition = classify_alert(*entry);
    if (disposition == Disposition::Drop) {
      retire_alert(deferred_queue_.remove_alert(entry), disposition);
      continue;
    }
    const TimePoint time = disposition == Disposition::Check ? get_time() : get_resume_time(*entry);
    next_deferred_time_ =
        std::min(next_deferred_time_, std::max(time, get_time() + kDeferralDelay));
    if (disposition == Disposition::Check) {
      resume_alert(entry);
    } else if (time <= get_time()) {
      due_entries.push_back(entry);
    }
  }
  schedule_run(next_deferred_time_);
  if (due_entries.empty()) return;
  // Each host has its own order, so the hosts of one build soon check every deferred alert.
  const auto entry = due_entries[context_.random.draw_index(due_entries.size())];
  entry->was_deferred = true;
  resume_alert(entry);
}

void CheckScheduler::resume_alert(CheckQueue::Iterator entry) {
  if (queue_.add_alert(QueuedAlert(*entry))) deferred_queue_.remove_alert(entry);
}

TimePoint CheckScheduler::get_resume_time(const QueuedAlert& entry) {
  const ServiceState& state = service_states_[entry.alert.service];
  if (has_sandbox_failure(entry)) {
    const bool is_probing = std::ranges::any_of(running_checks_, [&](const RunningCheck& check) {
      return check.entry->alert.service == entry.alert.service;
    });
    return is_probing ? get_time() + kSandboxProbeInterval : state.next_probe_time;
  }
  return reproduced_claim_keys_.get_value(entry.claim_key)
             ? variant_budget_.get_available_time()
             : state.deferred_budget.get_available_time();
}

bool CheckScheduler::start_next_check() {
  auto best_entry = queue_.end();
  Rank best_rank{};
  std::set<std::string_view> reserved_services;
  for (const QueuedAlert& entry : queue_) {
    if (count_attempts(entry) == 0 && context_.can_prove_claim(entry.record.claim) &&
        is_vouched(entry) && get_time() < entry.arrival_time + kMaxSingleSenderDelay)
      reserved_services.insert(entry.alert.service);
  }
  for (auto entry = queue_.begin(); entry != queue_.end(); ++entry) {
    if (entry->is_running) continue;
    const Account& account = context_.get_account(entry->record.origin_id);
    if (!await_time(get_start_time(*entry, account))) continue;
    // A probable forgery must not take the slot while a better alert waits for its second sender.
    if (reserved_services.contains(entry->alert.service) &&
        select_budget(*entry, account) != CheckBudget::Unlimited) {
      schedule_run(kMaxSingleSenderDelay);
      continue;
    }
    const Rank rank = get_rank(*entry, account);
    if (best_entry == queue_.end() || rank < best_rank) {
      best_entry = entry;
      best_rank = rank;
    }
  }
  if (best_entry == queue_.end()) return false;

  Account& account = context_.get_account(best_entry->record.origin_id);
  const CheckBudget budget = select_budget(*best_entry, account);
  budgets_.take_token(budget, account, best_entry->alert.service, has_seen_forgery());
  const bool is_probe = has_sandbox_failure(*best_entry);
  if (!is_probe) static_cast<void>(variant_budget_.try_take_tokens(get_time()));
  // A forgery uses up a claim's check only if it is on its way to hosts that can refute it.
  if (best_entry->is_relayed_onward && !is_probe) {
    other_build_check_counts_[best_entry->claim_key].add_event(get_time());
  }
  best_entry->is_running = true;
  CheckAttempt attempt = get_next_attempt(*best_entry);
  const auto oldest_copy =
      std::ranges::find(queue_, best_entry->record.alert_id,
                        [](const QueuedAlert& copy) { return copy.record.alert_id; });
  attempt.queue_duration = get_time() - oldest_copy->arrival_time;
  attempt.sender_id = oldest_copy->unchecked_sender_id.value_or(oldest_copy->record.origin_id);
  running_checks_.push_back({++last_check_id_, best_entry, get_time(), attempt, budget});
  ++context_.counters.check_count;
  context_.host.start_check(last_check_id_, best_entry->record.alert_id, best_entry->alert,
                            attempt);
  return true;
}

TimePoint CheckScheduler::get_start_time(const QueuedAlert& entry, const Account& account) const {
  TimePoint time = get_slot_time(entry, account);
  for (const auto& [claim_key, proof] : unenforced_proofs_) {
    if (proof.service != entry.alert.service) continue;
    time = std::max(
        time, proof.time + (claim_key == entry.claim_key ? kSameClaimPause : kSameServicePause));
  }
  if (has_sandbox_failure(entry) || entry.source == AlertSource::Unchecked) return time;
  if (is_expedited(entry.alert.service)) return std::max(time, entry.min_retry_time);
  time = std::max(time, entry.retry_time);
  if (entry.source != AlertSource::Relay && !entry.was_inconclusive &&
      !has_several_senders(entry)) {
    time = std::max(time, single_sender_start_time_);
    if (has_seen_forgery() && context_.runs_claimed_build(entry.record.claim)) {
      time =
          std::max(time, entry.arrival_time +
                             std::min(recent_check_duration_ / kRaceDelayDivisor, kMaxRaceDelay));
    }
  }
  // A hostile host can sign a true alert, so a relayed alert is slowed by a penalty but not held.
  if (entry.source != AlertSource::Relay) {
    time = std::max({time, account.mute_end_time, account.next_check_time});
    if (!select_second_chance_budget(entry, account))
      time = std::max(time, account.throttle_end_time);
  }
  return std::max(time, budgets_.get_available_time(select_budget(entry, account), account));
}

TimePoint CheckScheduler::get_slot_time(const QueuedAlert& entry, const Account& account) const {
  const CheckAttempt attempt = get_next_attempt(entry);
  std::int64_t running_count = 0;
  bool is_retry_running = false;
  TimePoint last_start_time = kDistantPast;
  for (const RunningCheck& check : running_checks_) {
    // A retry with few senders yields the CPU, so it must not hold up one with many.
    const bool is_yielding = check.attempt.index > 0 && !check.attempt.has_many_senders;
    if (is_yielding && attempt.has_many_senders) continue;
    if (check.entry->alert.service != entry.alert.service) continue;
    if (check.entry->record.alert_id == entry.record.alert_id ||
        check.entry->record.origin_id == entry.record.origin_id) {
      return kNever;
    }
    if (check.attempt.index > 0) {
      is_retry_running = true;
    } else {
      ++running_count;
      last_start_time = check.start_time;
    }
  }
  // Retries, which have workers of their own, and origins with wasted checks share one slot. The
  // last is for chosen peers.
  running_count += is_retry_running ? 1 : 0;
  auto slot_count = static_cast<std::int64_t>(context_.settings.max_concurrent_check_count);
  if (entry.source != AlertSource::ChosenPeer) --slot_count;
  if (count_wasted_checks(account) > 0 || attempt.index > 0 ||
      entry.source == AlertSource::Unchecked)
    slot_count = 1;
  if (running_count > 0 && running_count >= slot_count) return kNever;
  return last_start_time +
         running_count * std::clamp(8 * recent_check_duration_, kMinOverlapDelay, kMaxOverlapDelay);
}

CheckBudget CheckScheduler::select_budget(const QueuedAlert& entry, const Account& account) const {
  if (is_expedited(entry.alert.service) || has_sandbox_failure(entry) ||
      entry.source == AlertSource::Unchecked)
    return CheckBudget::Unlimited;
  if (const auto budget = select_second_chance_budget(entry, account)) return *budget;
  // A closed host waits for its chosen peers' alerts, and an honest peer may have stored variants.
  const bool delays_opening = entry.source == AlertSource::ChosenPeer && blocks_opening(entry);
  if (count_wasted_checks(account) > 0 || (entry.repeats_claim && !delays_opening &&
                                           !has_several_senders(entry) && has_seen_forgery())) {
    return CheckBudget::Repeated;
  }
  const std::uint32_t refutation_count = account.other_build_refutation_count.get_count(get_time());
  const bool was_refuted = refutation_count > 0;
  const bool is_same_build = context_.runs_claimed_build(entry.record.claim);
  // Catch-up is not rate-limited, except for likely forgeries. Chosen peers also hold a true alert
  // for this build, so other hosts do not add a check for each forger among them.
  const bool is_likely_forgery =
      has_seen_forgery() && (was_refuted || (is_same_build && !has_several_senders(entry)));
  const bool is_attested = attested_alert_keys_.get_value(compute_alert_key(entry.record.alert_id));
  const bool is_fetched = entry.source == AlertSource::OtherPeer || is_attested;
  const bool is_awaited = entry.source == AlertSource::ChosenPeer &&
                          (is_same_build || is_attested || !has_seen_forgery() ||
                           refutation_count < kMaxOwnBudgetRefutationCount);
  if (!context_.is_service_open(entry.alert.service) &&
      (is_awaited || (is_fetched && !is_likely_forgery))) {
    return CheckBudget::Unlimited;
  }
  if (is_same_build) {
    return entry.source == AlertSource::OtherPeer ? CheckBudget::OtherPeers
                                                  : CheckBudget::Unlimited;
  }
  if (entry.source == AlertSource::ChosenPeer)
    return refutation_count < kMaxOwnBudgetRefutationCount ? CheckBudget::PerPeer
                                                           : CheckBudget::OtherBuilds;
  return was_refuted ? CheckBudget::Repeated : CheckBudget::OtherBuilds;
}

// An honest peer's alerts are refuted if only this host's environment or data hides their bugs.
std::optional<CheckBudget> CheckScheduler::select_second_chance_budget(
    const QueuedAlert& entry, const Account& account) const {
  const std::uint32_t unproven_count = account.false_claim_count.get_count(get_time()) +
                                       account.unconfirmed_claim_count.get_count(get_time());
  if (unproven_count == 0 || unproven_count != count_wasted_checks(account) ||
      entry.source != AlertSource::ChosenPeer || entry.repeats_claim) {
    return std::nullopt;
  }
  if (blocks_opening(entry)) return CheckBudget::PerPeer;
  if (2 * queue_.count_origins(entry.record.alert_id) >
      std::max<std::size_t>(count_chosen_peers(), 2))
    return CheckBudget::OtherPeers;
  return std::nullopt;
}

CheckScheduler::Rank CheckScheduler::get_rank(const QueuedAlert& entry,
                                              const Account& account) const {
  const bool is_same_build = context_.runs_claimed_build(entry.record.claim);
  // A closed service retries one alert to the end, which soon shows whether forgers are at work.
  const bool is_depth_first = is_expedited(entry.alert.service);
  // Among forgers an unchecked copy stands for two vouchers. A lie about that wins one check.
  const bool is_unchecked = entry.source == AlertSource::Unchecked;
  return {std::min(count_wasted_checks(account), is_depth_first ? 1U : ~0U),
          is_same_build ? 0 : 1 + account.other_build_refutation_count.get_count(get_time()),
          is_depth_first ? ~count_attempts(entry) : count_attempts(entry),
          static_cast<std::uint64_t>(is_unchecked ? AlertSource::ChosenPeer : entry.source),
          ~(queue_.count_origins(entry.record.alert_id) + (is_unchecked ? 1 : 0)),
          entry.random_rank};
}

// A retry can cost a hundred first attempts, and hostile hosts collude. So two senders do not
// suffice: that takes a quarter of the chosen peers, all without a wasted check.
CheckAttempt CheckScheduler::get_next_attempt(const QueuedAlert& entry) const {
  const std::uint32_t index = count_attempts(entry);
  if (index == 0 || !is_vouched(entry)) return {index};
  return {index, 4 * count_vouchers(entry.record.alert_id) >= count_chosen_peers()};
}

bool CheckScheduler::is_vouched(const QueuedAlert& copy) const {
  return copy.source == AlertSource::ChosenPeer && !copy.repeats_claim &&
         !has_wasted_checks(copy.record.origin_id);
}

std::size_t CheckScheduler::count_vouchers(const AlertId& alert_id) const {
  std::unordered_set<HostId> sender_ids;
  for (const QueuedAlert& copy : queue_) {
    if (copy.record.alert_id == alert_id && is_vouched(copy))
      sender_ids.insert(copy.record.origin_id);
  }
  return sender_ids.size();
}

std::size_t CheckScheduler::count_chosen_peers() const {
  return context_.peers.count_peers(
      [](const Peer& peer) { return peer.is_ready() && peer.interest >= Interest::Repair; });
}

bool CheckScheduler::has_several_senders(const QueuedAlert& entry) const {
  return queue_.count_origins(entry.record.alert_id) > 1;
}

std::uint32_t CheckScheduler::count_wasted_checks(const Account& account) const {
  return account.penalty_count.get_count(get_time()) +
         account.false_claim_count.get_count(get_time()) +
         account.unconfirmed_claim_count.get_count(get_time()) +
         account.inconclusive_count.get_count(get_time());
}

void CheckScheduler::record_progress(const QueuedAlert& entry) {
  if (!context_.is_catching_up || is_known_bug(entry.claim_key)) return;
  for (const auto& peer : context_.peers) {
    if (queue_.has_copy(entry.record.alert_id, context_.get_host_id(peer->index)))
      peer->link.verdict_time = get_time();
  }
}

void CheckScheduler::record_failed_check(QueuedAlert& entry, Verdict verdict, Duration duration) {
  if (entry.source == AlertSource::Unchecked) {
    VerdictTable::History& history = verdicts_.edit_history(entry.record.alert_id);
    if (verdict == Verdict::Inconclusive) ++history.inconclusive_count;
    history.is_unproven = verdict != Verdict::Inconclusive;
    return;
  }
  if (context_.runs_claimed_build(entry.record.claim) &&
      !has_wasted_checks(entry.record.origin_id)) {
    budgets_.record_first_wasted_check();
    // Many forgers start with the first. After a lull a long delay would mostly hold up a true
    // alert.
    if (!has_seen_forgery()) isolated_forgery_budget_.take_all_tokens(get_time());
    const int factor =
        isolated_forgery_budget_.try_take_tokens(get_time()) ? 1 : kSingleSenderDelayFactor;
    single_sender_start_time_ = get_time() + std::min(factor * duration, kMaxSingleSenderDelay);
  }
  const bool is_open = context_.is_service_open(entry.alert.service);
  if (is_open || verdict == Verdict::Inconclusive) {
    auto& budget = service_states_[entry.alert.service].deferred_budget;
    static_cast<void>(budget.try_take_tokens(get_time()));
  }
  if (verdict == Verdict::Inconclusive) return record_inconclusive_check(entry, duration);
  if (!is_open) ++fruitless_check_count_;
  if (!is_open && entry.source == AlertSource::Relay &&
      refuted_origin_ids_.size() < kMaxRefutedOriginCount &&
      !verdicts_.is_claim_checked(entry.claim_key) &&
      !attested_alert_keys_.get_value(compute_alert_key(entry.record.alert_id))) {
    refuted_origin_ids_.insert(entry.record.origin_id);
  }
  record_unproven_alert(entry, verdict);
}

void CheckScheduler::record_proof(const RunningCheck& check, const Claim& proven_claim) {
  const QueuedAlert& entry = *check.entry;
  const std::uint64_t claim_key = compute_claim_key(proven_claim);
  if (!enforced_claim_keys_.contains(claim_key) && !unenforced_proofs_.contains(claim_key)) {
    budgets_.return_token(check.budget, context_.get_account(entry.record.origin_id));
    record_progress(entry);
  } else if (!context_.is_service_open(entry.alert.service)) {
    ++fruitless_check_count_;
  }
  if (!context_.runs_claimed_build(entry.record.claim)) {
    reproduced_claim_keys_[entry.claim_key] = true;
    return;
  }
  forgery_count_.remove_events(count_attempts(entry));
  // An honest peer may have stored the bug under the ID of an earlier version.
  if (claim_key != entry.claim_key && entry.source != AlertSource::Unchecked)
    record_wasted_check(entry);
}

void CheckScheduler::record_unproven_alert(const QueuedAlert& entry, Verdict verdict) {
  verdicts_.edit_history(entry.record.alert_id).is_unproven = true;
  Account& account = context_.get_account(entry.record.origin_id);
  if (!context_.runs_claimed_build(entry.record.claim)) {
    account.other_build_refutation_count.add_event(get_time());
  } else if (verdict == Verdict::Refuted) {
    record_false_claim(entry);
  } else {
    record_wasted_check(entry);
  }
}

void CheckScheduler::record_inconclusive_check(QueuedAlert& entry, Duration duration) {
  VerdictTable::History& history = verdicts_.edit_history(entry.record.alert_id);
  entry.was_inconclusive = true;
  const bool has_other_failures =
      forgery_count_.get_count(get_time()) > history.inconclusive_count + 1;
  // Among forgeries, a hang is likely to be one too. The sender's neighbours retry at random times,
  // so one of them soon finds out, and a copy from another peer is still retried at once.
  entry.retry_time = entry.min_retry_time =
      get_time() + compute_backoff(50ms, 2 * history.inconclusive_count, 1s);
  if (has_other_failures) {
    entry.retry_time =
        get_time() + context_.random.draw_duration(compute_backoff(
                         kMaxContestedRetryDelay, 2 * history.inconclusive_count, 2min));
  }
  if (++history.inconclusive_count >= kImmediateAttemptCount)
    hanging_alert_count_.add_event(get_time());
  // The delay is proportional to the time used, so a replica that fails at once costs little.
  Account& account = context_.get_account(entry.record.origin_id);
  const std::uint32_t previous_count = account.inconclusive_count.add_event(get_time());
  account.next_check_time = get_time() + compute_backoff(duration, previous_count,
                                                         std::min<Duration>(100 * duration, 2min));
  if (context_.runs_claimed_build(entry.record.claim)) forgery_count_.add_event(get_time());
}

void CheckScheduler::record_false_claim(const QueuedAlert& entry) {
  ++context_.counters.penalty_count;
  Account& account = context_.get_account(entry.record.origin_id);
  account.throttle_end_time =
      get_time() + compute_penalty_duration(account.false_claim_count.add_event(get_time()));
  record_possible_forgery();
}

// A forger can choose such a result too, so it spends the sender's budget without a penalty.
void CheckScheduler::record_wasted_check(const QueuedAlert& entry) {
  context_.get_account(entry.record.origin_id).unconfirmed_claim_count.add_event(get_time());
  record_possible_forgery();
}

void CheckScheduler::record_possible_forgery() {
  if (false_claim_count_.add_event(get_time()) == 0) budgets_.remove_bursts();
  forgery_count_.add_event(get_time());
}

}  // namespace tocsin::overlay
