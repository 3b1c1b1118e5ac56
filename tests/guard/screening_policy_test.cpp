#include "screening/policy/screening_policy.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using Policy = ScreeningPolicy;
using Address = asio::ip::address;

constexpr TimePoint kStartTime{1h};
constexpr Duration kTick = 4ms;

Address make_address(unsigned subnet, unsigned host) {
  return asio::ip::address_v4(0x0a000000 | subnet << 8 | host);
}

// The rules of screening_policy.h, with a log of events instead of tables and deadlines.
class ReferencePolicy {
 public:
  static constexpr int kNoPriority = -1;

  [[nodiscard]] AddressClass classify_address(const Address& client, TimePoint time) const {
    if (known_.contains(client)) return AddressClass::Known;
    AddressClass result = AddressClass::New;
    for (const Hit& hit : hits_) {
      if (hit.is_proven && hit.client == client && time - hit.time < 10min)
        return AddressClass::Attacker;
      if (hit.client.to_v4().to_uint() >> 8 == client.to_v4().to_uint() >> 8 &&
          time - hit.time < 10s)
        result = AddressClass::Suspect;
    }
    return result;
  }

  [[nodiscard]] int get_priority(const InputOrigin& origin, TimePoint time) const {
    const AddressClass address_class = classify_address(origin.client, time);
    if (address_class == AddressClass::Known) return origin.is_established ? 0 : 1;
    return address_class == AddressClass::New ? 2 : kNoPriority;
  }

  [[nodiscard]] int get_level(TimePoint time) const {
    int level = 0;
    for (int priority = 0; priority < 3 && may_skip; ++priority) {
      if (time < accounts_.at(priority).skip_end_time) level = priority + 1;
    }
    return level;
  }

  void record_input(const Address& client, TimePoint time) {
    if (classify_address(client, time) != AddressClass::New) return;
    std::vector<TimePoint>& times = input_times_[client];
    times.push_back(time);
    if (times.size() == 256 || time - times.front() >= 1s) known_.insert(client);
  }

  void record_hit(const Address& client, bool is_proven, TimePoint time) {
    for (int priority = known_.contains(client) ? 0 : 2; priority < 3; ++priority) {
      Account& account = accounts_.at(priority);
      if (time - account.hit_time >= 30s) account = {};
      account.hit_time = time;
    }
    hits_.push_back({client, is_proven, time});
    if (!is_proven) return;
    known_.erase(client);
    input_times_.erase(client);
  }

  void record_live_hit(TimePoint time) { accounts_.fill({.hit_time = time}); }

  // Requires a constant rate of input, and updates every kTick.
  std::vector<std::uint64_t> update(TimePoint time) {
    std::erase_if(waiting_inputs, [&](const auto& entry) {
      return may_skip && get_priority(entry.second.first, time) == kNoPriority;
    });
    for (int priority = get_level(time); priority < 3; ++priority) {
      Account& account = accounts_.at(priority);
      const bool is_attacked = time - account.hit_time < 30s;
      const bool has_own_input = std::ranges::any_of(waiting_inputs, [&](const auto& entry) {
        return get_priority(entry.second.first, time) == priority;
      });
      for (const auto& [input_id, input] : waiting_inputs)
        account.debt +=
            may_skip && has_own_input && get_priority(input.first, time) >= priority ? kTick : 0ms;
      account.debt = std::max(
          account.debt - (is_attacked ? 128 * kTick : kTick * (priority == 0 ? 1 : 3) / 2), 0ns);
      if (account.debt == 0s) account.skip_count = 0;
      const Duration quiet_limit = std::array{4s, 8s, 32s}.at(priority);
      if (account.debt <= (is_attacked ? 512s : quiet_limit)) continue;
      account.skip_end_time =
          time + (priority == 0 ? 16s : 1s) * (1 << std::min(account.skip_count++, 4));
      account.debt = quiet_limit - 100ms;
    }
    if (!may_skip) return {};
    std::vector<std::uint64_t> released_ids;
    for (const auto& [input_id, input] : waiting_inputs) {
      if (get_priority(input.first, time) < get_level(time) || time - input.second >= 30s)
        released_ids.push_back(input_id);
    }
    for (const std::uint64_t input_id : released_ids) waiting_inputs.erase(input_id);
    return released_ids;
  }

  bool may_skip = true;
  std::map<std::uint64_t, std::pair<InputOrigin, TimePoint>> waiting_inputs;

 private:
  struct Hit {
    Address client;
    bool is_proven;
    TimePoint time;
  };
  struct Account {
    Duration debt{};
    TimePoint hit_time{};
    TimePoint skip_end_time{};
    int skip_count = 0;
  };

  std::vector<Hit> hits_;
  std::map<Address, std::vector<TimePoint>> input_times_;
  std::set<Address> known_;
  std::array<Account, 3> accounts_;
};

// Returns the levels that have occurred.
std::set<SkipLevel> compare_with_model(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw = [&](unsigned count) { return static_cast<unsigned>(random() % count); };
  Policy policy;
  ReferencePolicy model;
  std::set<SkipLevel> levels;
  std::uint64_t input_id = 0;
  unsigned max_backlog_count = 0;
  unsigned host_count = 1;
  for (std::uint64_t tick = 0; tick < 20'000 && !testing::Test::HasFailure(); ++tick) {
    const TimePoint time = kStartTime + static_cast<int>(tick) * kTick;
    if (tick % 1000 == 0) {
      max_backlog_count = std::array{1U, 2U, 8U, 40U}.at(draw(4));
      host_count = 1 + draw(250);
      policy.settings.may_skip = model.may_skip = draw(8) > 0;
    }
    const InputOrigin origin{make_address(draw(4), draw(host_count)), draw(2) == 0};
    if (const unsigned event = draw(40'000); event < 6) {
      event < 3 ? policy.record_hit(origin.client, time)
                : policy.record_exploit(origin.client, time);
      model.record_hit(origin.client, event >= 3, time);
    } else if (event == 6) {
      policy.record_live_hit(time);
      model.record_live_hit(time);
    }
    policy.record_input(origin.client, time);
    model.record_input(origin.client, time);
    const int priority = model.get_priority(origin, time);
    EXPECT_EQ(policy.get_addresses().classify_address(origin.client, time),
              model.classify_address(origin.client, time));
    const bool is_skipped = policy.should_skip(origin, time);
    EXPECT_EQ(is_skipped, priority != model.kNoPriority && priority < model.get_level(time));
    EXPECT_EQ(policy.make_queue_entry(0, origin, false, time).lane == QueueLane::Ordinary,
              priority != model.kNoPriority);
    if (!is_skipped) {
      policy.add_waiting_input(++input_id, origin, time);
      model.waiting_inputs[input_id] = {origin, time};
    }
    while (model.waiting_inputs.size() > max_backlog_count) {
      const auto input = std::next(model.waiting_inputs.begin(), draw(max_backlog_count));
      policy.remove_waiting_input(input->first);
      model.waiting_inputs.erase(input);
    }
    EXPECT_EQ(policy.update(time, tick), model.update(time)) << "tick=" << tick;
    EXPECT_EQ(static_cast<int>(policy.get_skip_level(time)), model.get_level(time));
    levels.insert(policy.get_skip_level(time));
  }
  return levels;
}

TEST(ScreeningPolicyModel, agrees_with_the_reference_model) {
  std::set<SkipLevel> levels;
  for (std::uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    levels.merge(compare_with_model(seed));
  }
  EXPECT_EQ(levels.size(), 4);
}

class ScreeningPolicyTest : public testing::Test {
 protected:
  // Each of client_count clients always has an input. Returns the share of ticks in which they
  // wait.
  double run_load(const InputOrigin& origin, std::size_t client_count, Duration duration) {
    int tick_count = 0;
    int waiting_tick_count = 0;
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += kTick) {
      policy_.record_input(origin.client, time_);
      const bool must_wait = !policy_.should_skip(origin, time_);
      for (std::size_t index = 0; must_wait && index < client_count; ++index)
        policy_.add_waiting_input(index, origin, time_);
      std::ignore = policy_.update(time_, input_count_ += client_count);
      for (std::size_t index = 0; must_wait && index < client_count; ++index)
        policy_.remove_waiting_input(index);
      ++tick_count;
      waiting_tick_count += must_wait ? 1 : 0;
    }
    return static_cast<double>(waiting_tick_count) / tick_count;
  }

  void make_client_known() { run_load(client_, 1, 2s); }
  [[nodiscard]] SkipLevel get_level() const { return policy_.get_skip_level(time_); }

  Policy policy_;
  TimePoint time_ = kStartTime;
  std::uint64_t input_count_ = 0;
  const InputOrigin client_{make_address(1, 1)};
  const InputOrigin pool_{client_.client, true};
  const InputOrigin stranger_{make_address(2, 1)};
};

TEST_F(ScreeningPolicyTest, screens_one_sequential_client_whole) {
  EXPECT_EQ(run_load(client_, 1, 10min), 1);
}

TEST_F(ScreeningPolicyTest, skips_one_long_connection_that_always_waits) {
  make_client_known();
  run_load(pool_, 1, 10s);
  EXPECT_LT(run_load(pool_, 1, 1min), 0.02);
}

TEST_F(ScreeningPolicyTest, makes_a_saturating_load_wait_for_under_5_percent_of_a_minute) {
  for (const std::size_t client_count : {8, 32, 1000}) {
    policy_ = {};
    EXPECT_LT(run_load(client_, client_count, 1min), 0.05) << client_count;
  }
}

TEST_F(ScreeningPolicyTest, skips_long_connections_before_new_ones_and_those_before_new_addresses) {
  make_client_known();
  run_load(pool_, 32, 1s);
  EXPECT_EQ(get_level(), SkipLevel::EstablishedConnections);
  run_load(client_, 32, 800ms);
  EXPECT_EQ(get_level(), SkipLevel::KnownAddresses);
  EXPECT_FALSE(policy_.should_skip(stranger_, time_));
}

TEST_F(ScreeningPolicyTest, screens_again_when_the_load_falls) {
  run_load(client_, 32, 1min);
  run_load(client_, 1, 2 * Policy::kLoadInterval + kTick);
  EXPECT_EQ(get_level(), SkipLevel::None);
}

TEST_F(ScreeningPolicyTest, never_skips_without_coverage_or_for_an_attacker_or_its_subnet) {
  policy_.settings.may_skip = false;
  EXPECT_EQ(run_load(client_, 1000, 5s), 1);
  policy_.settings.may_skip = true;
  policy_.record_exploit(stranger_.client, time_);
  policy_.start_outage(time_);
  EXPECT_EQ(run_load({make_address(2, 2)}, 1000, AddressTable::kSuspectDuration), 1);
  EXPECT_EQ(run_load(stranger_, 10, 9min), 1);
  EXPECT_EQ(get_level(), SkipLevel::All);
}

TEST_F(ScreeningPolicyTest, keeps_skipping_for_known_addresses_until_one_sends_an_exploit) {
  const Address second_client = make_address(1, 2);
  run_load({second_client}, 1, 2s);
  run_load(client_, 32, 5s);
  policy_.record_exploit(stranger_.client, time_);
  EXPECT_LT(run_load(client_, 32, 5s), 0.03);
  EXPECT_TRUE(policy_.is_contended(time_));
  policy_.record_exploit(second_client, time_);
  EXPECT_EQ(run_load(client_, 32, Policy::kAttackDuration), 1);
  EXPECT_LT(run_load(client_, 32, 1min), 0.03);
}

TEST_F(ScreeningPolicyTest, ends_all_skipping_at_a_live_hit) {
  policy_.settings.min_level = SkipLevel::KnownAddresses;
  run_load(client_, 32, 5s);
  policy_.record_live_hit(time_);
  EXPECT_EQ(get_level(), SkipLevel::None);
}

TEST_F(ScreeningPolicyTest, limits_a_backlog_during_an_attack_and_a_single_wait) {
  policy_.record_live_hit(time_);
  EXPECT_LT(run_load(client_, 5000, 10s), 0.1);
  policy_ = {};
  policy_.add_waiting_input(7, client_, time_);
  EXPECT_THAT(policy_.update(time_ + policy_.settings.max_wait - kTick, 0), testing::IsEmpty());
  EXPECT_THAT(policy_.update(time_ + policy_.settings.max_wait, 0), testing::ElementsAre(7));
}

std::vector<std::uint64_t> drain_queue(ScreeningQueue& queue) {
  std::vector<std::uint64_t> screening_ids;
  while (const auto entry = queue.dequeue_entry()) screening_ids.push_back(entry->screening_id);
  return screening_ids;
}

TEST(ScreeningQueue, alternates_between_addresses_and_skips_removed_entries) {
  ScreeningQueue queue;
  for (const unsigned id : {11, 12, 13, 21, 22, 31, 41})
    queue.enqueue_entry({id, make_address(0, id / 10)});
  queue.remove_entry(41);
  EXPECT_THAT(drain_queue(queue), testing::ElementsAre(11, 21, 31, 12, 22, 13));
}

TEST(ScreeningQueue, serves_a_lower_weight_first_and_starves_no_entry) {
  ScreeningQueue queue;
  queue.enqueue_entry({1, make_address(1, 1), QueueLane::Ordinary, 4});
  std::vector<std::uint64_t> screening_ids;
  for (unsigned id = 2; id <= 5; ++id) {
    queue.enqueue_entry({id, make_address(0, id)});
    screening_ids.push_back(queue.dequeue_entry().value().screening_id);
  }
  EXPECT_THAT(screening_ids, testing::ElementsAre(2, 3, 4, 1));
}

TEST(ScreeningQueue, never_gives_attackers_two_consecutive_turns_while_others_wait) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    std::mt19937_64 random(seed);
    ScreeningQueue queue;
    std::map<std::uint64_t, QueueLane> lanes;
    QueueLane last_lane = QueueLane::Ordinary;
    for (std::uint64_t id = 1; id < 2000; ++id) {
      lanes[id] = static_cast<QueueLane>(random() % 3);
      queue.enqueue_entry({id, make_address(0, random() % 9), lanes[id]});
      while (random() % 2 == 0 && !lanes.empty()) {
        const bool has_ordinary_entry = std::ranges::any_of(
            lanes, [](const auto& entry) { return entry.second == QueueLane::Ordinary; });
        const ScreeningEntry entry = queue.dequeue_entry().value();
        ASSERT_EQ(lanes.erase(entry.screening_id), 1) << "seed=" << seed;
        const QueueLane previous_lane = std::exchange(last_lane, entry.lane);
        ASSERT_TRUE(!has_ordinary_entry || entry.lane == QueueLane::Ordinary ||
                    previous_lane == QueueLane::Ordinary)
            << "seed=" << seed;
      }
      ASSERT_EQ(queue.size(), lanes.size());
    }
  }
}

}  // namespace
}  // namespace tocsin
