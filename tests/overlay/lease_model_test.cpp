// The lease against two reference models, on random histories.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "overlay/hashing.h"
#include "overlay/lease/datagrams.h"
#include "overlay/lease/witness_record.h"
#include "overlay/node.h"
#include "sim/hostile/empty_host.h"

namespace tocsin::overlay::lease {
namespace {

// The formula of docs/lease.md, over the whole history of one witness.
class ReferenceRecord {
 public:
  void add_statement(std::uint64_t chain_id, Duration clock, TimePoint nonce_time) {
    if (chain_id != chain_id_) {
      if (std::ranges::any_of(statements_, [&](auto entry) { return entry.first >= nonce_time; })) {
        return;
      }
      statements_.clear();
      clocks_.clear();
      chain_id_ = chain_id;
    }
    statements_.emplace_back(nonce_time, clock);
    add_heartbeat(clock);
  }

  void add_heartbeat(Duration clock) {
    if (statements_.empty()) return;
    clocks_.push_back(clock);
    for (const auto& [nonce_time, statement_clock] : statements_) {
      const Duration elapsed = std::ranges::max(clocks_) - statement_clock;
      dates_.push_back(
          std::min(nonce_time + elapsed * 999 / 1000, std::ranges::max(statements_).first + 120s));
    }
  }

  [[nodiscard]] std::uint64_t get_chain_id() const { return chain_id_; }
  [[nodiscard]] TimePoint get_date() const { return std::ranges::max(dates_); }

 private:
  std::uint64_t chain_id_ = 0;
  std::vector<std::pair<TimePoint, Duration>> statements_;
  std::vector<Duration> clocks_;
  std::vector<TimePoint> dates_{kDistantPast};
};

TEST(LeaseModel, deadline_equals_the_specification_and_no_date_follows_its_evidence) {
  constexpr std::size_t kWitnessCount = 5;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    RandomGenerator random(seed);
    std::array<WitnessRecord, kWitnessCount> records;
    std::array<ReferenceRecord, kWitnessCount> references;
    std::array<TimePoint, kWitnessCount> release_times{};
    TimePoint time{1h};
    for (int step = 0; step < 400; ++step) {
      time += random.draw_index(seed % 2 == 0 ? 300 : 20'000) * 1ms;
      const std::size_t witness = random.draw_index(kWitnessCount);
      const TimePoint release_time = time - random.draw_index(4000) * 1ms;
      const bool is_statement = random.draw_index(4) == 0;
      const std::uint64_t chain_id = is_statement && random.draw_index(5) == 0
                                         ? random.draw_index(3)
                                         : references[witness].get_chain_id();
      // Each chain has its own start, and the witnesses' clocks drift by -0.1% to 0.1%.
      const Duration elapsed = release_time - TimePoint(chain_id * 10min);
      const Duration clock = elapsed / 2000 * (1998 + witness) / 1us * 1us;
      if (is_statement) {
        const TimePoint nonce_time = release_time - (1 + random.draw_index(2000)) * 1ms;
        records[witness].add_statement(chain_id, clock, nonce_time, time);
        references[witness].add_statement(chain_id, clock, nonce_time);
      } else {
        records[witness].add_heartbeat(clock, time);
        references[witness].add_heartbeat(clock);
      }
      release_times[witness] = std::max(release_times[witness], release_time);
      ASSERT_LE(records[witness].get_date(time), release_times[witness]) << "seed=" << seed;

      std::vector<TimePoint> dates;
      dates.reserve(kWitnessCount);
      std::multiset<TimePoint, std::greater<>> expected_dates;
      for (const WitnessRecord& record : records) dates.push_back(record.get_date(time));
      for (const ReferenceRecord& record : references) expected_dates.insert(record.get_date());
      ASSERT_EQ(compute_deadline(dates, 3), *std::next(expected_dates.begin(), 2) + 2900ms)
          << "seed=" << seed << " step=" << step;
    }
  }
}

// Whole Nodes with their own clocks, on a network that drops, delays, replays and garbles. The
// reference is a vector clock: the newest moment of each host that can have influenced another.
class CausalFleet {
 public:
  using Knowledge = std::vector<TimePoint>;

  struct Host : NetworkEnvironment, hostile::EmptyHost {
    Host(CausalFleet& owner, HostIndex self) : fleet(owner), index(self) {}

    void send_datagram(HostIndex peer, ByteView payload, DatagramSecurity security) override {
      ASSERT_LE(payload.size(), kMaxDatagramBytes);
      knowledge[index] = fleet.time_;
      fleet.transmit_packet({index, peer, Bytes(payload), security, knowledge});
    }
    Bytes sign_statement(ByteView statement) override { return make_signature(index, statement); }
    bool verify_statement(HostIndex signer, ByteView statement, ByteView signature) override {
      return signature == make_signature(signer, statement);
    }
    void set_timer(TimePoint deadline) override { timer_deadline = deadline; }
    void set_lease_deadline(TimePoint deadline) override { lease_deadline = deadline; }

    void connect_peer(HostIndex /*peer*/) override {}
    void disconnect_peer(HostIndex /*peer*/) override {}
    void send_message(HostIndex /*peer*/, ByteView /*message*/) override {}
    std::size_t get_queued_bytes(HostIndex /*peer*/) override { return 0; }
    bool is_delivery_stalled(HostIndex /*peer*/) override { return true; }

    [[nodiscard]] bool is_serving() const { return clock < lease_deadline; }

    CausalFleet& fleet;
    HostIndex index;
    std::unique_ptr<Node> node;
    TimePoint clock;
    Duration clock_step{};
    TimePoint timer_deadline;
    TimePoint lease_deadline;
    TimePoint resume_time;
    bool stops_clock = false;  // While it is paused.
    Knowledge knowledge;
  };

  CausalFleet(std::size_t host_count, std::size_t site_count, std::uint64_t seed) : random(seed) {
    std::vector<Member> members;
    for (HostIndex index = 0; index < host_count; ++index) {
      // Most witness tags are ambiguous.
      members.push_back(
          {random.draw_integer() & ~0xfffcULL, static_cast<std::uint16_t>(index % site_count)});
      Host& host = hosts.emplace_back(*this, index);
      host.clock += 1h + random.draw_duration(1000h);
      host.clock_step = kStep - kStep / 2000 + random.draw_duration(kStep / 1000);
    }
    membership_ = std::make_shared<Membership>(1, members);
    for (Host& host : hosts) restart_host(host);
  }

  void restart_host(Host& host) {
    host.lease_deadline = {};
    host.knowledge.assign(hosts.size(), kDistantPast);
    host.node = std::make_unique<Node>(Settings{}, membership_, host.index, random.draw_integer(),
                                       host, host);
    host.node->start({}, {}, host.clock);
  }

  void pause_host(Host& host, Duration duration, bool stops_clock) const {
    host.resume_time = time_ + duration;
    host.stops_clock = stops_clock;
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time;) run_step();
  }

  // The age of the newest quorum that the host can know of.
  [[nodiscard]] Duration get_quorum_age(const Host& host) const {
    Knowledge knowledge = host.knowledge;
    knowledge[host.index] = time_;
    std::ranges::sort(knowledge, std::greater{});
    return time_ - knowledge[membership_->get_layout().get_committee(0).quorum - 1];
  }

  static constexpr Duration kStep = 10ms;

  RandomGenerator random;
  std::deque<Host> hosts;
  std::uint64_t deaf_host_mask = 0;  // These receive only from each other.
  double fault_probability = 0;

 private:
  struct Packet {
    HostIndex source = 0;
    HostIndex destination = 0;
    Bytes payload;
    DatagramSecurity security{};
    Knowledge knowledge;
  };

  static Bytes make_signature(HostIndex signer, ByteView statement) {
    Bytes signature(compute_sha256(std::to_string(signer).append(statement)).as_bytes());
    return signature + signature;
  }

  void transmit_packet(Packet packet) {
    const auto draw_fault = [&] { return random.draw_fraction() < fault_probability; };
    if (!draw_fault()) packets_.emplace(time_ + random.draw_duration(50ms), packet);
    if (draw_fault()) packets_.emplace(time_ + random.draw_duration(20s), packet);
    if (!draw_fault() || !is_lease_datagram(packet.payload)) return;
    packet.payload[random.draw_index(packet.payload.size())] += 1;
    packets_.emplace(time_, std::move(packet));
  }

  void run_step() {
    time_ += kStep;
    for (Host& host : hosts) {
      if (time_ >= host.resume_time || !host.stops_clock) host.clock += host.clock_step;
      if (time_ >= host.resume_time && host.clock >= host.timer_deadline) {
        host.node->handle_timer(host.clock);
      }
    }
    while (!packets_.empty() && packets_.begin()->first <= time_) {
      deliver_packet(std::move(packets_.extract(packets_.begin()).mapped()));
    }
  }

  void deliver_packet(Packet packet) {
    Host& host = hosts[packet.destination];
    if (time_ < host.resume_time) {
      packets_.emplace(host.resume_time, std::move(packet));
      return;
    }
    // Old datagrams cross a cut, as if a liar had saved them.
    if ((deaf_host_mask >> packet.destination & 1) > (deaf_host_mask >> packet.source & 1) &&
        time_ < packet.knowledge[packet.source] + 4s) {
      return;
    }
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      host.knowledge[index] = std::max(host.knowledge[index], packet.knowledge[index]);
    }
    host.node->handle_datagram(
        packet.security == DatagramSecurity::Sealed ? std::optional(packet.source) : std::nullopt,
        packet.payload, host.clock);
  }

  TimePoint time_{1h};
  std::shared_ptr<const Membership> membership_;
  std::multimap<TimePoint, Packet> packets_;
};

void inject_random_fault(CausalFleet& fleet) {
  CausalFleet::Host& host = fleet.hosts[fleet.random.draw_index(fleet.hosts.size())];
  switch (fleet.random.draw_index(5)) {
    case 0:
      return fleet.restart_host(host);
    case 1:
      return fleet.pause_host(host, fleet.random.draw_duration(6s), false);
    case 2:
      fleet.fault_probability = fleet.random.draw_fraction() / 3;
      return;
    default:
      fleet.deaf_host_mask = fleet.deaf_host_mask == 0 ? fleet.random.draw_integer() : 0;
  }
}

TEST(LeaseModel, host_serves_only_with_news_of_a_quorum_and_reopens_after_any_faults) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    CausalFleet fleet(2 + seed % 8, 1 + seed % 3, seed);
    for (int fault_count = 0; fault_count < 40; ++fault_count) {
      inject_random_fault(fleet);
      for (auto step_count = fleet.random.draw_index(700); step_count > 0; --step_count) {
        fleet.run_for(CausalFleet::kStep);
        for (const auto& host : fleet.hosts) {
          ASSERT_TRUE(!host.is_serving() || fleet.get_quorum_age(host) < 2910ms);
        }
      }
    }
    fleet.deaf_host_mask = 0;
    fleet.fault_probability = 0;
    fleet.run_for(9s);
    for (const auto& host : fleet.hosts) ASSERT_TRUE(host.is_serving());
  }
}

TEST(LeaseModel, lease_outlasts_many_statements_and_chain_segments) {
  CausalFleet fleet(4, 2, 1);
  fleet.run_for(20min);
  for (const auto& host : fleet.hosts) {
    const Counters counters = host.node->get_status(host.clock).counters;
    EXPECT_TRUE(host.is_serving());
    EXPECT_EQ(counters.lease_lapse_count, 0);
    EXPECT_LT(counters.statement_round_count, 20min / 8s);
  }
}

TEST(LeaseModel, stopped_clock_closes_the_gate_unless_the_pause_was_short) {
  for (const Duration duration : {1s, 3s, 10s, 64s, 600s}) {
    SCOPED_TRACE(duration / 1s);
    CausalFleet fleet(6, 2, 1);
    fleet.run_for(5s);
    CausalFleet::Host& host = fleet.hosts[0];
    fleet.pause_host(host, duration, true);
    fleet.run_for(duration + 3s);
    EXPECT_EQ(host.node->get_status(host.clock).counters.lease_lapse_count, duration > 1s ? 1 : 0);
    fleet.run_for(1s);
    EXPECT_TRUE(host.is_serving());
  }
}

}  // namespace
}  // namespace tocsin::overlay::lease
