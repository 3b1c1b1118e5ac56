#include "guard/screening/screening_pipeline.h"

#include <cmath>

#include "platform/clock.h"

namespace tocsin {
namespace {

// A larger round only delays its first input.
constexpr ScreenerPool::Limits kSharedLimits{.max_screener_count = 1, .max_outstanding_count = 128};
constexpr ScreenerPool::Limits kIsolationLimits{.max_screener_count = 3,
                                                .max_outstanding_count = 4};
constexpr Duration kMaxLiveHitDelay = std::chrono::seconds(1);
// With a larger backlog, the shared replica has no time to await timers.
constexpr std::size_t kMaxTimerBacklogCount = 8;
constexpr std::size_t kMaxLiveReplyBytes = 4096;
// A client repeats a token of another session early, if at all.
constexpr std::uint64_t kMaxSourceSearchFrameCount = 8;
constexpr std::size_t kMaxRecentSessionCount = 3;
// The weight of one exchange in divergent_share_.
constexpr double kDivergenceWeight = 1.0 / 64;

}  // namespace

// IDs start from the clock, so a late answer for a removed service matches nothing of a later
// service with the same name.
ScreeningPipeline::ScreeningPipeline(EventLoop& loop, AgentChannel& agent,
                                     InspectionContext& context, Handlers handlers)
    : agent_(agent),
      context_(context),
      handlers_(std::move(handlers)),
      skip_policy_(context.settings),
      shared_pool_(loop, kSharedLimits, make_pool_handlers(shared_pool_)),
      isolation_pool_(loop, kIsolationLimits, make_pool_handlers(isolation_pool_)),
      confirmation_pool_(loop, {}, make_pool_handlers(confirmation_pool_)),
      classifications_(loop, agent, context),
      review_timer_(loop, [this] { review_backlog(); }),
      round_timer_(loop, [this] { advance_failed_rounds(); }),
      last_id_(get_current_time().time_since_epoch().count()) {}

ScreenerPool::Handlers ScreeningPipeline::make_pool_handlers(const ScreenerPool& pool) {
  return {[this] { return request_screener(); },
          [this](std::uint64_t job_id, auto& request) { build_request(jobs_.at(job_id), request); },
          [this, &pool](const auto& batch) { handle_results(pool, batch); }};
}

std::uint64_t ScreeningPipeline::request_screener() {
  if (!agent_.is_open() || !context_.gate.has_filters) return 0;
  guard_wire::Report report;
  report.set_service(context_.settings.name);
  report.set_screener_request(++last_id_);
  agent_.send_report(report);
  return last_id_;
}

void ScreeningPipeline::attach_screener(std::uint64_t screener_id, FileDescriptor socket) {
  for (ScreenerPool* pool : {&shared_pool_, &isolation_pool_, &confirmation_pool_})
    pool->attach_screener(screener_id, socket);
}

void ScreeningPipeline::set_policy(ScreeningPolicy policy) {
  if (context_.filters.empty()) policy.is_covered = policy.is_checked = true;
  const bool has_gained_checks = policy.is_checked && !skip_policy_.protection.is_checked;
  if (policy.has_live_hit != skip_policy_.protection.has_live_hit) {
    ++context_.screening_generation;  // Other variants may have skipped screening with it.
    has_missed_exploit_ =
        policy.has_live_hit && get_current_time() > last_skip_time_ + kMaxLiveHitDelay;
  }
  skip_policy_.protection = policy;
  for (auto next = jobs_.begin(); policy.is_covered && next != jobs_.end();) {
    ScreeningJob& job = (next++)->second;
    if (job.stage == ScreeningStage::Unproven) finish_job(job, ScreeningAction::Retry);
  }
  if (!has_gained_checks) return;
  // Replicas now show what this input awaits from the agent, which is far slower.
  for (auto& [job_id, job] : jobs_) {
    if (job.stage != ScreeningStage::Classification || job.has_failed_alone) continue;
    classifications_.cancel_request(std::exchange(job.classification_id, 0));
    enter_stage(job, choose_first_stage(job));
  }
}

void ScreeningPipeline::handle_new_filter() {
  set_policy({.has_live_hit = skip_policy_.protection.has_live_hit});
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
  for (ScreenerPool* pool : {&shared_pool_, &isolation_pool_, &confirmation_pool_})
    pool->stop_screeners();
  if (!agent_.is_open()) classifications_.abandon_outstanding_requests();
  update_replica_availability(/*has_pool_failed=*/false);
}

// The lease of a stopped agent expires soon, and then the gate's policy decides.
void ScreeningPipeline::update_replica_availability(bool has_pool_failed) {
  skip_policy_.set_replica_availability(
      agent_.is_open() && !has_pool_failed,
      std::max(get_current_time(), agent_.is_open() ? TimePoint() : context_.gate.lease_deadline));
}

void ScreeningPipeline::resume_screening() {
  skip_policy_.set_replica_availability(true, get_current_time());
  if (jobs_.empty()) return;
  for (ScreenerPool* pool : {&shared_pool_, &isolation_pool_, &confirmation_pool_})
    pool->schedule_dispatch();
  classifications_.schedule_dispatch();
}

void ScreeningPipeline::record_block(const asio::ip::address& client, bool is_screened) {
  const TimePoint current_time = get_current_time();
  if (!is_screened) record_exploit(client);
  // The worm is among the clients that could skip.
  if (clients_.is_in_benign_subnet(client, current_time))
    skip_policy_.suspend_skipping(current_time + SkipPolicy::kMaxSuspension);
  clients_.mark_attacker(client, current_time);
}

void ScreeningPipeline::record_shed(ShedCause cause) {
  ++context_.counters.shed_count;
  warnings_.record_shed(cause, get_current_time());
}

void ScreeningPipeline::fill_status(GuardServiceStatus& status) const {
  status.screening_session_count = jobs_.size();
  for (const ScreenerPool* pool : {&shared_pool_, &isolation_pool_, &confirmation_pool_})
    status.screener_count += pool->get_screener_count();
  status.has_screener_failed = shared_pool_.has_failed();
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

bool ScreeningPipeline::must_screen_end(const LoggedSession& session,
                                        TimePoint current_time) const {
  return !is_at_request_boundary(session) || session.has_unterminated_line ||
         skip_policy_.protection.has_live_hit ||
         !skip_policy_.may_pass_unscreened(
             clients_.classify_client(session.client.address(), current_time));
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
  if (!session.is_answered) state.reply_latency = get_current_time() - session.last_input_time;
  if (state.replica_number != replica_number_ || state.reply_bytes >= kMaxLiveReplyBytes ||
      state.followed_frame_count != session.record.get_view().total_frame_count) {
    return;
  }
  if (screening_wire::Request* request = shared_pool_.add_notification()) {
    reply = reply.substr(0, kMaxLiveReplyBytes - state.reply_bytes);
    state.reply_bytes += reply.size();
    request->set_session_id(session.session_id);
    request->add_operations()->set_live_reply(reply.data(), reply.size());
  }
}

void ScreeningPipeline::end_session(const LoggedSession& session) {
  const auto state = sessions_.find(session.session_id);
  ScreeningJob* const job = state == sessions_.end() ? nullptr : find_job(state->second.job_id);
  const TimePoint current_time = get_current_time();
  if (job == nullptr && !session.record.empty() && !session.has_rejected_input) {
    const bool is_login = !session.token_keys.empty() && session.source_ids.empty();
    is_login ? clients_.record_login(session.client.address(), current_time)
             : clients_.record_benign_session(session.client.address(), current_time);
  }
  if (state == sessions_.end()) return;
  if (job != nullptr && job->on_decision &&
      current_time - job->start_time >= context_.settings.hold_timeout)
    warnings_.record_shed(ShedCause::HoldTimeout, current_time);
  if (job != nullptr && !job->on_decision) {
    job->session_copy = std::make_unique<LoggedSession>(session);
    job->session = job->session_copy.get();
    return;
  }
  if (job != nullptr) remove_job(*job);
  forget_session(session.session_id);
}

void ScreeningPipeline::forget_session(std::uint64_t session_id) {
  if (sessions_.extract(session_id).mapped().replica_number == 0) return;
  if (screening_wire::Request* request = shared_pool_.add_notification()) {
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
  job.features = extract_features(
      job.session->record.get_view(), job.session->is_answered || job.protocol == Protocol::Udp,
      job.input.messages.empty() ? ByteView() : job.input.messages.front());
  if (job.frame_index >= ClientHistory::kMinCleanPassCount && !job.session->has_rejected_input)
    clients_.record_benign_session(job.entry.client, job.start_time);
  rank_job(job, job.start_time);
  sessions_[job.session->session_id].job_id = last_id_;
  ++context_.counters.screening_count;
  schedule_review();
  ScreeningJob& started = jobs_.emplace_hint(jobs_.end(), last_id_, std::move(job))->second;
  if (started.input.follows_rejection) return enter_stage(started, ScreeningStage::Attribution);
  if (started.input.continuation == Continuation::TimedOut)
    return shed_job(started, ShedCause::HoldTimeout);
  if (exceeds_waiting_risk(started, started.start_time) &&
      !sample_budget_.try_take_tokens(started.start_time))
    return shed_job(started, ShedCause::HostileClient);
  enter_stage(started, choose_first_stage(started));
}

ScreeningJob* ScreeningPipeline::find_job(std::uint64_t job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

ScreenerPool* ScreeningPipeline::find_pool(const ScreeningJob& job) {
  const ScreeningStage stage = job.stage;
  if (stage == ScreeningStage::Candidate || stage >= ScreeningStage::Unproven) return nullptr;
  if (stage == ScreeningStage::Shared) return &shared_pool_;
  const bool is_fresh = stage == ScreeningStage::Confirmation || job.scope.needs_fresh_replica;
  return is_fresh ? &confirmation_pool_ : &isolation_pool_;
}

void ScreeningPipeline::enter_stage(ScreeningJob& job, ScreeningStage stage, IsolationScope scope) {
  job.stage = stage;
  job.scope = scope;
  job.is_running = false;
  if (ScreenerPool* pool = find_pool(job))
    return pool->submit_request({job.entry.screening_id, job.entry.client, get_queue_rank(job)});
  if (stage < ScreeningStage::Classification) return;
  // With its history, a larger batch could exceed kMaxSessionMessageCount.
  if (job.input.can_split && job.input.messages.size() > kMaxScreeningBatchFrameCount)
    return finish_job(job, ScreeningAction::Split);
  job.classification_id = classifications_.enqueue_request(
      {job.entry.client, job.entry.risk,
       [this, &job] {
         job.is_run_inexact = !job.scope.has_history || !job.session->has_whole_stream();
         return job.describe_session(context_.log, job.stage == ScreeningStage::Classification);
       },
       [this, &job](const ScreeningVerdict& verdict) {
         job.classification_id = 0;
         handle_classification(job, verdict);
       }});
}

bool ScreeningPipeline::follow_session(const ScreeningJob& job) {
  SessionState& state = sessions_.at(job.session->session_id);
  bool needs_history =
      state.replica_number != replica_number_ || state.followed_frame_count != job.frame_index;
  if (!needs_history && job.frame_index < kMaxSourceSearchFrameCount &&
      !job.session->opening_flow && !job.input.messages.empty()) {
    needs_history =
        std::ranges::any_of(context_.log.find_sources(*job.session, job.input.messages.front()),
                            [this](std::uint64_t session_id) {
                              const LoggedSession* source = context_.log.find_session(session_id);
                              return source != nullptr && !source->is_unreplayable &&
                                     source->replica_number != replica_number_;
                            });
  }
  if (needs_history) state.has_gap = !has_exact_history(job);
  state.replica_number = job.session->replica_number = replica_number_;
  state.followed_frame_count = job.frame_index + job.input.frame_count;
  state.reply_bytes = 0;
  return needs_history;
}

void ScreeningPipeline::build_request(ScreeningJob& job, screening_wire::Request& request) {
  const bool is_shared = job.stage == ScreeningStage::Shared;
  job.is_running = true;
  job.replica_number = replica_number_;
  request.set_client_key(std::hash<asio::ip::address>()(job.entry.client));
  request.set_replaces_replica(find_pool(job) == &confirmation_pool_);
  // A hit that needs a helper's empty output is no proof. If it is real, the live check stops it.
  request.set_simulates_helper_output(job.stage == ScreeningStage::Confirmation &&
                                      skip_policy_.protection.is_covered);
  request.set_awaits_timers(has_missed_exploit_ &&
                            (!is_shared || jobs_.size() <= kMaxTimerBacklogCount));
  binding::GuessSet literal_guesses = job.scope.literal_guesses | job.guess_trials.get_quantities();
  // An untranslated handle can hide a variant, which only an execution filter would then stop.
  if (is_shared && skip_policy_.protection.is_covered && !skip_policy_.protection.has_live_hit &&
      !job.input.is_cut_off && sessions_.at(job.session->session_id).has_closed_after_guess)
    literal_guesses |= binding::kNumberGuesses;
  request.set_literal_guesses(literal_guesses);
  if (!is_shared) request.set_shifted_guesses(job.guess_trials.get_shifted_guess());
  request.set_keeps_alignment(job.guess_trials.keeps_alignment());
  request.set_session_id(is_shared ? job.session->session_id : 0);
  request.set_starts_session(!is_shared || follow_session(job));
  job.is_run_inexact =
      is_shared ? sessions_.at(job.session->session_id).has_gap : !has_exact_history(job);
  if (request.starts_session()) add_history(job, request);
  add_input_operations(request, job);
  if (!job.session->opening_flow) return;
  for (screening_wire::Operation& operation : *request.mutable_operations()) {
    operation.set_listener_index(job.session->listener_index);
    operation.set_opens_reply_port(operation.connection_index() == 1);
    operation.set_follows_reply_port(operation.connection_index() == 0);
  }
}

bool ScreeningPipeline::uses_archive(const ScreeningJob& job) const {
  return job.session->archive && sessions_.at(job.session->session_id).needs_archive;
}

bool ScreeningPipeline::has_exact_history(const ScreeningJob& job) const {
  return job.scope.has_history && (job.session->has_whole_stream() || uses_archive(job));
}

void ScreeningPipeline::add_history(ScreeningJob& job, screening_wire::Request& request) {
  const ObservedSession history =
      job.describe_session(context_.log, /*includes_input=*/false, uses_archive(job));
  job.source_ids.clear();
  const auto add_source = [&](const ObservedSession& source) {
    job.source_ids.push_back(source.session_id);
    add_history_operations(request, source, job.source_ids.size());
  };
  for (const ObservedSession& source : history.sources) {
    const LoggedSession* logged = context_.log.find_session(source.session_id);
    if (job.stage != ScreeningStage::Shared || logged == nullptr || job.session->opening_flow ||
        std::exchange(logged->replica_number, replica_number_) != replica_number_ ||
        job.retry_count > 0)
      add_source(source);
  }
  if (job.scope.has_recent_sessions && !job.session->opening_flow) {
    for (const LoggedSession* other :
         context_.log.list_client_sessions(*job.session, kMaxRecentSessionCount)) {
      if (std::ranges::count(job.source_ids, other->session_id) == 0)
        add_source(to_observed_session(*other));
    }
  }
  add_history_operations(request, history, 0);
}

void ScreeningPipeline::handle_results(const ScreenerPool& pool,
                                       const screening_wire::ResultBatch& batch) {
  const bool is_shared = &pool == &shared_pool_;
  joinable_round_id_.reset();
  for (const RunResult& result : batch.results()) {
    ScreeningJob* const job = find_job(result.request_id());
    if (job != nullptr && job->is_running && find_pool(*job) == &pool) {
      handle_result(*job, result);
    } else if (is_shared && result.outcome() != screening_wire::CLEAN &&
               result.outcome() != screening_wire::LOST) {
      join_failed_round(nullptr, result);
    }
  }
  if (!is_shared) return;
  if (batch.has_lost_sessions()) {
    ++replica_number_;
    has_shared_replica_hit_ = false;
  }
  update_replica_availability(pool.has_failed());
  if (batch.compared_count() == 0) return;
  const std::uint32_t diverged_count = std::min(batch.diverged_count(), batch.compared_count());
  context_.counters.diverged_count += diverged_count;
  divergent_share_ =
      std::lerp(static_cast<double>(diverged_count) / batch.compared_count(), divergent_share_,
                std::pow(1 - kDivergenceWeight, batch.compared_count()));
}

ScreeningJob ScreeningPipeline::remove_job(ScreeningJob& job) {
  if (ScreenerPool* pool = find_pool(job); pool != nullptr && !job.is_running)
    pool->cancel_request(job.entry);
  if (job.classification_id != 0) classifications_.cancel_request(job.classification_id);
  leave_failed_round(job, 0);
  sessions_.at(job.session->session_id).job_id = 0;
  return std::move(jobs_.extract(job.entry.screening_id).mapped());
}

void ScreeningPipeline::finish_job(ScreeningJob& job, ScreeningAction action) {
  ScreeningJob finished = remove_job(job);
  const LoggedSession& session = *finished.session;
  const std::uint64_t end_index = finished.frame_index + finished.input.frame_count;
  if (action == ScreeningAction::Pass && finished.ends_request)
    sessions_.at(session.session_id).boundary_frame_count = end_index;
  if ((action == ScreeningAction::Pass || action == ScreeningAction::PassUnscreened) &&
      !finished.has_failed_alone && !finished.has_inexact_failure) {
    clients_.record_pass(finished.entry.client, get_current_time());
    risk_model_.add_benign_input(finished.features);
  }
  if (action == ScreeningAction::Pass) skip_policy_.record_pass(jobs_.size());
  if (action == ScreeningAction::Pass && finished.has_reply)
    flood_control_.record_misranked_input(finished.entry.risk);
  if (action == ScreeningAction::PassUnscreened) last_skip_time_ = get_current_time();
  if (action == ScreeningAction::Block) {
    risk_model_.add_exploit(finished.features);
    // A UDP flow continues, and the shared replica cannot follow it without the blocked datagram.
    sessions_.at(session.session_id).failed_frame_count = UINT64_MAX;
  }
  if (action == ScreeningAction::Shed) {
    clients_.forget_passes(finished.entry.client);
    if (finished.is_probable_exploit())
      clients_.mark_attacking_subnet(finished.entry.client, get_current_time());
  }
  if (finished.on_decision) {
    return finished.on_decision(
        {action, finished.bug_id, finished.discards_history, finished.has_reply});
  }
  if (action == ScreeningAction::Block && context_.settings.mode == GuardMode::Observe)
    handlers_.on_violation(finished.bug_id, session.client, finished.input.messages.back());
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

void ScreeningPipeline::finish_unscreened(ScreeningJob& job) {
  ++context_.counters.inconclusive_count;
  if (skip_policy_.may_pass_unscreened(classify_client(job)))
    return finish_job(job, ScreeningAction::PassUnscreened);
  shed_job(job, ShedCause::Inconclusive);
}

void ScreeningPipeline::shed_job(ScreeningJob& job, ShedCause cause) {
  if (job.input.follows_rejection) return finish_job(job, ScreeningAction::Retry);
  if (job.on_decision) record_shed(cause);
  finish_job(job, ScreeningAction::Shed);
}

}  // namespace tocsin
