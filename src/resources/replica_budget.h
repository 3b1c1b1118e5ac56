#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/time.h"

namespace tocsin {

// What a helper's first replica is for, in increasing order of precedence.
enum class ReplicaPurpose : std::uint8_t {
  Standby,    // A screener before the first filter. It ranks with the spare replicas of workers.
  Idle,       // A worker without a job.
  Screening,  // A screener.
  Job,        // A worker with a job that is not urgent.
  UrgentJob,
};

// The size of a service's replicas, which all of its helpers share.
struct ReplicaSize {
  std::uint64_t max_bytes = 0;
  std::optional<std::uint64_t> measured_bytes;  // Of one helper with one replica.
};

// One helper's share of the budget. The share ends when its owner destroys this object, which it
// does together with the helper process.
struct ReplicaReservation {
  enum class State : std::uint8_t {
    Waiting,
    Denied,   // The replica would not fit even if it were the only one. The request stands.
    Granted,  // The helper may hold 1 + spare_count replicas.
    Revoked,  // The owner must end the helper: a screener once it is idle, any other at once.
  };

  // The owner sets these.
  std::shared_ptr<ReplicaSize> size;
  ReplicaPurpose purpose = ReplicaPurpose::Idle;
  std::size_t max_spare_count = 0;
  int process_id = 0;  // A reservation is not revoked before its helper has been spawned.
  std::function<void()> on_change;

  // The budget sets these.
  State state = State::Waiting;
  std::size_t spare_count = 0;
  TimePoint grant_time{};
  TimePoint denial_time = TimePoint::max();  // When Waiting becomes Denied.
};

// Divides the available memory of a host between the replicas of all services. No I/O; not
// thread-safe. Invariants:
// - A replica is granted only if it fits into the memory that is available now, less what granted
//   replicas have yet to allocate and a margin. So a wrong size cannot accumulate.
// - Replicas without work (spare, Standby and Idle) are granted only while all replicas together
//   use less memory than remains available, and number at most kMaxReplicaCount.
// - With more than kMaxServiceCountWithSmallSpares services, one whose replicas have at most
//   kMaxSmallReplicaBytes gets no standby screener, and its worker no spare replica.
// - Work is granted in the order of its requests, urgent jobs first. It displaces replicas without
//   work, then screeners; an urgent job also displaces other jobs. So one replica at a time
//   suffices.
// - A replica of unknown size counts as max_bytes during the first seconds of its start. If that
//   does not fit, it starts while no other one of unknown size does.
class ReplicaBudget {
 public:
  static constexpr std::size_t kMaxReplicaCount = 64;
  static constexpr std::size_t kMaxServiceCountWithSmallSpares = 3;
  static constexpr std::uint64_t kMaxSmallReplicaBytes = std::uint64_t{16} << 20;
  static constexpr std::uint64_t kMinMarginBytes = std::uint64_t{16} << 20;

  using Reservations = std::vector<std::shared_ptr<ReplicaReservation>>;
  // Returns the memory that a helper process and its replicas hold.
  using MemoryReader = std::function<std::uint64_t(int process_id)>;

  explicit ReplicaBudget(MemoryReader read_helper_memory)
      : read_helper_memory_(std::move(read_helper_memory)) {}

  void add_reservation(const std::shared_ptr<ReplicaReservation>& reservation);
  // Grants and revokes. Returns the reservations that it has changed.
  [[nodiscard]] Reservations rebalance(std::uint64_t available_bytes, TimePoint current_time);
  // Until end_time no memory is left to replicas without work.
  void suspend_unused_replicas(TimePoint end_time) { suspension_end_time_ = end_time; }

  [[nodiscard]] Reservations list_reservations() const;
  // Whether work waits for memory that other replicas hold.
  [[nodiscard]] bool has_waiting_work() const;
  [[nodiscard]] std::size_t count_replicas() const;
  // The sum of the granted replicas' sizes, where those are known.
  [[nodiscard]] std::uint64_t get_reserved_bytes() const;

 private:
  class Pass;

  MemoryReader read_helper_memory_;
  std::vector<std::weak_ptr<ReplicaReservation>> reservations_;  // In the order of their requests.
  TimePoint suspension_end_time_;
  // The kernel frees the memory of an ended replica asynchronously. Until release_end_time_,
  // released_bytes_ are expected to become available.
  std::int64_t released_bytes_ = 0;
  TimePoint release_end_time_;
};

}  // namespace tocsin
