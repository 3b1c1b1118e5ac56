#include "guard/screening/screening_warnings.h"

#include <fmt/format.h>

namespace tocsin {
namespace {

// Indexed by ShedCause.
constexpr std::array kShedTexts = {
    "they waited for hold_timeout",
    "attacking addresses have reached their limit on queued connections",
    "no replica gave a verdict on these datagrams, and they may not pass unscreened",
};

// Indexed by BacklogCause.
constexpr std::array kBacklogTexts = {
    "no replica is running",
    "a bug has no execution filter, so the verifier runs all input",
    "no replica gave a verdict on some input, and it may not pass unscreened",
    "a flood of variants occupies the replicas",
    "the load exceeds the capacity of the replicas",
};

}  // namespace

void ScreeningWarnings::record_shed(ShedCause cause, TimePoint current_time) {
  ShedCount& entry = shed_counts_.at(static_cast<std::size_t>(cause));
  entry = {current_time < entry.expiry_time ? entry.count + 1 : 1, current_time + kShedExpiry};
}

void ScreeningWarnings::record_wait(BacklogCause cause, Duration wait_duration,
                                    TimePoint current_time) {
  if (wait_duration < kMinBacklogWait) return;
  backlog_cause_ = cause;
  backlog_wait_ = wait_duration;
  backlog_expiry_time_ = current_time + kBacklogExpiry;
}

std::vector<std::string> ScreeningWarnings::list_warnings(std::string_view service,
                                                          TimePoint current_time) const {
  std::vector<std::string> warnings;
  if (current_time < backlog_expiry_time_) {
    warnings.push_back(fmt::format("service={} has a screening backlog of {:.1f}s: {}", service,
                                   std::chrono::duration<double>(backlog_wait_).count(),
                                   kBacklogTexts.at(static_cast<std::size_t>(backlog_cause_))));
  }
  for (std::size_t index = 0; index < shed_counts_.size(); ++index) {
    if (current_time >= shed_counts_.at(index).expiry_time) continue;
    warnings.push_back(fmt::format("service={} has shed input_count={}: {}", service,
                                   shed_counts_.at(index).count, kShedTexts.at(index)));
  }
  return warnings;
}

}  // namespace tocsin
