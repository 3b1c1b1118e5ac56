#include "overlay/lease/witness_record.h"

#include <algorithm>
#include <array>
#include <functional>

namespace tocsin::overlay::lease {
namespace {

Duration deduct_drift(Duration clock) { return clock - clock / kDriftDivisor; }

}  // namespace

void WitnessRecord::add_statement(std::uint64_t chain_id, Duration clock, TimePoint nonce_time,
                                  TimePoint current_time) {
  const TimePoint origin = nonce_time - deduct_drift(clock);
  if (has_chain(chain_id) && advance_clock(clock, current_time)) {
    origin_ = std::max(origin_, origin);
  } else if (nonce_time > nonce_time_) {
    chain_id_ = chain_id;
    origin_ = origin;
    clock_ = clock;
  } else {
    return;
  }
  nonce_time_ = std::max(nonce_time_, nonce_time);
  advance_clock(clock, current_time);
}

void WitnessRecord::add_heartbeat(Duration clock, TimePoint current_time) {
  if (has_statement()) advance_clock(clock, current_time);
}

Duration WitnessRecord::compute_gain(Duration clock, TimePoint nonce_time) const {
  return nonce_time - deduct_drift(clock) - origin_;
}

bool WitnessRecord::advance_clock(Duration clock, TimePoint current_time) {
  clock_ = std::max(clock_, clock);
  const Duration slip = std::max(Duration::zero(), origin_ + deduct_drift(clock_) - current_time);
  // Datagrams that queued during a pause reveal it in small steps.
  if (current_time >= correction_time_ + kLeaseDuration) recent_slip_ = {};
  if (slip > Duration::zero()) correction_time_ = current_time;
  recent_slip_ += slip;
  if (recent_slip_ > kMaxClockSlip) {
    *this = {};
    slip_time_ = current_time;
    return false;
  }
  origin_ -= slip;
  if (current_time >= date_ + kLeaseDuration) renewal_time_ = current_time;
  date_ = std::max(date_, std::min(origin_ + deduct_drift(clock_), nonce_time_ + kMaxStatementAge));
  return true;
}

TimePoint compute_deadline(std::span<TimePoint> dates, std::size_t quorum) {
  if (dates.size() < quorum) return kDistantPast;
  const auto oldest_in_quorum = dates.begin() + static_cast<std::ptrdiff_t>(quorum - 1);
  std::ranges::nth_element(dates, oldest_in_quorum, std::greater{});
  return *oldest_in_quorum + kLeaseDuration;
}

TimePoint compute_deadline(std::span<TimePoint> dates, std::span<const CellIndex> cells,
                           const std::vector<CellIndex>& large_cells, std::size_t quorum) {
  const std::size_t half = (dates.size() + 1) / 2;
  if (large_cells.empty() || quorum >= half) return compute_deadline(dates, quorum);
  std::array<TimePoint, kMaxWitnessCount> buffer;
  std::ranges::copy(dates, buffer.begin());
  const TimePoint half_deadline = compute_deadline(std::span(buffer).first(dates.size()), half);
  for (const CellIndex cell : large_cells) {
    std::size_t count = 0;
    for (std::size_t index = 0; index < dates.size(); ++index) {
      if (cells[index] == cell) buffer[count++] = dates[index];
    }
    if (count == 0) continue;
    const TimePoint median =
        compute_deadline(std::span(buffer).first(count), (count + 1) / 2) - kLeaseDuration;
    for (std::size_t index = 0; index < dates.size(); ++index) {
      if (cells[index] == cell) dates[index] = std::min(dates[index], median);
    }
  }
  return std::max(half_deadline, compute_deadline(dates, quorum));
}

}  // namespace tocsin::overlay::lease
