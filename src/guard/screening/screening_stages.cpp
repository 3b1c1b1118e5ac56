#include <algorithm>

#include "guard/screening/screening_pipeline.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// Of runs whose replica was lost, and of inconclusive classifications.
constexpr std::size_t kMaxRetryCount = 16;
// A service that discards invalid input does so in every run.
constexpr std::size_t kMaxDiscardedRunCount = 3;
constexpr Duration kPrecheckPeriod = std::chrono::seconds(10);
constexpr std::size_t kMaxPermittedSignatureCount = 4096;
constexpr std::size_t kMaxQueuedConfirmationCount = 4;
constexpr std::size_t kMaxOptionalClassificationCount = 8;
// Input waits for heap probes at most a twentieth of the time, after a burst of two seconds.
constexpr int kHeapProbeIntervalFactor = 20;
constexpr Duration kHeapProbeBurstDuration = std::chrono::seconds(2);
constexpr Duration kMinHeapProbeDuration = std::chrono::milliseconds(10);

}  // namespace

// An execution filter knows which calls are violations. Without one, only the agent does.
bool ScreeningPipeline::has_failed(const ScreeningJob& job, const RunResult& result) const {
  if (result.outcome() != screening_wire::CLEAN) return true;
  return (job.input.is_cut_off || !skip_policy_.protection.is_checked) &&
         !std::ranges::all_of(result.exec_signatures(), [this](const Bytes& signature) {
           return permitted_exec_signatures_.contains(signature);
         });
}

void ScreeningPipeline::handle_result(ScreeningJob& job, const RunResult& result) {
  const bool is_lost = result.outcome() == screening_wire::LOST;
  // A request that was built for the previous replica lacks the logins that only that one had.
  const bool is_stale =
      job.stage == ScreeningStage::Shared && job.replica_number != replica_number_;
  if (job.stage == ScreeningStage::Shared && (is_lost || result.is_incomplete())) {
    sessions_.at(job.session->session_id).followed_frame_count.reset();
    job.session->replica_number = 0;
  }
  const bool is_refused = job.stage == ScreeningStage::Shared && result.is_refused();
  if ((is_stale || is_refused) && result.outcome() == screening_wire::CLEAN)
    return enter_stage(job, ScreeningStage::Attribution);
  if (!is_lost) return handle_finished_run(job, result);
  if (!result.has_replica_ended() && shared_pool_.is_ready() &&
      !eviction_budget_.try_take_tokens(get_current_time())) {
    skip_policy_.record_overload(get_current_time());
  }
  if (++job.retry_count > kMaxRetryCount) return finish_unscreened(job);
  enter_stage(job, job.stage, job.scope);
}

void ScreeningPipeline::handle_finished_run(ScreeningJob& job, const RunResult& result) {
  has_heap_check_ = result.has_heap_check();
  if (job.stage == ScreeningStage::HeapProbe) {
    record_heap_probe(job);
    // The input has had a clean run, which only a hit refutes.
    if (result.outcome() != screening_wire::HIT) return finish_job(job, ScreeningAction::Pass);
  }
  if (result.outcome() == screening_wire::HIT) skip_policy_.record_attack(get_current_time());
  job.discards_history |= result.has_skipped_history();
  if (!result.has_discarded_input()) job.discarded_run_count = 0;
  const bool is_failure = has_failed(job, result);
  if (is_failure && job.stage != ScreeningStage::Shared)
    return handle_isolated_failure(job, result);
  // A shared run follows Precheck, and the input of NoHistory may start inside a request.
  if (!is_failure && result.has_discarded_input() && job.stage != ScreeningStage::Precheck &&
      job.stage != ScreeningStage::NoHistory)
    return handle_discarded_input(job);
  // The shared replica took the request for a part of an earlier one, of which bytes are missing.
  job.discards_history |= job.stage == ScreeningStage::NoHistory && result.has_reply();
  job.ends_request =
      result.has_reply() || job.input.ends_request || job.stage == ScreeningStage::EndProbe;
  job.has_complete_run |= !is_failure || (result.hit_count() > 0 && !result.is_incomplete());
  if (is_failure) {
    if (result.has_replica_ended()) precheck_end_time_ = get_current_time() + kPrecheckPeriod;
    return join_failed_round(&job, result);
  }
  if (job.stage == ScreeningStage::Confirmation) {
    has_refuted_hit_ = true;
    replace_reused_replicas();
    return finish_job(job, ScreeningAction::Pass);
  }
  if (job.stage == ScreeningStage::Precheck) return enter_stage(job, ScreeningStage::Shared);
  if (job.round_id == 0) return continue_after_clean_run(job);
  enter_stage(job, ScreeningStage::Candidate);
  round_timer_.start_if_idle();
}

void ScreeningPipeline::handle_discarded_input(ScreeningJob& job) {
  if (++job.discarded_run_count < kMaxDiscardedRunCount)
    return enter_stage(job, job.stage, job.scope);
  if (job.has_failed_alone) return finish_job(job, ScreeningAction::Shed);
  finish_unscreened(job);
}

void ScreeningPipeline::continue_after_clean_run(ScreeningJob& job) {
  const bool is_stream = job.protocol == Protocol::Tcp;
  const LoggedSession& session = *job.session;
  if (job.input.messages.empty()) return finish_job(job, ScreeningAction::Pass);
  if (job.stage < ScreeningStage::NoHistory && is_stream && !job.ends_request &&
      session.is_answered && sessions_.at(session.session_id).has_gap) {
    return enter_stage(job, ScreeningStage::NoHistory, {.has_history = false});
  }
  // Once the service has such input, neither closing nor resetting its connection is safe.
  const bool can_fail_at_end = has_hit_at_end_of_input_ ||
                               context_.filters.depends_on_end_of_input() ||
                               (!job.ends_request && job.has_short_history());
  if (job.stage < ScreeningStage::EndProbe && is_stream && can_fail_at_end)
    return enter_stage(job, ScreeningStage::EndProbe, {.has_end_of_input = true});
  // Without a check, a native run shows only the hijacks that crash or run a program. The agent can
  // find the others, but at hundreds of times the cost, so it gets a bounded share of the input.
  // During an attack on such a bug it gets all input but that of clean clients.
  const TimePoint current_time = get_current_time();
  if (!skip_policy_.protection.is_checked && skip_policy_.is_under_attack(current_time) &&
      !clients_.is_clean(job.entry.client, current_time)) {
    job.has_complete_run = false;
    return enter_stage(job, ScreeningStage::Classification);
  }
  if ((job.input.is_cut_off || !skip_policy_.protection.is_checked) &&
      (job.has_short_history() || !is_stream) &&
      classifications_.get_request_count() < kMaxOptionalClassificationCount &&
      classification_budget_.try_take_tokens(get_current_time())) {
    return enter_stage(job, ScreeningStage::Classification,
                       {.has_history = job.has_short_history()});
  }
  if (should_probe_heap(job)) return enter_stage(job, ScreeningStage::HeapProbe);
  finish_job(job, ScreeningAction::Pass);
}

// glibc does not split a free chunk that is 16 bytes too large. A short overflow can therefore fit
// its allocation in a reused replica, and not in the live service.
bool ScreeningPipeline::should_probe_heap(const ScreeningJob& job) const {
  const TimePoint current_time = get_current_time();
  return has_heap_check_ && current_time >= next_heap_probe_time_ && job.has_short_history() &&
         2 * confirmation_pool_.get_queued_count() < kMaxQueuedConfirmationCount &&
         !confirmation_pool_.has_failed() && !clients_.is_clean(job.entry.client, current_time);
}

void ScreeningPipeline::record_heap_probe(const ScreeningJob& job) {
  const TimePoint current_time = get_current_time();
  next_heap_probe_time_ =
      std::max(next_heap_probe_time_,
               current_time - kHeapProbeIntervalFactor * kHeapProbeBurstDuration) +
      kHeapProbeIntervalFactor * std::max(current_time - job.start_time, kMinHeapProbeDuration);
}

void ScreeningPipeline::handle_isolated_failure(ScreeningJob& job, const RunResult& result) {
  leave_failed_round(job, std::max(result.hit_count(), 1U));
  const bool is_new_program = result.outcome() == screening_wire::CLEAN;
  job.has_failed_alone = !is_new_program;
  if (job.has_failed_alone) clients_.forget_passes(job.entry.client);
  job.bug_id = BugId::from_bytes(result.bug_id()).value_or(BugId());
  job.exec_signatures.assign(result.exec_signatures().begin(), result.exec_signatures().end());
  if (job.input.frame_count > 1 && job.on_decision && !is_new_program)
    return finish_job(job, ScreeningAction::Split);
  if (result.outcome() == screening_wire::TIMEOUT) return finish_unscreened(job);
  if (job.input.messages.empty() && !is_new_program) has_hit_at_end_of_input_ = true;
  if (result.outcome() != screening_wire::HIT)
    return enter_stage(job, ScreeningStage::Classification, job.scope);
  if (job.stage < ScreeningStage::HeapProbe) {
    if (should_confirm(job)) return enter_stage(job, ScreeningStage::Confirmation, job.scope);
    ++context_.counters.unconfirmed_block_count;
  }
  finish_job(job, ScreeningAction::Block);
}

// In a flood only a sample is confirmed, until a fresh replica has disagreed with a reused one.
bool ScreeningPipeline::should_confirm(const ScreeningJob& job) {
  const TimePoint current_time = get_current_time();
  const SizeClassSet classes = clients_.get_exploit_classes(job.entry.client, current_time);
  auto& budget = confirmation_budgets_.at(classes[get_size_class(job.entry.frame_bytes)] ? 1 : 0);
  return has_refuted_hit_ || (confirmation_pool_.get_queued_count() < kMaxQueuedConfirmationCount &&
                              budget.try_take_tokens(current_time));
}

void ScreeningPipeline::handle_classification(ScreeningJob& job, const ScreeningVerdict& verdict) {
  if (verdict.outcome == ScreeningOutcome::Inconclusive) {
    if (job.has_complete_run && !job.has_failed_alone && job.exec_signatures.empty())
      return finish_job(job, ScreeningAction::Pass);
    ++context_.counters.inconclusive_count;
    if (++job.retry_count > kMaxRetryCount) return finish_job(job, ScreeningAction::Shed);
    return enter_stage(job, job.stage, job.scope);
  }
  const bool is_violation = verdict.outcome == ScreeningOutcome::Block;
  if (job.stage == ScreeningStage::HistoryClassification) {
    job.discards_history |= is_violation;
    return finish_job(job, is_violation ? ScreeningAction::Retry : ScreeningAction::Block);
  }
  if (verdict.outcome != ScreeningOutcome::Pass && job.input.frame_count > 1 && job.on_decision)
    return finish_job(job, ScreeningAction::Split);
  if (verdict.outcome == ScreeningOutcome::EndedEarly && job.discards_history)
    return finish_job(job, ScreeningAction::Retry);
  if (verdict.outcome == ScreeningOutcome::Pass) {
    if (permitted_exec_signatures_.size() > kMaxPermittedSignatureCount)
      permitted_exec_signatures_.clear();
    permitted_exec_signatures_.insert(job.exec_signatures.begin(), job.exec_signatures.end());
  }
  if (!is_violation) return finish_job(job, ScreeningAction::Pass);
  job.bug_id = verdict.bug_id;
  // The history alone can commit a violation: a UDP flow outlives an exploit that it has delivered,
  // and joining the head and tail of a benign session can form one.
  const bool can_history_violate =
      job.scope.has_history && job.frame_index > 0 && !job.input.messages.empty() &&
      (job.protocol == Protocol::Udp || job.session->record.is_truncated());
  if (can_history_violate) return enter_stage(job, ScreeningStage::HistoryClassification);
  finish_job(job, ScreeningAction::Block);
}

}  // namespace tocsin
