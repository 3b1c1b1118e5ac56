#include "resources/host_resources.h"

#include <fmt/core.h>

#include "platform/clock.h"
#include "platform/system_load.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdlePollInterval = 1s;
// While no work waits, memory is read again before a service that grows this fast could exhaust it.
constexpr std::uint64_t kMaxGrowthBytesPerSecond = std::uint64_t{1} << 30;
constexpr Duration kMaxIdlePollInterval = 10s;
constexpr Duration kShortagePollInterval = 250ms;
constexpr Duration kWaitPollInterval = 10ms;
// After the kernel has killed a replica, the retries get the memory of those without work.
constexpr Duration kSuspensionDuration = 5s;
// A deferred alert is checked again within this time, and a failure then renews the shortage.
constexpr Duration kShortageLifetime = 5min;
constexpr Duration kRecurrenceTimeout = 10s;

std::int64_t count_tokens(Duration duration) { return duration / 1ms; }

}  // namespace

HostResources::HostResources(asio::io_context& io_context)
    : service(io_context), timer_(io_context), quota_timer_(io_context), group_timer_(io_context) {}

std::shared_ptr<ReplicaReservation> HostResources::reserve_replica(
    const std::string& service, ReplicaPurpose purpose, std::function<void()> on_change) {
  if (!replica_sizes_.contains(service)) reset_replica_size(service, 0);
  auto reservation = std::make_shared<ReplicaReservation>(ReplicaReservation{
      .size = replica_sizes_.at(service), .purpose = purpose, .on_change = std::move(on_change)});
  budget_.add_reservation(reservation);
  schedule_rebalance();
  return reservation;
}

void HostResources::reset_replica_size(const std::string& service, std::uint64_t max_bytes) {
  std::shared_ptr<ReplicaSize>& size = replica_sizes_[service];
  if (!size) size = std::make_shared<ReplicaSize>();
  *size = {max_bytes};
}

void HostResources::set_replica_size(const std::string& service, std::uint64_t measured_bytes) {
  replica_sizes_.at(service)->measured_bytes = measured_bytes;
  schedule_rebalance();
}

std::string HostResources::describe_denial(const ReplicaReservation& reservation) const {
  return fmt::format("available_mebibytes={} is too little memory for a replica of mebibytes={}",
                     available_bytes_ >> 20, reservation.size->measured_bytes.value_or(0) >> 20);
}

void HostResources::schedule_rebalance(Duration delay) {
  const TimePoint poll_time = get_current_time() + delay;
  if (poll_time >= poll_time_) return;
  poll_time_ = poll_time;
  timer_.expires_after(delay);
  timer_.async_wait([this](std::error_code error) {
    if (!error) poll_resources();
  });
}

void HostResources::poll_resources() {
  poll_time_ = TimePoint::max();
  const TimePoint current_time = get_current_time();
  available_bytes_ = read_available_memory();
  update_guard_limit();
  // A handler may destroy any reservation.
  std::vector<std::weak_ptr<ReplicaReservation>> changed_reservations;
  for (const auto& reservation : budget_.rebalance(available_bytes_, current_time))
    changed_reservations.push_back(reservation);
  for (const auto& entry : changed_reservations) {
    if (entry.expired()) continue;
    const auto handler = entry.lock()->on_change;
    handler();
  }
  review_shortages(current_time);
  if (budget_.has_waiting_work()) schedule_rebalance(kWaitPollInterval);
  if (!shortage_expiry_times_.empty()) schedule_rebalance(kShortagePollInterval);
  if (budget_.list_reservations().empty()) return;
  const std::uint64_t spare_bytes =
      available_bytes_ - std::min(available_bytes_, budget_.get_reserved_bytes());
  const auto growth_seconds =
      std::min<std::uint64_t>(spare_bytes / kMaxGrowthBytesPerSecond, kMaxIdlePollInterval / 1s);
  schedule_rebalance(std::max<Duration>(kIdlePollInterval, std::chrono::seconds(growth_seconds)));
}

void HostResources::set_guard_limit_handler(std::function<void(std::uint64_t)> handler) {
  on_guard_limit_ = std::move(handler);
  schedule_rebalance();
}

// What the guard uses is not available, so it ends up with a fifth.
void HostResources::update_guard_limit() {
  const std::uint64_t limit_bytes = available_bytes_ / 4;
  const std::uint64_t previous_bytes = guard_limit_bytes_.value_or(0);
  const std::uint64_t change_bytes =
      std::max(limit_bytes, previous_bytes) - std::min(limit_bytes, previous_bytes);
  if (!on_guard_limit_ || (guard_limit_bytes_ && change_bytes <= previous_bytes / 8)) return;
  on_guard_limit_(guard_limit_bytes_.emplace(limit_bytes));
}

void HostResources::poll_own_quota() {
  enforce_own_quota(get_current_time());
  quota_timer_.expires_after(kIdlePollInterval);
  quota_timer_.async_wait([this](std::error_code error) {
    if (!error) poll_own_quota();
  });
}

void HostResources::raise_own_priority() {
  can_raise_priority_ = set_process_priority(CpuPriority::Lease);
  if (can_raise_priority_) own_priority_ = CpuPriority::Lease;
  own_cpu_time_ = read_own_cpu_time();
  if (can_raise_priority_) poll_own_quota();
  update_group_priority(get_current_time());
  schedule_rebalance();
}

// Peers decide how much the agent computes. Time at Normal priority is not charged.
void HostResources::enforce_own_quota(TimePoint current_time) {
  const std::int64_t token_count = count_tokens(read_own_cpu_time() - own_cpu_time_);
  own_cpu_time_ += token_count * 1ms;
  if (own_priority_ == CpuPriority::Lease) own_quota_.take_tokens(current_time, token_count);
  const CpuPriority priority =
      own_quota_.get_available_time(count_tokens(kUrgentSlice)) <= current_time
          ? CpuPriority::Lease
          : CpuPriority::Normal;
  if (std::exchange(own_priority_, priority) != priority) set_process_priority(priority);
}

bool HostResources::try_take_urgent_slice() {
  const TimePoint current_time = get_current_time();
  if (!can_raise_priority_ ||
      !helper_quota_.try_take_tokens(current_time, count_tokens(kUrgentSlice)))
    return false;
  slice_end_time_ = current_time + kUrgentSlice;
  update_group_priority(current_time);
  return true;
}

void HostResources::return_urgent_time(Duration unused_duration) {
  slice_end_time_ = get_current_time();
  helper_quota_.take_tokens(slice_end_time_, -count_tokens(unused_duration));
  update_group_priority(slice_end_time_);
}

// The group also holds the screeners and `command` services, so it is raised only during a slice.
void HostResources::update_group_priority(TimePoint current_time) {
  const CpuPriority priority =
      current_time < slice_end_time_ ? CpuPriority::Urgent : CpuPriority::Normal;
  if (!can_raise_priority_) return;
  if (group_priority_ != priority)
    group_priority_ = set_group_priority(priority) ? std::optional(priority) : std::nullopt;
  if (group_priority_ == CpuPriority::Normal) return;
  group_timer_.expires_after(kUrgentSlice);
  group_timer_.async_wait([this](std::error_code error) {
    if (!error) update_group_priority(get_current_time());
  });
}

void HostResources::report_failed_check(Shortage suspected_shortage, const std::string& service) {
  if (suspected_shortage == Shortage::Cpu && !is_cpu_saturated()) return;
  if (suspected_shortage == Shortage::Memory) {
    // The shortage may have begun or ended since the last poll.
    const std::uint64_t available_bytes = std::min(available_bytes_, read_available_memory());
    if (available_bytes > replica_sizes_.at(service)->max_bytes) return;
    // The killed replica's own memory looks like a recovery. So each further one needs more memory.
    const bool is_continued = shortage_expiry_times_.contains(Shortage::Memory) ||
                              get_current_time() < recovery_time_ + kRecurrenceTimeout;
    shortage_available_bytes_ =
        std::max(available_bytes, is_continued ? shortage_available_bytes_ : 0);
    budget_.suspend_unused_replicas(get_current_time() + kSuspensionDuration);
  }
  shortage_expiry_times_[suspected_shortage] = get_current_time() + kShortageLifetime;
  schedule_rebalance();
}

void HostResources::review_shortages(TimePoint current_time) {
  std::erase_if(shortage_expiry_times_,
                [&](const auto& entry) { return entry.second <= current_time; });
  const std::size_t ended_count = std::erase_if(shortage_expiry_times_, [&](const auto& entry) {
    if (entry.first == Shortage::Cpu) return !is_cpu_saturated();
    return available_bytes_ > shortage_available_bytes_ + shortage_available_bytes_ / 8 +
                                  ReplicaBudget::kMinMarginBytes;
  });
  if (ended_count == 0) return;
  recovery_time_ = current_time;
  shortage_available_bytes_ = std::max(shortage_available_bytes_, available_bytes_);
  if (on_recovery_) on_recovery_();
}

ResourceStatus HostResources::get_status() const {
  ResourceStatus status{read_available_memory(), budget_.get_reserved_bytes(),
                        budget_.count_replicas(), can_raise_priority_};
  if (shortage_expiry_times_.contains(Shortage::Cpu)) status.shortage = "the CPU is saturated";
  if (shortage_expiry_times_.contains(Shortage::Memory))
    status.shortage = fmt::format("available_mebibytes={} is too low", available_bytes_ >> 20);
  return status;
}

}  // namespace tocsin
