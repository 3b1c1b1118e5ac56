#pragma once

#include <asio/steady_timer.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "agent/bug_lineage.h"
#include "agent/host_context.h"
#include "agent/live_enforcement.h"
#include "config/config.h"
#include "filter/filter_set.h"
#include "verifier/verdict.h"

namespace tocsin {

struct FilterRecord {
  AlertId alert_id;  // The alert that the filter was derived from.
  Bug bug;
  std::int64_t first_seen_unix_ms = 0;
  bool has_saved_version = false;  // This version or one that it replaced is durable in the store.
  // Acknowledged by the guard and the supervisor, or sent before the service could be served.
  bool is_enforced = false;
  std::uint8_t recheck_count = 0;  // Checks of its alert that have left the bug uncovered.
  bool is_saved = false;           // This version is durable.
  ExecutionFilter execution;
  Reachability reachability = Reachability::Untested;  // These two are as in Filter.
  std::string substitute{};
  TimePoint creation_time{};
  Duration commit_duration{};  // From creation_time until a version was first durable.
};

// The filters that one bug has on other builds. Their checks stay applied wherever their code is,
// because a replay that misses the bug does not show that it is gone.
struct InheritedFilter {
  FilterKey key;  // The next three members are those of the newest filter too.
  AlertId alert_id;
  Bug bug{.code_location = "unknown"};
  std::vector<ExecutionFilter> versions;  // Newest first, and with different checks.
  std::set<AlertId> demoted_alert_ids;    // Those that have had no verdict on the loaded build.
  bool has_proof = false;                 // One of its alerts was proved on the loaded build.
  bool is_contained = false;              // The newest filter is.

  // A demoted filter also screens. Without a proof it is retired afterwards.
  [[nodiscard]] bool is_demoted() const { return !demoted_alert_ids.empty(); }
};

// How far an enabled bug is protected without screening.
enum class BugProtection : std::uint8_t {
  None,
  Checked,  // Its execution filter stopped its exploit in a replica.
  Covered,  // And the live service has that filter.
};

struct FilterCounts {
  std::size_t saved_count = 0;    // A version is saved, and no input can pass the enabled filter.
  std::size_t unsaved_count = 0;  // The others, and those whose latest version is not saved.
  std::size_t disabled_count = 0;
  std::size_t demoted_count = 0;
  std::size_t contained_count = 0;            // Enabled, and Reachability::Contained.
  std::size_t uncovered_contained_count = 0;  // Those, and effects, that nothing stops.
  std::size_t covered_count = 0;  // Enabled, with an applied execution filter that covers the bug.

  [[nodiscard]] std::size_t get_enforced_count() const {
    return saved_count - std::min(saved_count, disabled_count);
  }
};

// The filters of one service, kept consistent between the store, the guard and the live service.
// Not thread-safe. Invariants:
// - There is at most one filter for each bug of the loaded build.
// - The guard has every filter that is not contained, and every demoted filter, whose bug is not
//   disabled.
// - The live service has the execution filters of every build, unless it is only observed or the
//   bug is disabled.
// - A refutation ends only screening, and holds only until discard_refutations.
// Store and guard handlers refer to the catalog, so it must live as long as the event loop runs.
class FilterCatalog {
 public:
  FilterCatalog(const HostContext& context, std::string service);

  // Switches to the filters of `build_id`. Those of other builds are inherited, and demoted unless
  // all their alerts have had a verdict on this build. After an error the service must not be
  // served.
  [[nodiscard]] Result<> load_build(const BuildId& build_id);
  // For a caller that already has the result of AlertArchive::list_entries.
  [[nodiscard]] Result<> load_build(const BuildId& build_id,
                                    const std::vector<AlertLogEntry>& entries);
  // Call it when the guard has dropped the service, and with it the filters.
  void unload_build();

  // Saves a proof and enforces its filter, or improves the bug's filter with it. Then calls
  // overlay::Node::handle_filter_enforced.
  void install_filter(EncodedAlert alert, Filter filter);

  // The stored alerts that must be checked on the loaded build, most urgent first: those without a
  // proof on it, and those of filters that have no execution filter yet.
  [[nodiscard]] std::vector<AlertId> list_unchecked_alerts() const;
  [[nodiscard]] bool needs_check(const AlertId& alert_id) const;
  [[nodiscard]] bool is_demoted_alert(const AlertId& alert_id) const;
  // Whether the stored alerts are having their first attempts on the loaded build.
  void set_rechecking(bool is_rechecking) { is_rechecking_ = is_rechecking; }
  // True until those have a verdict on each inherited effect bug. Nothing screens for such a bug.
  [[nodiscard]] bool awaits_effect_recheck() const;
  // True if `alert_id` proved `bug_id` on another build, and was refuted on the loaded one.
  [[nodiscard]] bool is_retired_bug(const BugId& bug_id, const AlertId& alert_id) const;
  // True if the filter belongs to the loaded build, and a version of it is on disk.
  [[nodiscard]] bool has_saved_filter(const BugId& bug_id) const {
    return records_.contains(bug_id) && records_.at(bug_id).has_saved_version;
  }
  // Takes the verdict Refuted or Unverifiable on a stored alert.
  void record_failed_check(const AlertId& alert_id, const CheckResult& result);
  // True if only the bug's execution filter acts.
  [[nodiscard]] bool is_contained(const BugId& bug_id) const;
  // Ends the blocking of a bug's input. `substitute` is as in Filter.
  void contain_bug(const BugId& bug_id, std::string substitute);
  // The live service has committed the violation, so its input may be blocked from now on.
  void confirm_bug(const BugId& bug_id);
  // Saves the alert again if damage has removed it and a filter needs it. Returns whether it did.
  bool restore_lost_alert(const Alert& alert);
  // The alert has the service's former name, and its copy with the present name was proved. It
  // stays demoted until install_filter gets that copy.
  void record_renamed_proof(const AlertId& former_alert_id, const AlertId& alert_id);
  // True for a stored alert that must first be checked with ClaimMatching::Exact: its bug is
  // disabled, and the result tells whether a proof shows the same bug.
  [[nodiscard]] bool needs_exact_check(const Alert& alert) const;
  void record_exact_proof(const AlertId& alert_id) { same_bug_alert_ids_.insert(alert_id); }
  // A stack protector or fortify check has stopped the alert's input.
  void record_hardening_proof(const AlertId& alert_id);
  // Call it whenever the replicas of the running build have changed.
  void discard_refutations();
  // Call it before load_build, with the file names of that build.
  void set_module_names(std::set<std::string> names) { module_names_ = std::move(names); }
  void set_replica_failure(bool has_failure);
  // The next load_build also inherits from former_names, and from each service outside
  // configured_names that has proofs on that build.
  void set_service_names(std::set<std::string> configured_names,
                         std::set<std::string> former_names) {
    configured_services_ = std::move(configured_names);
    former_names_ = std::move(former_names);
  }

  // Call it for each new monitor and configuration.
  void set_live_service(std::weak_ptr<ExecutionFilterInstaller> monitor,
                        const ServiceConfig& config);
  void handle_filter_report();
  [[nodiscard]] LiveEnforcement& get_live_enforcement() { return live_; }
  // `handler` runs whenever the result of one of the next three functions may have changed.
  void set_change_handler(std::function<void()> handler) { change_handler_ = std::move(handler); }
  // Those of the enabled bugs, also in observe mode.
  [[nodiscard]] ExecutionFilterSet get_execution_filters(bool includes_disabled = false) const;
  // Changes when the checks in either result of get_execution_filters do.
  [[nodiscard]] std::uint64_t get_execution_fingerprint() const { return execution_fingerprint_; }
  [[nodiscard]] BugProtection get_weakest_protection() const;
  // The value of screening_wire::Setup::unchecked_locations.
  [[nodiscard]] std::vector<std::string> list_unchecked_locations() const;
  // Returns why no execution filter stops the bug in the live service, or an empty string.
  [[nodiscard]] std::string_view find_coverage_gap(const BugId& bug_id) const;
  // Names the first enabled filter whose checks have failed, with the reason. Empty if none has.
  [[nodiscard]] std::string describe_lasting_gap() const;
  // Returns the bug for a key of get_execution_filters.
  [[nodiscard]] BugId find_bug_id(const BugId& filter_id) const;
  // Returns an inherited filter of the bug that fits the running build and is applied, or null.
  [[nodiscard]] const ExecutionFilter* find_applied_version(const BugId& bug_id) const;

  // Both take effect at once, also for the bug's IDs on other builds. `handler` reports whether the
  // change is durable.
  [[nodiscard]] Result<> disable_filter(const BugId& bug_id, std::optional<Duration> duration,
                                        std::string reason, AsyncStore::CommitHandler handler);
  [[nodiscard]] Result<> enable_filter(const BugId& bug_id, AsyncStore::CommitHandler handler);

  // Moves the disablements of a renamed service here. `handler` reports whether that is durable.
  [[nodiscard]] Result<> adopt_disablements(FilterCatalog& former,
                                            AsyncStore::CommitHandler handler);

  // Also disables each present or future bug that `rule` selects. It is not saved. Call it again
  // whenever the rule's results may have changed.
  void set_suspension_rule(std::function<bool(const BugId&)> rule);
  [[nodiscard]] bool is_suspended(const BugId& bug_id) const {
    return suspended_bugs_.contains(bug_id);
  }
  // Whether the bug has an effect type. Its live check costs no restart, so no input is screened.
  [[nodiscard]] bool is_effect(const BugId& bug_id) const;
  // True unless the bug is disabled, contained or an effect.
  [[nodiscard]] bool may_block_input(const BugId& bug_id) const {
    return !is_disabled(bug_id) && !is_contained(bug_id) && !is_effect(bug_id);
  }
  [[nodiscard]] bool is_disabled(const BugId& bug_id) const {
    return disablements_.contains(bug_id) || suspended_bugs_.contains(bug_id);
  }

  // Reads every filter of the loaded build, disabled ones included.
  [[nodiscard]] Result<FilterVerdict> classify_script(const ReplayScript& script) const;
  // Like classify_script without reading the store, so it may return Screen instead of Block.
  [[nodiscard]] FilterAction estimate_coverage(const Alert& alert) const {
    return recent_filters_.classify_connections(alert.messages, alert.layout).action;
  }

  // Returns what the guard holds under filter_id. If the store is unreadable, the result only
  // screens, which still stops the bug.
  [[nodiscard]] Bytes load_guard_filter(const BugId& filter_id) const;

  [[nodiscard]] const DisabledFilter* find_disablement(const BugId& bug_id) const;
  [[nodiscard]] const std::map<BugId, FilterRecord>& get_records() const { return records_; }
  [[nodiscard]] const std::map<BugId, InheritedFilter>& get_inherited_filters() const {
    return inherited_filters_;
  }
  // Whether the agent has seen any alert for the service, with whatever verdict.
  [[nodiscard]] bool has_alerts() const {
    return has_checked_alert_ || !records_.empty() || !inherited_filters_.empty();
  }
  // Also if the store has alerts that a build could inherit.
  [[nodiscard]] bool may_have_filters() const;
  void record_alert_check() { has_checked_alert_ = true; }
  [[nodiscard]] bool is_observed() const { return is_observed_; }
  [[nodiscard]] const std::string& get_service() const { return service_; }
  [[nodiscard]] FilterCounts get_counts() const;
  // The retired filters whose checks are applied to the running build, as hexadecimal IDs.
  [[nodiscard]] std::vector<std::string> list_retained_filters() const;
  [[nodiscard]] FilterKey make_key(const BugId& bug_id) const {
    return {service_, build_id_, bug_id};
  }
  // Returns the Unix time in milliseconds at which this host first proved the bug: now, if it is
  // new.
  std::int64_t record_first_seen_time(const BugId& bug_id);

 private:
  Result<> load_disablements();
  void load_first_seen_times(const std::vector<AlertLogEntry>& entries);
  std::int64_t take_first_seen_time(const BugId& bug_id);
  Result<> load_stored_filters(const std::vector<AlertLogEntry>& entries);
  void load_filter(const StoredFilter& stored, bool is_saved);
  Result<> send_loaded_filters();
  void improve_record(const FilterKey& key, EncodedAlert alert, const Filter& candidate);
  void save_and_enforce(const FilterKey& key, EncodedAlert alert, Filter filter,
                        StoreTransaction other_writes = {});
  void handle_commit(const FilterKey& key, const Result<>& commit);
  void notify_overlay_when_enforced(const FilterKey& key);

  [[nodiscard]] static BugId get_demoted_filter_id(BugId bug_id);  // Its own inverse.
  [[nodiscard]] static Bytes encode_demoted_filter(const Bug& bug);
  void send_demoted_filter(const BugId& bug_id);
  [[nodiscard]] std::set<std::string> list_former_names(
      const std::vector<AlertLogEntry>& entries) const;
  void inherit_filter(const StoredFilter& stored, const Result<Filter>& filter);
  Result<> load_unproven_alerts(const std::vector<AlertLogEntry>& entries,
                                const std::set<std::string>& former_names);
  void set_reachability(const BugId& bug_id, Reachability reachability,
                        std::string substitute = {});
  void review_untested_filter(const AlertId& alert_id, Verdict verdict);
  void finish_recheck(const AlertId& alert_id);
  void resolve_proven_alert(const AlertId& alert_id);
  void end_demotion(const AlertId& alert_id);
  void remove_demoted_filters();
  // Whether the verifier must see all input for another reason than unchecked_bugs_.
  [[nodiscard]] bool lacks_other_checks() const;
  [[nodiscard]] bool needs_verifier(const BugId& bug_id, const InheritedFilter& inherited) const;
  void submit_writes(StoreTransaction writes);

  // Returns each execution filter of the bug under its key in get_execution_filters.
  [[nodiscard]] std::map<BugId, const ExecutionFilter*> list_execution_filters(
      const BugId& bug_id) const;
  // Equal for the filters that an unchanged function gets in two builds.
  [[nodiscard]] static std::uint64_t hash_relocatable_checks(const ExecutionFilter& filter);
  void defer_live_update();
  void visit_bugs(const std::function<void(const BugId&)>& visitor) const;
  [[nodiscard]] std::uint64_t hash_execution_filters(const BugId& bug_id) const;
  void set_execution_filter(const BugId& bug_id, ExecutionFilter execution);
  void send_guard_filter(const BugId& filter_id, Bytes encoded_filter);
  void handle_guard_result(const FilterKey& key, const Result<>& result);
  void resend_refused_filters();
  // Takes time in proportion to the number of filters.
  void update_live_filters();
  void mark_saved_after_sync(const FilterKey& key);
  void add_recent_filter(const BugId& bug_id, Filter filter);
  void update_suspension(const BugId& bug_id);
  // Call update_suspension next.
  void add_aliases(const BugId& bug_id, const Filter& filter);
  void withdraw_guard_filters(const BugId& bug_id, const std::string& reason);
  void restore_guard_filters(const BugId& bug_id);
  [[nodiscard]] Result<BugLineage> load_lineage() const;
  // Applies what a proof of a stored alert means for its new bug, and returns the writes for that.
  StoreTransaction inherit_disablement(const AlertId& alert_id, const BugId& bug_id,
                                       const Filter& filter);
  [[nodiscard]] bool is_moved_bug(const AlertId& alert_id, const Filter& filter) const;
  // Without `disablement` it enables the bug.
  Result<> submit_decision(const BugId& bug_id, const std::optional<DisabledFilter>& disablement,
                           AsyncStore::CommitHandler handler);
  void apply_decisions(const StoreTransaction& writes);
  void mark_progress(const FilterKey& key, bool FilterRecord::*flag);
  void write_filter_event(std::string_view name, const BugId& bug_id, nlohmann::json fields = {});
  void schedule_expiry();

  HostContext context_;
  std::string service_;
  BuildId build_id_;  // All zero while no build is loaded.
  FilterSet recent_filters_;
  std::map<BugId, FilterRecord> records_;
  std::map<BugId, InheritedFilter> inherited_filters_;
  // The stored alerts without a proof on the loaded build, each with its key in inherited_filters_.
  std::map<AlertId, BugId> unproven_alerts_;
  std::set<AlertId> checked_alert_ids_;        // Since discard_refutations.
  std::map<AlertId, AlertId> renamed_proofs_;  // The values are the former IDs.
  std::set<AlertId> retired_alert_ids_;  // Refuted on the last build that gave them a verdict.
  // Results of hash_relocatable_checks. A record's checks stand for the equal inherited ones.
  std::set<std::uint64_t> own_check_hashes_;
  std::set<std::uint64_t> inherited_check_hashes_;
  std::set<AlertId> same_bug_alert_ids_;      // Their proof shows the bug that they showed before.
  std::map<AlertId, FilterKey> lost_alerts_;  // A stored filter names them, and the log does not.
  std::vector<BugId> resolved_bugs_;  // The guard has their demoted filters until the next update.
  bool has_deferred_update_ = false;
  asio::steady_timer update_timer_{context_.io_context};
  bool has_replica_failure_ = false;
  bool is_rechecking_ = false;
  std::set<std::string> configured_services_;
  std::set<std::string> former_names_;
  std::set<std::string> module_names_;
  std::map<BugId, DisabledFilter> disablements_;
  std::map<BugId, std::int64_t> first_seen_unix_ms_;  // Of the bugs that have no record.
  std::function<bool(const BugId&)> suspension_rule_;
  std::set<BugId> suspended_bugs_;
  std::map<BugId, std::vector<BugId>> alias_ids_;  // suspension_rule_ applies to them too.
  bool has_loaded_disablements_ = false;
  // By the start and the end of a timed disablement, in Unix time. A clock step changes none.
  std::map<std::pair<std::int64_t, std::int64_t>, TimePoint> expiry_deadlines_;
  asio::steady_timer expiry_timer_;
  std::set<BugId> refused_filter_ids_;
  // Those without a filter_saved event. A change of the build can interrupt their progress.
  std::set<std::pair<BuildId, BugId>> unreported_filters_;
  asio::steady_timer resend_timer_{context_.io_context};
  std::map<AlertId, BugId> uncovered_bugs_;  // Their alerts are checked again.
  std::map<AlertId, BugId> untested_bugs_;   // Likewise, once, for Reachability::Untested.
  std::set<BugId> unchecked_bugs_;           // The records without execution.covers_bug.
  std::uint64_t execution_fingerprint_ = 0;  // A sum of hashes, so that one term can be replaced.
  LiveEnforcement live_{context_.events, service_};
  bool is_observed_ = false;
  bool has_checked_alert_ = false;
  std::vector<std::string> allowed_programs_;
  EffectPolicy effect_policy_;
  std::function<void()> change_handler_;
};

}  // namespace tocsin
