#include "sim/packet_network.h"

#include <gtest/gtest.h>

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

// One connection between two sites.
class PacketNetworkTest : public testing::Test {
 protected:
  void send_event(EventType type, Bytes payload = {}) {
    network_.send_event({time_, type, 1, 0, 1, std::move(payload)});
  }

  // Returns the events that reach a host.
  std::vector<Event> run_until_idle() {
    std::vector<Event> delivered_events;
    while (queue_.get_next_time() != kNever) {
      Event event = queue_.pop_event();
      time_ = event.time;
      if (event.type == EventType::Packet) {
        network_.handle_event(event);
      } else {
        delivered_events.push_back(std::move(event));
      }
    }
    return delivered_events;
  }

  void cut_link(Duration duration) {
    model_.add_partition({time_, time_ + duration, [](HostIndex, HostIndex) { return true; }});
  }

  TimePoint time_;
  NetworkModel model_{{.wan_round_trip = 80ms, .tcp = kTunedTcpTimers}};
  overlay::Membership membership_{1, {{1, 0}, {2, 1}}};
  EventQueue queue_;
  PacketNetwork network_{model_, membership_, queue_, 1};
  const PacketCounters& counters_ = network_.get_counters();
};

TEST_F(PacketNetworkTest, connects_after_five_flights) {
  send_event(EventType::Connect);
  EXPECT_EQ(run_until_idle().at(0).time, TimePoint(200ms));
  EXPECT_EQ(counters_.handshake_count, 5);
}

TEST_F(PacketNetworkTest, stops_sending_syn_packets_at_the_handshake_timeout) {
  cut_link(1min);
  send_event(EventType::Connect);
  EXPECT_TRUE(run_until_idle().empty());
  EXPECT_EQ(counters_.retransmission_count, 4);
}

TEST_F(PacketNetworkTest, simultaneous_messages_share_a_packet_and_its_acknowledgement) {
  send_event(EventType::Connect);
  run_until_idle();
  const PacketCounters initial_counters = counters_;
  send_event(EventType::Data, "first");
  send_event(EventType::Data, "second");
  EXPECT_EQ(run_until_idle().size(), 2);
  EXPECT_EQ(counters_.data_count, 1);
  EXPECT_EQ(counters_.acknowledgement_count, initial_counters.acknowledgement_count + 1);
  EXPECT_EQ(counters_.retransmission_count, 0);
}

TEST_F(PacketNetworkTest, delivers_in_order_through_a_saturated_link) {
  send_event(EventType::Connect);
  run_until_idle();
  network_.limit_links({.scan_load = 1.25}, time_);
  for (int index = 0; index < 100; ++index) {
    send_event(EventType::Data, Bytes(1000, static_cast<char>(index)));
  }
  const std::vector<Event> events = run_until_idle();
  ASSERT_EQ(events.size(), 100);
  for (int index = 0; index < 100; ++index) EXPECT_EQ(events[index].payload[0], index);
  EXPECT_GT(counters_.dropped_count, 0);
  EXPECT_GT(counters_.retransmission_count, 0);
}

TEST(PacketPolicer, admits_the_burst_and_then_the_rate) {
  PacketPolicer policer({}, TimePoint());
  int admitted_count = 0;
  for (Duration time{}; time < 1s; time += 10us) {
    if (policer.admit_packet(TimePoint(time))) ++admitted_count;
  }
  EXPECT_NEAR(admitted_count, 5100, 1);
}

}  // namespace
}  // namespace tocsin::sim
