#include <cmath>

#include "guard/screening/screening_pipeline.h"
#include "platform/clock.h"
#include "platform/system_load.h"

namespace tocsin {
namespace {

// A larger round only delays its first input.
constexpr std::size_t kMaxSharedRequestCount = 64;
constexpr std::size_t kMaxSharedSuspectCount = 16;
constexpr Duration kLaterShardIdleTimeout = std::chrono::seconds(45);
// A shorter backlog is gone before another shard would be ready.
constexpr std::size_t kMinShardBacklogCount = 16;
constexpr Duration kMinShardBacklogDuration = std::chrono::milliseconds(100);
constexpr std::size_t kMaxShardCount = 8;
// With a larger backlog, the shared replica has no time to await timers.
constexpr std::size_t kMaxTimerBacklogCount = 8;
// A client repeats a token of another session early, if at all.
constexpr std::uint64_t kMaxSourceSearchFrameCount = 8;
constexpr std::size_t kMaxRecentSessionCount = 3;
// The weight of one exchange in divergent_share_.
constexpr double kDivergenceWeight = 1.0 / 64;

ScreenerPool::Limits make_shard_limits(std::size_t shard_index) {
  ScreenerPool::Limits limits{.max_outstanding_count = kMaxSharedRequestCount,
                              .max_suspect_count = kMaxSharedSuspectCount};
  if (shard_index > 0) limits.idle_timeout = kLaterShardIdleTimeout;
  return limits;
}

}  // namespace

ScreeningPipeline::Shard::Shard(ScreeningPipeline& pipeline, std::size_t index)
    : pool(pipeline.loop_, make_shard_limits(index), pipeline.make_pool_handlers(index)),
      replica_number(++pipeline.last_id_) {}

ScreenerPool::Handlers ScreeningPipeline::make_pool_handlers(
    std::optional<std::size_t> shard_index) {
  return {[this] { return request_screener(); },
          [this](std::uint64_t job_id, auto& request) { build_request(jobs_.at(job_id), request); },
          [this, shard_index](const auto& batch) {
            shard_index ? handle_shard_results(shards_.at(*shard_index), batch)
                        : handle_results(isolation_pool_, batch);
          }};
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
  visit_pools([&](ScreenerPool& pool) { pool.attach_screener(screener_id, socket); });
}

void ScreeningPipeline::visit_pools(const std::function<void(ScreenerPool&)>& visitor) {
  for (Shard& shard : shards_) visitor(shard.pool);
  visitor(isolation_pool_);
}

ScreenerPool* ScreeningPipeline::find_pool(const ScreeningJob& job) {
  if (job.stage >= ScreeningStage::Unresolved) return nullptr;
  return job.stage == ScreeningStage::Shared ? &shards_.at(job.shard_index).pool : &isolation_pool_;
}

// The sessions of one address share a replica, because one may need another's login. Variants can
// stall or end a replica, so attackers leave the first one to the other clients.
std::size_t ScreeningPipeline::choose_shard(const ScreeningJob& job) const {
  if (shards_.size() == 1) return 0;
  const SessionState& state = sessions_.at(job.session->session_id);
  if (state.replica_number == shards_.at(state.shard_index).replica_number)
    return state.shard_index;
  const bool is_contended = policy_.is_contended(get_current_time());
  if (is_contended && job.entry.lane == QueueLane::Ordinary) return 0;
  std::array<std::size_t, kMaxShardCount> indexes{};
  std::size_t count = is_contended ? 0 : 1;
  for (std::size_t index = 1; index < shards_.size(); ++index) {
    if (shards_[index].pool.is_ready()) indexes.at(count++) = index;
  }
  // The standard hash of an IPv4 address is its value in network order.
  const std::size_t hash = std::hash<std::string>()(job.entry.client.to_string());
  return count == 0 ? 0 : indexes.at(hash % count);
}

void ScreeningPipeline::start_needed_shard(std::size_t backlog_count, TimePoint current_time) {
  // Few of a flood's connections are admitted, but they would evict the other clients' sessions.
  const bool needs_attacker_shard = policy_.is_contended(current_time) &&
                                    is_flooded(current_time) &&
                                    (shards_.size() == 1 || !shards_[1].pool.is_ready());
  if (backlog_count < kMinShardBacklogCount && !needs_attacker_shard)
    return shard_backlog_time_.reset();
  shard_backlog_time_ = shard_backlog_time_.value_or(current_time);
  if (current_time - *shard_backlog_time_ < kMinShardBacklogDuration) return;
  const auto shard = std::ranges::find_if(
      shards_, [](const Shard& candidate) { return !candidate.pool.is_ready(); });
  if (shard != shards_.end()) {
    shard->pool.start_first_screener();
  } else if (shards_.size() <
             std::clamp<std::size_t>(count_usable_cores() * 3 / 4, 2, kMaxShardCount)) {
    shards_.emplace_back(*this, shards_.size()).pool.start_first_screener();
  }
  shard_backlog_time_.reset();
}

bool ScreeningPipeline::follow_session(const ScreeningJob& job) {
  SessionState& state = sessions_.at(job.session->session_id);
  bool needs_history =
      state.replica_number != job.replica_number || state.followed_frame_count != job.frame_index;
  if (!needs_history && job.frame_index < kMaxSourceSearchFrameCount &&
      !job.session->opening_flow && !job.input.messages.empty()) {
    needs_history =
        std::ranges::any_of(context_.log.find_sources(*job.session, job.input.messages.front()),
                            [&](std::uint64_t session_id) {
                              const LoggedSession* source = context_.log.find_session(session_id);
                              return source != nullptr && !source->is_unreplayable &&
                                     source->replica_number != job.replica_number;
                            });
  }
  if (needs_history) state.has_gap = !has_exact_history(job);
  state.shard_index = job.shard_index;
  state.replica_number = job.session->replica_number = job.replica_number;
  state.followed_frame_count = job.frame_index + job.input.frame_count;
  state.reply_bytes = 0;
  return needs_history;
}

void ScreeningPipeline::build_request(ScreeningJob& job, screening_wire::Request& request) {
  const bool is_shared = job.stage == ScreeningStage::Shared;
  job.is_running = true;
  if (is_shared) job.replica_number = shards_.at(job.shard_index).replica_number;
  request.set_client_key(std::hash<asio::ip::address>()(job.entry.client));
  request.set_needs_fresh_replica(job.scope.needs_fresh_replica);
  request.set_resolves_guesses(!is_shared);
  request.set_locates_failure(!is_shared && job.evidence.shared_outcome != screening_wire::CLEAN);
  request.set_expects_injection(job.entry.lane != QueueLane::Ordinary &&
                                context_.filters.has_critical_call());
  // A hit that needs a helper's empty output is no proof. If it is real, the live check stops it.
  request.set_simulates_helper_output(job.scope.needs_fresh_replica && coverage_.is_covered);
  const bool is_classification = job.stage == ScreeningStage::NativeClassification;
  request.set_awaits_timers(
      is_classification ||
      (has_missed_exploit_ && (!is_shared || jobs_.size() <= kMaxTimerBacklogCount)));
  request.set_advances_clocks(is_classification && job.evidence.has_pending_sleep);
  request.set_session_id(is_shared ? job.session->session_id : 0);
  request.set_starts_session(!is_shared || follow_session(job));
  job.evidence.is_inexact =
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

void ScreeningPipeline::forget_issued_tokens(const ScreeningJob& job) {
  job.session->replica_number = 0;
  for (const std::uint64_t session_id : job.source_ids) {
    if (const LoggedSession* source = context_.log.find_session(session_id))
      source->replica_number = 0;
  }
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
        std::exchange(logged->replica_number, job.replica_number) != job.replica_number ||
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
  for (const RunResult& result : batch.results()) {
    ScreeningJob* const job = find_job(result.request_id());
    if (job == nullptr || !job->is_running || find_pool(*job) != &pool) continue;
    job->evidence.is_only_result = batch.results_size() == 1;
    handle_result(*job, result);
  }
}

void ScreeningPipeline::handle_shard_results(Shard& shard,
                                             const screening_wire::ResultBatch& batch) {
  handle_results(shard.pool, batch);
  shard.has_hit |=
      std::ranges::count(batch.results(), screening_wire::HIT, &RunResult::outcome) > 0;
  if (batch.has_lost_sessions()) {
    shard.replica_number = ++last_id_;
    shard.has_hit = false;
  }
  if (&shard == &shards_.front()) update_replica_availability(shard.pool.has_failed());
  if (batch.compared_count() == 0) return;
  const std::uint32_t diverged_count = std::min(batch.diverged_count(), batch.compared_count());
  context_.counters.diverged_count += diverged_count;
  divergent_share_ =
      std::lerp(static_cast<double>(diverged_count) / batch.compared_count(), divergent_share_,
                std::pow(1 - kDivergenceWeight, batch.compared_count()));
}

void ScreeningPipeline::replace_reused_replicas(const ScreeningJob& job) {
  if (!replacement_budget_.try_take_tokens(get_current_time())) return;
  shards_.at(job.shard_index).pool.replace_replicas();
  isolation_pool_.replace_replicas();
}

}  // namespace tocsin
