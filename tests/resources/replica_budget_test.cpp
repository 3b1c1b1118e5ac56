#include "resources/replica_budget.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using State = ReplicaReservation::State;
using Purpose = ReplicaPurpose;
using Reservation = std::shared_ptr<ReplicaReservation>;

constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr std::uint64_t kReplicaBytes = 200 * kMebibyte;

// Its helpers allocate and free memory only when a test says so.
struct FakeHost {
  explicit FakeHost(std::uint64_t mebibytes) : total_bytes(mebibytes * kMebibyte) {}

  Reservation reserve_replica(Purpose purpose, std::size_t max_spare_count = 0) {
    auto reservation =
        std::make_shared<ReplicaReservation>(ReplicaReservation{size, purpose, max_spare_count});
    budget.add_reservation(reservation);
    rebalance();
    return reservation;
  }

  void rebalance(Duration elapsed_duration = 1ms) {
    std::uint64_t available_bytes = total_bytes;
    for (const auto& [process_id, bytes] : used_bytes)
      available_bytes -= std::min(available_bytes, bytes);
    for (const Reservation& entry : budget.rebalance(available_bytes, time += elapsed_duration)) {
      if (entry->state == State::Granted && entry->process_id == 0)
        entry->process_id = ++last_process_id;
    }
  }

  void allocate_memory(const Reservation& reservation) {
    used_bytes[reservation->process_id] = (1 + reservation->spare_count) * kReplicaBytes;
    rebalance();
  }

  void end_helper(Reservation& reservation) {
    used_bytes.erase(std::exchange(reservation, nullptr)->process_id);
    rebalance();
  }

  std::uint64_t total_bytes;
  std::shared_ptr<ReplicaSize> size =
      std::make_shared<ReplicaSize>(ReplicaSize{1024 * kMebibyte, kReplicaBytes});
  std::map<int, std::uint64_t> used_bytes;
  ReplicaBudget budget{[this](int process_id) { return used_bytes[process_id]; }};
  TimePoint time = TimePoint() + 1h;
  int last_process_id = 0;
};

TEST(ReplicaBudget, keeps_spares_only_for_large_replicas_on_a_host_with_many_services) {
  FakeHost host(100'000);
  const Reservation large_worker = host.reserve_replica(Purpose::Idle, 2);
  const auto add_small_service = [&] {
    host.size = std::make_shared<ReplicaSize>(ReplicaSize{1024 * kMebibyte, kMebibyte});
    return host.reserve_replica(Purpose::Idle, 2);
  };
  const Reservation small_worker = add_small_service();
  const Reservation standby = host.reserve_replica(Purpose::Standby);
  const Reservation third_worker = add_small_service();
  EXPECT_EQ(small_worker->spare_count, 2);
  EXPECT_EQ(standby->state, State::Granted);

  const Reservation fourth_worker = add_small_service();
  EXPECT_EQ(fourth_worker->state, State::Granted);
  EXPECT_EQ(small_worker->spare_count + fourth_worker->spare_count, 0);
  EXPECT_EQ(standby->state, State::Revoked);
  EXPECT_EQ(large_worker->spare_count, 2);
  EXPECT_EQ(host.reserve_replica(Purpose::Screening, 1)->spare_count, 1);
}

TEST(ReplicaBudget, leaves_half_of_the_memory_when_replicas_have_no_work) {
  FakeHost host(900);
  const Reservation worker = host.reserve_replica(Purpose::Idle, 2);
  const Reservation standby = host.reserve_replica(Purpose::Standby);
  EXPECT_EQ(worker->state, State::Granted);
  EXPECT_EQ(worker->spare_count, 1);
  EXPECT_EQ(standby->state, State::Waiting);

  host.allocate_memory(worker);
  host.total_bytes = 650 * kMebibyte;
  host.rebalance();
  EXPECT_EQ(worker->state, State::Granted);
  EXPECT_EQ(worker->spare_count, 0);
}

TEST(ReplicaBudget, bounds_the_count_of_replicas_without_work) {
  FakeHost host(1 << 20);
  std::vector<Reservation> workers(100);
  for (Reservation& worker : workers) worker = host.reserve_replica(Purpose::Idle, 2);
  EXPECT_EQ(host.budget.count_replicas(), ReplicaBudget::kMaxReplicaCount);
  EXPECT_EQ(host.reserve_replica(Purpose::UrgentJob)->state, State::Granted);
}

TEST(ReplicaBudget, releases_the_first_workers_beyond_the_count_once_they_have_measured) {
  FakeHost host(1 << 20);
  std::vector<Reservation> workers(70);
  for (Reservation& worker : workers) {
    host.size = std::make_shared<ReplicaSize>(ReplicaSize{kReplicaBytes});
    worker = host.reserve_replica(Purpose::Idle, 2);
    ASSERT_EQ(worker->state, State::Granted);
  }
  for (const Reservation& worker : workers) worker->size->measured_bytes = kMebibyte;
  host.rebalance();
  for (Reservation& worker : workers) {
    if (worker->state != State::Revoked) continue;
    host.size = worker->size;
    host.end_helper(worker);
    worker = host.reserve_replica(Purpose::Idle, 2);
  }
  EXPECT_EQ(host.budget.count_replicas(), ReplicaBudget::kMaxReplicaCount);
  ASSERT_EQ(workers.front()->state, State::Waiting);
  workers.front()->purpose = Purpose::Job;
  host.rebalance();
  EXPECT_EQ(std::ranges::count(workers, State::Granted, &ReplicaReservation::state),
            ReplicaBudget::kMaxReplicaCount + 1);
}

TEST(ReplicaBudget, passes_the_memory_of_one_replica_on_in_order_of_precedence) {
  FakeHost host(400);
  Reservation worker = host.reserve_replica(Purpose::Idle);
  host.allocate_memory(worker);
  Reservation screener = host.reserve_replica(Purpose::Screening);
  EXPECT_EQ(worker->state, State::Revoked);
  EXPECT_EQ(screener->state, State::Waiting);
  host.end_helper(worker);
  EXPECT_EQ(screener->state, State::Granted);

  // The screener has not allocated anything yet.
  Reservation retry = host.reserve_replica(Purpose::Job);
  EXPECT_EQ(screener->state, State::Revoked);
  host.rebalance(1min);
  EXPECT_EQ(retry->state, State::Waiting);
  host.end_helper(screener);
  EXPECT_EQ(retry->state, State::Granted);

  screener = host.reserve_replica(Purpose::Screening);
  EXPECT_EQ(retry->state, State::Granted);
  const Reservation check = host.reserve_replica(Purpose::UrgentJob);
  EXPECT_EQ(retry->state, State::Revoked);
  host.end_helper(retry);
  EXPECT_EQ(check->state, State::Granted);
  EXPECT_EQ(screener->state, State::Waiting);
}

TEST(ReplicaBudget, denies_a_replica_that_cannot_fit_until_memory_returns) {
  FakeHost host(210);
  const Reservation check = host.reserve_replica(Purpose::UrgentJob);
  EXPECT_EQ(check->state, State::Waiting);
  host.rebalance(1s);
  EXPECT_EQ(check->state, State::Denied);
  host.total_bytes = 300 * kMebibyte;
  host.rebalance();
  EXPECT_EQ(check->state, State::Granted);
}

TEST(ReplicaBudget, starts_replicas_of_unknown_size_one_at_a_time_on_a_small_host) {
  FakeHost host(1000);
  host.size->measured_bytes.reset();
  const Reservation first = host.reserve_replica(Purpose::Idle, 2);
  const Reservation second = host.reserve_replica(Purpose::Idle, 2);
  EXPECT_EQ(host.budget.count_replicas(), 1);
  host.rebalance(1min);
  EXPECT_EQ(host.budget.count_replicas(), 2);
}

RC_GTEST_PROP(ReplicaBudget, never_overcommits_and_serves_all_work, ()) {
  FakeHost host(*rc::gen::inRange(250, 2000));
  std::vector<Reservation> reservations;
  for (const std::uint8_t action : *rc::gen::arbitrary<std::vector<std::uint8_t>>()) {
    if (action % 3 == 0 || reservations.empty()) {
      reservations.push_back(
          host.reserve_replica(static_cast<Purpose>(action / 3 % 5), action % 2));
    } else if (Reservation& entry = reservations[action % reservations.size()]; action % 3 == 1) {
      host.end_helper(entry);
      std::erase(reservations, nullptr);
    } else if (entry->state >= State::Granted) {
      host.allocate_memory(entry);
    }
    RC_ASSERT(host.budget.get_reserved_bytes() <= host.total_bytes);
  }
  // Owners obey revocations, and work ends once it has been granted.
  for (std::size_t round = 0; round <= 2 * reservations.size(); ++round) {
    for (Reservation& entry : reservations) {
      if (!entry || entry->state < State::Granted) continue;
      host.allocate_memory(entry);
      if (entry->state == State::Revoked || entry->purpose >= Purpose::Job) host.end_helper(entry);
    }
    host.rebalance(1s);
  }
  for (const Reservation& entry : reservations) {
    if (entry && entry->purpose > Purpose::Idle) RC_ASSERT(entry->state == State::Granted);
  }
}

}  // namespace
}  // namespace tocsin
