#include "agent/live_enforcement.h"

#include <spdlog/spdlog.h>

#include "platform/clock.h"

namespace tocsin {
namespace {

// A supervisor of another user could report any number of IDs.
constexpr std::size_t kMaxCountedBugCount = 65536;

}  // namespace

void LiveEnforcement::set_filters(const ExecutionFilterSet& filters) {
  if (const auto monitor = monitor_.lock()) monitor->set_execution_filters(filters);
  handle_report();
}

void LiveEnforcement::add_filter(const BugId& bug_id, const ExecutionFilter& filter,
                                 int guard_process_id) {
  if (const auto monitor = monitor_.lock()) {
    if (boosts_.empty()) {
      boosts_.emplace_back(monitor->get_installer_process_id());
      boosts_.emplace_back(guard_process_id);
    }
    monitor->add_execution_filter(bug_id, filter);
  }
  handle_report();
}

bool LiveEnforcement::is_current() const {
  const auto monitor = monitor_.lock();
  return monitor && monitor->get_filter_failures() != nullptr;
}

void LiveEnforcement::handle_report() {
  if (!is_current()) return;
  boosts_.clear();
  const auto previous_failures = std::exchange(failures_, *monitor_.lock()->get_filter_failures());
  for (const auto& [bug_id, reason] : failures_) {
    // A filter of another build is expected not to fit.
    if (previous_failures.contains(bug_id) || reason.starts_with(kMissingCodeFailure) ||
        !event_budget_.try_take_tokens(get_current_time()))
      continue;
    events_.write_event("execution_filter_failed",
                        {{"service", service_}, {"filter_id", bug_id.to_hex()}, {"error", reason}});
  }
  call_waiting_handlers();
}

void LiveEnforcement::set_backend_open(bool is_open) {
  is_backend_open_ = is_open;
  call_waiting_handlers();
}

void LiveEnforcement::call_waiting_handlers() {
  if (is_backend_open_ && !is_current()) return;
  if (is_current()) {
    for (const auto& handler : std::exchange(report_handlers_, {})) handler();
  }
  for (const auto& handler : std::exchange(enforcement_handlers_, {})) handler();
}

void LiveEnforcement::call_when_current(std::function<void()> handler) {
  report_handlers_.push_back(std::move(handler));
  call_waiting_handlers();
}

void LiveEnforcement::handle_hit(const ExecutionFilterHit& hit) {
  ++total_hit_count_;
  if (hit_counts_.size() < kMaxCountedBugCount) ++hit_counts_[hit.bug_id];
  if (!event_budget_.try_take_tokens(get_current_time())) {
    ++suppressed_event_count_;
    return;
  }
  spdlog::warn("service={}: execution filter={} stopped an exploit with action={}", service_,
               hit.bug_id.to_hex(), to_string(hit.action));
  events_.write_event("execution_filter_hit",
                      {{"service", service_},
                       {"filter_id", hit.bug_id.to_hex()},
                       {"action", to_string(hit.action)},
                       {"pid", hit.process_id},
                       {"suppressed_count", std::exchange(suppressed_event_count_, 0)}});
}

void LiveEnforcement::call_when_enforced(std::function<void()> handler) {
  enforcement_handlers_.push_back(std::move(handler));
  call_waiting_handlers();
}

const std::string* LiveEnforcement::find_failure(const BugId& bug_id) const {
  const auto entry = failures_.find(bug_id);
  return entry == failures_.end() ? nullptr : &entry->second;
}

}  // namespace tocsin
