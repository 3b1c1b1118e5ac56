#include "guard/screening/flood_control.h"

#include <gtest/gtest.h>

#include <cmath>

#include "guard/screening/client_history.h"
#include "guard/screening/screening_queue.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

class FloodControlTest : public testing::Test {
 protected:
  // Each millisecond has one reply of the service, and a connection window that is full.
  void run_load(Duration duration, Duration service_latency, bool has_exploits = true) {
    for (const TimePoint end_time = current_time_ + duration; current_time_ < end_time;
         current_time_ += 1ms) {
      control_.service_delay.add_latency(service_latency, current_time_);
      if (has_exploits) control_.record_exploit(current_time_);
      window_ = control_.update_connection_window(window_, admission_delay_, false, current_time_);
    }
  }

  FloodControl control_;
  TimePoint current_time_{1h};
  std::size_t window_ = FloodControl::kMaxConnectionWindow;
  Duration admission_delay_{};
};

TEST_F(FloodControlTest, restricts_nothing_without_an_attack) {
  run_load(1s, 1ms, /*has_exploits=*/false);
  run_load(5s, 2s, /*has_exploits=*/false);
  EXPECT_EQ(window_, FloodControl::kMaxConnectionWindow);
  EXPECT_TRUE(std::isinf(control_.get_max_waiting_risk(current_time_)));
}

TEST_F(FloodControlTest, restricts_nothing_for_a_service_that_is_always_slow) {
  run_load(5s, 2s);
  EXPECT_EQ(window_, FloodControl::kMaxConnectionWindow);
  EXPECT_TRUE(std::isinf(control_.get_max_waiting_risk(current_time_)));
}

TEST_F(FloodControlTest, closes_the_window_and_sheds_only_probable_exploits_until_the_delay_ends) {
  run_load(1s, 1ms);
  run_load(3s, 5s);
  EXPECT_EQ(window_, FloodControl::kMinConnectionWindow);
  EXPECT_FLOAT_EQ(control_.get_max_waiting_risk(current_time_), kMaxBenignRisk);
  run_load(4s, 1ms);
  EXPECT_EQ(window_, FloodControl::kMaxConnectionWindow);
}

TEST_F(FloodControlTest, sheds_probable_exploits_while_connections_wait_for_the_window) {
  admission_delay_ = 3s;
  run_load(1s, 1ms);
  EXPECT_FLOAT_EQ(control_.get_max_waiting_risk(current_time_), kMaxBenignRisk);
}

TEST_F(FloodControlTest, sheds_nothing_that_ranks_like_benign_input_for_a_short_delay) {
  admission_delay_ = 500ms;
  run_load(1s, 1ms);
  EXPECT_LT(control_.get_max_waiting_risk(current_time_), 8);
  control_.record_misranked_input(8);
  EXPECT_GT(control_.get_max_waiting_risk(current_time_), 8);
}

TEST(ClientHistoryTest, finds_no_hostile_address_in_subnets_that_attackers_share_with_clients) {
  const auto make_address = [](int subnet, int host) {
    return asio::ip::make_address(fmt::format("10.0.{}.{}", subnet, host));
  };
  const TimePoint current_time = TimePoint() + std::chrono::hours(1);
  ClientHistory clients;
  clients.record_benign_session(make_address(1, 1), current_time);
  clients.mark_attacker(make_address(1, 2), current_time);
  clients.mark_attacker(make_address(2, 1), current_time);
  EXPECT_TRUE(clients.is_hostile(make_address(1, 2), current_time));
  clients.mark_attacker(make_address(1, 1), current_time);
  EXPECT_FALSE(clients.is_hostile(make_address(1, 2), current_time));
  EXPECT_TRUE(clients.is_hostile(make_address(2, 1), current_time));
  for (int host = 3; host < 100; ++host) clients.mark_attacker(make_address(1, host), current_time);
  EXPECT_TRUE(clients.is_hostile(make_address(1, 2), current_time));
}

TEST(ClientHistoryTest, classifies_an_attacker_and_its_subnet_until_the_mark_expires) {
  ClientHistory clients;
  TimePoint current_time{1h};
  const auto classify_client = [&](const char* address) {
    return clients.classify_client(asio::ip::make_address(address), current_time);
  };
  for (const char* address : {"10.0.0.1", "fd00::1"})
    clients.mark_attacker(asio::ip::make_address(address), current_time);
  for (std::uint32_t count = 0; count < ClientHistory::kMinCleanPassCount; ++count) {
    for (const char* address : {"10.0.0.1", "10.0.0.2"})
      clients.record_pass(asio::ip::make_address(address), current_time);
  }
  EXPECT_EQ(classify_client("10.0.0.1"), ClientClass::Attacker);
  EXPECT_EQ(classify_client("10.0.0.2"), ClientClass::Clean);
  EXPECT_EQ(classify_client("10.0.0.3"), ClientClass::AttackerSubnet);
  EXPECT_EQ(classify_client("fd00::2"), ClientClass::AttackerSubnet);
  EXPECT_EQ(classify_client("10.0.1.1"), ClientClass::Unknown);
  current_time += ClientHistory::kAttackerExpiry;
  EXPECT_EQ(classify_client("10.0.0.1"), ClientClass::Clean);
}

TEST(ClientHistoryTest, takes_a_subnet_for_benign_only_if_it_was_clean_well_before_its_exploit) {
  for (const Duration age : {Duration(100ms), ClientHistory::kMinBenignSubnetAge}) {
    ClientHistory clients;
    const TimePoint start_time{1h};
    const asio::ip::address_v4 client(1);
    for (std::uint32_t count = 0; count < ClientHistory::kMinCleanPassCount; ++count)
      clients.record_pass(client, start_time);
    clients.mark_attacker(client, start_time + age);
    EXPECT_EQ(clients.is_in_benign_subnet(client, start_time + 1min),
              age == ClientHistory::kMinBenignSubnetAge);
  }
}

}  // namespace
}  // namespace tocsin
