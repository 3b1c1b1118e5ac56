#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <unordered_set>

#include "overlay/bounded_map.h"
#include "overlay/checks/check_budgets.h"
#include "overlay/checks/check_queue.h"
#include "overlay/context.h"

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
// first alert of each such claim is checked at once. Later ones are deferred until the host has
// made fewer than three checks in as many minutes, unless they are contested: those are checked
// under a rate limit and in random order, so the hosts of one build share the work.
class CheckScheduler : public Component {
 public:
  struct Handlers {
    // An alert that claims the running build was dropped because a filter covers it.
    std::function<void(const Record&)> on_covered;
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
  // Returns the alert with the claim that it proved, or std::nullopt without proof.
  [[nodiscard]] std::optional<Record> finish_check(CheckId check_id, CheckVerdict verdict,
                                                   const BugId& bug_id);

  void add_stored_alert(const AlertId& alert_id, const Claim& claim, std::uint64_t claim_key);
  void add_proof(const AlertId& alert_id, const Claim& claim);
  void add_enforced_filter(const Claim& claim);
  // A witness's index lists this alert. A closed host checks a relayed copy as it would the
  // witness's.
  void mark_as_attested(const AlertKey& alert_key);
  // Discards verdicts, which hold for one build only, and the results of running checks.
  void handle_build_change(std::string_view service);

  [[nodiscard]] bool has_direct_alerts(HostId origin_id) const {
    return queue_.count_alerts(origin_id, AlertSource::ChosenPeer) > 0;
  }
  // True if a peer's checks are rate-limited whatever it claims, and its share of the queue is
  // full.
  [[nodiscard]] bool is_suspended(HostId peer_id, AlertSource source) const;
  // True if a chosen peer without a wasted check has an unchecked alert for this build. A forger
  // can cause that for one check only.
  [[nodiscard]] bool has_unchecked_priority_alert(TimePoint max_arrival_time) const;
  // True if a check is running or could start within a second.
  [[nodiscard]] bool has_runnable_alerts() const;
  [[nodiscard]] bool is_first_attempt_running(const AlertId& alert_id) const;
  [[nodiscard]] bool has_unenforced_proof() const { return !unenforced_proofs_.empty(); }
  [[nodiscard]] bool has_seen_forgery() const { return forgery_count_.get_count(get_time()) > 0; }
  // True if an alert for another build, with this alert key or {claim key, 0}, was checked, covered
  // or deferred. It may have been a forgery.
  [[nodiscard]] bool has_processed_other_build(const AlertKey& key) const {
    return processed_other_builds_.get_value(key);
  }
  // True if the alert is queued, or if its checks have been inconclusive although replicas work.
  // For another build's alert, which may hang this one without harm, that ends after two minutes.
  [[nodiscard]] bool awaits_verdict(const AlertId& alert_id) const;
  [[nodiscard]] bool was_inconclusive(const AlertId& alert_id) const {
    return histories_.get_value(alert_id).inconclusive_count > 0;
  }
  [[nodiscard]] const CheckQueue& get_queue() const { return queue_; }

 private:
  struct AlertHistory {
    bool is_refuted = false;
    std::uint32_t inconclusive_count = 0;
  };
  struct RunningCheck {
    CheckId check_id;
    CheckQueue::Iterator entry;
    TimePoint start_time;
    CheckAttempt attempt;
    bool is_obsolete = false;  // The build changed after it started.
  };
  struct Proof {
    std::string service;
    TimePoint time;
  };
  enum class Disposition : std::uint8_t { Check, Defer, Drop };
  using Rank = std::array<std::uint64_t, 6>;  // The lowest runs first.

  void run() override;
  void remove_resolved_alerts();
  // True if only a verdict can tell this closed host that the alert needs no filter.
  [[nodiscard]] bool blocks_opening(const QueuedAlert& entry) const;
  [[nodiscard]] bool is_backlogged(const QueuedAlert& entry) const;
  [[nodiscard]] Disposition classify_alert(QueuedAlert& entry);
  // Takes an alert that needs no check now.
  void retire_alert(QueuedAlert entry, Disposition disposition);
  void defer_alert(QueuedAlert entry);
  void resume_deferred_alert();
  [[nodiscard]] bool start_next_check();
  [[nodiscard]] TimePoint get_start_time(const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] TimePoint get_slot_time(const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] CheckBudget select_budget(const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] Rank get_rank(const QueuedAlert& entry, const Account& account) const;
  [[nodiscard]] CheckAttempt get_next_attempt(const QueuedAlert& entry) const;
  [[nodiscard]] bool has_several_senders(const QueuedAlert& entry) const;
  [[nodiscard]] std::uint32_t count_wasted_checks(const Account& account) const;
  void record_refutation(const QueuedAlert& entry);
  void record_inconclusive_check(QueuedAlert& entry, Duration duration);
  void record_false_claim(const QueuedAlert& entry);

  Handlers handlers_;
  CheckQueue queue_;
  CheckQueue deferred_queue_;
  std::vector<RunningCheck> running_checks_;
  CheckId last_check_id_ = 0;
  Duration recent_check_duration_{};  // A decaying maximum over conclusive first attempts.

  std::unordered_set<AlertId> verified_ids_;  // On any build: the host checks those again itself.
  std::map<std::string, std::unordered_set<std::uint64_t>, std::less<>> enforced_claim_keys_;
  std::map<std::uint64_t, Proof> unenforced_proofs_;  // By claim key.
  std::uint64_t filter_generation_ = 1;
  BoundedMap<AlertId, AlertHistory, 16384> histories_;
  BoundedMap<std::uint64_t, RecentCount, 4096> other_build_check_counts_;  // By claim key.
  BoundedMap<AlertKey, bool, 32768> processed_other_builds_;
  BoundedMap<AlertKey, bool, 4096> attested_alert_keys_;
  RecentCount forgery_count_;  // Includes inconclusive checks.
  RecentCount false_claim_count_;
  TimePoint single_sender_start_time_ = kDistantPast;

  CheckBudgets budgets_{context_};
  TokenBucket<3, 60'000> deferred_budget_;  // Every check drains it.
  TimePoint next_deferred_time_ = kNever;
};

}  // namespace tocsin::overlay
