#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <unordered_set>

#include "overlay/bounded_map.h"
#include "overlay/checks/check_budgets.h"
#include "overlay/checks/check_queue.h"
#include "overlay/checks/verdict_table.h"

namespace tocsin::overlay {

// Decides which alerts from peers are checked, and when.
//
// An alert is dropped unchecked if its ID has a verdict, if a filter blocks it, or if a filter for
// its claim screens it. Of the others, the first to run claims the running build, comes straight
// from a peer that this host chose and that has never wasted a check, and has the most senders.
// Checks run one at a time, and overlap only when one is slow, so that variants wait for the first
// filter.
//
// An alert that claims another build cannot be told from a forgery when it does not reproduce. The
// first alert of each such claim is checked at once. Later ones are deferred until the service has
// had fewer than three fruitless checks in as many minutes, unless they are contested: those are
// checked under a rate limit and in random order, so the hosts of one build share the work.
//
// A slow check would delay every hop. So an alert that a chosen peer with a clean record vouches
// for is passed on unchecked once its check has run for 5 ms. After a forgery it takes two. An idle
// receiver starts its own check and passes the alert on at once. If such a check proves nothing,
// the host does neither for 1 s, doubling up to 2 minutes, and nobody is blamed for an unchecked
// copy. Proofs flood regardless.
//
// A closed service defers nothing, and has no rate limit until suspects_byzantine_peers(). While a
// service's replicas fail, its alerts are deferred at no cost to their senders, and one is tried
// each second.
class CheckScheduler : public Component {
 public:
  struct Handlers {
    // An alert that claims the running build was dropped because a filter covers it.
    std::function<void(const Record&)> on_covered;
    // The alert should be passed on before its verdict, except to `sender`, which may be this host.
    std::function<void(const Record&, HostIndex sender)> on_unchecked_forward;
    // The check of an alert that was passed on has ended without a result.
    std::function<void()> on_unchecked_failure;
    // Alerts left the queue.
    std::function<void()> on_progress;
  };

  CheckScheduler(Context& context, Handlers handlers);

  // Whether the alert of an offer is worth fetching.
  [[nodiscard]] bool needs_alert(const Record& offer) const;
  // True if a relayed alert for another build would wait behind a full share of its origin's
  // alerts, or behind 16 whose origins have no more refutations.
  [[nodiscard]] bool is_behind_backlog(const Record& offer) const;
  // Returns false if the alert is needed but the queue is full.
  [[nodiscard]] bool submit_alert(const Record& record, Alert alert, AlertSource source,
                                  bool is_relayed_onward);
  [[nodiscard]] bool needs_unchecked_alert(const Record& offer, HostId sender_id) const;
  // Requires needs_unchecked_alert().
  void submit_unchecked_alert(Record record, Alert alert, HostId sender_id);
  // Returns the alert with the claim that it proved, or std::nullopt without proof.
  [[nodiscard]] std::optional<Record> finish_check(CheckId check_id, Verdict verdict,
                                                   const BugId& bug_id);

  void add_stored_alert(const AlertId& alert_id, const Claim& claim, std::uint64_t claim_key);
  void add_proof(const AlertId& alert_id, const Claim& claim);
  void add_enforced_filter(const Claim& claim);
  // A witness's index lists this alert. A closed host checks a relayed copy as it would the
  // witness's.
  void mark_as_attested(const AlertKey& alert_key);
  // A claim of another build is a known bug once one of its alerts has reproduced on the running
  // build. The filter for that proof screens the claim's other alerts, so they delay no opening.
  void mark_as_known_bug(std::uint64_t claim_key) { reproduced_claim_keys_[claim_key] = true; }
  [[nodiscard]] bool is_known_bug(std::uint64_t claim_key) const {
    return reproduced_claim_keys_.get_value(claim_key);
  }
  // Discards the failures of running checks, and then acts like handle_replica_change().
  void handle_build_change(std::string_view service);
  // Discards every verdict but the proofs, and what the senders were charged for them.
  void handle_replica_change();
  // Required when a service closes.
  void handle_closure();
  // An honest witness with this host's builds has found no proof among the relayed alerts. Until
  // the next closure, fewer fruitless checks make this host suspect liars.
  void record_corroboration() { is_corroborated_ = true; }
  // Required when a sandbox failure ends.
  void review_deferred_alerts();

  [[nodiscard]] bool has_direct_alerts(HostId origin_id) const {
    return queue_.count_alerts(origin_id, AlertSource::ChosenPeer) > 0;
  }
  [[nodiscard]] bool has_direct_alerts(HostId origin_id, std::string_view service) const;
  // True if a peer's checks are rate-limited whatever it claims, and its share of the queue is
  // full.
  [[nodiscard]] bool is_suspended(const Record& record, AlertSource source) const;
  // True once an alert for this build was left unproven, any alert has hung in every immediate
  // attempt, or since the closure 64 checks, or those of eight origins' relayed claims, have found
  // no new bug. That bounds what forgers cost a closed host.
  [[nodiscard]] bool suspects_byzantine_peers() const;
  // True if an alert for the closed service has no verdict. Once suspects_byzantine_peers(), only
  // alerts count that arrived by `max_arrival_time` and need not wait for a budget.
  [[nodiscard]] bool has_awaited_alert(std::string_view service, TimePoint max_arrival_time) const;
  // True if a check is running or could start within a second.
  [[nodiscard]] bool has_runnable_alerts() const;
  [[nodiscard]] bool is_first_attempt_running(const AlertId& alert_id) const;
  // Whether the alert is being checked, and has been passed on unchecked.
  [[nodiscard]] bool is_speculating(const AlertId& alert_id) const;
  [[nodiscard]] bool has_unenforced_proof(std::string_view service) const;
  [[nodiscard]] bool has_seen_forgery() const { return forgery_count_.get_count(get_time()) > 0; }
  [[nodiscard]] bool has_wasted_checks(HostId origin_id) const {
    return count_wasted_checks(context_.get_account(origin_id)) > 0;
  }
  // True if the alert is queued or deferred. For another build's alert, which may hang this one
  // without harm, inconclusive checks end that after two minutes.
  [[nodiscard]] bool awaits_verdict(const AlertId& alert_id) const;
  [[nodiscard]] VerdictTable& get_verdicts() { return verdicts_; }
  [[nodiscard]] const CheckQueue& get_queue() const { return queue_; }

 private:
  struct RunningCheck {
    CheckId check_id;
    CheckQueue::Iterator entry;
    TimePoint start_time;
    CheckAttempt attempt;
    CheckBudget budget;
    bool is_speculative = false;  // Its alert was passed on unchecked.
    bool is_obsolete = false;     // The build changed after it started.
  };
  struct Proof {
    std::string service;
    TimePoint time;
  };
  struct ServiceState {
    TokenBucket<3, 60'000> deferred_budget;    // Checks that prove nothing drain it while open.
    TimePoint next_probe_time = kDistantPast;  // During a sandbox failure.
  };
  enum class Disposition : std::uint8_t { Check, Defer, Drop, Discard };
  using Rank = std::array<std::uint64_t, 6>;  // The lowest runs first.

  void run() override;
  void remove_resolved_alerts();
  // Whether an alert with this claim may be checked or passed on without a peer's proof.
  [[nodiscard]] bool may_speculate(const Claim& claim) const;
  void forward_unchecked_alerts();
  // True if only a verdict can tell this closed host that the alert needs no filter.
  [[nodiscard]] bool blocks_opening(const QueuedAlert& entry) const;
  // True if the alert is checked without a rate limit, whatever its source.
  [[nodiscard]] bool is_expedited(std::string_view service) const;
  [[nodiscard]] bool has_sandbox_failure(const QueuedAlert& entry) const;
  [[nodiscard]] std::uint32_t count_attempts(const QueuedAlert& entry) const {
    return verdicts_.get_history(entry.record.alert_id).inconclusive_count;
  }
  [[nodiscard]] bool is_backlogged(const QueuedAlert& entry) const;
  [[nodiscard]] Disposition classify_alert(QueuedAlert& entry);
  // Takes an alert that needs no check now.
  void retire_alert(QueuedAlert entry, Disposition disposition);
  void defer_alert(QueuedAlert entry);
  void resume_deferred_alerts();
  void resume_alert(CheckQueue::Iterator entry);
  [[nodiscard]] TimePoint get_resume_time(const QueuedAlert& entry);
  [[nodiscard]] bool start_next_check();
  [[nodiscard]] TimePoint get_start_time(const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] TimePoint get_slot_time(const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] CheckBudget select_budget(const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] std::optional<CheckBudget> select_second_chance_budget(
      const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] std::size_t count_chosen_peers() const;
  [[nodiscard]] Rank get_rank(const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] CheckAttempt get_next_attempt(const QueuedAlert& entry) const;
  // True if the copy is from a chosen peer without a wasted check or a second alert for the claim.
  [[nodiscard]] bool is_vouched(const QueuedAlert& copy) const;
  [[nodiscard]] std::size_t count_vouchers(const AlertId& alert_id) const;
  [[nodiscard]] bool has_several_senders(const QueuedAlert& entry) const;
  [[nodiscard]] std::uint32_t count_wasted_checks(const Account& account) const;
  void record_progress(const QueuedAlert& entry);
  void record_failed_check(QueuedAlert& entry, Verdict verdict, Duration duration);
  void record_proof(const RunningCheck& check, const Claim& proven_claim);
  void record_unproven_alert(const QueuedAlert& entry, Verdict verdict);
  void record_inconclusive_check(QueuedAlert& entry, Duration duration);
  void record_false_claim(const QueuedAlert& entry);
  void record_wasted_check(const QueuedAlert& entry);
  void record_possible_forgery();

  Handlers handlers_;
  CheckQueue queue_;
  CheckQueue deferred_queue_;
  std::vector<RunningCheck> running_checks_;
  CheckId last_check_id_ = 0;
  Duration recent_check_duration_{};  // A decaying maximum over conclusive first attempts.

  VerdictTable verdicts_{context_};
  std::unordered_set<std::uint64_t> enforced_claim_keys_;  // Of every build, running or not.
  std::map<std::uint64_t, Proof> unenforced_proofs_;       // By claim key.
  std::uint64_t filter_generation_ = 1;
  BoundedMap<std::uint64_t, RecentCount, 4096> other_build_check_counts_;  // By claim key.
  BoundedMap<std::uint64_t, bool, 4096> reproduced_claim_keys_;            // Of other builds.
  BoundedMap<AlertKey, bool, 4096> attested_alert_keys_;
  RecentCount forgery_count_;  // Includes inconclusive checks, until their alert is proved.
  RecentCount false_claim_count_;
  RecentCount hanging_alert_count_;
  std::uint32_t fruitless_check_count_ = 0;  // For closed services, since the closure.
  bool is_corroborated_ = false;
  std::unordered_set<HostId>
      refuted_origin_ids_;  // Of those, each with a relayed claim of its own.
  TimePoint single_sender_start_time_ = kDistantPast;
  TokenBucket<3, 600> isolated_forgery_budget_;  // Wasted checks with a short delay.
  RecentCount failed_speculation_count_;
  TimePoint speculation_start_time_ = kDistantPast;

  CheckBudgets budgets_{context_};
  std::map<std::string, ServiceState, std::less<>> service_states_;
  TokenBucket<3, 60'000> variant_budget_;  // For reproduced claims. Every check drains it.
  TimePoint next_deferred_time_ = kNever;
};

}  // namespace tocsin::overlay
