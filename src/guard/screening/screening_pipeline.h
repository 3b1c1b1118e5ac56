#pragma once

#include <deque>
#include <map>
#include <set>
#include <unordered_map>

#include "common/token_bucket.h"
#include "guard/screening/classification_queue.h"
#include "guard/screening/kernel_bypass.h"
#include "guard/screening/screener_pool.h"
#include "guard/screening/screening_job.h"
#include "guard/screening/screening_warnings.h"
#include "platform/clock.h"
#include "screening/policy/screening_policy.h"

namespace tocsin {

// Obtains verdicts on the input of one service. ScreeningPolicy decides which input waits for one.
// Input runs once in a shared replica, which follows the sessions of some client addresses. If that
// run fails, the input runs again alone. See ScreeningStage. Invariants:
// - Input is blocked only after it has committed a violation alone in a fresh replica, and the
//   client's exact stream has failed: there, or in the shared replica if it is too long to retain.
// - Input without a verdict passes or waits. It is shed only at a limit in ShedCause.
// - A session has at most one job. Only Shed can be delivered within submit_input.
// - No screener runs until input needs one.
class ScreeningPipeline {
 public:
  using DecisionHandler = std::function<void(const ScreeningDecision&)>;

  struct Handlers {
    // Observe mode: forwarded input would have been blocked.
    std::function<void(const BugId&, const SocketAddress& client, ByteView input)> on_violation;
    std::function<KernelPath*()> get_kernel_path;  // Null on the proxy path.
  };

  static constexpr std::size_t kMaxBackgroundJobCount = 256;

  ScreeningPipeline(EventLoop& loop, AgentChannel& agent, InspectionContext& context,
                    Handlers handlers);

  // For sessions. `session` must stay valid until end_session.
  // Whether the session's next frame passes unscreened. If not, submit_input must follow.
  [[nodiscard]] bool should_skip(const LoggedSession& session, bool is_cut_off,
                                 TimePoint current_time);
  // The same without a frame, for a client that the gate serves.
  [[nodiscard]] bool may_skip(const LoggedSession& session, TimePoint current_time) const;
  // Whether the service holds no input that could become an exploit when the stream ends.
  [[nodiscard]] bool is_at_request_boundary(const LoggedSession& session) const;
  // Whether a replica has answered the session's last forwarded frames.
  [[nodiscard]] bool expects_reply(const LoggedSession& session) const;
  [[nodiscard]] bool must_screen_end(const LoggedSession& session, TimePoint current_time) const;
  void submit_input(const LoggedSession& session, ScreeningInput input, DecisionHandler handler);
  // Observe mode: screens the session's last frame, which has been forwarded, unless too many wait.
  void observe_frame(const LoggedSession& session);
  void add_live_reply(const LoggedSession& session, ByteView reply);
  // The session's DecisionHandler is not called afterwards.
  void end_session(const LoggedSession& session);

  // For the agent's commands.
  void set_coverage(ScreeningCoverage coverage);
  // Both assume the worst until set_coverage. A new filter keeps the screeners: if it has checks,
  // the agent restarts them before that call.
  void handle_new_filter();
  void handle_filter_removal();
  // Call it when the build or the replicas' checks have changed, and when the agent has gone.
  void restart_screeners();
  // Call it when the agent has supplied or withdrawn a back end.
  void resume_screening();
  // Call it when sessions have waited for the gate or the back end, and may now continue. The
  // sessions that start within arrival_delay belong to that backlog.
  void handle_backlog_release(Duration arrival_delay = {}) {
    release_time_ = std::max(release_time_, get_current_time() + arrival_delay);
  }
  // Says whether the session's next frames have waited outside of it, in the kernel's queue.
  void set_released_input(const LoggedSession& session, bool has_released_input) {
    sessions_[session.session_id].has_released_input = has_released_input;
  }
  void attach_screener(std::uint64_t screener_id, FileDescriptor socket);
  void apply_verdict(std::uint64_t classification_id, const ScreeningVerdict& verdict) {
    classifications_.apply_verdict(classification_id, verdict);
  }
  void record_block(const asio::ip::address& client);
  void record_shed(ShedCause cause);

  // Whether new connections of the client compete with those of others for the service's workers.
  // If so, few of them may be open, counting get_suspect_job_count.
  [[nodiscard]] bool must_limit_connections(const asio::ip::address& client,
                                            TimePoint current_time) const;
  // Whether the rate of blocks exceeds block_budget_.
  [[nodiscard]] bool is_flooded(TimePoint current_time) const {
    return current_time < flood_deadline_;
  }
  [[nodiscard]] std::size_t get_suspect_job_count() const { return suspect_job_count_; }
  [[nodiscard]] const ScreeningPolicy& get_policy() const { return policy_; }
  [[nodiscard]] const ScreeningCoverage& get_coverage() const { return coverage_; }
  void fill_status(GuardServiceStatus& status) const;

 private:
  using RunResult = screening_wire::Result;

  // One shared replica, and the requests that wait for it.
  struct Shard {
    Shard(ScreeningPipeline& pipeline, std::size_t index);

    ScreenerPool pool;
    std::uint64_t replica_number;  // Unique. Changes when the replica is replaced.
    bool has_hit = false;          // Since then.
  };

  struct SessionState {
    std::uint64_t job_id = 0;
    // The shard has the session's first followed_frame_count frames if replica_number is its own.
    std::size_t shard_index = 0;
    std::uint64_t replica_number = 0;
    std::optional<std::uint64_t> followed_frame_count;
    bool has_gap = false;        // What it has is not the client's exact stream.
    bool needs_archive = false;  // Its head and tail decide nothing.
    // The client's exact stream is known to fail within this many frames.
    std::uint64_t failed_frame_count = 0;
    std::size_t reply_bytes = 0;                        // Sent to it since the last input.
    std::optional<std::uint64_t> boundary_frame_count;  // See is_at_request_boundary.
    bool has_released_input = false;
    std::uint64_t answered_frame_count = 0;  // A replica has answered a batch that ended there.
  };

  // screening_pipeline.cpp: jobs.
  [[nodiscard]] Protocol get_protocol(const LoggedSession& session) const;
  void start_job(ScreeningJob job);
  [[nodiscard]] ScreeningJob* find_job(std::uint64_t job_id);
  void enter_stage(ScreeningJob& job, ScreeningStage stage, IsolationScope scope = {});
  void finish_job(ScreeningJob& job, ScreeningAction action);
  void shed_job(ScreeningJob& job, ShedCause cause);
  ScreeningJob remove_job(ScreeningJob& job);
  void forget_session(std::uint64_t session_id);
  // The session's next input replays its history.
  void close_shared_connection(std::uint64_t session_id);

  // replica_requests.cpp: screeners, and what is sent to them.
  [[nodiscard]] ScreenerPool::Handlers make_pool_handlers(std::optional<std::size_t> shard_index);
  [[nodiscard]] std::uint64_t request_screener();
  void visit_pools(const std::function<void(ScreenerPool&)>& visitor);
  [[nodiscard]] ScreenerPool* find_pool(const ScreeningJob& job);
  [[nodiscard]] std::size_t choose_shard(const ScreeningJob& job) const;
  void start_needed_shard(std::size_t backlog_count, TimePoint current_time);
  // Returns whether the shared replica needs the job's history.
  [[nodiscard]] bool follow_session(const ScreeningJob& job);
  void build_request(ScreeningJob& job, screening_wire::Request& request);
  [[nodiscard]] bool uses_archive(const ScreeningJob& job) const;
  [[nodiscard]] bool has_exact_history(const ScreeningJob& job) const;
  // The shared replica may not have answered the job's session, or the logins that it needs.
  void forget_issued_tokens(const ScreeningJob& job);
  void add_history(ScreeningJob& job, screening_wire::Request& request);
  void handle_results(const ScreenerPool& pool, const screening_wire::ResultBatch& batch);
  void handle_shard_results(Shard& shard, const screening_wire::ResultBatch& batch);
  void replace_reused_replicas(const ScreeningJob& job);

  // policy_updates.cpp: what the policy is told, and what follows from its answers.
  [[nodiscard]] AddressClass classify_client(const LoggedSession& session) const;
  [[nodiscard]] bool has_released_input(const LoggedSession& session) const;
  [[nodiscard]] bool is_released(const LoggedSession& session, TimePoint current_time) const;
  // For input on which the replicas give no verdict.
  [[nodiscard]] bool may_pass_unscreened(const LoggedSession& session) const;
  void register_job(ScreeningJob& job);
  void rank_job(ScreeningJob& job);
  void record_hit(ScreeningJob& job, bool is_exact);
  void update_replica_availability(bool has_pool_failed);
  void schedule_update();
  void update_policy();
  void publish_policy(TimePoint current_time);
  void review_jobs(TimePoint current_time);
  // If it waits in the wrong queue, or is due for another run.
  void requeue_job(ScreeningJob& job, TimePoint current_time);
  void record_oldest_wait(TimePoint current_time);

  // screening_stages.cpp: what follows each run.
  [[nodiscard]] bool must_classify_programs(const ScreeningJob& job) const;
  [[nodiscard]] bool are_programs_permitted(const auto& exec_signatures) const {
    return std::ranges::all_of(exec_signatures, [this](const Bytes& signature) {
      return permitted_exec_signatures_.contains(signature);
    });
  }
  [[nodiscard]] bool has_failed(const ScreeningJob& job, const RunResult& result) const;
  void handle_result(ScreeningJob& job, const RunResult& result);
  void record_run(ScreeningJob& job, const RunResult& result);
  void handle_lost_run(ScreeningJob& job);
  void handle_shared_result(ScreeningJob& job, const RunResult& result);
  void handle_isolated_failure(ScreeningJob& job, const RunResult& result);
  void handle_exact_failure(ScreeningJob& job, const RunResult& result);
  void handle_clean_run(ScreeningJob& job, const RunResult& result);
  // Whether the failure of the job's latest run counts against the client.
  [[nodiscard]] bool is_failure_exact(const ScreeningJob& job) const;
  // These three return whether the job has entered another stage.
  bool retry_with_archive(ScreeningJob& job);
  bool retry_opening_flow(ScreeningJob& job, const RunResult& result);
  bool explain_shared_failure(ScreeningJob& job);
  void continue_after_clean_run(ScreeningJob& job);
  void handle_native_classification(ScreeningJob& job, const RunResult& result);
  [[nodiscard]] bool needs_run_without_history(const ScreeningJob& job) const;
  [[nodiscard]] bool needs_end_probe(const ScreeningJob& job) const;
  [[nodiscard]] bool needs_literal_run(const ScreeningJob& job);
  // If may_improve, another run could give a verdict.
  void pass_or_hold(ScreeningJob& job, bool may_improve);
  void hold_job(ScreeningJob& job, bool may_improve);
  void await_continuation(ScreeningJob& job);
  void handle_classification(ScreeningJob& job, const ScreeningVerdict& verdict);
  void pass_permitted_programs();
  void handle_violation(ScreeningJob& job, const ScreeningVerdict& verdict);
  void block_if_exact(ScreeningJob& job);

  EventLoop& loop_;
  AgentChannel& agent_;
  InspectionContext& context_;
  Handlers handlers_;
  std::uint64_t last_id_;  // Of jobs, screeners and shared replicas.
  // True without a proven bug.
  ScreeningCoverage coverage_{.is_covered = true, .is_checked = true};
  ScreeningPolicy policy_;
  KernelBypass kernel_bypass_;
  ScreeningWarnings warnings_;
  std::deque<Shard> shards_;  // Never empty.
  ScreenerPool isolation_pool_;
  ClassificationQueue classifications_;
  EventLoop::Timer update_timer_;

  std::map<std::uint64_t, ScreeningJob> jobs_;  // Oldest first.
  std::unordered_map<std::uint64_t, SessionState> sessions_;
  std::size_t suspect_job_count_ = 0;  // Those outside QueueLane::Ordinary.

  TimePoint update_time_;  // The deadline of update_timer_.
  TimePoint review_time_;
  std::optional<TimePoint> shard_backlog_time_;
  std::uint64_t input_count_ = 0;  // At the last update.
  TimePoint last_skip_time_;
  TimePoint flood_deadline_;
  TimePoint release_time_;           // Of the latest backlog.
  bool has_missed_exploit_ = false;  // There was a live hit that skipping does not explain.
  bool has_hit_at_end_of_input_ = false;
  // Hashes of the opening flows for which even a fresh replica opens no reply port.
  std::set<std::size_t> refused_flow_hashes_;
  std::set<Bytes> permitted_exec_signatures_;
  std::size_t harmless_program_count_ = 0;  // Classifications of new programs without a violation.
  TokenBucket<256, 200> sample_budget_;     // For the classification of a cut-off host's input.
  TokenBucket<32, 1000> literal_budget_;    // For the literal runs of long sessions.
  TokenBucket<16, 50> block_budget_;
  TokenBucket<1, 1000> replacement_budget_;
  double divergent_share_ = 0;  // Of recent exchanges.
};

}  // namespace tocsin
