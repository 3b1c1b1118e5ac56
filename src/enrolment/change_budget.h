#pragma once

#include <array>

#include "roster/supplement.h"

namespace tocsin {

// What a supplement costs a host that has another one. It follows from the two states alone, so an
// issuer gains nothing by forking or by skipping revisions.
struct RosterChange {
  std::size_t admission_count = 0;  // Added and altered hosts. To mark one as absent is free.
  std::size_t removal_count = 0;
  std::size_t lost_counted_count = 0;  // Hosts that counted for the lease, and no longer do.
  std::uint32_t tick_count = 0;        // The most that any host's probation has advanced.

  bool operator==(const RosterChange&) const = default;
};

// Both rosters have the same version.
[[nodiscard]] RosterChange compare_rosters(const Roster& current, const Roster& next);
[[nodiscard]] std::size_t count_counted_hosts(const Roster& roster);

// Enforces an issuer's grant on this host's monotonic clock, with four token buckets: admissions
// and removals at the grant's rate, ticks at kTicksPerProbation per probation, and the loss of half
// of the counted hosts per probation. The buckets start full.
class ChangeBudget {
 public:
  // What a change is measured against.
  struct Terms {
    const IssuerGrant& grant;
    std::size_t counted_host_count;
  };

  using FullTimes = std::array<TimePoint, 4>;  // When each bucket will be full.

  ChangeBudget() = default;
  explicit ChangeBudget(const FullTimes& full_times) : full_times_(full_times) {}

  [[nodiscard]] const FullTimes& get_full_times() const { return full_times_; }
  // When a change that was offered at `offer_time` may be made. One that exceeds a bucket's
  // capacity waits until the rate has paid for it.
  [[nodiscard]] TimePoint get_ready_time(const RosterChange& change, const Terms& terms,
                                         TimePoint offer_time) const;
  void add_change(const RosterChange& change, const Terms& terms, TimePoint offer_time);

 private:
  FullTimes full_times_{};
};

}  // namespace tocsin
