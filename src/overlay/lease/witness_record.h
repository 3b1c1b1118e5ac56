#pragma once

#include <cstdint>
#include <span>

#include "overlay/lease/parameters.h"
#include "overlay/topology/fleet_layout.h"

namespace tocsin::overlay::lease {

// Dates one witness's authenticated evidence on this host's clock, in constant space. With
// compute_deadline() it is the function of docs/lease.md.
//
// A statement was signed after its nonce was made. So a heartbeat that the witness released D later
// than that, by its own clock, was released at least D (less drift) after the nonce.
class WitnessRecord {
 public:
  // `clock` is the witness's, counted from the start of its chain. A statement for another chain is
  // ignored unless its nonce is the newest.
  void add_statement(std::uint64_t chain_id, Duration clock, TimePoint nonce_time,
                     TimePoint current_time);
  // Requires a heartbeat of the current chain. Ignored unless has_statement().
  void add_heartbeat(Duration clock, TimePoint current_time);

  [[nodiscard]] bool has_statement() const { return nonce_time_ != kDistantPast; }
  [[nodiscard]] bool has_chain(std::uint64_t chain_id) const {
    return has_statement() && chain_id == chain_id_;
  }
  // How much newer the statement would make every date. Requires has_chain().
  [[nodiscard]] Duration compute_gain(Duration clock, TimePoint nonce_time) const;

  // The witness was in contact with this host at this time or later. One that has revealed a
  // stopped clock has no date for long enough that the gate closes if most do.
  [[nodiscard]] TimePoint get_date(TimePoint current_time) const {
    return current_time < slip_time_ + 2 * kLeaseDuration ? kDistantPast : date_;
  }
  // Ends that period. Requires a closed gate.
  void clear_slip() { slip_time_ = kDistantPast; }
  // Of the newest statement.
  [[nodiscard]] TimePoint get_nonce_time() const { return nonce_time_; }
  // True if the date has not expired since `time`, at which a statement arrived.
  [[nodiscard]] bool is_continuous_since(TimePoint time, TimePoint current_time) const {
    return time >= renewal_time_ && current_time < date_ + kLeaseDuration;
  }

 private:
  // Returns false if `clock` revealed a stopped clock, which empties the record.
  bool advance_clock(Duration clock, TimePoint current_time);

  std::uint64_t chain_id_ = 0;
  TimePoint origin_;  // The date of the witness's clock reading zero.
  Duration clock_{};  // The newest reading.
  TimePoint nonce_time_ = kDistantPast;
  TimePoint date_ = kDistantPast;
  TimePoint renewal_time_ = kDistantPast;     // When evidence last found the date expired.
  TimePoint correction_time_ = kDistantPast;  // When the origin was last moved back.
  Duration recent_slip_{};                    // The sum of that series of corrections.
  TimePoint slip_time_ = kDistantPast;        // When it last exceeded kMaxClockSlip.
};

// Reorders `dates`, which has one entry per witness. Requires quorum > 0.
[[nodiscard]] TimePoint compute_deadline(std::span<TimePoint> dates, std::size_t quorum);
// Unless half of all witnesses support the lease, those of `large_cells` count only while half of
// their cell does: a cut through the cells may leave a minority with a quorum by chance. `cells` is
// parallel to `dates`, which is overwritten.
[[nodiscard]] TimePoint compute_deadline(std::span<TimePoint> dates,
                                         std::span<const CellIndex> cells,
                                         const std::vector<CellIndex>& large_cells,
                                         std::size_t quorum);

}  // namespace tocsin::overlay::lease
