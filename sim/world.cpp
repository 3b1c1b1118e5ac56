#include "sim/world.h"

#include <cassert>
#include <map>
#include <numeric>
#include <utility>

#include "scenario/seeded_random.h"

namespace tocsin::sim {
namespace {

constexpr std::size_t kMaxShardCount = 64;
constexpr HostIndex kLaneHostCount = 256;
// With shorter windows, synchronisation costs more than parallelism gains.
constexpr Duration kMinParallelRoundTrip = std::chrono::milliseconds(2);

std::size_t count_shards(const WorldSettings& settings, std::size_t site_count) {
  if (settings.machines.is_single_machine() ||
      settings.network.wan_round_trip < kMinParallelRoundTrip)
    return 1;
  return std::min(site_count, kMaxShardCount);
}

}  // namespace

World::World(const WorldSettings& settings, std::shared_ptr<const overlay::Membership> membership)
    : settings_(settings),
      membership_(std::move(membership)),
      network_(settings.network),
      threads_(settings.thread_count) {
  overlay::RandomGenerator random(settings.seed);
  const auto make_uplink = [&] {
    return Uplink{overlay::RandomGenerator(random.draw_integer()),
                  {settings.network.wan_megabits_per_second, random.draw_integer()}};
  };
  std::map<std::pair<std::size_t, HostIndex>, std::uint16_t> lane_indexes;
  for (HostIndex host = 0; host < membership_->get_host_count(); ++host) {
    const std::uint16_t site = membership_->get_member(host).site_index;
    while (sites_.size() <= site) sites_.push_back({make_uplink(), make_uplink().queue});
    const auto [lane, is_new] =
        lane_indexes.try_emplace({site, host / kLaneHostCount}, lane_sites_.size());
    if (is_new) lane_sites_.push_back(site);
    placements_.push_back({.site = site, .lane = lane->second});
  }
  shards_.resize(count_shards(settings, sites_.size()));
  for (Placement& placement : placements_) placement.shard = placement.site % shards_.size();
  while (lanes_.size() < lane_sites_.size()) {
    lanes_.push_back({make_uplink()});
    lanes_.back().honest_wan_bytes.resize(sites_.size());
    lanes_.back().outboxes.resize(shards_.size());
  }
  if (settings.machines.is_shared()) create_machines();
}

void World::create_machines() {
  const MachineSettings& settings = settings_.machines;
  std::vector<double> speed_ranks(settings.machine_count);
  std::iota(speed_ranks.begin(), speed_ranks.end(), 1);
  auto placement = placements_.begin();
  for (const double rank : scenario::SeededRandom(settings_.seed, "machines")
                               .draw_sample(speed_ranks, speed_ranks.size())) {
    const std::size_t shard = placement->shard;
    for (std::size_t count = settings.count_hosts(machines_.size(), placements_.size()); count > 0;
         --count, ++placement) {
      assert(placement->shard == shard);
      placement->machine = machines_.size();
    }
    machines_.emplace_back(settings.core_count,
                           std::lerp(1.0, settings.max_cost_factor, rank / speed_ranks.back()),
                           shards_[shard].queue);
  }
}

// On a single machine, the drill's network conditions apply to the loopback interface.
Path World::get_path(HostIndex source, HostIndex destination) const {
  const Placement& first = placements_[source];
  const Placement& second = placements_[destination];
  if (first.site != second.site) return {source, destination, Distance::Wan};
  const bool is_loopback = machines_.size() > 1 && first.machine == second.machine;
  return {source, destination, is_loopback ? Distance::Loopback : Distance::Lan};
}

void World::set_scan_load(double scan_load) {
  for (Site& site : sites_) site.downlink.set_scan_load(scan_load, time_);
}

void World::count_honest_bytes(const Path& path, std::size_t byte_count) {
  if (path.distance != Distance::Wan) return;
  lanes_[placements_[path.source].lane].honest_wan_bytes[placements_[path.destination].site] +=
      byte_count;
}

std::vector<scenario::WanTraffic> World::get_honest_wan_traffic() const {
  std::vector<scenario::WanTraffic> traffic(sites_.size());
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      traffic[lane_sites_[lane]].sent_bytes += lanes_[lane].honest_wan_bytes[site];
      traffic[site].received_bytes += lanes_[lane].honest_wan_bytes[site];
    }
  }
  return traffic;
}

void World::post_event(HostIndex source, Event event) {
  if (event.time == kNever) return;
  const std::size_t shard_index = placements_[event.host].shard;
  if (is_in_batched_window_) event.time = std::max(event.time, time_);
  if (is_in_batched_window_ || shard_index != placements_[source].shard) {
    lanes_[placements_[source].lane].outboxes[shard_index].push_back(std::move(event));
  } else {
    shards_[shard_index].queue.push_event(std::move(event));
  }
}

void World::run_until(TimePoint end_time, const EventHandler& handler) {
  const auto collect_all_events = [&] {
    threads_.run_tasks(shards_.size(), [&](std::size_t index) { collect_events(index); });
  };
  for (std::size_t index = 0; index < shards_.size(); ++index) collect_events(index);
  for (; time_ < end_time; collect_all_events()) {
    if (is_batching_) {
      for (Site& site : sites_) site.uplink.queue.add_bytes(0, time_);
      time_ = std::min(end_time, time_ + kBatchInterval);
      run_batched_window(handler);
    } else {
      time_ = shards_.size() == 1
                  ? end_time
                  : std::min(end_time, time_ + settings_.network.wan_round_trip / 2);
      run_exact_window(handler);
    }
  }
}

void World::pass_downlink(Event event, EventQueue& queue) {
  const auto time = sites_[placements_[event.host].site].downlink.admit_packet(
      std::exchange(event.identifier, 0), event.time);
  if (!time) return;
  event.time = *time;
  queue.push_event(std::move(event));
}

void World::run_exact_window(const EventHandler& handler) {
  threads_.run_tasks(shards_.size(), [&](std::size_t index) {
    EventQueue& queue = shards_[index].queue;
    while (queue.get_next_time() < time_) {
      Event event = queue.pop_event();
      if (event.is_datagram() && event.identifier > 0) {
        pass_downlink(std::move(event), queue);
      } else if (event.type == EventType::Scheduler) {
        machines_[placements_[event.host].machine].handle_event(event);
      } else {
        handler(std::move(event));
      }
    }
  });
}

void World::run_batched_window(const EventHandler& handler) {
  run_exact_window(
      [&](Event event) { lanes_[placements_[event.host].lane].batch.push_back(std::move(event)); });
  is_in_batched_window_ = true;
  threads_.run_tasks(lanes_.size(), [&](std::size_t index) {
    Lane& lane = lanes_[index];
    lane.uplink.queue.set_idle_time(sites_[lane_sites_[index]].uplink.queue.get_idle_time());
    std::vector<Event> batch = std::exchange(lane.batch, {});
    std::vector<std::pair<HostIndex, Event*>> order;
    order.reserve(batch.size());
    for (Event& event : batch) order.emplace_back(event.host, &event);
    std::sort(order.begin(), order.end());
    for (const auto& [host, event] : order) handler(std::move(*event));
  });
  is_in_batched_window_ = false;
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    Uplink& uplink = sites_[lane_sites_[index]].uplink;
    const std::size_t byte_count = std::exchange(lanes_[index].uplink.wan_byte_count, 0);
    uplink.wan_byte_count += byte_count;
    uplink.queue.add_bytes(byte_count, {});
  }
}

void World::collect_events(std::size_t shard_index) {
  for (Lane& source : lanes_) {
    for (Event& event : std::exchange(source.outboxes[shard_index], {})) {
      shards_[shard_index].queue.push_event(std::move(event));
    }
  }
}

}  // namespace tocsin::sim
