#include "guard/screening/screening_pipeline.h"

#include "platform/clock.h"
#include "platform/system_load.h"

namespace tocsin {
namespace {

constexpr Duration kMaxLiveHitDelay = std::chrono::seconds(1);
constexpr std::size_t kMaxLiveReplyBytes = 4096;
constexpr std::size_t kMaxFollowedHitCount = 8;

ScreenerPool::Limits make_isolation_limits() {
  return {.max_screener_count = std::clamp<std::size_t>(count_usable_cores() * 3 / 4, 2, 8),
          .max_outstanding_count = 4,
          .runs_in_sequence = true};
}

}  // namespace

// IDs start from the clock, so a late answer for a removed service matches nothing of a later
// service with the same name.
ScreeningPipeline::ScreeningPipeline(EventLoop& loop, AgentChannel& agent,
                                     InspectionContext& context, Handlers handlers)
    : loop_(loop),
      agent_(agent),
      context_(context),
      handlers_(std::move(handlers)),
      last_id_(get_current_time().time_since_epoch().count()),
      isolation_pool_(loop, make_isolation_limits(), make_pool_handlers(std::nullopt)),
      classifications_(loop, agent, context),
      update_timer_(loop, [this] { update_policy(); }) {
  shards_.emplace_back(*this, 0);
}

void ScreeningPipeline::set_coverage(ScreeningCoverage coverage) {
  if (context_.filters.empty()) coverage.is_covered = coverage.is_checked = true;
  const ScreeningCoverage previous = std::exchange(coverage_, coverage);
  const TimePoint current_time = get_current_time();
  if (coverage.has_live_hit != previous.has_live_hit) {
    ++context_.screening_generation;  // Other variants may have skipped screening with it.
    has_missed_exploit_ =
        coverage.has_live_hit && current_time > last_skip_time_ + kMaxLiveHitDelay;
    if (coverage.has_live_hit) policy_.record_live_hit(current_time);
  }
  publish_policy(current_time);
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    ScreeningJob& job = (next++)->second;
    if (job.stage == ScreeningStage::Unresolved && coverage.is_covered && !previous.is_covered) {
      finish_job(job, ScreeningAction::Retry);
    } else if (job.stage == ScreeningStage::Classification && coverage.is_checked &&
               !previous.is_checked && job.evidence.outcome == screening_wire::CLEAN) {
      // Replicas now show what this input awaits from the agent, which is far slower.
      classifications_.cancel_request(std::exchange(job.classification_id, 0));
      enter_stage(job, ScreeningStage::Shared);
    }
  }
}

void ScreeningPipeline::handle_new_filter() {
  set_coverage({.has_live_hit = coverage_.has_live_hit});
  ++context_.screening_generation;
}

void ScreeningPipeline::handle_filter_removal() {
  handle_new_filter();
  restart_screeners();
}

void ScreeningPipeline::restart_screeners() {
  ++context_.screening_generation;
  permitted_exec_signatures_.clear();
  harmless_program_count_ = 0;
  refused_flow_hashes_.clear();
  // The agent answers a pending request after this command, and so with the new checks.
  visit_pools([this](ScreenerPool& pool) { pool.stop_screeners(agent_.is_open()); });
  if (!agent_.is_open()) classifications_.abandon_outstanding_requests();
  update_replica_availability(/*has_pool_failed=*/false);
}

void ScreeningPipeline::resume_screening() {
  policy_.end_outage();
  // The agent reports only the first live hit, and each later one restarts the service.
  if (coverage_.has_live_hit) policy_.record_live_hit(get_current_time());
  publish_policy(get_current_time());
  if (jobs_.empty()) return;
  visit_pools(&ScreenerPool::schedule_dispatch);
  classifications_.schedule_dispatch();
}

void ScreeningPipeline::record_shed(ShedCause cause) {
  ++context_.counters.shed_count;
  warnings_.record_shed(cause, get_current_time());
}

void ScreeningPipeline::fill_status(GuardServiceStatus& status) const {
  status.screening_session_count = jobs_.size();
  status.screener_count += isolation_pool_.get_screener_count();
  for (const Shard& shard : shards_) status.screener_count += shard.pool.get_screener_count();
  status.has_screener_failed = shards_.front().pool.has_failed();
  status.divergent_share = divergent_share_;
  status.screening_warnings = warnings_.list_warnings(context_.settings.name, get_current_time());
}

bool ScreeningPipeline::is_at_request_boundary(const LoggedSession& session) const {
  if ((session.is_answered && !session.may_end_inside_request) || session.ends_request ||
      session.record.empty())
    return true;
  const auto state = sessions_.find(session.session_id);
  return state != sessions_.end() &&
         state->second.boundary_frame_count == session.record.get_view().total_frame_count;
}

bool ScreeningPipeline::expects_reply(const LoggedSession& session) const {
  const auto state = sessions_.find(session.session_id);
  return state != sessions_.end() && !session.record.empty() &&
         state->second.answered_frame_count == session.record.get_view().total_frame_count;
}

void ScreeningPipeline::submit_input(const LoggedSession& session, ScreeningInput input,
                                     DecisionHandler handler) {
  // Observe mode may have left a job for frames that the service already has.
  if (ScreeningJob* job = find_job(sessions_[session.session_id].job_id)) remove_job(*job);
  start_job({.session = &session,
             .input = std::move(input),
             .frame_index = session.record.get_view().total_frame_count,
             .on_decision = std::move(handler)});
}

void ScreeningPipeline::observe_frame(const LoggedSession& session) {
  // A job that is in progress continues with the later frames.
  if (jobs_.size() >= kMaxBackgroundJobCount || sessions_[session.session_id].job_id != 0) return;
  ScreeningJob job{.session = &session,
                   .frame_index = session.record.get_view().total_frame_count - 1};
  job.input = copy_forwarded_frames(session, get_protocol(session), job.frame_index);
  start_job(std::move(job));
}

void ScreeningPipeline::add_live_reply(const LoggedSession& session, ByteView reply) {
  const auto entry = sessions_.find(session.session_id);
  if (entry == sessions_.end()) return;
  SessionState& state = entry->second;
  Shard& shard = shards_.at(state.shard_index);
  if (state.replica_number != shard.replica_number || state.reply_bytes >= kMaxLiveReplyBytes ||
      state.followed_frame_count != session.record.get_view().total_frame_count) {
    return;
  }
  if (screening_wire::Request* request = shard.pool.add_notification()) {
    reply = reply.substr(0, kMaxLiveReplyBytes - state.reply_bytes);
    state.reply_bytes += reply.size();
    request->set_session_id(session.session_id);
    request->add_operations()->set_live_reply(reply.data(), reply.size());
  }
}

void ScreeningPipeline::end_session(const LoggedSession& session) {
  const auto state = sessions_.find(session.session_id);
  if (state == sessions_.end()) return;
  ScreeningJob* const job = find_job(state->second.job_id);
  if (job != nullptr && !job->on_decision) {
    job->session_copy = std::make_unique<LoggedSession>(session);
    job->session = job->session_copy.get();
    return;
  }
  // The session's timer starts a moment before its job.
  if (job != nullptr &&
      get_current_time() - remove_job(*job).start_time >= context_.settings.hold_timeout * 9 / 10)
    record_shed(ShedCause::HoldTimeout);
  forget_session(session.session_id);
}

void ScreeningPipeline::forget_session(std::uint64_t session_id) {
  close_shared_connection(session_id);
  sessions_.erase(session_id);
}

void ScreeningPipeline::close_shared_connection(std::uint64_t session_id) {
  SessionState& state = sessions_.at(session_id);
  if (state.replica_number == 0) return;
  state.followed_frame_count.reset();
  if (screening_wire::Request* request = shards_.at(state.shard_index).pool.add_notification()) {
    request->set_session_id(session_id);
    request->set_ends_session(true);
  }
}

Protocol ScreeningPipeline::get_protocol(const LoggedSession& session) const {
  const GuardServiceSettings& settings = context_.settings;
  return session.listener_index == 0 || session.listener_index > settings.extra_listeners.size()
             ? settings.protocol
             : settings.get_listener(session.listener_index).protocol;
}

void ScreeningPipeline::start_job(ScreeningJob job) {
  job.protocol = get_protocol(*job.session);
  job.start_time = get_current_time();
  job.entry = {++last_id_, job.session->client.address()};
  sessions_[job.session->session_id].job_id = last_id_;
  ++context_.counters.screening_count;
  ScreeningJob& started = jobs_.emplace_hint(jobs_.end(), last_id_, std::move(job))->second;
  register_job(started);
  if (started.input.follows_rejection) return enter_stage(started, ScreeningStage::Isolated);
  if (started.input.continuation == Continuation::TimedOut)
    return shed_job(started, ShedCause::HoldTimeout);
  enter_stage(started, ScreeningStage::Shared);
}

ScreeningJob* ScreeningPipeline::find_job(std::uint64_t job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

void ScreeningPipeline::enter_stage(ScreeningJob& job, ScreeningStage stage, IsolationScope scope) {
  // Each open connection of a variant that awaits its proof would slow the shared replica's rounds.
  const bool is_closed = job.evidence.has_hit && jobs_.size() > kMaxFollowedHitCount &&
                         job.has_short_history() &&
                         sessions_.at(job.session->session_id).followed_frame_count;
  if (is_closed) close_shared_connection(job.session->session_id);
  if (is_closed || stage == ScreeningStage::Isolated) forget_issued_tokens(job);
  job.stage = stage;
  job.scope = scope;
  job.is_running = false;
  rank_job(job);
  if (stage == ScreeningStage::Shared) job.shard_index = choose_shard(job);
  if (ScreenerPool* pool = find_pool(job)) return pool->submit_request(job.entry);
  if (stage == ScreeningStage::Unresolved) return;
  // With its history, a larger batch could exceed kMaxSessionMessageCount.
  if (job.input.can_split && job.input.messages.size() > kMaxScreeningBatchFrameCount)
    return finish_job(job, ScreeningAction::Split);
  job.classification_id = classifications_.enqueue_request(
      {job.entry,
       [this, &job] {
         job.evidence.is_inexact = !job.scope.has_history || !job.session->has_whole_stream();
         return job.describe_session(context_.log, job.stage == ScreeningStage::Classification);
       },
       [this, &job](const ScreeningVerdict& verdict) {
         job.classification_id = 0;
         handle_classification(job, verdict);
       }});
}

ScreeningJob ScreeningPipeline::remove_job(ScreeningJob& job) {
  if (ScreenerPool* pool = find_pool(job); pool != nullptr && !job.is_running)
    pool->cancel_request(job.entry);
  if (job.classification_id != 0) classifications_.cancel_request(job.classification_id);
  policy_.remove_waiting_input(job.entry.screening_id);
  if (job.entry.lane != QueueLane::Ordinary) --suspect_job_count_;
  sessions_.at(job.session->session_id).job_id = 0;
  return std::move(jobs_.extract(job.entry.screening_id).mapped());
}

void ScreeningPipeline::finish_job(ScreeningJob& job, ScreeningAction action) {
  ScreeningJob finished = remove_job(job);
  const LoggedSession& session = *finished.session;
  const ScreeningEvidence& evidence = finished.evidence;
  const std::uint64_t end_index = finished.frame_index + finished.input.frame_count;
  if (action == ScreeningAction::Pass && evidence.ends_request)
    sessions_.at(session.session_id).boundary_frame_count = end_index;
  if (action == ScreeningAction::Pass && evidence.has_reply)
    sessions_.at(session.session_id).answered_frame_count = end_index;
  if (action == ScreeningAction::PassUnscreened) last_skip_time_ = get_current_time();
  // A UDP flow continues, and the shared replica cannot follow it without the blocked datagram.
  if (action == ScreeningAction::Block)
    sessions_.at(session.session_id).failed_frame_count = UINT64_MAX;
  if (finished.on_decision) {
    return finished.on_decision({action, evidence.bug_id, evidence.discards_history,
                                 evidence.has_reply, evidence.suspect_frame_index});
  }
  if (action == ScreeningAction::Block && context_.settings.mode == GuardMode::Observe)
    handlers_.on_violation(evidence.bug_id, session.client, finished.input.messages.back());
  if (end_index < session.record.get_view().total_frame_count) {
    ScreeningJob next{.session = &session,
                      .session_copy = std::move(finished.session_copy),
                      .frame_index = end_index};
    next.input = copy_forwarded_frames(session, get_protocol(session), next.frame_index);
    start_job(std::move(next));
  } else if (finished.session_copy) {
    forget_session(session.session_id);
  }
}

void ScreeningPipeline::shed_job(ScreeningJob& job, ShedCause cause) {
  if (job.on_decision) record_shed(cause);
  finish_job(job, ScreeningAction::Shed);
}

}  // namespace tocsin
