#include <algorithm>

#include "guard/screening/screening_pipeline.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// Of runs whose replica was lost, and of inconclusive classifications.
constexpr std::size_t kMaxRetryCount = 16;
// A service that discards invalid input does so in every run.
constexpr std::size_t kMaxDiscardedRunCount = 3;
constexpr Duration kRefutationExpiry = std::chrono::minutes(10);
constexpr std::size_t kMaxPermittedSignatureCount = 4096;
constexpr std::size_t kMaxHarmlessProgramCount = 256;
// Each can hold one of the service's workers, and with none free no reply shows the delay.
constexpr std::size_t kMaxQueuedConfirmationCount = 24;
constexpr std::size_t kMaxOptionalClassificationCount = 8;
constexpr std::size_t kMaxRefusedFlowCount = 4096;

}  // namespace

// Without an execution filter, only the agent knows which calls are violations.
bool ScreeningPipeline::must_classify_programs(const ScreeningJob& job) const {
  return job.input.is_cut_off || !skip_policy_.protection.is_checked;
}

// A replica has no critical-call check, so the agent sees each new list of programs. A service that
// keeps running further ones leaves them to the live check.
bool ScreeningPipeline::has_failed(const ScreeningJob& job, const RunResult& result) const {
  if (result.outcome() != screening_wire::CLEAN) return true;
  // Only the agent's replays advance the clock, and so show the programs that follow a due time.
  if (result.has_pending_sleep() && job.stage != ScreeningStage::Shared &&
      must_classify_programs(job))
    return true;
  const bool may_classify =
      context_.filters.has_critical_call() && harmless_program_count_ < kMaxHarmlessProgramCount;
  return (must_classify_programs(job) || may_classify) &&
         !std::ranges::all_of(result.exec_signatures(), [this](const Bytes& signature) {
           return permitted_exec_signatures_.contains(signature);
         });
}

void ScreeningPipeline::handle_result(ScreeningJob& job, const RunResult& result) {
  const bool is_lost = result.outcome() == screening_wire::LOST;
  record_run(job, result);
  if (job.input.follows_rejection && !is_lost) {
    job.ends_request = result.has_reply() && !has_failed(job, result);
    return finish_job(job, job.ends_request ? ScreeningAction::Pass : ScreeningAction::Retry);
  }
  // A request that was built for the previous replica lacks the logins that only that one had.
  const bool is_stale =
      job.stage == ScreeningStage::Shared && job.replica_number != replica_number_;
  if (job.stage == ScreeningStage::Shared && (is_lost || result.is_incomplete())) {
    sessions_.at(job.session->session_id).followed_frame_count.reset();
    job.session->replica_number = 0;
  }
  const bool is_unfinished =
      job.stage == ScreeningStage::Shared && (result.is_refused() || result.has_pending_sleep());
  if ((is_stale || is_unfinished) && result.outcome() == screening_wire::CLEAN)
    return enter_stage(job, ScreeningStage::Attribution);
  if (is_lost) return handle_lost_run(job, result);
  if (!retry_opening_flow(job, result) && !probe_guesses(job, result))
    handle_finished_run(job, result);
}

// A service may refuse a request that it has run before, such as a second upload of one file.
bool ScreeningPipeline::retry_opening_flow(ScreeningJob& job, const RunResult& result) {
  if (!job.session->opening_flow || job.stage <= ScreeningStage::Shared ||
      job.stage == ScreeningStage::Confirmation)
    return false;
  if (!result.lacks_reply_port()) {
    // The next shared replica can follow the session, so that few of its datagrams come here.
    if (job.scope.needs_fresh_replica && !has_failed(job, result)) replace_reused_replicas();
    return false;
  }
  const std::size_t hash =
      std::hash<Bytes>()(concatenate_messages(job.session->opening_flow->messages));
  if (job.scope.needs_fresh_replica) {
    if (refused_flow_hashes_.size() == kMaxRefusedFlowCount) refused_flow_hashes_.clear();
    refused_flow_hashes_.insert(hash);
  }
  job.scope.needs_fresh_replica = !refused_flow_hashes_.contains(hash);
  if (job.scope.needs_fresh_replica) enter_stage(job, job.stage, job.scope);
  return job.scope.needs_fresh_replica;
}

bool ScreeningPipeline::probe_guesses(ScreeningJob& job, const RunResult& result) {
  const bool is_failure =
      result.outcome() == screening_wire::HIT || result.outcome() == screening_wire::CRASH;
  if (job.stage == ScreeningStage::Shared) return false;
  const bool is_probe = job.guess_trials.get_shifted_guess() != 0;
  const bool is_fresh = job.stage == ScreeningStage::Confirmation || result.is_first_run();
  // Only a fresh replica can be probed below the numbers that it has issued.
  if (is_failure && is_fresh && !is_probe &&
      job.guess_trials.reset_probes(result.adjacent_guesses()))
    job.scope.needs_fresh_replica = true;
  if (is_probe) {
    // A service that closes the connection has refused the number, even if later input fails.
    job.guess_trials.finish_probe(is_failure && !result.is_reopened());
  } else if (job.stage == ScreeningStage::Literal && !job.scope.has_history && is_failure) {
    job.scope.has_history = true;
  } else if (!is_failure ||
             !job.guess_trials.start_probes(result.applied_guesses(), result.aligned_guesses())) {
    return false;
  } else if (is_failure_exact(job)) {
    // It explains the failure of the shared replica, whatever the probes show.
    leave_failed_round(job, std::max(result.hit_count(), 1U));
  }
  enter_stage(job, job.stage, job.scope);
  return true;
}

// A long history costs too much for each request of a client that has given no cause.
bool ScreeningPipeline::start_literal_run(ScreeningJob& job) {
  const binding::GuessSet guesses = job.guess_trials.take_literal_guesses();
  if (guesses == 0) return false;
  const bool has_history = job.has_short_history() || job.is_probable_exploit() ||
                           has_missed_exploit_ || classify_client(job) != ClientClass::Clean;
  // A few connections that repeat a number in each request are too short a backlog for an overload.
  if (const TimePoint current_time = get_current_time();
      !has_history && !is_released(*job.session, current_time) &&
      skip_policy_.allows_optional_skipping(get_skip_class(job.entry.client, current_time),
                                            job.input.is_cut_off, current_time) &&
      !is_unusual(job.features, ClientClass::Clean) &&
      !literal_budget_.try_take_tokens(current_time))
    return false;
  enter_stage(job, ScreeningStage::Literal,
              {.has_history = has_history, .literal_guesses = guesses});
  return true;
}

void ScreeningPipeline::record_run(ScreeningJob& job, const RunResult& result) {
  job.guess_trials.record_guesses(result.applied_guesses());
  job.discards_history |= result.has_skipped_history();
  job.is_run_inexact |= result.has_skipped_history() || result.is_reopened();
  if (job.stage == ScreeningStage::Shared) {
    SessionState& state = sessions_.at(job.session->session_id);
    state.has_gap |= job.is_run_inexact;
    // A replica that keeps closing the connection without guesses needs them.
    constexpr std::size_t kMaxLiteralClosureCount = 8;
    if (state.has_closed_after_guess && result.has_closed_without_guess())
      ++state.literal_closure_count;
    state.has_closed_after_guess =
        (state.has_closed_after_guess || result.has_closed_after_guess()) &&
        state.literal_closure_count < kMaxLiteralClosureCount;
  }
  for (const std::size_t index : result.skipped_connection_indexes()) {
    if (index == 0 || index > job.source_ids.size()) continue;
    if (const LoggedSession* source = context_.log.find_session(job.source_ids[index - 1]))
      source->is_unreplayable = true;
  }
}

void ScreeningPipeline::handle_lost_run(ScreeningJob& job, const RunResult& result) {
  if (!result.has_replica_ended() && shared_pool_.is_ready() &&
      !eviction_budget_.try_take_tokens(get_current_time())) {
    skip_policy_.record_overload(ClientClass::Clean, get_current_time());
  }
  // The archive may take longer to replay than a screener may be silent.
  sessions_.at(job.session->session_id).needs_archive = false;
  if (++job.retry_count <= kMaxRetryCount) return enter_stage(job, job.stage, job.scope);
  if (job.stage != ScreeningStage::Shared) return finish_unscreened(job);
  // An isolated replica evicts no session.
  job.retry_count = 0;
  enter_stage(job, ScreeningStage::Attribution);
}

void ScreeningPipeline::handle_finished_run(ScreeningJob& job, const RunResult& result) {
  if (const TimePoint current_time = get_current_time();
      job.stage == ScreeningStage::Shared && !job.is_prechecked)
    flood_control_.replica_delay.add_latency(current_time - job.start_time, current_time);
  if (!result.has_discarded_input()) job.discarded_run_count = 0;
  const bool is_failure = has_failed(job, result);
  if (is_failure && job.stage != ScreeningStage::Shared)
    return handle_isolated_failure(job, result);
  if (job.stage == ScreeningStage::Literal) return continue_after_clean_run(job);
  // A shared run follows Precheck, and the input of NoHistory may start inside a request.
  if (!is_failure && result.has_discarded_input() && job.stage != ScreeningStage::Precheck &&
      job.stage != ScreeningStage::NoHistory)
    return handle_discarded_input(job);
  // The shared replica took the request for a part of an earlier one, of which bytes are missing.
  job.discards_history |=
      job.stage == ScreeningStage::NoHistory && result.has_reply() && !job.session->archive;
  job.has_reply = result.has_reply();
  job.ends_request = (job.has_reply && !job.input.may_end_inside_request) ||
                     job.input.ends_request || job.stage == ScreeningStage::EndProbe;
  job.has_complete_run |= !is_failure || (result.hit_count() > 0 && !result.is_incomplete() &&
                                          !result.lacks_reply_port());
  if (is_failure) return join_failed_round(&job, result);
  if (job.stage == ScreeningStage::Confirmation) {
    refutation_expiry_time_ = get_current_time() + kRefutationExpiry;
    job.has_failed_alone = false;
    replace_reused_replicas();
  }
  if (job.stage == ScreeningStage::Precheck) {
    job.is_prechecked = true;
    return enter_stage(job, ScreeningStage::Shared);
  }
  if (job.round_id == 0) return continue_after_clean_run(job);
  enter_stage(job, ScreeningStage::Candidate);
  round_timer_.start_if_idle();
}

void ScreeningPipeline::handle_discarded_input(ScreeningJob& job) {
  if (++job.discarded_run_count < kMaxDiscardedRunCount)
    return enter_stage(job, job.stage, job.scope);
  if (job.has_failed_alone) return shed_job(job, ShedCause::UnconfirmedFailure);
  finish_unscreened(job);
}

// After a gap the replica may take an exploit for the rest of an earlier request. A failure without
// the history proves nothing, so it matters only if the archive can confirm it, or if no execution
// filter would act.
bool ScreeningPipeline::needs_run_without_history(const ScreeningJob& job) const {
  const LoggedSession& session = *job.session;
  return !job.ends_request && !job.has_reply && session.is_answered && !job.has_tried_archive &&
         sessions_.at(session.session_id).has_gap &&
         (session.archive || !skip_policy_.protection.is_covered || job.input.is_cut_off);
}

// Once the service has input that is an exploit at the end of the stream, neither closing nor
// resetting its connection is safe.
bool ScreeningPipeline::needs_end_probe(const ScreeningJob& job) const {
  if (job.input.is_filter_match) return false;  // Its classification ends the stream too.
  // Such input would pass whatever the probe shows.
  if (skip_policy_.protection.is_covered && !job.input.is_cut_off && job.on_decision &&
      (job.input.continuation == Continuation::NotAwaitable ||
       !(job.session->has_whole_stream() || job.session->archive)))
    return false;
  // Answered input is far more often a body without a final newline, so only some of it is probed.
  const bool may_be_partial = !job.has_reply || job.is_probable_exploit() ||
                              (classify_client(job) != ClientClass::Clean &&
                               !flood_control_.is_flooded(get_current_time()));
  return has_hit_at_end_of_input_ || context_.filters.depends_on_end_of_input() ||
         job.input.follows_wait ||
         ((!job.ends_request || job.input.has_unterminated_line) && may_be_partial &&
          job.has_short_history());
}

void ScreeningPipeline::continue_after_clean_run(ScreeningJob& job) {
  const bool is_stream = job.protocol == Protocol::Tcp;
  if (job.input.messages.empty()) return finish_job(job, ScreeningAction::Pass);
  if (job.stage < ScreeningStage::NoHistory && is_stream && needs_run_without_history(job))
    return enter_stage(job, ScreeningStage::NoHistory, {.has_history = false});
  if (job.stage < ScreeningStage::EndProbe && is_stream && needs_end_probe(job))
    return enter_stage(job, ScreeningStage::EndProbe, {.has_end_of_input = true});
  if (start_literal_run(job)) return;
  // Without a check, a native run shows only the hijacks that crash or run a program. The agent
  // finds the others, at hundreds of times the cost. For unknown bugs it gets a bounded share of
  // the input. It also awaits timers after a reply, as the proof behind an input filter has.
  if (!skip_policy_.protection.is_checked || job.input.is_filter_match) {
    job.has_complete_run = job.is_prechecked = false;
    return enter_stage(job, ScreeningStage::Classification);
  }
  if (job.stage == ScreeningStage::Confirmation) return finish_job(job, ScreeningAction::Pass);
  if (job.input.is_cut_off && (job.has_short_history() || !is_stream) &&
      classifications_.get_request_count() < kMaxOptionalClassificationCount &&
      classification_budget_.try_take_tokens(get_current_time())) {
    return enter_stage(job, ScreeningStage::Classification,
                       {.has_history = job.has_short_history()});
  }
  finish_job(job, ScreeningAction::Pass);
}

void ScreeningPipeline::record_exploit(const asio::ip::address& client) {
  const TimePoint current_time = get_current_time();
  skip_policy_.record_exploit(get_skip_class(client, current_time), current_time);
  flood_control_.record_exploit(current_time);
  clients_.mark_attacking_subnet(client, current_time);
  clients_.forget_passes(client);
  schedule_review();
}

bool ScreeningPipeline::is_failure_exact(const ScreeningJob& job) const {
  return !job.is_run_inexact ||
         job.frame_index < sessions_.at(job.session->session_id).failed_frame_count;
}

void ScreeningPipeline::handle_isolated_failure(ScreeningJob& job, const RunResult& result) {
  const screening_wire::Outcome outcome = result.outcome();
  job.bug_id = BugId::from_bytes(result.bug_id()).value_or(BugId());
  job.exec_signatures.assign(result.exec_signatures().begin(), result.exec_signatures().end());
  if (result.has_pending_sleep() && must_classify_programs(job)) job.has_complete_run = false;
  job.has_failed_at_invented_end =
      job.scope.has_end_of_input && job.input.continuation != Continuation::EndOfStream &&
      (result.is_at_end_of_input() || outcome == screening_wire::CLEAN);
  if (outcome == screening_wire::TIMEOUT ||
      (is_failure_exact(job) && !job.has_failed_at_invented_end))
    return handle_proving_failure(job, result);
  if (!job.has_failed_at_invented_end && retry_with_archive(job, job.stage)) return;
  job.has_inexact_failure = true;
  if (job.round_id != 0 && outcome != screening_wire::CLEAN) {
    enter_stage(job, ScreeningStage::Candidate);
    return round_timer_.start_if_idle();
  }
  leave_failed_round(job, 1);
  if (outcome != screening_wire::HIT)
    return enter_stage(job, ScreeningStage::Classification, job.scope);
  if (job.has_failed_at_invented_end && job.input.continuation == Continuation::Awaitable)
    return await_continuation(job);
  handle_unproven_hit(job);
}

bool ScreeningPipeline::retry_with_archive(ScreeningJob& job, ScreeningStage stage) {
  SessionState& state = sessions_.at(job.session->session_id);
  if (!job.session->archive || job.has_tried_archive) return false;
  job.has_tried_archive = state.needs_archive = true;
  // Otherwise the gap would fail the shared replica again.
  if (state.has_gap) state.followed_frame_count.reset();
  job.scope.has_history = true;
  enter_stage(job, stage, job.scope);
  return true;
}

// If the hit is real, the execution filter stops it at the cost of a restart.
void ScreeningPipeline::handle_unproven_hit(ScreeningJob& job) {
  if (!skip_policy_.protection.is_covered) return hold_unproven_input(job);
  if (is_hostile(job)) return shed_job(job, ShedCause::HostileClient);
  ++context_.counters.inconclusive_count;
  finish_job(job, ScreeningAction::PassUnscreened);
}

// A new bug is covered soon after its alert. A datagram would delay the rest of its flow.
void ScreeningPipeline::hold_unproven_input(ScreeningJob& job) {
  ++context_.counters.inconclusive_count;
  if (job.on_decision && job.protocol == Protocol::Tcp)
    return enter_stage(job, ScreeningStage::Unproven);
  if (job.input.can_split) return finish_job(job, ScreeningAction::Split);
  shed_job(job, ShedCause::UncoveredBug);
}

void ScreeningPipeline::await_continuation(ScreeningJob& job) {
  if (job.input.continuation != Continuation::Awaitable) return hold_unproven_input(job);
  finish_job(job, ScreeningAction::AwaitInput);
}

void ScreeningPipeline::handle_proving_failure(ScreeningJob& job, const RunResult& result) {
  leave_failed_round(job, std::max(result.hit_count(), 1U));
  // The verifier and the parts of a split batch may have only the head and tail.
  if (uses_archive(job) && !job.is_run_inexact && result.outcome() != screening_wire::TIMEOUT)
    sessions_.at(job.session->session_id).failed_frame_count = job.get_end_frame_count();
  const bool is_new_program = result.outcome() == screening_wire::CLEAN;
  const bool is_timeout = result.outcome() == screening_wire::TIMEOUT;
  const bool is_fresh = job.stage == ScreeningStage::Confirmation || result.is_first_run();
  const bool must_split = job.input.can_split && !is_new_program;
  // A new program is all that a replica shows of an injection, and a flood must not await the
  // agent.
  job.has_failed_alone =
      !is_new_program || (context_.filters.has_critical_call() && job.is_probable_exploit());
  if (job.has_failed_alone && !is_timeout && job.stage != ScreeningStage::Confirmation) {
    const TimePoint current_time = get_current_time();
    record_exploit(job.entry.client);
    if (!job.session->source_ids.empty())
      clients_.record_login_abuse(job.entry.client, current_time);
    if (job.protocol == Protocol::Tcp &&
        confirmation_pool_.get_queued_count() >= kMaxQueuedConfirmationCount)
      flood_control_.record_flood(current_time);
    // Before the model learns this failure, so that it alone never causes the input to be shed.
    rank_job(job, current_time);
    const bool is_one_request = job.protocol == Protocol::Tcp || !must_split;
    if (is_one_request && current_time >= refutation_expiry_time_)
      risk_model_.add_exploit(job.features);
    has_hit_at_end_of_input_ |= job.input.messages.empty();
    if (is_one_request && !is_fresh && should_shed_failure(job)) {
      clients_.mark_attacker(job.entry.client, current_time);
      return shed_job(job, ShedCause::UnconfirmedFailure);
    }
  }
  if (must_split) return finish_job(job, ScreeningAction::Split);
  if (is_timeout) return finish_unscreened(job);
  if (result.outcome() != screening_wire::HIT)
    return enter_stage(job, ScreeningStage::Classification, job.scope);
  if (!is_fresh) return enter_stage(job, ScreeningStage::Confirmation, job.scope);
  finish_job(job, ScreeningAction::Block);
}

// A fresh replica costs as much as hundreds of runs, so a flood cannot queue for them. Once one has
// refuted a hit, failed input waits like any other probable exploit.
bool ScreeningPipeline::should_shed_failure(const ScreeningJob& job) {
  const TimePoint current_time = get_current_time();
  if (!job.on_decision || !job.is_probable_exploit() || !flood_control_.is_flooded(current_time) ||
      current_time < refutation_expiry_time_)
    return false;
  return confirmation_pool_.get_queued_count() > 0 ||
         classifications_.get_request_count() > ClassificationQueue::kMaxOutstandingCount ||
         (flood_control_.is_cpu_congested(current_time) &&
          !confirmation_budget_.try_take_tokens(current_time));
}

void ScreeningPipeline::handle_classification(ScreeningJob& job, const ScreeningVerdict& verdict) {
  if (verdict.outcome == ScreeningOutcome::Inconclusive) {
    if (job.has_complete_run && !job.has_failed_alone && !job.has_inexact_failure &&
        (job.exec_signatures.empty() || !must_classify_programs(job))) {
      harmless_program_count_ += !job.exec_signatures.empty();
      return finish_job(job, ScreeningAction::Pass);
    }
    ++context_.counters.inconclusive_count;
    if (++job.retry_count > kMaxRetryCount) return shed_job(job, ShedCause::Inconclusive);
    return enter_stage(job, job.stage, job.scope);
  }
  const bool is_violation = verdict.outcome == ScreeningOutcome::Block ||
                            verdict.outcome == ScreeningOutcome::BlockAtEndOfInput;
  if (job.stage == ScreeningStage::HistoryClassification) {
    job.discards_history |= is_violation;
    return is_violation ? finish_job(job, ScreeningAction::Retry) : block_if_exact(job);
  }
  if (is_violation) return handle_violation(job, verdict);
  if (verdict.outcome != ScreeningOutcome::Pass && job.input.can_split)
    return finish_job(job, ScreeningAction::Split);
  if (verdict.outcome == ScreeningOutcome::EndedEarly && job.discards_history)
    return finish_job(job, ScreeningAction::Retry);
  harmless_program_count_ += !std::ranges::includes(
      permitted_exec_signatures_, std::set(job.exec_signatures.begin(), job.exec_signatures.end()));
  if (verdict.outcome == ScreeningOutcome::Pass) {
    if (permitted_exec_signatures_.size() > kMaxPermittedSignatureCount)
      permitted_exec_signatures_.clear();
    permitted_exec_signatures_.insert(job.exec_signatures.begin(), job.exec_signatures.end());
  }
  finish_job(job, ScreeningAction::Pass);
}

// No check has stopped this violation, so the input never passes on the strength of one.
void ScreeningPipeline::handle_violation(ScreeningJob& job, const ScreeningVerdict& verdict) {
  // A filter matches only input that needs no end of the stream, which a replay may send earlier.
  if (job.protocol == Protocol::Tcp && job.input.continuation != Continuation::EndOfStream &&
      !job.input.is_filter_match &&
      (job.has_failed_at_invented_end || verdict.outcome == ScreeningOutcome::BlockAtEndOfInput))
    return await_continuation(job);
  if (job.input.can_split) return finish_job(job, ScreeningAction::Split);
  job.bug_id = verdict.bug_id;
  if (!job.has_failed_alone && is_failure_exact(job)) record_exploit(job.entry.client);
  // The history alone can commit a violation: a UDP flow outlives an exploit that it has delivered,
  // and joining the head and tail of a benign session can form one.
  // The archive has no such gap, and its run has shown that this input starts a new program.
  const bool is_call_confirmed = job.protocol == Protocol::Tcp && uses_archive(job) &&
                                 job.is_run_inexact && is_failure_exact(job) &&
                                 !job.exec_signatures.empty();
  const bool can_history_violate =
      !is_call_confirmed && job.scope.has_history && job.frame_index > 0 &&
      !job.input.messages.empty() &&
      (job.protocol == Protocol::Udp || job.session->record.is_truncated());
  if (can_history_violate) return enter_stage(job, ScreeningStage::HistoryClassification);
  block_if_exact(job);
}

void ScreeningPipeline::block_if_exact(ScreeningJob& job) {
  is_failure_exact(job) ? finish_job(job, ScreeningAction::Block) : hold_unproven_input(job);
}

}  // namespace tocsin
