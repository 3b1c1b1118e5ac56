#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/time.h"

namespace tocsin {

// The limit at which input was discarded without a verdict.
enum class ShedCause : std::uint8_t { HoldTimeout, ConnectionLimit, UnresolvedDatagram };

// Why input waits for screening.
enum class BacklogCause : std::uint8_t { NoReplica, UncheckedBug, Unresolved, Flood, Load };

// Turns the recent shedding and backlogs of one service into warnings for status. No I/O.
class ScreeningWarnings {
 public:
  static constexpr Duration kShedExpiry = std::chrono::seconds(60);
  static constexpr Duration kMinBacklogWait = std::chrono::seconds(1);
  static constexpr Duration kBacklogExpiry = std::chrono::seconds(1);

  void record_shed(ShedCause cause, TimePoint current_time);
  // Call it repeatedly while input waits. A wait under kMinBacklogWait is no backlog.
  void record_wait(BacklogCause cause, Duration wait_duration, TimePoint current_time);
  [[nodiscard]] std::vector<std::string> list_warnings(std::string_view service,
                                                       TimePoint current_time) const;

 private:
  struct ShedCount {
    std::uint64_t count = 0;  // Since the last pause of kShedExpiry.
    TimePoint expiry_time;
  };

  std::array<ShedCount, static_cast<std::size_t>(ShedCause::UnresolvedDatagram) + 1> shed_counts_;
  BacklogCause backlog_cause_ = BacklogCause::Load;
  Duration backlog_wait_{};
  TimePoint backlog_expiry_time_;
};

}  // namespace tocsin
