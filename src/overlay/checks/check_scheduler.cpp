#include "overlay/checks/check_scheduler.h"

#include <algorithm>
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
constexpr Duration kMaxContestedRetryDelay = 20s;
// After a proof, the queue waits for the filter, which will cover most of it.
constexpr Duration kSameClaimPause = 10s;
constexpr Duration kSameServicePause = 500ms;

// A peer whose alerts for another build keep failing moves to the budget that all such peers share.
constexpr std::uint32_t kMaxOwnBudgetRefutationCount = 3;
constexpr std::size_t kMaxRateLimitedAlertCount = 2;
constexpr std::size_t kMaxRelayedBacklogCount = 16;
constexpr std::uint32_t kImmediateAttemptCount = 4;
constexpr std::uint32_t kMaxAttemptCount = 16;
constexpr Duration kDeferralDelay = 500ms;

}  // namespace

CheckScheduler::CheckScheduler(Context& context, Handlers handlers)
    : Component(context), handlers_(std::move(handlers)) {}

bool CheckScheduler::needs_alert(const Record& offer) const {
  if (context_.find_service(offer.claim.service) == nullptr ||
      verified_ids_.contains(offer.alert_id) || histories_.get_value(offer.alert_id).is_refuted) {
    return false;
  }
  // The filter for a claim screens every input that could reach its bug.
  const auto enforced = enforced_claim_keys_.find(offer.claim.service);
  return enforced == enforced_claim_keys_.end() ||
         !enforced->second.contains(compute_claim_key(offer.claim));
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

std::optional<Record> CheckScheduler::finish_check(CheckId check_id, CheckVerdict verdict,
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
  if (check.is_obsolete) return std::nullopt;

  entry.was_deferred = false;
  if (verdict != CheckVerdict::Inconclusive &&
      histories_.get_value(entry.record.alert_id).inconclusive_count == 0) {
    recent_check_duration_ = std::max(recent_check_duration_ / 2, get_time() - check.start_time);
  }
  if (verdict != CheckVerdict::Verified && context_.runs_claimed_build(entry.record.claim) &&
      count_wasted_checks(context_.get_account(entry.record.origin_id)) == 0) {
    budgets_.record_first_wasted_check();
    single_sender_start_time_ =
        get_time() +
        std::min(kSingleSenderDelayFactor * (get_time() - check.start_time), kMaxSingleSenderDelay);
  }
  if (verdict == CheckVerdict::Refuted) record_refutation(entry);
  if (verdict == CheckVerdict::Inconclusive) {
    entry.was_inconclusive = true;
    record_inconclusive_check(entry, get_time() - check.start_time);
  }
  if (verdict != CheckVerdict::Verified) return std::nullopt;
  const Claim& claim = entry.record.claim;
  if (context_.runs_claimed_build(claim) && claim.bug_id != bug_id) record_false_claim(entry);
  return Record{
      .alert_id = entry.record.alert_id,
      .claim = {claim.service, context_.find_service(claim.service)->build.build_id, bug_id},
      .encoded_alert = entry.record.encoded_alert};
}

void CheckScheduler::add_stored_alert(const AlertId& alert_id, const Claim& claim,
                                      std::uint64_t claim_key) {
  verified_ids_.insert(alert_id);
  if (context_.runs_claimed_build(claim)) enforced_claim_keys_[claim.service].insert(claim_key);
}

void CheckScheduler::add_proof(const AlertId& alert_id, const Claim& claim) {
  verified_ids_.insert(alert_id);
  const std::uint64_t claim_key = compute_claim_key(claim);
  if (context_.runs_claimed_build(claim) &&
      !enforced_claim_keys_[claim.service].contains(claim_key)) {
    unenforced_proofs_.try_emplace(claim_key, Proof{claim.service, get_time()});
  }
  schedule_run();
}

void CheckScheduler::add_enforced_filter(const Claim& claim) {
  const std::uint64_t claim_key = compute_claim_key(claim);
  if (context_.runs_claimed_build(claim)) enforced_claim_keys_[claim.service].insert(claim_key);
  unenforced_proofs_.erase(claim_key);
  ++filter_generation_;
  schedule_run();
}

void CheckScheduler::mark_as_attested(const AlertKey& alert_key) {
  if (!std::exchange(attested_alert_keys_[alert_key], true)) schedule_run();
}

void CheckScheduler::handle_build_change(std::string_view service) {
  histories_ = {};
  other_build_check_counts_ = {};
  processed_other_builds_ = {};
  enforced_claim_keys_.erase(std::string(service));
  std::erase_if(unenforced_proofs_,
                [&](const auto& proof) { return proof.second.service == service; });
  for (RunningCheck& check : running_checks_) {
    if (check.entry->alert.service == service) check.is_obsolete = true;
  }
  ++filter_generation_;
  schedule_run();
}

bool CheckScheduler::is_suspended(HostId peer_id, AlertSource source) const {
  return queue_.count_alerts(peer_id, source) >= kMaxRateLimitedAlertCount &&
         ((source == AlertSource::OtherPeer && context_.is_lease_open) ||
          count_wasted_checks(context_.get_account(peer_id)) > 0);
}

bool CheckScheduler::is_first_attempt_running(const AlertId& alert_id) const {
  return std::ranges::any_of(running_checks_, [&](const RunningCheck& check) {
    return check.entry->record.alert_id == alert_id &&
           histories_.get_value(alert_id).inconclusive_count == 0;
  });
}

bool CheckScheduler::has_unchecked_priority_alert(TimePoint max_arrival_time) const {
  return std::any_of(queue_.begin(), queue_.end(), [&](const QueuedAlert& entry) {
    if (entry.arrival_time > max_arrival_time || entry.source != AlertSource::ChosenPeer ||
        !context_.runs_claimed_build(entry.record.claim) ||
        count_wasted_checks(context_.get_account(entry.record.origin_id)) > 0) {
      return false;
    }
    const CheckAttempt attempt = get_next_attempt(entry);
    return attempt.index == 0 || attempt.has_many_senders;
  });
}

bool CheckScheduler::awaits_verdict(const AlertId& alert_id) const {
  const std::uint32_t attempt_count = histories_.get_value(alert_id).inconclusive_count;
  const auto is_awaited = [&](const QueuedAlert& entry) {
    return entry.record.alert_id == alert_id &&
           !context_.host.has_sandbox_failure(entry.record.claim.service) &&
           (attempt_count < kImmediateAttemptCount + 2 || blocks_opening(entry));
  };
  return queue_.count_origins(alert_id) > 0 ||
         (deferred_queue_.count_origins(alert_id) > 0 && attempt_count > 0 &&
          std::any_of(deferred_queue_.begin(), deferred_queue_.end(), is_awaited));
}

bool CheckScheduler::blocks_opening(const QueuedAlert& entry) const {
  return !context_.is_lease_open && context_.runs_claimed_build(entry.record.claim) &&
         !context_.host.has_sandbox_failure(entry.record.claim.service);
}

bool CheckScheduler::has_runnable_alerts() const {
  return !running_checks_.empty() || (!queue_.empty() && get_due_time() < get_time() + 1s);
}

void CheckScheduler::run() {
  if (await_time(std::max(next_deferred_time_, deferred_budget_.get_available_time()))) {
    resume_deferred_alert();
  }
  remove_resolved_alerts();
  while (start_next_check()) remove_resolved_alerts();
}

void CheckScheduler::remove_resolved_alerts() {
  const std::size_t previous_size = queue_.size();
  for (auto next = queue_.begin(); next != queue_.end();) {
    const auto entry = next++;
    const Disposition disposition = entry->is_running ? Disposition::Check : classify_alert(*entry);
    if (disposition == Disposition::Check) continue;
    QueuedAlert removed = queue_.remove_alert(entry);
    if (removed.was_inconclusive && verified_ids_.contains(removed.record.alert_id)) {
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
  const AlertHistory history = histories_.get_value(record.alert_id);
  if (verified_ids_.contains(record.alert_id) || history.is_refuted ||
      (history.inconclusive_count >= kMaxAttemptCount && !blocks_opening(entry))) {
    ++context_.counters.duplicate_alert_count;
    return Disposition::Drop;
  }
  if (std::exchange(entry.filter_generation, filter_generation_) != filter_generation_) {
    entry.coverage = context_.host.get_coverage(entry.alert);
  }
  const bool is_screened = entry.coverage == Coverage::Screened;
  const bool is_same_build = context_.runs_claimed_build(record.claim);
  if (entry.coverage == Coverage::Blocked ||
      (is_screened && enforced_claim_keys_[record.claim.service].contains(entry.claim_key))) {
    ++context_.counters.covered_alert_count;
    if (is_same_build) handlers_.on_covered(record);
    return Disposition::Drop;
  }
  if (entry.was_deferred) return Disposition::Check;
  if (history.inconclusive_count >= kImmediateAttemptCount) return Disposition::Defer;
  // A screened input is already stopped, so it can wait even if it is contested.
  if (is_same_build || history.inconclusive_count > 0 ||
      (!is_screened && (record.is_contested || !context_.is_lease_open))) {
    return Disposition::Check;
  }
  const bool is_claim_checked =
      other_build_check_counts_.get_value(entry.claim_key).get_count(get_time()) > 0;
  return is_claim_checked ? Disposition::Defer : Disposition::Check;
}

void CheckScheduler::retire_alert(QueuedAlert entry, Disposition disposition) {
  const Claim& claim = entry.record.claim;
  if (context_.find_service(claim.service) != nullptr && !context_.runs_claimed_build(claim)) {
    processed_other_builds_[{entry.claim_key}] = true;
    processed_other_builds_[compute_alert_key(entry.record.alert_id)] = true;
  }
  if (disposition == Disposition::Defer) defer_alert(std::move(entry));
}

void CheckScheduler::defer_alert(QueuedAlert entry) {
  entry.was_deferred = true;
  entry.source = AlertSource::Relay;
  if (!deferred_queue_.add_alert(std::move(entry))) ++context_.counters.dropped_alert_count;
  next_deferred_time_ = std::min(next_deferred_time_, get_time() + kDeferralDelay);
  schedule_run(next_deferred_time_);
}

void CheckScheduler::resume_deferred_alert() {
  while (!deferred_queue_.empty()) {
    // Each host has its own order, so the hosts of one build soon check every deferred alert.
    QueuedAlert entry = deferred_queue_.remove_alert(
        std::next(deferred_queue_.begin(),
                  static_cast<std::ptrdiff_t>(context_.random.draw_index(deferred_queue_.size()))));
    if (classify_alert(entry) == Disposition::Drop) continue;
    if (!queue_.add_alert(std::move(entry))) ++context_.counters.dropped_alert_count;
    break;
  }
  next_deferred_time_ = deferred_queue_.empty() ? kNever : get_time() + kDeferralDelay;
  schedule_run(next_deferred_time_);
}

bool CheckScheduler::start_next_check() {
  auto best_entry = queue_.end();
  Rank best_rank{};
  for (auto entry = queue_.begin(); entry != queue_.end(); ++entry) {
    if (entry->is_running) continue;
    const Account& account = context_.get_account(entry->record.origin_id);
    if (!await_time(get_start_time(*entry, account))) continue;
    const Rank rank = get_rank(*entry, account);
    if (best_entry == queue_.end() || rank < best_rank) {
      best_entry = entry;
      best_rank = rank;
    }
  }
  if (best_entry == queue_.end()) return false;

  Account& account = context_.get_account(best_entry->record.origin_id);
  budgets_.take_token(select_budget(*best_entry, account), account);
  static_cast<void>(deferred_budget_.try_take_tokens(get_time()));
  // A forgery uses up a claim's check only if it is on its way to hosts that can refute it.
  if (best_entry->is_relayed_onward) {
    other_build_check_counts_[best_entry->claim_key].add_event(get_time());
  }
  best_entry->is_running = true;
  CheckAttempt attempt = get_next_attempt(*best_entry);
  const auto oldest_copy =
      std::ranges::find(queue_, best_entry->record.alert_id,
                        [](const QueuedAlert& copy) { return copy.record.alert_id; });
  attempt.queue_duration = get_time() - oldest_copy->arrival_time;
  running_checks_.push_back({++last_check_id_, best_entry, get_time(), attempt});
  ++context_.counters.check_count;
  context_.host.start_check(last_check_id_, best_entry->record.alert_id, best_entry->alert,
                            attempt);
  return true;
}

TimePoint CheckScheduler::get_start_time(const QueuedAlert& entry, const Account& account) const {
  TimePoint time = std::max(get_slot_time(entry, account), entry.retry_time);
  for (const auto& [claim_key, proof] : unenforced_proofs_) {
    if (proof.service != entry.alert.service) continue;
    time = std::max(
        time, proof.time + (claim_key == entry.claim_key ? kSameClaimPause : kSameServicePause));
  }
  if (entry.source != AlertSource::Relay && !entry.was_inconclusive && !has_several_senders(entry))
    time = std::max(time, single_sender_start_time_);
  // A hostile host can sign a true alert, so a relayed alert is slowed by a mute but not held.
  if (entry.source != AlertSource::Relay) {
    time = std::max({time, account.mute_end_time, account.next_check_time});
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
    if (check.entry->record.alert_id == entry.record.alert_id ||
        check.entry->record.origin_id == entry.record.origin_id) {
      return kNever;
    }
    if (check.entry->alert.service != entry.alert.service) continue;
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
  if (count_wasted_checks(account) > 0 || attempt.index > 0) slot_count = 1;
  if (running_count > 0 && running_count >= slot_count) return kNever;
  return last_start_time +
         running_count * std::clamp(8 * recent_check_duration_, kMinOverlapDelay, kMaxOverlapDelay);
}

CheckBudget CheckScheduler::select_budget(const QueuedAlert& entry, const Account& account) const {
  // A closed host waits for its chosen peers' alerts, and an honest peer may have stored variants.
  const bool delays_opening = !context_.is_lease_open && entry.source == AlertSource::ChosenPeer &&
                              context_.runs_claimed_build(entry.record.claim);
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
  if (!context_.is_lease_open && (is_awaited || (is_fetched && !is_likely_forgery))) {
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

CheckScheduler::Rank CheckScheduler::get_rank(const QueuedAlert& entry,
                                              const Account& account) const {
  const bool is_same_build = context_.runs_claimed_build(entry.record.claim);
  return {count_wasted_checks(account),
          is_same_build ? 0 : 1 + account.other_build_refutation_count.get_count(get_time()),
          histories_.get_value(entry.record.alert_id).inconclusive_count,
          static_cast<std::uint64_t>(entry.source),
          ~queue_.count_origins(entry.record.alert_id),
          entry.random_rank};
}

// A retry can cost a hundred first attempts, and hostile hosts collude. So two senders do not
// suffice: that takes a quarter of the chosen peers, all without a wasted check.
CheckAttempt CheckScheduler::get_next_attempt(const QueuedAlert& entry) const {
  const std::uint32_t index = histories_.get_value(entry.record.alert_id).inconclusive_count;
  const auto is_priority_copy = [&](const QueuedAlert& copy) {
    return copy.source == AlertSource::ChosenPeer && !copy.repeats_claim &&
           copy.record.alert_id == entry.record.alert_id &&
           count_wasted_checks(context_.get_account(copy.record.origin_id)) == 0;
  };
  if (index == 0 || !is_priority_copy(entry)) return {index};
  std::unordered_set<HostId> sender_ids;
  for (const QueuedAlert& copy : queue_) {
    if (is_priority_copy(copy)) sender_ids.insert(copy.record.origin_id);
  }
  const auto is_chosen = [](const Peer& peer) {
    return peer.is_ready() && peer.interest >= Interest::Repair;
  };
  return {index, 4 * sender_ids.size() >= context_.peers.count_peers(is_chosen)};
}

bool CheckScheduler::has_several_senders(const QueuedAlert& entry) const {
  return queue_.count_origins(entry.record.alert_id) > 1;
}

std::uint32_t CheckScheduler::count_wasted_checks(const Account& account) const {
  return account.penalty_count.get_count(get_time()) +
         account.inconclusive_count.get_count(get_time());
}

void CheckScheduler::record_refutation(const QueuedAlert& entry) {
  histories_[entry.record.alert_id].is_refuted = true;
  if (context_.runs_claimed_build(entry.record.claim)) {
    record_false_claim(entry);
  } else {
    context_.get_account(entry.record.origin_id).other_build_refutation_count.add_event(get_time());
  }
}

void CheckScheduler::record_inconclusive_check(QueuedAlert& entry, Duration duration) {
  AlertHistory& history = histories_[entry.record.alert_id];
  const bool has_other_failures =
      forgery_count_.get_count(get_time()) > history.inconclusive_count + 1;
  // Among forgeries, a hang is likely to be one too. The sender's neighbours retry at random times,
  // so one of them soon finds out, and a copy from another peer is still retried at once.
  entry.retry_time =
      get_time() + (has_other_failures
                        ? context_.random.draw_duration(compute_backoff(
                              kMaxContestedRetryDelay, 2 * history.inconclusive_count, 2min))
                        : compute_backoff(50ms, 2 * history.inconclusive_count, 1s));
  ++history.inconclusive_count;
  // The delay is proportional to the time used, so a replica that fails at once costs little.
  Account& account = context_.get_account(entry.record.origin_id);
  const std::uint32_t previous_count = account.inconclusive_count.add_event(get_time());
  account.next_check_time = get_time() + compute_backoff(duration, previous_count,
                                                         std::min<Duration>(100 * duration, 2min));
  if (context_.runs_claimed_build(entry.record.claim)) forgery_count_.add_event(get_time());
}

void CheckScheduler::record_false_claim(const QueuedAlert& entry) {
  context_.penalise_host(entry.record.origin_id);
  if (false_claim_count_.add_event(get_time()) == 0) budgets_.remove_bursts();
  forgery_count_.add_event(get_time());
}

}  // namespace tocsin::overlay
