#include <algorithm>

#include "guard/screening/screening_pipeline.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(4);
constexpr Duration kReviewInterval = std::chrono::milliseconds(25);
constexpr Duration kMaxOptionalWait = std::chrono::seconds(30);
constexpr std::size_t kMaxGraceProgramCount = 16;
constexpr Duration kFloodDuration = std::chrono::seconds(1);
// A worm's session is shorter, unless it is young and sends one request in many segments.
constexpr std::uint64_t kMinEstablishedFrameCount = 32;
constexpr Duration kMinEstablishedAge = std::chrono::seconds(1);

bool is_long(const LoggedSession& session) {
  return session.record.get_view().total_frame_count >= kMinEstablishedFrameCount;
}

// A connection that has bypassed the guard returns as a new session with a gap.
InputOrigin get_origin(const LoggedSession& session, TimePoint current_time) {
  return {session.client.address(),
          session.has_capture_gap ||
              (is_long(session) &&
               (session.is_answered || current_time - session.start_time >= kMinEstablishedAge))};
}

}  // namespace

AddressClass ScreeningPipeline::classify_client(const LoggedSession& session) const {
  return policy_.get_addresses().classify_address(session.client.address(), get_current_time());
}

bool ScreeningPipeline::has_released_input(const LoggedSession& session) const {
  const auto state = sessions_.find(session.session_id);
  return state != sessions_.end() && state->second.has_released_input;
}

// Such input has collected while a worm may have been probing, and its arrival is no overload. A
// session that began in the backlog belongs to it until it is longer than a worm's.
bool ScreeningPipeline::is_released(const LoggedSession& session, TimePoint current_time) const {
  if (has_released_input(session)) return true;
  return session.start_time < release_time_ &&
         current_time < release_time_ + context_.settings.hold_timeout &&
         (session.last_input_time < release_time_ || !is_long(session));
}

bool ScreeningPipeline::may_pass_unscreened(const LoggedSession& session) const {
  return coverage_.is_covered && classify_client(session) != AddressClass::Attacker;
}

bool ScreeningPipeline::may_skip(const LoggedSession& session, TimePoint current_time) const {
  return context_.settings.skip_screening != ScreeningSkip::Never &&
         policy_.should_skip(get_origin(session, current_time), current_time) &&
         !is_released(session, current_time);
}

bool ScreeningPipeline::should_skip(const LoggedSession& session, bool is_cut_off,
                                    TimePoint current_time) {
  policy_.record_input(session.client.address(), current_time);
  if (is_cut_off || !may_skip(session, current_time)) return false;
  last_skip_time_ = current_time;
  if (KernelPath* const kernel = handlers_.get_kernel_path();
      kernel != nullptr && get_origin(session, current_time).is_established &&
      classify_client(session) == AddressClass::Known) {
    publish_policy(current_time);
    kernel->bypass_session(session.session_id);
  }
  if (!update_timer_.is_pending()) schedule_update();
  return true;
}

bool ScreeningPipeline::must_screen_end(const LoggedSession& session,
                                        TimePoint current_time) const {
  if (may_skip(session, current_time) &&
      context_.gate.admit_client(context_.settings, session.client.address(), current_time) ==
          Admission::Serve)
    return false;
  return !is_at_request_boundary(session) || session.has_unterminated_line ||
         coverage_.has_live_hit || !may_pass_unscreened(session);
}

bool ScreeningPipeline::must_limit_connections(const asio::ip::address& client,
                                               TimePoint current_time) const {
  return context_.settings.mode == GuardMode::Enforce && policy_.is_contended(current_time) &&
         policy_.get_addresses().classify_address(client, current_time) > AddressClass::New;
}

void ScreeningPipeline::register_job(ScreeningJob& job) {
  const ScreeningInput& input = job.input;
  if (job.on_decision && !input.is_cut_off && !input.follows_wait && !input.follows_rejection &&
      !input.is_filter_match && !is_released(*job.session, job.start_time)) {
    policy_.add_waiting_input(job.entry.screening_id, get_origin(*job.session, job.start_time),
                              job.start_time);
  }
  schedule_update();
}

void ScreeningPipeline::rank_job(ScreeningJob& job) {
  const TimePoint current_time = get_current_time();
  if (job.entry.lane != QueueLane::Ordinary) --suspect_job_count_;
  InputOrigin origin = get_origin(*job.session, current_time);
  origin.is_in_progress = sessions_.at(job.session->session_id).replica_number != 0 &&
                          job.retry_count == 0 && !is_long(*job.session);
  job.entry =
      policy_.make_queue_entry(job.entry.screening_id, origin, job.evidence.has_hit, current_time);
  if (job.entry.lane != QueueLane::Ordinary) ++suspect_job_count_;
}

// If is_exact, the hit is this input's own, on the stream that the client has sent.
void ScreeningPipeline::record_hit(ScreeningJob& job, bool is_exact) {
  const TimePoint current_time = get_current_time();
  job.evidence.has_hit = true;
  policy_.remove_waiting_input(job.entry.screening_id);
  if (!is_exact) return;
  policy_.record_hit(job.entry.client, current_time);
  publish_policy(current_time);
}

void ScreeningPipeline::record_block(const asio::ip::address& client) {
  const TimePoint current_time = get_current_time();
  policy_.record_exploit(client, current_time);
  if (!block_budget_.try_take_tokens(current_time)) flood_deadline_ = current_time + kFloodDuration;
  publish_policy(current_time);
}

// The lease of a stopped agent expires soon, and then the gate's policy decides.
void ScreeningPipeline::update_replica_availability(bool has_pool_failed) {
  if (agent_.is_open() && !has_pool_failed) return policy_.end_outage();
  policy_.start_outage(
      std::max(get_current_time(), agent_.is_open() ? TimePoint() : context_.gate.lease_deadline));
}

void ScreeningPipeline::schedule_update() {
  const TimePoint current_time = get_current_time();
  // Frequent updates of a backlog that does not change would take the CPU from its screener.
  const Duration delay = jobs_.empty()
                             ? ScreeningPolicy::kMaxUpdateInterval
                             : std::clamp((current_time - jobs_.rbegin()->second.start_time) / 2,
                                          kUpdateInterval, kReviewInterval);
  const TimePoint deadline = current_time + delay;
  if (update_timer_.is_pending() && update_time_ <= deadline) return;
  update_time_ = deadline;
  update_timer_.start(delay);
}

void ScreeningPipeline::publish_policy(TimePoint current_time) {
  const GuardServiceSettings& settings = context_.settings;
  policy_.settings = {
      .may_skip = coverage_.is_covered && settings.skip_screening != ScreeningSkip::Never,
      .min_level = settings.skip_screening == ScreeningSkip::CleanClients
                       ? SkipLevel::KnownAddresses
                       : SkipLevel::None,
      .max_wait = std::min(kMaxOptionalWait, settings.hold_timeout / 2)};
  if (KernelPath* const kernel = handlers_.get_kernel_path())
    kernel_bypass_.publish_policy(policy_, *kernel, current_time);
}

void ScreeningPipeline::update_policy() {
  const TimePoint current_time = get_current_time();
  ScreenerPool& first_pool = shards_.front().pool;
  if (current_time >= review_time_) review_jobs(current_time);
  if (first_pool.is_starting() && !first_pool.has_failed()) policy_.extend_grace(current_time);
  publish_policy(current_time);
  const KernelPath* const kernel = handlers_.get_kernel_path();
  const std::uint64_t previous_count = std::exchange(
      input_count_, kernel != nullptr ? kernel->get_input_count() : context_.counters.frame_count);
  for (const std::uint64_t job_id : policy_.update(current_time, input_count_))
    finish_job(jobs_.at(job_id), ScreeningAction::PassUnscreened);
  publish_policy(current_time);
  const SkipLevel level = policy_.get_skip_level(current_time);
  if (level != SkipLevel::None && input_count_ != previous_count) {
    last_skip_time_ = current_time;  // The kernel reports no skip.
    // No input may be left to start the screener that ends an outage.
    if (first_pool.has_failed()) first_pool.start_first_screener();
  }
  if (!jobs_.empty() || level != SkipLevel::None) schedule_update();
}

void ScreeningPipeline::review_jobs(TimePoint current_time) {
  review_time_ = current_time + kReviewInterval;
  // Without an attack, the budget ends a backlog of input that may skip.
  const bool needs_capacity =
      !policy_.settings.may_skip || policy_.is_attacked(InputPriority::NewAddress, current_time);
  std::size_t backlog_count = 0;
  asio::ip::address first_client;
  bool is_divisible = policy_.is_contended(current_time);  // One address uses one shard.
  for (auto& [job_id, job] : jobs_) {
    // The first proof of an attack is the slowest.
    if ((isolation_pool_.is_starting() &&
         (job.evidence.has_hit || find_pool(job) == &isolation_pool_)) ||
        (job.evidence.has_hit && job.stage == ScreeningStage::Classification &&
         harmless_program_count_ < kMaxGraceProgramCount))
      policy_.extend_grace(current_time);
    // New input that waits behind a released backlog is no overload either.
    if (job.stage == ScreeningStage::Shared && has_released_input(*job.session))
      policy_.extend_grace(current_time);
    requeue_job(job, current_time);
    if (job.stage != ScreeningStage::Shared || !(needs_capacity || job.input.is_cut_off)) continue;
    if (backlog_count++ == 0) first_client = job.entry.client;
    is_divisible |= job.entry.client != first_client;
  }
  start_needed_shard(is_divisible ? backlog_count : 0, current_time);
  classifications_.set_throttled(backlog_count > 0 && policy_.settings.may_skip);
  record_oldest_wait(current_time);
}

void ScreeningPipeline::requeue_job(ScreeningJob& job, TimePoint current_time) {
  if (job.stage == ScreeningStage::Unresolved && current_time >= job.retry_time) {
    job.retry_count = job.discarded_run_count = 0;
    return enter_stage(job, ScreeningStage::Isolated);
  }
  ScreenerPool* const pool = find_pool(job);
  if (pool == nullptr) return;
  const bool is_shared = job.stage == ScreeningStage::Shared;
  // One request can keep a shared replica busy until its CPU limit. On an overloaded host that
  // replica is only slow, and answers long before another screener has started.
  const bool needs_other_replica = is_shared && coverage_.is_covered &&
                                   pool->is_stalled(current_time) && job.has_short_history();
  if (needs_other_replica) isolation_pool_.start_first_screener();
  const bool is_stalled = needs_other_replica && isolation_pool_.is_ready();
  const bool has_lost_shard = is_shared && job.shard_index > 0 && !pool->is_ready();
  // The start of a flood was queued before its addresses became suspects.
  const bool has_changed_lane = !job.is_running && job.entry.lane == QueueLane::Ordinary &&
                                classify_client(*job.session) > AddressClass::New;
  if (!is_stalled && !has_lost_shard && !has_changed_lane) return;
  pool->cancel_request(job.entry);
  enter_stage(job, is_stalled ? ScreeningStage::Isolated : job.stage, job.scope);
}

void ScreeningPipeline::record_oldest_wait(TimePoint current_time) {
  const auto oldest = std::ranges::find_if(
      jobs_, [](const auto& entry) { return static_cast<bool>(entry.second.on_decision); });
  if (oldest == jobs_.end()) return;
  BacklogCause cause = BacklogCause::Load;
  if (oldest->second.entry.lane != QueueLane::Ordinary) cause = BacklogCause::Flood;
  if (!coverage_.is_checked) cause = BacklogCause::UncheckedBug;
  if (!shards_.front().pool.is_ready() && !isolation_pool_.is_ready())
    cause = BacklogCause::NoReplica;
  if (oldest->second.stage == ScreeningStage::Unresolved) cause = BacklogCause::Unresolved;
  warnings_.record_wait(cause, current_time - oldest->second.start_time, current_time);
}

}  // namespace tocsin
