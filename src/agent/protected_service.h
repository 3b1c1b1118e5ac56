#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>

#include "agent/alert_reverifier.h"
#include "agent/crash_marker.h"
#include "agent/filter_catalog.h"
#include "agent/replica_tester.h"
#include "agent/service_screening.h"
#include "agent/verdict_ledger.h"
#include "config/config.h"
#include "detector/detector.h"
#include "detector/exec_reviewer.h"
#include "supervisor/live_service.h"
#include "worker/input_filter_updater.h"
#include "worker/worker_pool.h"

namespace tocsin {

[[nodiscard]] WorkerPoolOptions make_pool_options(const ServiceConfig& config,
                                                  OpaqueReplicaSpec replica_spec);

// Connects one live service to its worker pool, detector and filters. Not thread-safe.
// Invariant: the guard has a back end only while the filters of the running build are loaded.
class ProtectedService {
 public:
  using VerdictHandler = std::function<void(const CheckResult&)>;

  // on_build_changed runs before a new build is served. Its argument is true if the running process
  // has only loaded further libraries.
  ProtectedService(const HostContext& context, FilterCatalog& catalog, ServiceConfig config,
                   std::function<void(bool)> on_build_changed);

  ~ProtectedService() { fail_waiting_checks(); }

  [[nodiscard]] Result<> connect_live_service(const Config& host_config);
  // False if the service must be created anew.
  [[nodiscard]] bool can_update_config(const ServiceConfig& config) const;
  void update_config(ServiceConfig config);
  // Completes every check that is in progress. Call it before destruction in a running agent.
  void abandon_checks();
  // Calls `handler` from the event loop if the pool, and so each of its jobs, ends while it exists.
  void call_when_abandoned(const std::shared_ptr<std::function<void()>>& handler);

  // Calls `handler` once, from the event loop. A proof leads to a filter.
  void check_alert(const Alert& alert, ClaimMatching matching, VerdictHandler handler,
                   std::optional<CheckAttempt> attempt = std::nullopt);
  // Like check_alert, for an alert that did not come from a peer: a proof also floods it.
  void submit_alert(const Alert& alert, ClaimMatching matching, VerdictHandler handler);
  // Takes a peer's alert. If the store has lost it, it is saved and checked like a stored one.
  void restore_lost_alert(const Alert& alert);

  [[nodiscard]] Result<FileDescriptor> start_screener();
  void screen_session(ObservedSession session, GuardClient::VerdictSender send_verdict);
  void submit_shadow_sample(ObservedSession session);
  void set_gate_override(TimePoint deadline);
  bool restart_service(bool is_forced) { return live_.controller->restart_service(is_forced); }
  [[nodiscard]] bool is_partially_stopped() const { return is_partially_stopped_; }

  [[nodiscard]] const ServiceConfig& get_config() const { return config_; }
  [[nodiscard]] FilterCatalog& get_catalog() const { return catalog_; }
  // Null until the service has started once, and after an attached one has stayed stopped.
  [[nodiscard]] WorkerPool* get_pool() const { return pool_.get(); }
  [[nodiscard]] Detector* get_detector() const { return detector_.get(); }
  // The counters of these two include those of earlier pools and detectors.
  [[nodiscard]] WorkerPoolStatus get_pool_status() const;
  [[nodiscard]] DetectorCounters get_detector_counters() const;
  [[nodiscard]] bool has_working_replicas() const;
  // Of the present pool's latest service test: a ReplayReach as text, or "untested".
  [[nodiscard]] const std::string& get_test_result() const { return test_result_; }
  void record_test(std::string result, const std::string& error);
  [[nodiscard]] VerdictLedger& get_ledger() { return ledger_; }
  [[nodiscard]] const VerdictLedger& get_ledger() const { return ledger_; }
  [[nodiscard]] TimePoint get_gate_override() const { return gate_override_; }
  // The most recent start, also while the service is stopped.
  [[nodiscard]] const std::optional<RunningService>& get_last_start() const { return last_start_; }
  // The build under which the service catches up with the fleet, if it does.
  [[nodiscard]] std::optional<BuildId> get_announced_build() const;
  // Empty while the service is running.
  [[nodiscard]] const std::string& get_stop_reason() const { return stop_reason_; }
  [[nodiscard]] bool is_observer_responsive() const {
    return !live_.observer || live_.observer->is_responsive();
  }
  [[nodiscard]] const ServiceScreening& get_screening() const { return screening_; }
  [[nodiscard]] const AlertReverifier& get_reverifier() const { return reverifier_; }
  // Empty unless the search for a crash's exploit is overdue.
  [[nodiscard]] std::string describe_slow_crash_search() const;
  [[nodiscard]] std::uint64_t get_check_count(Verdict verdict) const {
    return check_counts_.at(static_cast<std::size_t>(verdict));
  }

 private:
  struct Proof {
    EncodedAlert alert;
    Bug bug;
    BugId bug_id;
    std::optional<ReplicaGap> gap;  // As in CheckResult.
    bool is_confirmed_live = false;
  };

  struct PendingCheck {
    Alert alert;
    VerdictHandler handler;
    ClaimMatching matching = ClaimMatching::AnyViolation;
    std::optional<CheckAttempt> attempt;
    bool should_publish = false;
    int library_request_count = 0;
    // See FilterCatalog::needs_exact_check. `matching` applies once that check has refuted.
    bool is_exact_trial = false;
    bool has_failed_exact_trial = false;
    TimePoint start_time;
    std::optional<Proof> proof;  // Set while the filter is derived.
    bool is_detection = false;
  };

  // A start of the service that is not served yet.
  struct DeferredStart {
    RunningService service;
    asio::steady_timer timer;
  };

  using Timer = std::shared_ptr<asio::steady_timer>;  // Resetting it cancels it.

  void start_timer(Timer& timer, Duration delay, void (ProtectedService::*method)());
  // Replaces the pool if the last start has other replicas of the same build.
  void follow_replica_spec();
  void replace_outdated_pool();
  // Polls a failed pool, and rechecks the stored alerts once it works again.
  void watch_for_repair();
  void send_replica_settings();
  // Contains each of unreviewed_bugs_ whose proof needs a substitute of the replica's start.
  void review_start_dependencies();
  // Returns true if one of the paths may be a library that the pool's replicas have yet to get.
  bool request_libraries(const std::vector<std::string>& absent_paths);
  void wait_for_libraries(std::list<PendingCheck>::iterator check);
  void resume_waiting_checks();
  void fail_waiting_checks();

  void handle_ready(RunningService service);
  void serve_build(const RunningService& service);
  void open_pending_backend();
  void serve_unrecorded_build();
  // Keeps the handler of a live event if the service runs, and has no detector yet.
  bool defer_early_event(std::function<void()> handler);
  void report_early_events();
  void release_build_files();
  void withdraw_build() { on_build_changed_(false); }
  void send_checked_start();
  void record_alert();
  void record_stop_reason(const std::string& reason);
  void defer_build(RunningService service, Duration delay);
  void serve_deferred_build();
  void start_check(PendingCheck pending_check);
  void post_inconclusive_result(
      VerdictHandler handler,
      std::string description = "the service has not started, or changed during the check") const;
  void handle_filter_hit(ExecutionFilterHit hit);
  [[nodiscard]] bool has_stopped_effect(ViolationType type, TimePoint start_time) const;
  void report_crash(std::optional<std::uint64_t> target_address);
  void clear_unexplained_crashes();
  void handle_stopped(const std::string& reason);
  void record_unexplained_crash(const std::string& reason);
  void handle_crash(const ServiceCrash& crash);
  void handle_exec(const ServiceExec& exec);
  void handle_effect(const Effect& effect);
  void handle_exec_query(const ExecQuery& query);
  // Every bug has its checks, and native replays have proven those of critical calls.
  [[nodiscard]] bool are_calls_decided_natively() const;
  void handle_detection(Detection detection);
  void handle_detection_filter(Filter filter);
  void handle_known_bug_reached(const Bug& bug, const ObservedSession& session);
  void handle_verdict(std::list<PendingCheck>::iterator check, const CheckResult& result);
  void report_bypass(const BugId& bug_id, std::string description, nlohmann::json fields);
  void record_config();
  void start_pool();
  void start_detector();
  void install_filter(Proof proof, Filter filter);
  void send_screening_verdict(const SessionResult& result, GuardClient::VerdictSender send_verdict);
  void resume_screenings();
  void confirm_bug(const BugId& bug_id);
  void install_input_filter(Filter filter);
  Proof record_proof(const Alert& alert, const Bug& bug, std::optional<ReplicaGap> gap);
  void publish_alert(const Proof& proof);
  void write_proof_event(std::string_view name, const Proof& proof, nlohmann::json fields);

  HostContext context_;
  FilterCatalog& catalog_;
  ServiceConfig config_;
  std::function<void(bool)> on_build_changed_;
  std::optional<RunningService> last_start_;
  std::vector<std::weak_ptr<std::function<void()>>> abandonment_handlers_;
  bool is_seed_data_outdated_ = false;
  std::string stop_reason_ = "the service has not started";
  std::array<std::uint64_t, kVerdictCount> check_counts_{};  // Indexed by Verdict.
  std::list<PendingCheck> pending_checks_;
  std::list<PendingCheck> waiting_checks_;  // For a pool with requested_libraries_.
  std::vector<std::string> requested_libraries_;
  OpaqueReplicaSpec pool_spec_;
  // The target addresses of the crashes under analysis. The next detector takes them over.
  std::vector<std::optional<std::uint64_t>> unexplained_crashes_;
  TimePoint first_unexplained_crash_time_;
  // It also takes over these, because their request may have loaded the library that made them.
  std::deque<std::pair<TimePoint, ServiceExec>> recent_execs_;
  std::optional<std::string> deferred_crash_reason_;  // While requested libraries are awaited.
  Timer replacement_timer_;                           // Set while the pool is outdated.
  Timer library_timer_;
  Timer announcement_timer_;
  Timer release_timer_;
  Timer review_timer_;
  std::set<BugId> unreviewed_bugs_;  // A violation in the live service removes one.
  Timer repair_timer_;               // Set while the pool has failed.
  std::string test_result_ = "untested";
  TimePoint gate_override_;
  std::optional<TimePoint> checked_start_time_;  // RunningService::start_time, as last served.
  bool is_announced_ = false;                    // Without a pool, only until the next alert.
  std::deque<std::function<void()>> early_events_;
  // The target addresses of the crashes that await a detector.
  std::vector<std::optional<std::uint64_t>> early_crashes_;
  std::optional<CrashMarker> crash_marker_;  // On the kernel path.
  WorkerPoolStatus earlier_pool_status_;     // For its counters.
  DetectorCounters earlier_detector_counters_;
  DetectorCounters repeated_detector_counters_;  // What detector_ took over from its predecessor.
  TimePoint stop_time_;                          // When the service last ceased to run.
  TimePoint previous_build_end_time_;  // Earlier input went to a process of another build.
  TimePoint last_filter_time_;         // When a filter was last sent to the guard.
  ServiceScreening screening_;
  AlertReverifier reverifier_;
  VerdictLedger ledger_{context_, config_.name};
  // Screened input that reaches a contained bug, until that bug has its execution filter.
  std::vector<std::pair<BugId, GuardClient::VerdictSender>> waiting_screenings_;
  // A request may load a library and so change the build. The next detector gets these again.
  std::deque<std::pair<TimePoint, Effect>> recent_effects_;
  std::vector<ExecQuery> interrupted_queries_;  // For the reviewer of the next pool.
  std::map<ViolationType, TimePoint> last_hit_times_;
  std::int64_t first_start_unix_ns_ = 0;            // As in EffectProfile.
  TimePoint confirmation_time_ = TimePoint::min();  // Of the latest contained bug.
  std::shared_ptr<DeferredStart> deferred_start_;   // Resetting it cancels its timer.
  bool is_partially_stopped_ = false;  // The back end stays open for its remaining listeners.
  bool is_backend_pending_ = false;    // The last start waits for its execution filters.
  LiveService live_;
  std::shared_ptr<WorkerPool> pool_;
  std::unique_ptr<Detector> detector_;
  std::unique_ptr<ExecReviewer> exec_reviewer_;
  std::unique_ptr<ReplicaTester> replica_tester_;
  std::unique_ptr<InputFilterUpdater> input_filters_;
};

}  // namespace tocsin
