#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "common/token_bucket.h"
#include "guard/screening/classification_queue.h"
#include "guard/screening/flood_control.h"
#include "guard/screening/risk_model.h"
#include "guard/screening/screener_pool.h"
#include "guard/screening/screening_job.h"
#include "guard/screening/screening_warnings.h"
#include "guard/screening/skip_policy.h"
#include "platform/clock.h"

namespace tocsin {

// Screens the input of one service. Input runs once in a shared replica, which follows every
// session. If a round of that replica fails, its inputs run again in isolation until the failure is
// explained, and the responsible one is confirmed in a fresh replica. See ScreeningStage.
// During an attack, probable exploits run in isolation first. Invariants:
// - Input is blocked only after it has committed a violation alone in a fresh replica, and the
//   client's exact stream has failed: there, or in the shared replica if it is too long to retain.
// - Input that no replica has run is shed only for a hostile client. Other input waits.
// - A session has at most one job. Only Shed can be delivered within submit_input.
// - No screener runs until input needs one.
class ScreeningPipeline {
 public:
  using DecisionHandler = std::function<void(const ScreeningDecision&)>;

  struct Handlers {
    // Observe mode: forwarded input would have been blocked.
    std::function<void(const BugId&, const SocketAddress& client, ByteView input)> on_violation;
    std::function<std::size_t()> get_session_limit;
  };

  static constexpr std::size_t kMaxBackgroundJobCount = 256;
  static constexpr std::size_t kMaxProbableExploitCount = 256;  // That wait for a replica.

  ScreeningPipeline(EventLoop& loop, AgentChannel& agent, InspectionContext& context,
                    Handlers handlers);

  // For sessions. `session` must stay valid until end_session.
  // Whether the last frame of the session's record passes unscreened.
  [[nodiscard]] bool should_skip(const LoggedSession& session, bool is_cut_off,
                                 TimePoint current_time);
  // Whether should_skip holds for some input.
  [[nodiscard]] bool may_skip(const LoggedSession& session, TimePoint current_time) const;
  // Whether the service holds no input that could become an exploit when the stream ends.
  [[nodiscard]] bool is_at_request_boundary(const LoggedSession& session) const;
  [[nodiscard]] bool must_screen_end(const LoggedSession& session, TimePoint current_time) const;
  void submit_input(const LoggedSession& session, ScreeningInput input, DecisionHandler handler);
  // Observe mode: screens the session's last frame, which has been forwarded, unless too many wait.
  void observe_frame(const LoggedSession& session);
  void add_live_reply(const LoggedSession& session, ByteView reply);
  // The session's DecisionHandler is not called afterwards.
  void end_session(const LoggedSession& session);

  // For the agent's commands.
  void set_policy(ScreeningPolicy policy);
  // Both assume the worst until set_policy. A new filter keeps the screeners: if it has checks, the
  // agent restarts them before that call.
  void handle_new_filter();
  void handle_filter_removal();
  // Call it when the build or the replicas' checks have changed, and when the agent has gone.
  void restart_screeners();
  // Call it when the agent has supplied a back end.
  void resume_screening();
  // Call it when sessions have waited for the gate or the back end, and may now continue.
  void handle_backlog_release() { release_time_ = get_current_time(); }
  void attach_screener(std::uint64_t screener_id, FileDescriptor socket);
  void apply_verdict(std::uint64_t classification_id, const ScreeningVerdict& verdict) {
    classifications_.apply_verdict(classification_id, verdict);
  }
  // is_screened: as in BlockEvent.
  void record_block(const asio::ip::address& client, bool is_screened);

  void record_shed(ShedCause cause);
  // For input that has been waiting for wait_duration.
  void record_wait(Duration wait_duration);

  [[nodiscard]] const ScreeningPolicy& get_policy() const { return skip_policy_.protection; }
  [[nodiscard]] const ClientHistory& get_clients() const { return clients_; }
  [[nodiscard]] FloodControl& get_flood_control() { return flood_control_; }
  void fill_status(GuardServiceStatus& status) const;

 private:
  using RunResult = screening_wire::Result;

  struct SessionState {
    std::uint64_t job_id = 0;
    // The shared replica has the session's first followed_frame_count frames if replica_number is
    // the current one.
    std::uint64_t replica_number = 0;
    std::optional<std::uint64_t> followed_frame_count;
    bool has_gap = false;        // What it has is not the client's exact stream.
    bool needs_archive = false;  // Its head and tail have failed.
    // A translated number may have made the shared replica close the connection.
    bool has_closed_after_guess = false;
    std::size_t literal_closure_count = 0;  // Later closures without a translated number.
    // The client's exact stream is known to fail within this many frames.
    std::uint64_t failed_frame_count = 0;
    std::size_t reply_bytes = 0;                        // Sent to it since the last input.
    std::optional<std::uint64_t> boundary_frame_count;  // See is_at_request_boundary.
    Duration reply_latency{};  // Of the live service, for the latest answered input.
  };

  // A round of the shared replica that ended in a hit, a crash, a timeout or a new program.
  struct FailedRound {
    enum class Phase : std::uint8_t { New, ShortSessions, LongSessions, RecentSessions };

    screening_wire::Outcome outcome = screening_wire::CLEAN;
    std::int64_t unexplained_count = 0;
    std::vector<std::uint64_t> job_ids;
    Phase phase = Phase::New;
    bool has_lost_candidate = false;  // Its session ended before it had run in isolation.
    bool has_known_cause = false;     // Some input has failed in isolation.
    bool follows_hit = false;         // The replica had skipped a write before.
  };

  // screening_pipeline.cpp: jobs and screeners.
  [[nodiscard]] ScreenerPool::Handlers make_pool_handlers(const ScreenerPool& pool);
  [[nodiscard]] std::uint64_t request_screener();
  [[nodiscard]] Protocol get_protocol(const LoggedSession& session) const;
  // Returns whether the shared replica needs the job's history.
  [[nodiscard]] bool follow_session(const ScreeningJob& job);
  void start_job(ScreeningJob job);
  [[nodiscard]] ScreeningJob* find_job(std::uint64_t job_id);
  [[nodiscard]] ScreenerPool* find_pool(const ScreeningJob& job);
  void enter_stage(ScreeningJob& job, ScreeningStage stage, IsolationScope scope = {});
  void build_request(ScreeningJob& job, screening_wire::Request& request);
  [[nodiscard]] bool uses_archive(const ScreeningJob& job) const;
  [[nodiscard]] bool has_exact_history(const ScreeningJob& job) const;
  void add_history(ScreeningJob& job, screening_wire::Request& request);
  void update_replica_availability(bool has_pool_failed);
  void handle_results(const ScreenerPool& pool, const screening_wire::ResultBatch& batch);
  void finish_job(ScreeningJob& job, ScreeningAction action);
  void finish_unscreened(ScreeningJob& job);
  void shed_job(ScreeningJob& job, ShedCause cause);
  ScreeningJob remove_job(ScreeningJob& job);
  void forget_session(std::uint64_t session_id);

  // backlog_review.cpp: which input goes first, skips or is shed.
  [[nodiscard]] ClientClass classify_client(const ScreeningJob& job) const;
  [[nodiscard]] bool is_hostile(const ScreeningJob& job) const;
  [[nodiscard]] bool is_released(const LoggedSession& session, TimePoint current_time) const;
  [[nodiscard]] bool should_skip_usual_input(const LoggedSession& session, bool is_cut_off,
                                             TimePoint current_time) const;
  void review_pool_backlog(TimePoint current_time);
  void review_waiting_jobs(TimePoint current_time);
  void review_job(ScreeningJob& job, std::size_t untried_count,
                  std::vector<ScreeningJob*>& probable_exploits, TimePoint current_time);
  [[nodiscard]] ClientClass get_skip_class(const asio::ip::address& client,
                                           TimePoint current_time) const;
  [[nodiscard]] bool should_skip_waiting_job(const ScreeningJob& job, std::size_t backlog_count,
                                             TimePoint current_time);
  [[nodiscard]] bool is_unusual(const InputFeatures& features, ClientClass client_class) const;
  void rank_job(ScreeningJob& job, TimePoint current_time);
  [[nodiscard]] ScreeningStage choose_first_stage(const ScreeningJob& job) const;
  [[nodiscard]] bool is_outside_flood(const ScreeningJob& job) const;
  [[nodiscard]] float get_queue_rank(const ScreeningJob& job) const;
  void schedule_review();
  void review_backlog();
  void update_ranking(ScreeningJob& job, TimePoint current_time);
  [[nodiscard]] bool exceeds_waiting_risk(const ScreeningJob& job, TimePoint current_time) const;
  void shed_probable_exploits(std::vector<ScreeningJob*> jobs, TimePoint current_time);

  // screening_stages.cpp: what follows each run.
  [[nodiscard]] bool must_classify_programs(const ScreeningJob& job) const;
  [[nodiscard]] bool has_failed(const ScreeningJob& job, const RunResult& result) const;
  void handle_result(ScreeningJob& job, const RunResult& result);
  void handle_isolated_failure(ScreeningJob& job, const RunResult& result);
  void handle_finished_run(ScreeningJob& job, const RunResult& result);
  void handle_lost_run(ScreeningJob& job, const RunResult& result);
  void record_run(ScreeningJob& job, const RunResult& result);
  void handle_proving_failure(ScreeningJob& job, const RunResult& result);
  // Whether the failure of the job's latest run counts against the client.
  [[nodiscard]] bool is_failure_exact(const ScreeningJob& job) const;
  // Returns whether the job runs again, with the session's archive.
  bool retry_with_archive(ScreeningJob& job, ScreeningStage stage);
  // Returns whether the job runs again, in a fresh replica.
  bool retry_opening_flow(ScreeningJob& job, const RunResult& result);
  void handle_unproven_hit(ScreeningJob& job);
  void hold_unproven_input(ScreeningJob& job);
  void await_continuation(ScreeningJob& job);
  [[nodiscard]] bool needs_run_without_history(const ScreeningJob& job) const;
  [[nodiscard]] bool needs_end_probe(const ScreeningJob& job) const;
  // These two return whether the job runs again, with other guesses.
  bool probe_guesses(ScreeningJob& job, const RunResult& result);
  bool start_literal_run(ScreeningJob& job);
  void continue_after_clean_run(ScreeningJob& job);
  void handle_discarded_input(ScreeningJob& job);
  void record_exploit(const asio::ip::address& client);
  [[nodiscard]] bool should_shed_failure(const ScreeningJob& job);
  void handle_classification(ScreeningJob& job, const ScreeningVerdict& verdict);
  void handle_violation(ScreeningJob& job, const ScreeningVerdict& verdict);
  void block_if_exact(ScreeningJob& job);

  // failed_rounds.cpp: finding the responsible input.
  void join_failed_round(ScreeningJob* job, const RunResult& result);
  void leave_failed_round(ScreeningJob& job, std::int64_t explained_count);
  void advance_failed_rounds();
  // Returns true once the round needs no further run.
  bool advance_failed_round(FailedRound& round);
  // Returns whether any candidate runs again.
  bool start_archive_runs(const FailedRound& round, const std::vector<ScreeningJob*>& candidates);
  void resolve_unexplained_round(const FailedRound& round, std::vector<ScreeningJob*>& candidates);
  void resolve_inexact_failures(const FailedRound& round, std::vector<ScreeningJob*>& candidates);
  void release_candidates(const std::vector<ScreeningJob*>& candidates);
  void replace_reused_replicas();

  AgentChannel& agent_;
  InspectionContext& context_;
  Handlers handlers_;
  ClientHistory clients_;
  RiskModel risk_model_;
  SkipPolicy skip_policy_;
  FloodControl flood_control_;
  ScreeningWarnings warnings_;
  ScreenerPool shared_pool_;
  ScreenerPool isolation_pool_;
  ScreenerPool confirmation_pool_;
  ClassificationQueue classifications_;
  EventLoop::Timer review_timer_;
  EventLoop::Timer round_timer_;

  std::uint64_t last_id_;                       // Of jobs and screeners.
  std::map<std::uint64_t, ScreeningJob> jobs_;  // Oldest first.
  std::unordered_map<std::uint64_t, SessionState> sessions_;
  std::map<std::uint64_t, FailedRound> failed_rounds_;
  std::optional<std::uint64_t> joinable_round_id_;  // While one batch of results is handled.

  std::uint64_t replica_number_ = 1;  // Changes when the shared replica is replaced.
  bool has_shared_replica_hit_ = false;
  TimePoint review_time_;  // The deadline of review_timer_.
  float round_size_ = 0;   // The moving average of the jobs that a failed round would delay.
  TimePoint last_skip_time_;
  TimePoint release_time_;           // Of the latest backlog.
  bool has_released_input_ = false;  // Some of it is still waiting.
  bool has_missed_exploit_ = false;  // There was a live hit that skipping does not explain.
  bool has_hit_at_end_of_input_ = false;
  // Until then, reused replicas are no evidence, because a fresh one has refuted a hit.
  TimePoint refutation_expiry_time_;
  // Hashes of the opening flows for which even a fresh replica opens no reply port.
  std::set<std::size_t> refused_flow_hashes_;
  std::set<Bytes> permitted_exec_signatures_;
  std::size_t harmless_program_count_ = 0;  // Classifications of new programs without a violation.
  TokenBucket<16, 200> confirmation_budget_;     // While the CPU is congested.
  TokenBucket<256, 200> classification_budget_;  // For input that has not failed.
  TokenBucket<8, 20> sample_budget_;             // For input that exceeds_waiting_risk on arrival.
  TokenBucket<1, 1000> replacement_budget_;
  TokenBucket<32, 1000> literal_budget_;  // For input that an overload would let skip.
  // The replica drops sessions when its workers are all busy. More of that is an overload.
  TokenBucket<64, 10> eviction_budget_;
  double divergent_share_ = 0;  // Of recent exchanges.
};

}  // namespace tocsin
