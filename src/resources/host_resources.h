#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <map>
#include <string>

#include "common/token_bucket.h"
#include "resources/replica_budget.h"
#include "resources/system_resources.h"

namespace tocsin {

// A resource whose lack has left a check without a verdict.
enum class Shortage : std::uint8_t { Memory, Cpu };

struct ResourceStatus {
  std::uint64_t available_bytes = 0;
  std::uint64_t reserved_bytes = 0;
  std::size_t replica_count = 0;
  bool can_raise_priority = false;
  std::string shortage;  // Why a recent check had no verdict; empty if resources sufficed.
};

// The memory budget and the CPU quotas that all services of a host share (docs/resources.md). It is
// an Asio service, so each event loop has exactly one. Not thread-safe. Handlers run from the event
// loop only.
class HostResources : public asio::execution_context::service {
 public:
  // A raised priority is granted for this long at a time.
  static constexpr Duration kUrgentSlice = std::chrono::milliseconds(100);
  // NOLINTNEXTLINE(readability-identifier-naming): Asio's name.
  static inline asio::execution_context::id id;

  [[nodiscard]] static HostResources& get(asio::io_context& io_context) {
    return asio::use_service<HostResources>(io_context);
  }
  explicit HostResources(asio::io_context& io_context);

  // The reservation is Waiting at first.
  [[nodiscard]] std::shared_ptr<ReplicaReservation> reserve_replica(
      const std::string& service, ReplicaPurpose purpose, std::function<void()> on_change);
  // Call it when a service's build or replica settings change.
  void reset_replica_size(const std::string& service, std::uint64_t max_bytes);
  void set_replica_size(const std::string& service, std::uint64_t measured_bytes);
  // Call it after raising the purpose of a reservation that is not granted.
  void schedule_rebalance(Duration delay = {});
  // Why the budget denies a replica of the service.
  [[nodiscard]] std::string describe_denial(const ReplicaReservation& reservation) const;

  // The handler gets the guard's part of the available memory, and again after each large change.
  void set_guard_limit_handler(std::function<void(std::uint64_t limit_bytes)> handler);

  // Gives the calling process CpuPriority::Lease whenever its own quota allows that.
  void raise_own_priority();
  [[nodiscard]] bool can_raise_priority() const { return can_raise_priority_; }
  // Whether a helper may run at CpuPriority::Urgent for the next kUrgentSlice.
  [[nodiscard]] bool try_take_urgent_slice();
  void return_urgent_time(Duration unused_duration);

  // Call it after a check without a verdict. Does nothing if the resource is ample. Otherwise the
  // recovery handler is called once more memory is available, or the CPU is no longer saturated.
  void report_failed_check(Shortage suspected_shortage, const std::string& service);
  void set_recovery_handler(std::function<void()> handler) { on_recovery_ = std::move(handler); }

  [[nodiscard]] ResourceStatus get_status() const;

 private:
  // One token is a millisecond: a burst of 1 s, and then a fifth of a core.
  using CpuQuota = TokenBucket<1000, 5>;

  void shutdown() override {}
  void poll_resources();
  void update_guard_limit();
  void poll_own_quota();
  void enforce_own_quota(TimePoint current_time);
  void update_group_priority(TimePoint current_time);
  void review_shortages(TimePoint current_time);

  ReplicaBudget budget_{read_helper_memory};
  std::map<std::string, std::shared_ptr<ReplicaSize>> replica_sizes_;  // By service.
  asio::steady_timer timer_;
  asio::steady_timer quota_timer_;
  asio::steady_timer group_timer_;
  TimePoint poll_time_ = TimePoint::max();
  std::uint64_t available_bytes_ = 0;
  std::optional<std::uint64_t> guard_limit_bytes_;
  std::function<void(std::uint64_t)> on_guard_limit_;

  bool can_raise_priority_ = false;
  CpuPriority own_priority_ = CpuPriority::Normal;
  std::optional<CpuPriority> group_priority_;  // A killed agent may have left it raised.
  TimePoint slice_end_time_;                   // Of the latest urgent slice.
  Duration own_cpu_time_{};
  CpuQuota own_quota_;
  CpuQuota helper_quota_;

  std::map<Shortage, TimePoint> shortage_expiry_times_;
  std::uint64_t shortage_available_bytes_ = 0;
  TimePoint recovery_time_;
  std::function<void()> on_recovery_;
};

}  // namespace tocsin
