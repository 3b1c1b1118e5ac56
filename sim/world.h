#pragma once

#include <array>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "overlay/settings.h"
#include "overlay/topology/membership.h"
#include "scenario/wan_meter.h"
#include "sim/machine.h"
#include "sim/network_model.h"
#include "sim/thread_pool.h"

namespace tocsin::sim {

// CPU time of each operation, except for fsync, which only waits.
struct CostModel {
  Duration detection = std::chrono::milliseconds(20);  // From a trigger to the origin's proof.
  Duration check = std::chrono::milliseconds(2);
  Duration check_padding{};  // Waiting time added to each check.
  Duration restart{};        // After each trigger, to restart the service or replace the replicas.
  Duration refutation{};     // Added to the check of a forgery that runs to completion.
  Duration installation{};   // To enforce and save a filter.
  Duration derivation = std::chrono::milliseconds(10);
  Duration fsync = std::chrono::milliseconds(2);
  Duration message = std::chrono::microseconds(25);     // For the sender, and for the receiver.
  Duration datagram = std::chrono::microseconds(10);    // Likewise.
  Duration handshake = std::chrono::microseconds(700);  // For each side.
  Duration tunnel{};                                    // Added to `message` between machines.
  // Added to a check that hangs, by attempt. The last value applies to all later attempts.
  std::array<Duration, 3> check_timeouts{std::chrono::milliseconds(5),
                                         std::chrono::milliseconds(100), std::chrono::seconds(1)};
};

struct WorldSettings {
  NetworkSettings network;
  CostModel costs;
  overlay::Settings overlay;
  MachineSettings machines;      // If there are several, the hosts of each must be in one site.
  std::size_t thread_count = 1;  // Does not affect the results.
  std::uint64_t seed = 1;
};

inline constexpr Duration kBatchInterval = std::chrono::milliseconds(80);

// The clock and the event queues of a simulation.
//
// Each site has its own queue and random generator. No event crosses sites in less than half the
// WAN round trip, so sites run in parallel within windows of that length and exchange events in a
// fixed order between windows. A run is therefore a function of its settings alone.
class World {
 public:
  using EventHandler = std::function<void(Event)>;

  // Host indexes in events are those of `membership`, whatever roster each host uses later.
  World(const WorldSettings& settings, std::shared_ptr<const overlay::Membership> membership);

  [[nodiscard]] const WorldSettings& get_settings() const { return settings_; }
  [[nodiscard]] const auto& get_membership() const { return membership_; }
  [[nodiscard]] NetworkModel& get_network() { return network_; }
  // Sends scan traffic into every site from now on, as a multiple of its link's rate. It delays and
  // drops datagrams only.
  void set_scan_load(double scan_load);
  // Counts what an honest host offers to a path, before any loss.
  void count_honest_bytes(const Path& path, std::size_t byte_count);
  // Totals by site. For use between runs.
  [[nodiscard]] std::vector<scenario::WanTraffic> get_honest_wan_traffic() const;
  [[nodiscard]] ThreadPool& get_threads() { return threads_; }
  // Null if the host's work never waits for a core.
  [[nodiscard]] Machine* find_shared_machine(HostIndex host) {
    return machines_.empty() || is_batching_ ? nullptr : &machines_[placements_[host].machine];
  }
  [[nodiscard]] Path get_path(HostIndex source, HostIndex destination) const;
  [[nodiscard]] Uplink& get_uplink(HostIndex host) {
    return is_in_batched_window_ ? lanes_[placements_[host].lane].uplink
                                 : sites_[placements_[host].site].uplink;
  }
  // The time between runs.
  [[nodiscard]] TimePoint get_time() const { return time_; }

  // With batching, each host handles a whole window's events in a row, and what they cause waits
  // for the next window. That adds up to kBatchInterval to every step, and runs large fleets
  // several times faster. It is for phases whose timing is not reported. Cores are not shared
  // meanwhile, so shared machines must have no job when it starts.
  void set_batching(bool is_enabled) { is_batching_ = is_enabled; }

  // `source` is the host whose event is being handled, or any host between runs.
  void post_event(HostIndex source, Event event);
  // `handler` runs concurrently for hosts in different sites.
  void run_until(TimePoint end_time, const EventHandler& handler);

 private:
  // A group of hosts in one site, which one thread runs.
  struct alignas(64) Lane {
    Uplink uplink;  // With batching, a copy of the site's that is merged back after each window.
    std::vector<Event> batch;
    std::vector<std::vector<Event>> outboxes;     // By destination shard.
    std::vector<std::uint64_t> honest_wan_bytes;  // By destination site.
  };
  struct alignas(64) Site {
    Uplink uplink;
    scenario::LinkQueue downlink;
  };
  struct alignas(64) Shard {
    EventQueue queue;
  };
  // Indexes into the vectors below.
  struct Placement {
    std::uint16_t site;
    std::uint16_t shard;
    std::uint16_t lane;
    std::uint16_t machine;
  };

  void create_machines();
  void pass_downlink(Event event, EventQueue& queue);
  void run_exact_window(const EventHandler& handler);
  void run_batched_window(const EventHandler& handler);
  void collect_events(std::size_t shard_index);

  WorldSettings settings_;
  std::shared_ptr<const overlay::Membership> membership_;
  NetworkModel network_;
  ThreadPool threads_;
  std::vector<Site> sites_;
  std::vector<Shard> shards_;
  std::vector<Lane> lanes_;
  std::vector<std::size_t> lane_sites_;
  std::vector<Machine> machines_;
  std::vector<Placement> placements_;  // By host.
  bool is_batching_ = false;
  bool is_in_batched_window_ = false;
  TimePoint time_{std::chrono::hours(1)};
};

}  // namespace tocsin::sim
