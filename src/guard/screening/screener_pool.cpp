#include "guard/screening/screener_pool.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxOutstandingBytes = std::size_t{4} << 20;
// A shorter backlog is gone before another screener would be ready.
constexpr Duration kScaleUpDelay = 50ms;
constexpr std::size_t kMinScaleUpCount = 8;
constexpr float kMaxUnthrottledRisk = 2.5;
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
  return is_ready() && !screeners_.front().request_bytes.empty() &&
         current_time - screeners_.front().progress_time > kStallTimeout;
}

bool ScreenerPool::is_next_request_throttled() const {
  return is_throttled_ && queue_.size() > 0 && queue_.get_lowest_risk() > kMaxUnthrottledRisk;
}

void ScreenerPool::dispatch_requests() {
  while (Screener* const screener = find_free_screener()) {
    const auto request_id = queue_.dequeue_entry();
    if (!request_id) break;
    screening_wire::Request& request = screener->channel.add_request(true);
    request.set_request_id(*request_id);
    handlers_.build_request(*request_id, request);
    if (screener->request_bytes.empty()) {
      screener->silent_duration = {};
      screener->progress_time = get_current_time();
    }
    screener->outstanding_bytes += screener->request_bytes[*request_id] = request.ByteSizeLong();
  }
  start_needed_screener();
}

ScreenerPool::Screener* ScreenerPool::find_free_screener() {
  Screener* best = nullptr;
  for (Screener& screener : screeners_) {
    const std::size_t max_count =
        best != nullptr ? best->request_bytes.size() : limits_.max_outstanding_count;
    if (screener.is_ready && screener.request_bytes.size() < max_count &&
        screener.outstanding_bytes < kMaxOutstandingBytes) {
      best = &screener;
    }
    if (is_next_request_throttled()) break;
  }
  return best;
}

void ScreenerPool::start_needed_screener() {
  const bool has_backlog = !is_next_request_throttled() && queue_.size() >= kMinScaleUpCount &&
                           !screeners_.empty() && screeners_.back().is_ready;
  if (!has_backlog) backlog_start_time_.reset();
  if (has_backlog && !backlog_start_time_) backlog_start_time_ = get_current_time();
  const bool is_needed = screeners_.empty()
                             ? queue_.size() > 0
                             : has_backlog && screeners_.size() < limits_.max_screener_count &&
                                   get_current_time() - *backlog_start_time_ > kScaleUpDelay;
  if (!is_needed || start_timer_.is_pending()) return;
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
  screener.progress_time = get_current_time();
  screener.silent_duration = retry_delay_ = {};
  for (const screening_wire::Result& result : batch.results()) {
    if (const auto node = screener.request_bytes.extract(result.request_id()))
      screener.outstanding_bytes -= node.mapped();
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
  for (const auto& [request_id, byte_count] : screener.request_bytes) {
    screening_wire::Result& result = *batch.add_results();
    result.set_request_id(request_id);
    result.set_outcome(screening_wire::LOST);
  }
  screeners_.remove_if([&](const Screener& entry) { return &entry == &screener; });
  handlers_.on_results(batch);
  schedule_dispatch();
}

void ScreenerPool::stop_screeners() {
  while (!screeners_.empty()) remove_screener(screeners_.front());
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
    const bool is_retained = screener.request_bytes.empty() && &screener == &screeners_.front();
    if (screener.silent_duration >= (is_retained ? kIdleTimeout : kResultTimeout))
      remove_screener(screener);
  }
  if (!screeners_.empty()) check_timer_.start(kCheckInterval);
}

}  // namespace tocsin
