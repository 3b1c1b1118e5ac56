#include "resources/replica_budget.h"

#include <algorithm>
#include <set>

namespace tocsin {
namespace {

using State = ReplicaReservation::State;
using Purpose = ReplicaPurpose;

constexpr Duration kReleaseTimeout = std::chrono::milliseconds(500);
// A replica that hangs at its start must not block those of other services.
constexpr Duration kMeasurementTimeout = std::chrono::seconds(3);
constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 50;  // Keeps every sum in range.

bool is_holding(const ReplicaReservation& reservation) {
  return reservation.state >= State::Granted;
}

bool has_work(const ReplicaReservation& reservation) {
  return reservation.purpose >= Purpose::Screening;
}

std::int64_t count_held_replicas(const ReplicaReservation& reservation) {
  return is_holding(reservation) ? 1 + static_cast<std::int64_t>(reservation.spare_count) : 0;
}

std::int64_t get_replica_bytes(const ReplicaReservation& reservation) {
  const ReplicaSize& size = *reservation.size;
  return static_cast<std::int64_t>(
      std::min(size.measured_bytes.value_or(size.max_bytes), kMaxBytes));
}

std::int64_t get_held_bytes(const ReplicaReservation& reservation) {
  return reservation.size->measured_bytes
             ? count_held_replicas(reservation) * get_replica_bytes(reservation)
             : 0;
}

// A replica allocates more while it handles input.
std::int64_t add_margin(std::int64_t bytes) {
  return bytes + bytes / 8 + std::int64_t{ReplicaBudget::kMinMarginBytes};
}

}  // namespace

// One call of rebalance.
class ReplicaBudget::Pass {
 public:
  Pass(ReplicaBudget& budget, std::uint64_t available_bytes, TimePoint current_time)
      : budget_(budget),
        current_time_(current_time),
        reservations_(budget.list_reservations()),
        available_bytes_(static_cast<std::int64_t>(std::min(available_bytes, kMaxBytes))),
        free_bytes_(available_bytes_) {
    std::set<const ReplicaSize*> sizes;
    for (const auto& entry : reservations_) sizes.insert(entry->size.get());
    has_many_services_ = sizes.size() > kMaxServiceCountWithSmallSpares;
    std::int64_t requested_bytes = 0;
    for (const auto& entry : reservations_)
      requested_bytes += get_replica_bytes(*entry) * std::int64_t(1 + entry->max_spare_count);
    // On most hosts everything fits even if no replica has allocated anything yet.
    const bool needs_measurement = available_bytes_ < add_margin(2 * requested_bytes);
    for (const auto& entry : reservations_) {
      if (!needs_measurement || get_held_bytes(*entry) == 0) continue;
      const auto used_bytes = static_cast<std::int64_t>(
          entry->process_id == 0 ? 0 : budget.read_helper_memory_(entry->process_id));
      free_bytes_ -= std::max<std::int64_t>(get_held_bytes(*entry) - used_bytes, 0);
    }
  }

  Reservations run() {
    for (const Purpose purpose : {Purpose::UrgentJob, Purpose::Screening}) {
      for (const auto& entry : reservations_) {
        if (!is_holding(*entry) && entry->purpose >= purpose) admit_work(entry);
      }
    }
    for (const auto& entry : reservations_) {
      if (entry->state == State::Granted && !deserves_spares(*entry)) release_spares(entry);
    }
    while (has_excess() && release_unused_replica()) {
    }
    if (available_bytes_ + get_released_bytes() < std::int64_t{kMinMarginBytes} / 2)
      revoke_oldest(Purpose::Screening);
    for (const auto& entry : reservations_) {
      if (!is_holding(*entry) && entry->purpose == Purpose::Idle) admit_unused_replica(entry);
    }
    for (const auto& entry : reservations_) {
      if (!deserves_spares(*entry)) continue;
      if (!is_holding(*entry) && entry->purpose == Purpose::Standby) admit_unused_replica(entry);
      while (entry->state == State::Granted && entry->spare_count < entry->max_spare_count &&
             fits_unused_replica(*entry)) {
        ++entry->spare_count;
        record_grant(entry);
      }
    }
    return std::move(changed_reservations_);
  }

 private:
  using Entry = std::shared_ptr<ReplicaReservation>;

  [[nodiscard]] std::int64_t sum_held_bytes(State state) const {
    std::int64_t bytes = 0;
    for (const Entry& entry : reservations_)
      bytes += entry->state == state ? get_held_bytes(*entry) : 0;
    return bytes;
  }

  // The memory of replicas that are ending.
  [[nodiscard]] std::int64_t get_released_bytes() const {
    return std::max(sum_held_bytes(State::Revoked),
                    current_time_ < budget_.release_end_time_ ? budget_.released_bytes_ : 0);
  }

  // A small replica is restored or started within milliseconds, and each one costs two processes.
  [[nodiscard]] bool deserves_spares(const ReplicaReservation& reservation) const {
    return !has_many_services_ || reservation.purpose == Purpose::Screening ||
           reservation.size->measured_bytes.value_or(0) > kMaxSmallReplicaBytes;
  }

  void release_spares(const Entry& entry) {
    if (entry->purpose == Purpose::Standby && entry->process_id != 0)
      set_state(entry, State::Revoked);
    if (std::exchange(entry->spare_count, 0) != 0) record_change(entry);
  }

  [[nodiscard]] bool is_suspended() const { return current_time_ < budget_.suspension_end_time_; }

  // Without the first workers that are still measuring their size.
  [[nodiscard]] std::size_t count_unused_replicas() const {
    std::size_t replica_count = 0;
    for (const Entry& entry : reservations_) {
      if (entry->state == State::Granted && entry->size->measured_bytes)
        replica_count += entry->spare_count + (has_work(*entry) ? 0 : 1);
    }
    return replica_count;
  }

  // The factor leaves a gap to fits_unused_replica, so that small changes restart no replica.
  [[nodiscard]] bool has_excess() const {
    return is_suspended() || count_unused_replicas() > kMaxReplicaCount ||
           3 * sum_held_bytes(State::Granted) > 4 * (free_bytes_ + get_released_bytes());
  }

  [[nodiscard]] bool fits_replica(const ReplicaReservation& reservation) const {
    if (reservation.size->measured_bytes)
      return add_margin(get_replica_bytes(reservation)) <= free_bytes_;
    std::int64_t unknown_bytes = 0;
    for (const Entry& entry : reservations_) {
      if (!entry->size->measured_bytes && current_time_ < entry->grant_time + kMeasurementTimeout)
        unknown_bytes += count_held_replicas(*entry) * get_replica_bytes(*entry);
    }
    return add_margin(unknown_bytes == 0 ? 0 : unknown_bytes + get_replica_bytes(reservation)) <=
           free_bytes_;
  }

  [[nodiscard]] bool fits_unused_replica(const ReplicaReservation& reservation) const {
    if (is_work_blocked_ || is_suspended() || !fits_replica(reservation)) return false;
    // A service's first worker measures the size.
    if (!reservation.size->measured_bytes && !is_holding(reservation) &&
        reservation.purpose == Purpose::Idle)
      return true;
    return budget_.count_replicas() < kMaxReplicaCount &&
           sum_held_bytes(State::Granted) + 2 * get_replica_bytes(reservation) <= free_bytes_;
  }

  // A denial is delayed, because a helper that has just ended may still hold its memory.
  void postpone_request(const Entry& entry) {
    const std::int64_t bytes = entry->size->measured_bytes ? get_replica_bytes(*entry) : 0;
    const bool exceeds_capacity =
        add_margin(bytes) > free_bytes_ + sum_held_bytes(State::Granted) + get_released_bytes();
    entry->denial_time = exceeds_capacity
                             ? std::min(entry->denial_time, current_time_ + kReleaseTimeout)
                             : TimePoint::max();
    set_state(entry, current_time_ >= entry->denial_time ? State::Denied : State::Waiting);
  }

  void admit_work(const Entry& entry) {
    if (!is_work_blocked_ && fits_replica(*entry)) {
      budget_.release_end_time_ = {};
      return grant_first_replica(entry);
    }
    postpone_request(entry);
    if (entry->denial_time != TimePoint::max() || std::exchange(is_work_blocked_, true) ||
        !entry->size->measured_bytes)
      return;
    while (free_bytes_ + get_released_bytes() < add_margin(get_replica_bytes(*entry)) &&
           (release_unused_replica() || revoke_oldest(Purpose::Screening) ||
            (entry->purpose == Purpose::UrgentJob && revoke_oldest(Purpose::Job)))) {
    }
  }

  void admit_unused_replica(const Entry& entry) {
    fits_unused_replica(*entry) ? grant_first_replica(entry) : postpone_request(entry);
  }

  void grant_first_replica(const Entry& entry) {
    entry->state = State::Granted;
    entry->grant_time = current_time_;
    record_grant(entry);
  }

  void record_grant(const Entry& entry) {
    if (entry->size->measured_bytes) free_bytes_ -= get_replica_bytes(*entry);
    record_change(entry);
  }

  bool release_unused_replica() {
    if (revoke_oldest(Purpose::Standby)) return true;
    for (const Entry& entry : reservations_) {
      if (entry->state != State::Granted || entry->spare_count == 0) continue;
      record_release(get_replica_bytes(*entry));
      --entry->spare_count;
      record_change(entry);
      return true;
    }
    return revoke_oldest(Purpose::Idle);
  }

  bool revoke_oldest(Purpose purpose) {
    const auto entry = std::ranges::find_if(reservations_, [&](const Entry& candidate) {
      return candidate->state == State::Granted && candidate->purpose == purpose &&
             candidate->size->measured_bytes && candidate->process_id != 0;
    });
    if (entry == reservations_.end()) return false;
    record_release(get_held_bytes(**entry));
    set_state(*entry, State::Revoked);
    return true;
  }

  void record_release(std::int64_t bytes) {
    budget_.released_bytes_ = get_released_bytes() + bytes;
    budget_.release_end_time_ = current_time_ + kReleaseTimeout;
  }

  void set_state(const Entry& entry, State state) {
    if (std::exchange(entry->state, state) != state) record_change(entry);
  }

  void record_change(const Entry& entry) {
    if (std::ranges::count(changed_reservations_, entry) == 0)
      changed_reservations_.push_back(entry);
  }

  ReplicaBudget& budget_;
  const TimePoint current_time_;
  const Reservations reservations_;
  const std::int64_t available_bytes_;
  std::int64_t free_bytes_;  // Available, and not needed by a granted replica.
  bool is_work_blocked_ = false;
  bool has_many_services_ = false;
  Reservations changed_reservations_;
};

void ReplicaBudget::add_reservation(const std::shared_ptr<ReplicaReservation>& reservation) {
  std::erase_if(reservations_, [](const auto& entry) { return entry.expired(); });
  reservations_.push_back(reservation);
}

ReplicaBudget::Reservations ReplicaBudget::rebalance(std::uint64_t available_bytes,
                                                     TimePoint current_time) {
  return Pass(*this, available_bytes, current_time).run();
}

ReplicaBudget::Reservations ReplicaBudget::list_reservations() const {
  Reservations reservations;
  for (const auto& entry : reservations_) {
    if (auto reservation = entry.lock()) reservations.push_back(std::move(reservation));
  }
  return reservations;
}

bool ReplicaBudget::has_waiting_work() const {
  return std::ranges::any_of(list_reservations(), [](const auto& entry) {
    return entry->state == State::Waiting && has_work(*entry);
  });
}

std::size_t ReplicaBudget::count_replicas() const {
  std::size_t replica_count = 0;
  for (const auto& entry : list_reservations()) replica_count += count_held_replicas(*entry);
  return replica_count;
}

std::uint64_t ReplicaBudget::get_reserved_bytes() const {
  std::uint64_t reserved_bytes = 0;
  for (const auto& entry : list_reservations()) reserved_bytes += get_held_bytes(*entry);
  return reserved_bytes;
}

}  // namespace tocsin
