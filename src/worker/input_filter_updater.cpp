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

void InputFilterUpdater::offer_input(const Bug& bug, const ReplayScript& script,
                                     bool has_passed_filters) {
  const auto pending = pending_inputs_.find(bug);
  if (pending == pending_inputs_.end() && pending_inputs_.size() == kMaxPendingInputCount) return;
  BugProgress& progress = progress_by_bug_[bug];
  has_passed_filters = has_passed_filters && progress.bypass_count++ < kMaxFailureCount;
  const std::size_t input_bytes = count_session_bytes(script.messages);
  const bool can_improve =
      input_bytes <= progress.shortest_input_bytes / 2 ||
      (!progress.has_traced_filter && progress.failure_count < kMaxFailureCount);
  const bool has_better_pending_input =
      pending != pending_inputs_.end() &&
      (pending->second.has_passed_filters ||
       count_session_bytes(pending->second.script.messages) <= input_bytes);
  if (!has_passed_filters && (!can_improve || has_better_pending_input)) return;
  pending_inputs_[bug] = {script, has_passed_filters};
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
      std::min(progress.shortest_input_bytes, count_session_bytes(input.mapped().script.messages));
  pool_.derive_input_filter(
      input.mapped().script, input.mapped().has_passed_filters,
      [this, &progress, timer = std::weak_ptr(timer_)](std::optional<Filter> filter) {
        if (timer.expired()) return;
        progress.has_traced_filter |= filter && is_traced(*filter);
        if (!progress.has_traced_filter) ++progress.failure_count;
        is_busy_ = !pending_inputs_.empty();
        if (is_busy_) schedule_derivation(0);
        if (filter) handler_(std::move(*filter));
      });
}

}  // namespace tocsin
