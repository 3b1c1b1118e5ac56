#include <algorithm>
#include <array>
#include <cmath>

#include "guard/screening/screening_pipeline.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kReviewInterval = std::chrono::milliseconds(10);
constexpr std::size_t kMaxBacklogCount = 8192;
// Indexed by ClientClass.
constexpr std::array kClientRisks = {-4.0F, -2.0F, 0.0F, 0.0F};
// An isolated run repeats the session's history, so a long one needs a higher risk.
constexpr float kMinLongSessionRisk = 2;
// A plain crash, or a hit in a reused replica, proves nothing but is strong evidence.
constexpr float kFailureRisk = 4;
constexpr float kRankStep = 0.01F;
constexpr std::size_t kMaxRoundSize = 24;
constexpr float kBacklogWeight = 0.1F;

}  // namespace

ClientClass ScreeningPipeline::classify_client(const ScreeningJob& job) const {
  return clients_.classify_client(job.entry.client, get_current_time());
}

void ScreeningPipeline::rank_job(ScreeningJob& job, TimePoint current_time) {
  job.next_ranking_time = current_time + (current_time - job.start_time) / 2;
  job.content_risk = risk_model_.estimate_risk(job.features);
  job.entry.risk = kMaxBenignRisk;
  if (!flood_control_.is_under_attack(current_time)) return;
  job.entry.risk =
      job.content_risk + kClientRisks.at(static_cast<std::size_t>(classify_client(job)));
  if (job.is_probable_exploit() && job.has_failed_alone && current_time >= refutation_expiry_time_)
    job.entry.risk += kFailureRisk;
}

// A precheck costs one run. An exploit in the shared replica costs one for each input of its round.
ScreeningStage ScreeningPipeline::choose_first_stage(const ScreeningJob& job) const {
  const TimePoint current_time = get_current_time();
  const bool is_in_flood = flood_control_.are_exploits_frequent(current_time) &&
                           clients_.is_in_attacking_subnet(job.entry.client, current_time);
  const float max_risk = kMaxBenignRisk - (is_in_flood ? std::log1p(round_size_) : 0);
  const bool needs_precheck = job.entry.risk > max_risk && !job.is_prechecked &&
                              !job.session->record.is_truncated() &&
                              (job.has_short_history() || job.entry.risk >= kMinLongSessionRisk);
  return needs_precheck ? ScreeningStage::Precheck : ScreeningStage::Shared;
}

// Such input gets its run however much it resembles the exploits. The first real one ends that.
bool ScreeningPipeline::is_outside_flood(const ScreeningJob& job) const {
  return clients_.is_in_benign_subnet(job.entry.client, get_current_time()) &&
         !clients_.is_in_attacking_subnet(job.entry.client, get_current_time());
}

// A failed round waits for its cause, which is least likely to be a clean client's input.
float ScreeningPipeline::get_queue_rank(const ScreeningJob& job) const {
  if (job.round_id != 0)
    return kMaxBenignRisk + (classify_client(job) == ClientClass::Clean ? kRankStep : 0);
  if ((job.is_prechecked || is_outside_flood(job)) && !job.has_failed_alone) return kMaxBenignRisk;
  // An attacking subnet with no benign history yields to the near misses of other subnets.
  const bool is_last = job.stage == ScreeningStage::Precheck &&
                       !clients_.is_in_benign_subnet(job.entry.client, get_current_time()) &&
                       clients_.is_in_attacking_subnet(job.entry.client, get_current_time());
  return std::max(job.entry.risk, kMaxBenignRisk) + (is_last ? kFailureRisk : 0) +
         (job.stage == ScreeningStage::Precheck ? 2 * kRankStep : 0);
}

bool ScreeningPipeline::should_skip_in_flood(const asio::ip::address& client, bool is_cut_off,
                                             TimePoint current_time) const {
  return flood_control_.is_window_congested(current_time) &&
         skip_policy_.should_skip_in_flood(is_cut_off) &&
         clients_.is_in_benign_subnet(client, current_time);
}

// One exploit must not leave the other clients of its address or subnet to an overload.
ClientClass ScreeningPipeline::get_skip_class(const asio::ip::address& client,
                                              TimePoint current_time) const {
  const ClientClass client_class = clients_.classify_client(client, current_time);
  if (clients_.is_in_benign_subnet(client, current_time))
    return std::min(client_class, ClientClass::Unknown);
  return clients_.are_subnets_known(current_time) ||
                 clients_.has_subnet_attacked(client, current_time)
             ? ClientClass::AttackerSubnet
             : client_class;
}

bool ScreeningPipeline::is_unusual(const InputFeatures& features, ClientClass client_class) const {
  return risk_model_.is_outlier(features) ||
         risk_model_.estimate_risk(features) >
             (client_class == ClientClass::Clean ? kMaxBenignRisk : RiskModel::kInitialRisk);
}

bool ScreeningPipeline::should_skip_waiting_job(const ScreeningJob& job, std::size_t backlog_count,
                                                TimePoint current_time) {
  return skip_policy_.should_skip_all_input(classify_client(job), job.input.is_cut_off,
                                            current_time) ||
         skip_policy_.review_input({.client_class = get_skip_class(job.entry.client, current_time),
                                    .wait_duration = current_time - job.start_time,
                                    .backlog_count = backlog_count,
                                    .is_cut_off = job.input.is_cut_off,
                                    .is_unusual = job.is_unusual,
                                    .resembles_exploit = job.content_risk > kMaxBenignRisk},
                                   current_time);
}

bool ScreeningPipeline::may_skip(const LoggedSession& session, TimePoint current_time) const {
  const asio::ip::address client = session.client.address();
  return skip_policy_.should_skip_all_input(clients_.classify_client(client, current_time),
                                            /*is_cut_off=*/false, current_time) ||
         skip_policy_.should_skip_usual_input(get_skip_class(client, current_time),
                                              /*is_cut_off=*/false, current_time) ||
         should_skip_in_flood(client, /*is_cut_off=*/false, current_time);
}

bool ScreeningPipeline::should_skip(const LoggedSession& session, bool is_cut_off,
                                    TimePoint current_time) {
  const ClientClass client_class = clients_.classify_client(session.client.address(), current_time);
  if (skip_policy_.should_skip_all_input(client_class, is_cut_off, current_time)) return true;
  skip_policy_.record_input(current_time);
  const bool skips_usual_input = skip_policy_.should_skip_usual_input(
      get_skip_class(session.client.address(), current_time), is_cut_off, current_time);
  if (!skips_usual_input &&
      !should_skip_in_flood(session.client.address(), is_cut_off, current_time))
    return false;
  SessionView history = session.record.get_view();
  history.frames = history.frames.first(history.frames.size() - 1);
  --history.total_frame_count;
  const InputFeatures features = extract_features(
      history, session.is_answered || get_protocol(session) == Protocol::Udp,
      history.bytes.substr(history.frames.empty() ? 0 : history.frames.back().end_offset));
  if (skips_usual_input ? is_unusual(features, client_class)
                        : !risk_model_.is_unlike_exploits(features))
    return false;
  last_skip_time_ = current_time;
  if (client_class != ClientClass::Clean)
    clients_.record_pass(session.client.address(), current_time);
  return true;
}

void ScreeningPipeline::schedule_review() {
  if (review_timer_.is_pending()) return;
  review_time_ = get_current_time() + kReviewInterval;
  review_timer_.start(kReviewInterval);
}

void ScreeningPipeline::review_backlog() {
  const TimePoint current_time = get_current_time();
  flood_control_.loop_delay.add_latency(current_time - review_time_, current_time);
  isolation_pool_.set_throttled(flood_control_.is_cpu_congested(current_time));
  skip_policy_.review_service_delay(flood_control_.service_delay.get_delay(current_time),
                                    current_time);
  if (shared_pool_.is_starting() || isolation_pool_.is_starting())
    skip_policy_.record_screener_startup(current_time);
  const auto is_untried = [](const ScreeningJob& job) {
    return job.stage == ScreeningStage::Shared && !job.is_probable_exploit();
  };
  const auto untried_count = static_cast<std::size_t>(
      std::ranges::count_if(jobs_, [&](const auto& entry) { return is_untried(entry.second); }));
  const std::size_t max_backlog_count = std::min(kMaxBacklogCount, handlers_.get_session_limit());
  round_size_ = std::lerp(round_size_, static_cast<float>(std::min(untried_count, kMaxRoundSize)),
                          kBacklogWeight);
  std::vector<ScreeningJob*> probable_exploits;
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    ScreeningJob& job = (next++)->second;
    const Duration wait_duration = current_time - job.start_time;
    if (wait_duration < kReviewInterval) break;
    if (!job.on_decision) continue;
    if (current_time >= job.next_ranking_time) update_ranking(job, current_time);
    if (is_untried(job) && should_skip_waiting_job(job, untried_count, current_time)) {
      finish_job(job, ScreeningAction::PassUnscreened);
    } else if (job.stage == ScreeningStage::Shared && skip_policy_.protection.is_covered &&
               shared_pool_.is_stalled(current_time) && job.has_short_history()) {
      // One request can keep the shared replica busy until its CPU limit.
      shared_pool_.cancel_request(job.entry);
      enter_stage(job, ScreeningStage::Attribution);
    } else if (job.is_running) {
      continue;
    } else if (jobs_.size() > (is_expendable(job) ? max_backlog_count / 2 : max_backlog_count) ||
               (jobs_.size() >= kMinShedBacklogCount && wait_duration >= kMaxAbandonedWait &&
                sessions_.at(job.session->session_id).has_client_gone)) {
      finish_job(job, ScreeningAction::Shed);
    } else if (job.is_probable_exploit() && job.round_id == 0 && !is_outside_flood(job) &&
               (job.has_failed_alone || !job.is_prechecked)) {
      probable_exploits.push_back(&job);
    }
  }
  shed_probable_exploits(std::move(probable_exploits), current_time);
  if (!jobs_.empty() || flood_control_.is_under_attack(current_time)) schedule_review();
}

// Such input gives way at half of the limit, so it never causes other input to be shed.
bool ScreeningPipeline::is_expendable(const ScreeningJob& job) const {
  return job.has_failed_alone || sessions_.at(job.session->session_id).has_client_gone ||
         classify_client(job) == ClientClass::Attacker;
}

// The model knows least at the start of a flood, which is also when most input waits.
void ScreeningPipeline::update_ranking(ScreeningJob& job, TimePoint current_time) {
  const bool was_probable_exploit = job.is_probable_exploit();
  rank_job(job, current_time);
  job.is_unusual = is_unusual(job.features, classify_client(job));
  if (job.is_running || job.round_id != 0 || !(was_probable_exploit || job.is_probable_exploit()))
    return;
  if (ScreenerPool* pool = find_pool(job.stage)) {
    pool->cancel_request(job.entry);
    enter_stage(job, job.stage <= ScreeningStage::Shared ? choose_first_stage(job) : job.stage,
                job.scope);
  }
}

bool ScreeningPipeline::exceeds_waiting_risk(const ScreeningJob& job,
                                             TimePoint current_time) const {
  return job.on_decision && job.is_probable_exploit() &&
         clients_.is_in_attacking_subnet(job.entry.client, current_time) &&
         job.entry.risk > flood_control_.get_max_waiting_risk(current_time);
}

void ScreeningPipeline::shed_probable_exploits(std::vector<ScreeningJob*> jobs,
                                               TimePoint current_time) {
  std::ranges::sort(jobs, {}, [](const ScreeningJob* job) { return job->entry.risk; });
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    ScreeningJob& job = *jobs[index];
    if (index >= kMaxProbableExploitCount || exceeds_waiting_risk(job, current_time))
      finish_job(job, ScreeningAction::Shed);
  }
}

}  // namespace tocsin
