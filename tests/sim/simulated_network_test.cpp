#include "sim/simulated_network.h"

#include <gtest/gtest.h>

#include "sim/hostile/behaviour.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

// Host 0 trickles to host 1, on a link whose admission is complete.
class TrickledLink : public testing::Test {
 protected:
  TrickledLink() {
    networks_[0].set_time(world_.get_time());
    networks_[0].start_trickling();
    networks_[0].connect_peer(1);
    run_for(10ms);
    networks_[0].send_message(1, "hello");
    networks_[0].send_message(1, "pong");
    run_for(10ms);
    EXPECT_EQ(std::exchange(messages_, {}).size(), 2);
  }

  void run_for(Duration duration) {
    world_.run_until(world_.get_time() + duration, [this](const Event& event) {
      networks_[event.host].set_time(event.time);
      const auto notification = networks_[event.host].handle_event(event);
      if (event.type == EventType::Fragment) ++fragment_count_;
      if (notification.has_message) messages_.push_back(event.payload);
      if (notification.is_disconnected) ++disconnection_count_;
    });
    networks_[0].set_time(world_.get_time());
  }

  World world_{{},
               std::make_shared<overlay::Membership>(1, std::vector<overlay::Member>{{1}, {2}})};
  std::array<SimulatedNetwork, 2> networks_{{{world_, 0}, {world_, 1}}};
  std::vector<Bytes> messages_;
  std::size_t fragment_count_ = 0;
  std::size_t disconnection_count_ = 0;
};

TEST_F(TrickledLink, message_arrives_with_its_last_byte) {
  networks_[0].send_message(1, "x");
  run_for(hostile::kTrickleByteInterval * kFramingBytes + NetworkSettings().lan_round_trip);
  EXPECT_EQ(fragment_count_, kFramingBytes);
  EXPECT_TRUE(messages_.empty());
  run_for(hostile::kTrickleByteInterval);
  EXPECT_EQ(messages_, std::vector<Bytes>{"x"});
}

TEST_F(TrickledLink, receiver_closes_the_link_at_the_frame_timeout) {
  networks_[0].send_message(1, Bytes(200, 'x'));
  run_for(4900ms);
  EXPECT_EQ(disconnection_count_, 0);
  run_for(300ms);
  EXPECT_EQ(disconnection_count_, 2);
  run_for(10s);
  EXPECT_TRUE(messages_.empty());
}

}  // namespace
}  // namespace tocsin::sim
