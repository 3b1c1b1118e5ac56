#include "worker/input_filter_updater.h"

#include <asio/io_context.hpp>

#include "platform/system_load.h"

namespace tocsin {
namespace {

constexpr int kMaxDeferralCount = 10;

bool is_traced(const Filter& filter) {
  return filter.specific && filter.can_block && !filter.specific->runs.empty();
}

}  // namespace

InputFilterUpdater::InputFilterUpdater(asio::io_context& io_context, WorkerPool& pool,
                                       std::function<void(Filter)> handler, Duration delay)
    : pool_(pool),
      handler_(std::move(handler)),
      delay_(delay),
      timer_(std::make_shared<asio::steady_timer>(io_context)) {}

void InputFilterUpdater::offer_input(const Bug& bug, const ReplayScript& script) {
  const std::size_t input_bytes = count_session_bytes(script.messages);
  if (const auto progress = progress_by_bug_.find(bug); progress != progress_by_bug_.end()) {
    const auto& [shortest_input_bytes, failure_count, has_traced_filter] = progress->second;
    if (input_bytes > shortest_input_bytes / 2 &&
        (has_traced_filter || failure_count >= kMaxFailureCount))
      return;
  }
  const auto pending = pending_inputs_.find(bug);
  if (pending == pending_inputs_.end()
          ? pending_inputs_.size() == kMaxPendingInputCount
          : count_session_bytes(pending->second.messages) <= input_bytes) {
    return;
  }
  pending_inputs_[bug] = script;
  if (!std::exchange(is_busy_, true)) schedule_derivation(0);
}

void InputFilterUpdater::schedule_derivation(int deferral_count) {
  timer_->expires_after(delay_);
  timer_->async_wait(
      [this, deferral_count, timer = std::weak_ptr(timer_)](std::error_code /*error*/) {
        if (timer.expired()) return;
        if (deferral_count < kMaxDeferralCount && is_cpu_saturated())
          return schedule_derivation(deferral_count + 1);
        start_derivation();
      });
}

void InputFilterUpdater::start_derivation() {
  const auto input = pending_inputs_.extract(pending_inputs_.begin());
  BugProgress& progress = progress_by_bug_[input.key()];
  progress.shortest_input_bytes =
      std::min(progress.shortest_input_bytes, count_session_bytes(input.mapped().messages));
  pool_.derive_input_filter(input.mapped(), [this, &progress, timer = std::weak_ptr(timer_)](
                                                std::optional<Filter> filter) {
    if (timer.expired()) return;
    progress.has_traced_filter |= filter && is_traced(*filter);
    if (!progress.has_traced_filter) ++progress.failure_count;
    is_busy_ = !pending_inputs_.empty();
    if (is_busy_) schedule_derivation(0);
    if (filter) handler_(std::move(*filter));
  });
}

}  // namespace tocsin
