#include <algorithm>

#include "guard/screening/screening_pipeline.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using screening_wire::CLEAN;
using screening_wire::CRASH;
using screening_wire::HIT;

// Of runs whose replica was lost, and of inconclusive classifications.
constexpr std::size_t kMaxRetryCount = 16;
// A service that discards invalid input does so in every run.
constexpr std::size_t kMaxDiscardedRunCount = 3;
constexpr Duration kMinUnresolvedDelay = std::chrono::seconds(1);
constexpr std::size_t kMaxPermittedSignatureCount = 4096;
constexpr std::size_t kMaxHarmlessProgramCount = 256;
constexpr std::size_t kMaxOptionalClassificationCount = 8;
constexpr std::size_t kMaxProbeBacklogCount = 4;
constexpr std::size_t kMaxRefusedFlowCount = 4096;

}  // namespace

// Without an execution filter, only the agent knows which calls are violations.
bool ScreeningPipeline::must_classify_programs(const ScreeningJob& job) const {
  return job.input.is_cut_off || !coverage_.is_checked;
}

// A replica has no critical-call check, so the agent sees each new list of programs. A service that
// keeps running further ones leaves them to the live check.
bool ScreeningPipeline::has_failed(const ScreeningJob& job, const RunResult& result) const {
  if (result.outcome() != CLEAN) return true;
  const bool may_classify =
      context_.filters.has_critical_call() && harmless_program_count_ < kMaxHarmlessProgramCount;
  return (must_classify_programs(job) || may_classify) &&
         !are_programs_permitted(result.exec_signatures());
}

void ScreeningPipeline::handle_result(ScreeningJob& job, const RunResult& result) {
  record_run(job, result);
  if (result.outcome() == screening_wire::LOST) return handle_lost_run(job);
  if (job.input.follows_rejection) {
    job.evidence.ends_request = result.has_reply() && !has_failed(job, result);
    return finish_job(job,
                      job.evidence.ends_request ? ScreeningAction::Pass : ScreeningAction::Retry);
  }
  if (job.stage == ScreeningStage::Shared) return handle_shared_result(job, result);
  if (job.stage == ScreeningStage::NativeClassification)
    return handle_native_classification(job, result);
  if (retry_opening_flow(job, result)) return;
  has_failed(job, result) ? handle_isolated_failure(job, result) : handle_clean_run(job, result);
}

void ScreeningPipeline::record_run(ScreeningJob& job, const RunResult& result) {
  ScreeningEvidence& evidence = job.evidence;
  evidence.outcome = result.outcome();
  evidence.reports_edges = result.reports_edges();
  evidence.has_pending_sleep |= result.has_pending_sleep() && job.stage != ScreeningStage::Shared;
  evidence.discards_history |= result.has_skipped_history();
  evidence.is_inexact |= result.has_skipped_history() || result.is_reopened();
  if (!result.has_discarded_input()) job.discarded_run_count = 0;
  for (const std::size_t index : result.skipped_connection_indexes()) {
    if (index == 0 || index > job.source_ids.size()) continue;
    if (const LoggedSession* source = context_.log.find_session(job.source_ids[index - 1]))
      source->is_unreplayable = true;
  }
  if (job.stage != ScreeningStage::Shared) return;
  SessionState& state = sessions_.at(job.session->session_id);
  state.has_gap |= evidence.is_inexact;
  if (result.outcome() == screening_wire::LOST || result.is_incomplete()) {
    state.followed_frame_count.reset();
    job.session->replica_number = 0;
  }
}

void ScreeningPipeline::handle_lost_run(ScreeningJob& job) {
  // The archive may take longer to replay than a screener may be silent.
  sessions_.at(job.session->session_id).needs_archive = false;
  if (++job.retry_count <= kMaxRetryCount) return enter_stage(job, job.stage, job.scope);
  if (job.stage != ScreeningStage::Shared) return pass_or_hold(job, /*may_improve=*/true);
  // An isolated replica evicts no session.
  job.retry_count = 0;
  enter_stage(job, ScreeningStage::Isolated);
}

void ScreeningPipeline::handle_shared_result(ScreeningJob& job, const RunResult& result) {
  const Shard& shard = shards_.at(job.shard_index);
  ScreeningEvidence& evidence = job.evidence;
  evidence.has_guesses = result.has_guesses();
  // A request that was built for the previous replica lacks the logins that only that one had.
  const bool is_finished = job.replica_number == shard.replica_number && !result.is_refused() &&
                           !result.has_pending_sleep();
  if (is_finished && !has_failed(job, result)) return handle_clean_run(job, result);
  if (is_finished && result.outcome() == CLEAN && evidence.is_only_result && !evidence.is_inexact &&
      !evidence.has_guesses && job.session->has_whole_stream()) {
    evidence.exec_signatures.assign(result.exec_signatures().begin(),
                                    result.exec_signatures().end());
    return handle_exact_failure(job, result);
  }
  evidence.shared_outcome = result.outcome();
  evidence.is_attributed = result.is_attributed();
  evidence.follows_hit = shard.has_hit;
  const bool is_exact = evidence.is_attributed && !evidence.is_inexact;
  if (result.outcome() == HIT) record_hit(job, is_exact);
  // A new program is the hit of an injection, so no input of its round may skip its isolated run.
  if (result.outcome() == CLEAN && context_.filters.has_critical_call() && has_failed(job, result))
    record_hit(job, /*is_exact=*/false);
  // A batch is split before its responsible frame is proven.
  job.scope.needs_fresh_replica =
      result.outcome() == HIT && evidence.is_attributed && !job.input.can_split;
  job.stage = ScreeningStage::Isolated;
  if (result.outcome() == HIT || result.outcome() == CRASH) {
    if (is_exact)
      sessions_.at(job.session->session_id).failed_frame_count = job.get_end_frame_count();
    if (!job.session->has_whole_stream() && retry_with_archive(job)) return;
  }
  enter_stage(job, job.stage, job.scope);
}

bool ScreeningPipeline::retry_with_archive(ScreeningJob& job) {
  SessionState& state = sessions_.at(job.session->session_id);
  if (!job.session->archive || job.has_tried_archive) return false;
  job.has_tried_archive = state.needs_archive = true;
  // Otherwise the gap would fail the shared replica again.
  if (state.has_gap) state.followed_frame_count.reset();
  job.scope.has_history = true;
  enter_stage(job, job.stage, job.scope);
  return true;
}

// A service may refuse a request that it has run before, such as a second upload of one file.
bool ScreeningPipeline::retry_opening_flow(ScreeningJob& job, const RunResult& result) {
  if (!job.session->opening_flow) return false;
  if (!result.lacks_reply_port()) {
    // The next shared replica can follow the session, so that few of its datagrams come here.
    if (job.scope.needs_fresh_replica && !has_failed(job, result)) replace_reused_replicas(job);
    return false;
  }
  const std::size_t hash =
      std::hash<Bytes>()(concatenate_messages(job.session->opening_flow->messages));
  if (job.scope.needs_fresh_replica) {
    if (refused_flow_hashes_.size() == kMaxRefusedFlowCount) refused_flow_hashes_.clear();
    refused_flow_hashes_.insert(hash);
  }
  if (refused_flow_hashes_.contains(hash)) return false;
  job.scope.needs_fresh_replica = true;
  enter_stage(job, job.stage, job.scope);
  return true;
}

bool ScreeningPipeline::is_failure_exact(const ScreeningJob& job) const {
  return !job.evidence.is_inexact ||
         job.frame_index < sessions_.at(job.session->session_id).failed_frame_count;
}

void ScreeningPipeline::handle_isolated_failure(ScreeningJob& job, const RunResult& result) {
  const screening_wire::Outcome outcome = result.outcome();
  ScreeningEvidence& evidence = job.evidence;
  if (outcome == screening_wire::TIMEOUT) {
    return job.input.can_split ? finish_job(job, ScreeningAction::Split)
                               : pass_or_hold(job, /*may_improve=*/true);
  }
  if (job.stage == ScreeningStage::Literal && !job.scope.has_history)
    return enter_stage(job, job.stage);
  // The last datagram also awaits the timers of all others.
  const std::size_t later_count = result.later_operation_count();
  if (job.protocol == Protocol::Udp && later_count > 0 && later_count < job.input.frame_count)
    evidence.suspect_frame_index = job.input.frame_count - later_count - 1;
  evidence.bug_id = BugId::from_bytes(result.bug_id()).value_or(BugId());
  evidence.exec_signatures.assign(result.exec_signatures().begin(), result.exec_signatures().end());
  evidence.has_reply |= job.stage == ScreeningStage::Isolated && result.has_reply();
  evidence.has_failed_at_invented_end = job.scope.has_end_of_input &&
                                        job.input.continuation != Continuation::EndOfStream &&
                                        (result.is_at_end_of_input() || outcome == CLEAN);
  if (!evidence.has_failed_at_invented_end) {
    if (is_failure_exact(job)) return handle_exact_failure(job, result);
    if (retry_with_archive(job)) return;
  }
  if (outcome != HIT) return enter_stage(job, ScreeningStage::Classification, job.scope);
  if (evidence.has_failed_at_invented_end && job.input.continuation == Continuation::Awaitable)
    return await_continuation(job);
  // If the hit is real, the execution filter stops it at the cost of a restart.
  pass_or_hold(job, /*may_improve=*/false);
}

void ScreeningPipeline::handle_exact_failure(ScreeningJob& job, const RunResult& result) {
  // The verifier and the parts of a split batch may have only the head and tail.
  if (uses_archive(job) && !job.evidence.is_inexact)
    sessions_.at(job.session->session_id).failed_frame_count = job.get_end_frame_count();
  if (result.outcome() == HIT) record_hit(job, /*is_exact=*/true);
  // A failure with the outcome CLEAN is a new program, which is all that shows of an injection.
  // During an attack it makes an unknown client a suspect.
  if (result.outcome() == CLEAN && context_.filters.has_critical_call())
    record_hit(job, policy_.is_attacked(InputPriority::NewAddress, get_current_time()) &&
                        classify_client(*job.session) != AddressClass::Known);
  if (result.outcome() != CLEAN) {
    has_hit_at_end_of_input_ |= job.input.messages.empty();
    if (job.input.can_split) return finish_job(job, ScreeningAction::Split);
  }
  if (result.outcome() != HIT) return enter_stage(job, ScreeningStage::Classification, job.scope);
  if (job.scope.needs_fresh_replica) return finish_job(job, ScreeningAction::Block);
  job.scope.needs_fresh_replica = true;
  enter_stage(job, job.stage, job.scope);
}

void ScreeningPipeline::handle_clean_run(ScreeningJob& job, const RunResult& result) {
  ScreeningEvidence& evidence = job.evidence;
  // The input of these two stages may start inside a request.
  if (result.has_discarded_input() && job.stage != ScreeningStage::NoHistory &&
      job.stage != ScreeningStage::Literal) {
    if (++job.discarded_run_count < kMaxDiscardedRunCount)
      return enter_stage(job, job.stage, job.scope);
    return evidence.has_hit && evidence.is_attributed ? hold_job(job, /*may_improve=*/true)
                                                      : pass_or_hold(job, /*may_improve=*/true);
  }
  if (job.stage != ScreeningStage::Literal) {
    // The shared replica took the request for a part of an earlier one, of which bytes are missing.
    evidence.discards_history |=
        job.stage == ScreeningStage::NoHistory && result.has_reply() && !job.session->archive;
    evidence.has_reply = result.has_reply();
    evidence.ends_request = (evidence.has_reply && !job.input.may_end_inside_request) ||
                            job.input.ends_request || job.stage == ScreeningStage::EndProbe;
  }
  if (job.stage == ScreeningStage::Isolated && explain_shared_failure(job)) return;
  if (std::uint64_t& count = sessions_.at(job.session->session_id).failed_frame_count;
      count == job.get_end_frame_count())
    count = 0;
  // Unless a guess explains the hit, earlier input has left a state in which harmless input hits.
  if (std::exchange(evidence.has_hit, false) && !evidence.is_inexact && !evidence.has_guesses &&
      (evidence.is_attributed || job.scope.needs_fresh_replica))
    replace_reused_replicas(job);
  if (job.stage != ScreeningStage::Shared && job.scope.has_history) evidence.has_guesses = false;
  continue_after_clean_run(job);
}

// The input has failed in the shared replica, and not alone. The cause is another connection of its
// client, input that the guard no longer retains, or the input of other clients.
bool ScreeningPipeline::explain_shared_failure(ScreeningJob& job) {
  const ScreeningEvidence& evidence = job.evidence;
  const bool is_hit = evidence.shared_outcome == HIT;
  if (is_hit && !job.scope.has_recent_sessions &&
      !context_.log.list_client_sessions(*job.session, 1).empty()) {
    job.scope.has_recent_sessions = true;
    enter_stage(job, job.stage, job.scope);
    return true;
  }
  // A clean run of the head and tail refutes nothing: a cut request can swallow the exploit.
  if (!evidence.is_inexact ||
      !(is_hit || (evidence.shared_outcome == CRASH && job.session->record.is_last_request_cut())))
    return false;
  // A replica that has seen only forwarded input fails where the live service would.
  const bool would_fail_live = evidence.is_attributed &&
                               !sessions_.at(job.session->session_id).has_gap &&
                               ((is_hit ? !evidence.follows_hit : job.input.is_cut_off) ||
                                !may_pass_unscreened(*job.session));
  if (coverage_.is_covered && !would_fail_live) return false;
  hold_job(job, /*may_improve=*/false);
  return true;
}

// After a gap the replica may take an exploit for the rest of an earlier request. A failure without
// the history proves nothing, so it matters only if the archive can confirm it, or if no execution
// filter would act.
bool ScreeningPipeline::needs_run_without_history(const ScreeningJob& job) const {
  const LoggedSession& session = *job.session;
  return !job.evidence.ends_request && !job.evidence.has_reply && session.is_answered &&
         !job.has_tried_archive && sessions_.at(session.session_id).has_gap &&
         (session.archive || !coverage_.is_covered || job.input.is_cut_off);
}

// Once the service has input that is an exploit at the end of the stream, neither closing nor
// resetting its connection is safe.
bool ScreeningPipeline::needs_end_probe(const ScreeningJob& job) const {
  if (job.input.is_filter_match) return false;  // Its classification ends the stream too.
  // Such input would pass whatever the probe shows.
  if (coverage_.is_covered && !job.input.is_cut_off && job.on_decision &&
      (job.input.continuation == Continuation::NotAwaitable ||
       !(job.session->has_whole_stream() || job.session->archive)))
    return false;
  // Answered input is far more often a body without a final newline, so only some of it is probed.
  const bool may_be_partial =
      !job.evidence.has_reply || (jobs_.size() <= kMaxProbeBacklogCount &&
                                  !policy_.get_addresses().is_frequent_client(job.entry.client));
  return has_hit_at_end_of_input_ || context_.filters.depends_on_end_of_input() ||
         job.input.follows_wait ||
         ((!job.evidence.ends_request || job.input.has_unterminated_line) && may_be_partial &&
          job.has_short_history());
}

// A long session can repeat a number by chance in each request.
bool ScreeningPipeline::needs_literal_run(const ScreeningJob& job) {
  return job.evidence.has_guesses && (job.has_short_history() || coverage_.has_live_hit ||
                                      job.input.is_cut_off || !may_pass_unscreened(*job.session) ||
                                      literal_budget_.try_take_tokens(get_current_time()));
}

void ScreeningPipeline::continue_after_clean_run(ScreeningJob& job) {
  const bool is_stream = job.protocol == Protocol::Tcp;
  if (job.input.messages.empty()) return finish_job(job, ScreeningAction::Pass);
  if (job.stage < ScreeningStage::NoHistory && is_stream && needs_run_without_history(job))
    return enter_stage(job, ScreeningStage::NoHistory, {.has_history = false});
  if (job.stage < ScreeningStage::EndProbe && is_stream && needs_end_probe(job))
    return enter_stage(job, ScreeningStage::EndProbe, {.has_end_of_input = true});
  // A long history costs too much for each request, so it follows only a failure without it.
  if (job.stage < ScreeningStage::Literal && needs_literal_run(job)) {
    return enter_stage(job, ScreeningStage::Literal,
                       {.has_history = job.has_short_history() || has_missed_exploit_});
  }
  // Without a check or its edges, a native run shows only the hijacks that crash or run a program.
  // The agent finds the others, at hundreds of times the cost. For unknown bugs it gets a bounded
  // share of the input. It also awaits timers after a reply, as the proof behind an input filter
  // has.
  const ScreeningEvidence& evidence = job.evidence;
  if (job.input.is_filter_match ||
      (!coverage_.is_checked && (!evidence.reports_edges || evidence.has_pending_sleep)))
    return enter_stage(job, ScreeningStage::Classification);
  if (!coverage_.is_checked || (evidence.has_pending_sleep && must_classify_programs(job))) {
    return enter_stage(job, ScreeningStage::NativeClassification,
                       {.has_end_of_input = is_stream, .needs_fresh_replica = true});
  }
  if (job.input.is_cut_off && (job.has_short_history() || !is_stream) &&
      classifications_.get_request_count() < kMaxOptionalClassificationCount &&
      sample_budget_.try_take_tokens(get_current_time())) {
    job.is_sample = true;
    return enter_stage(job, ScreeningStage::Classification,
                       {.has_history = job.has_short_history()});
  }
  finish_job(job, ScreeningAction::Pass);
}

void ScreeningPipeline::handle_native_classification(ScreeningJob& job, const RunResult& result) {
  const bool is_complete = !result.has_pending_sleep() && !result.is_refused() &&
                           !result.has_skipped_history() && !result.lacks_reply_port() &&
                           (coverage_.is_checked || result.reports_edges());
  if (is_complete && !has_failed(job, result)) return finish_job(job, ScreeningAction::Pass);
  job.evidence.exec_signatures.assign(result.exec_signatures().begin(),
                                      result.exec_signatures().end());
  enter_stage(job, ScreeningStage::Classification);
}

void ScreeningPipeline::pass_or_hold(ScreeningJob& job, bool may_improve) {
  if (job.input.follows_rejection) return finish_job(job, ScreeningAction::Retry);
  // Benign clients may share an attacker's address, so without a hit its input passes too, until
  // that has cost a restart.
  const bool is_tolerated = coverage_.is_covered && !coverage_.has_live_hit &&
                            !job.evidence.has_hit && job.evidence.outcome != HIT;
  if (!may_pass_unscreened(*job.session) && !is_tolerated) return hold_job(job, may_improve);
  ++context_.counters.inconclusive_count;
  finish_job(job, ScreeningAction::PassUnscreened);
}

// A new bug is covered soon after its alert. A datagram would delay the rest of its flow.
void ScreeningPipeline::hold_job(ScreeningJob& job, bool may_improve) {
  ++context_.counters.inconclusive_count;
  policy_.remove_waiting_input(job.entry.screening_id);
  if (!job.on_decision || job.protocol != Protocol::Tcp) {
    return job.input.can_split ? finish_job(job, ScreeningAction::Split)
                               : shed_job(job, ShedCause::UnresolvedDatagram);
  }
  const TimePoint current_time = get_current_time();
  job.retry_time = may_improve
                       ? current_time + std::max(current_time - job.start_time, kMinUnresolvedDelay)
                       : TimePoint::max();
  enter_stage(job, ScreeningStage::Unresolved);
}

void ScreeningPipeline::await_continuation(ScreeningJob& job) {
  if (job.input.continuation != Continuation::Awaitable)
    return hold_job(job, /*may_improve=*/false);
  finish_job(job, ScreeningAction::AwaitInput);
}

void ScreeningPipeline::handle_classification(ScreeningJob& job, const ScreeningVerdict& verdict) {
  const ScreeningEvidence& evidence = job.evidence;
  if (verdict.outcome == ScreeningOutcome::Inconclusive) {
    // Without an attack a new program is probably harmless, and the live check decides on it.
    const bool is_optional = evidence.outcome == CLEAN && !job.input.is_filter_match &&
                             !must_classify_programs(job) && coverage_.is_covered &&
                             job.entry.lane == QueueLane::Ordinary &&
                             !policy_.is_attacked(InputPriority::NewAddress, get_current_time());
    if (job.stage == ScreeningStage::Classification && (job.is_sample || is_optional)) {
      harmless_program_count_ += !evidence.exec_signatures.empty();
      return finish_job(job, ScreeningAction::Pass);
    }
    if (++job.retry_count > kMaxRetryCount) return hold_job(job, /*may_improve=*/true);
    ++context_.counters.inconclusive_count;
    return enter_stage(job, job.stage, job.scope);
  }
  const bool is_violation = verdict.outcome == ScreeningOutcome::Block ||
                            verdict.outcome == ScreeningOutcome::BlockAtEndOfInput;
  if (job.stage == ScreeningStage::HistoryClassification) {
    job.evidence.discards_history |= is_violation;
    return is_violation ? finish_job(job, ScreeningAction::Retry) : block_if_exact(job);
  }
  if (is_violation) return handle_violation(job, verdict);
  if (verdict.outcome != ScreeningOutcome::Pass && job.input.can_split)
    return finish_job(job, ScreeningAction::Split);
  if (verdict.outcome == ScreeningOutcome::EndedEarly && evidence.discards_history)
    return finish_job(job, ScreeningAction::Retry);
  const std::vector<Bytes>& signatures = evidence.exec_signatures;
  const bool is_new = !are_programs_permitted(signatures);
  harmless_program_count_ += is_new ? 1 : 0;
  if (verdict.outcome == ScreeningOutcome::Pass) {
    if (permitted_exec_signatures_.size() > kMaxPermittedSignatureCount)
      permitted_exec_signatures_.clear();
    permitted_exec_signatures_.insert(signatures.begin(), signatures.end());
  }
  finish_job(job, ScreeningAction::Pass);
  if (is_new && verdict.outcome == ScreeningOutcome::Pass) pass_permitted_programs();
}

// Each session that made a call before its first classification had ended is waiting for its own.
void ScreeningPipeline::pass_permitted_programs() {
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    ScreeningJob& job = (next++)->second;
    const std::vector<Bytes>& signatures = job.evidence.exec_signatures;
    if (job.stage == ScreeningStage::Classification && job.evidence.outcome == CLEAN &&
        !must_classify_programs(job) && !job.input.is_filter_match && !signatures.empty() &&
        are_programs_permitted(signatures))
      finish_job(job, ScreeningAction::Pass);
  }
}

// No check has stopped this violation, so the input never passes on the strength of one.
void ScreeningPipeline::handle_violation(ScreeningJob& job, const ScreeningVerdict& verdict) {
  ScreeningEvidence& evidence = job.evidence;
  record_hit(job, /*is_exact=*/!evidence.is_inexact && job.input.can_split);
  // A filter matches only input that needs no end of the stream, which a replay may send earlier.
  if (job.protocol == Protocol::Tcp && job.input.continuation != Continuation::EndOfStream &&
      !job.input.is_filter_match &&
      (evidence.has_failed_at_invented_end ||
       verdict.outcome == ScreeningOutcome::BlockAtEndOfInput))
    return await_continuation(job);
  if (job.input.can_split) return finish_job(job, ScreeningAction::Split);
  evidence.bug_id = verdict.bug_id;
  // The history alone can commit a violation: a UDP flow outlives an exploit that it has delivered,
  // and joining the head and tail of a benign session can form one.
  // The archive has no such gap, and its run has shown that this input starts a new program.
  const bool is_call_confirmed = job.protocol == Protocol::Tcp && uses_archive(job) &&
                                 evidence.is_inexact && is_failure_exact(job) &&
                                 !evidence.exec_signatures.empty();
  const bool can_history_violate =
      !is_call_confirmed && job.scope.has_history && job.frame_index > 0 &&
      !job.input.messages.empty() &&
      (job.protocol == Protocol::Udp || job.session->record.is_truncated());
  if (can_history_violate) return enter_stage(job, ScreeningStage::HistoryClassification);
  block_if_exact(job);
}

void ScreeningPipeline::block_if_exact(ScreeningJob& job) {
  is_failure_exact(job) ? finish_job(job, ScreeningAction::Block)
                        : hold_job(job, /*may_improve=*/false);
}

}  // namespace tocsin
