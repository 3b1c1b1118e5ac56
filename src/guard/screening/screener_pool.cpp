#include "guard/screening/screener_pool.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxOutstandingBytes = std::size_t{4} << 20;
// A shorter backlog is gone before another screener would be ready.
constexpr Duration kScaleUpDelay = 50ms;
constexpr std::size_t kMinScaleUpCount = 3;
constexpr Duration kSlowResultInterval = 20ms;
constexpr Duration kStallTimeout = 1s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
// Silence is counted in intervals, so that a pause of the whole host uses only one.
constexpr Duration kCheckInterval = 5s;
constexpr Duration kResultTimeout = 45s;

}  // namespace

ScreenerPool::Screener::Screener(ScreenerPool& pool, std::uint64_t id)
    : screener_id(id),
      channel(pool.loop_, {[this, &pool](const auto& batch) { pool.handle_results(*this, batch); },
                           [this, &pool] { pool.remove_screener(*this); }}) {}

ScreenerPool::ScreenerPool(EventLoop& loop, Limits limits, Handlers handlers)
    : loop_(loop),
      limits_(limits),
      handlers_(std::move(handlers)),
      dispatch_timer_(loop, [this] { dispatch_requests(); }),
      start_timer_(loop, [this] { dispatch_requests(); }),
      check_timer_(loop, [this] { check_screeners(); }) {}

void ScreenerPool::submit_request(const ScreeningEntry& entry) {
  queue_.enqueue_entry(entry);
  schedule_dispatch();
}

void ScreenerPool::cancel_request(const ScreeningEntry& entry) {
  queue_.remove_entry(entry.screening_id);
}

screening_wire::Request* ScreenerPool::add_notification() {
  return is_ready() ? &screeners_.front().channel.add_request(false) : nullptr;
}

bool ScreenerPool::is_stalled(TimePoint current_time) const {
  return is_ready() && !screeners_.front().requests.empty() &&
         current_time - screeners_.front().progress_time > kStallTimeout;
}

void ScreenerPool::dispatch_requests() {
  while (Screener* const screener = find_free_screener()) {
    const auto entry = queue_.dequeue_entry(screener->suspect_count >= limits_.max_suspect_count);
    if (!entry) break;
    screening_wire::Request& request = screener->channel.add_request(true);
    request.set_request_id(entry->screening_id);
    handlers_.build_request(entry->screening_id, request);
    if (screener->requests.empty()) {
      screener->silent_duration = {};
      screener->progress_time = get_current_time();
    }
    const auto [position, is_new] = screener->requests.try_emplace(
        entry->screening_id,
        OutstandingRequest{request.ByteSizeLong(), entry->lane != QueueLane::Ordinary});
    if (!is_new) continue;
    screener->outstanding_bytes += position->second.byte_count;
    screener->suspect_count += position->second.is_suspect ? 1 : 0;
  }
  start_needed_screener();
}

ScreenerPool::Screener* ScreenerPool::find_free_screener() {
  Screener* best = nullptr;
  for (Screener& screener : screeners_) {
    const bool is_slow = limits_.runs_in_sequence && screener.result_interval > kSlowResultInterval;
    if (screener.is_ready && screener.outstanding_bytes < kMaxOutstandingBytes &&
        screener.requests.size() < (is_slow ? 1 : limits_.max_outstanding_count) &&
        (best == nullptr || screener.requests.size() < best->requests.size())) {
      best = &screener;
    }
  }
  return best;
}

void ScreenerPool::start_needed_screener() {
  if (queue_.size() > 0) start_first_screener();
  if (queue_.size() < kMinScaleUpCount || screeners_.empty() || !screeners_.back().is_ready ||
      screeners_.size() >= limits_.max_screener_count)
    return backlog_start_time_.reset();
  if (!backlog_start_time_) backlog_start_time_ = get_current_time();
  if (get_current_time() - *backlog_start_time_ > kScaleUpDelay) start_screener();
}

void ScreenerPool::start_first_screener() {
  if (screeners_.empty()) start_screener();
}

void ScreenerPool::start_screener() {
  if (start_timer_.is_pending()) return;
  if (const std::uint64_t screener_id = handlers_.request_screener(); screener_id != 0) {
    screeners_.emplace_back(*this, screener_id);
    check_timer_.start_if_idle(kCheckInterval);
  }
}

void ScreenerPool::attach_screener(std::uint64_t screener_id, FileDescriptor& socket) {
  const auto screener = std::ranges::find(screeners_, screener_id, &Screener::screener_id);
  if (screener == screeners_.end()) return;
  if (!socket.is_valid() || !screener->channel.open(std::move(socket))) remove_screener(*screener);
}

void ScreenerPool::handle_results(Screener& screener, const screening_wire::ResultBatch& batch) {
  screener.is_ready = true;
  screener.has_results |= batch.results_size() > 0;
  const TimePoint previous_time = std::exchange(screener.progress_time, get_current_time());
  if (batch.results_size() > 0) screener.result_interval = screener.progress_time - previous_time;
  screener.silent_duration = retry_delay_ = {};
  for (const screening_wire::Result& result : batch.results()) {
    const auto node = screener.requests.extract(result.request_id());
    if (!node) continue;
    screener.outstanding_bytes -= node.mapped().byte_count;
    screener.suspect_count -= node.mapped().is_suspect ? 1 : 0;
  }
  handlers_.on_results(batch);
  if (queue_.size() > 0) schedule_dispatch();
}

void ScreenerPool::remove_screener(Screener& screener) {
  if (!screener.is_ready) {
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    start_timer_.start(retry_delay_);
  }
  screening_wire::ResultBatch batch;
  batch.set_has_lost_sessions(true);
  for (const auto& [request_id, request] : screener.requests) {
    screening_wire::Result& result = *batch.add_results();
    result.set_request_id(request_id);
    result.set_outcome(screening_wire::LOST);
  }
  screeners_.remove_if([&](const Screener& entry) { return &entry == &screener; });
  handlers_.on_results(batch);
  schedule_dispatch();
}

void ScreenerPool::stop_screeners(bool keeps_requested) {
  for (auto next = screeners_.begin(); next != screeners_.end();) {
    Screener& screener = *next++;
    if (!keeps_requested || screener.channel.is_open()) remove_screener(screener);
  }
  retry_delay_ = {};
  start_timer_.cancel();
}

void ScreenerPool::replace_replicas() {
  for (Screener& screener : screeners_) {
    if (screener.is_ready) screener.channel.add_request(true).set_replaces_replica(true);
  }
}

void ScreenerPool::check_screeners() {
  for (auto next = screeners_.begin(); next != screeners_.end();) {
    Screener& screener = *next++;
    screener.silent_duration += kCheckInterval;
    // Only the first screener is worth its memory between attacks.
    const bool is_retained = screener.requests.empty() && &screener == &screeners_.front();
    if (screener.silent_duration >= (is_retained ? limits_.idle_timeout : kResultTimeout))
      remove_screener(screener);
  }
  if (!screeners_.empty()) check_timer_.start(kCheckInterval);
}

}  // namespace tocsin
