#pragma once

#include <map>
#include <optional>
#include <vector>

#include "guard/control/guard_reports.h"
#include "guard/rate_limiter.h"

namespace tocsin {

// Counts the blocked frames of one service, in bounded memory per bug. No I/O.
class BlockStatistics {
 public:
  static constexpr std::size_t kMaxClientCount = 64;
  static constexpr std::size_t kMaxSuppressedClientCount = 256;
  static constexpr std::size_t kMaxSampleCount = 4;
  static constexpr std::size_t kMaxEventsPerSecond = 20;

  // Returns the event to report, unless the rate limit suppresses it.
  [[nodiscard]] std::optional<BlockEvent> record_block(BlockEvent event, TimePoint current_time);
  // An event for the suppressed ones of one bug and client, if the rate limit now admits it.
  [[nodiscard]] std::optional<BlockEvent> take_suppressed_event(TimePoint current_time);
  [[nodiscard]] bool has_suppressed_event() const { return !suppressed_events_.empty(); }
  [[nodiscard]] std::vector<FilterHits> get_filter_hits() const;

 private:
  std::map<BugId, FilterHits> hits_by_bug_;
  RateLimiter event_limiter_{kMaxEventsPerSecond};
  // By bug and client address. Beyond kMaxSuppressedClientCount the address is empty.
  std::map<std::pair<BugId, std::string>, BlockEvent> suppressed_events_;
};

}  // namespace tocsin
