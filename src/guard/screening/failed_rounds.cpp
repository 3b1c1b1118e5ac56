#include <algorithm>

#include "guard/screening/screening_pipeline.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

bool is_in_isolation(const ScreeningJob* job) { return job->stage == ScreeningStage::Attribution; }

}  // namespace

// `job` is null if its session has ended. A batch of results has at most one round.
void ScreeningPipeline::join_failed_round(ScreeningJob* job, const RunResult& result) {
  if (!joinable_round_id_) {
    joinable_round_id_ = ++last_id_;
    failed_rounds_[last_id_] = {.outcome = result.outcome(),
                                .unexplained_count = std::max(result.hit_count(), 1U),
                                .follows_hit = has_shared_replica_hit_};
    has_shared_replica_hit_ |= result.outcome() == screening_wire::HIT;
    if (result.outcome() == screening_wire::HIT && !flood_control_.is_flooded(get_current_time()))
      skip_policy_.suspend_skipping(get_current_time() + SkipPolicy::kMinUnknownInputWait);
    round_timer_.start_if_idle();
  }
  FailedRound& round = failed_rounds_.at(*joinable_round_id_);
  round.has_lost_candidate |= job == nullptr;
  if (job == nullptr) return;
  job->round_id = *joinable_round_id_;
  job->has_inexact_failure = false;
  round.job_ids.push_back(job->entry.screening_id);
  enter_stage(*job, ScreeningStage::Candidate);
}

void ScreeningPipeline::leave_failed_round(ScreeningJob& job, std::int64_t explained_count) {
  if (job.round_id == 0) return;
  FailedRound& round = failed_rounds_.at(std::exchange(job.round_id, 0));
  std::erase(round.job_ids, job.entry.screening_id);
  round.unexplained_count -= explained_count;
  round.has_lost_candidate |= explained_count == 0;
  round.has_known_cause |= explained_count > 0;
  round_timer_.start_if_idle();
}

void ScreeningPipeline::advance_failed_rounds() {
  for (auto round = failed_rounds_.begin(); round != failed_rounds_.end();)
    round = advance_failed_round(round->second) ? failed_rounds_.erase(round) : std::next(round);
}

// The cheapest runs come first. They usually explain the failure, and then the long-lived sessions
// of the round never repeat their history.
bool ScreeningPipeline::advance_failed_round(FailedRound& round) {
  using Phase = FailedRound::Phase;
  std::vector<ScreeningJob*> candidates;
  candidates.reserve(round.job_ids.size());
  for (const std::uint64_t job_id : round.job_ids) candidates.push_back(&jobs_.at(job_id));
  const Phase last_phase = round.outcome == screening_wire::HIT && !round.has_lost_candidate
                               ? Phase::RecentSessions
                               : Phase::LongSessions;
  while (round.unexplained_count > 0) {
    if (std::ranges::any_of(candidates, is_in_isolation)) return false;
    if (round.phase == Phase::LongSessions && start_archive_runs(round, candidates)) return false;
    if (round.phase >= last_phase ||
        (round.phase == Phase::LongSessions &&
         std::ranges::any_of(candidates, &ScreeningJob::has_inexact_failure)))
      break;
    round.phase = static_cast<Phase>(static_cast<int>(round.phase) + 1);
    const bool has_recent_sessions = round.phase == Phase::RecentSessions;
    for (ScreeningJob* job : candidates) {
      if (has_recent_sessions || job->has_short_history() == (round.phase == Phase::ShortSessions))
        enter_stage(*job, ScreeningStage::Attribution,
                    {.has_recent_sessions = has_recent_sessions});
    }
  }
  for (ScreeningJob* job : candidates) job->round_id = 0;
  if (round.unexplained_count > 0 &&
      std::ranges::any_of(candidates, &ScreeningJob::has_inexact_failure)) {
    resolve_inexact_failures(round, candidates);
  } else if (!round.has_known_cause && !round.has_lost_candidate) {
    resolve_unexplained_round(round, candidates);
  }
  release_candidates(candidates);
  return true;
}

// A clean run of the head and tail refutes nothing: a cut request can swallow the exploit.
bool ScreeningPipeline::start_archive_runs(const FailedRound& round,
                                           const std::vector<ScreeningJob*>& candidates) {
  if (round.has_lost_candidate ||
      (round.outcome != screening_wire::HIT && round.outcome != screening_wire::CRASH))
    return false;
  bool has_started = false;
  for (ScreeningJob* job : candidates) {
    if (job->is_run_inexact) has_started |= retry_with_archive(*job, ScreeningStage::Attribution);
  }
  return has_started;
}

// A run on a stream with a gap proves nothing, but it can tell which of the exact streams in the
// shared replica has failed. Each such input runs again outside the round, which decides its fate.
void ScreeningPipeline::resolve_inexact_failures(const FailedRound& round,
                                                 std::vector<ScreeningJob*>& candidates) {
  std::vector<ScreeningJob*> suspects;
  std::ranges::copy_if(candidates, std::back_inserter(suspects),
                       &ScreeningJob::has_inexact_failure);
  std::erase_if(candidates, std::mem_fn(&ScreeningJob::has_inexact_failure));
  for (ScreeningJob* job : suspects) {
    SessionState& state = sessions_.at(job->session->session_id);
    if (suspects.size() == 1 && !round.has_lost_candidate && !state.has_gap)
      state.failed_frame_count = job->get_end_frame_count();
    job->has_inexact_failure = false;
    enter_stage(*job, ScreeningStage::Attribution);
  }
}

void ScreeningPipeline::release_candidates(const std::vector<ScreeningJob*>& candidates) {
  for (ScreeningJob* job : candidates) {
    if (job->is_running) continue;
    // An input can hit more often alone than it did in the round, so a short session runs alone
    // unless it could have skipped screening.
    const bool is_exempt =
        !job->has_short_history() ||
        (flood_control_.is_flooded(get_current_time()) &&
         skip_policy_.should_skip_usual_input(get_skip_class(job->entry.client, get_current_time()),
                                              job->input.is_cut_off, get_current_time()) &&
         !is_unusual(job->features, classify_client(*job)));
    const bool needs_isolated_run = is_in_isolation(job) && !(is_exempt && job->has_complete_run);
    if (ScreenerPool* pool = find_pool(*job)) pool->cancel_request(job->entry);
    rank_job(*job, get_current_time());
    if (needs_isolated_run) {
      enter_stage(*job, job->stage, job->scope);
    } else if (job->has_complete_run) {
      enter_stage(*job, ScreeningStage::Candidate);
      continue_after_clean_run(*job);
    } else {
      ++job->retry_count;
      enter_stage(*job, choose_first_stage(*job));
    }
  }
}

// The cause is either input that the guard no longer retains, or state that other clients' input
// has left in the shared replica. Neither is proof against a session.
void ScreeningPipeline::resolve_unexplained_round(const FailedRound& round,
                                                  std::vector<ScreeningJob*>& candidates) {
  if (round.outcome != screening_wire::HIT && round.outcome != screening_wire::CRASH) return;
  const bool is_hit = round.outcome == screening_wire::HIT;
  const auto is_suspect = [](const ScreeningJob* job) { return job->is_run_inexact; };
  const bool is_suspect_unique = std::ranges::count_if(candidates, is_suspect) == 1;
  const std::size_t stopped_count = std::erase_if(candidates, [&](ScreeningJob* job) {
    if (!is_suspect(job) || !(is_hit || job->session->record.is_last_request_cut())) return false;
    // A replica that has seen only forwarded input fails where the live service would.
    if (is_suspect_unique && !sessions_.at(job->session->session_id).has_gap &&
        ((is_hit ? !round.follows_hit : job->input.is_cut_off) ||
         !skip_policy_.may_pass_unscreened(classify_client(*job)))) {
      shed_job(*job, ShedCause::UnconfirmedFailure);
      return true;
    }
    if (skip_policy_.protection.is_covered) return false;
    hold_unproven_input(*job);
    return true;
  });
  if (stopped_count == 0 && round.follows_hit) replace_reused_replicas();
}

void ScreeningPipeline::replace_reused_replicas() {
  if (!replacement_budget_.try_take_tokens(get_current_time())) return;
  shared_pool_.replace_replicas();
  isolation_pool_.replace_replicas();
}

}  // namespace tocsin
