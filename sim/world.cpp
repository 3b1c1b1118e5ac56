#include "sim/world.h"

#include <atomic>
#include <map>
#include <thread>
#include <utility>

namespace tocsin::sim {
namespace {

constexpr std::size_t kMaxShardCount = 64;
constexpr HostIndex kLaneHostCount = 256;
// With shorter windows, synchronisation costs more than parallelism gains.
constexpr Duration kMinParallelRoundTrip = std::chrono::milliseconds(2);

void run_in_parallel(std::size_t task_count, std::size_t thread_count,
                     const std::function<void(std::size_t)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (std::size_t index = next_index++; index < task_count; index = next_index++)
      run_task(index);
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(thread_count, task_count)) threads.emplace_back(run_tasks);
  run_tasks();
}

}  // namespace

World::World(const WorldSettings& settings, std::shared_ptr<const overlay::Membership> membership)
    : settings_(settings),
      membership_(std::move(membership)),
      network_(settings.network),
      processor_(settings.shared_core_count) {
  overlay::RandomGenerator random(settings.seed);
  std::map<std::pair<std::size_t, HostIndex>, std::size_t> lane_indexes;
  for (HostIndex host = 0; host < membership_->get_host_count(); ++host) {
    const std::size_t site = get_site_index(host);
    while (sites_.size() <= site)
      sites_.push_back({{overlay::RandomGenerator(random.draw_integer())}});
    const auto [lane, is_new] =
        lane_indexes.try_emplace({site, host / kLaneHostCount}, lane_sites_.size());
    if (is_new) lane_sites_.push_back(site);
    host_lanes_.push_back(lane->second);
  }
  const bool is_parallel = settings.shared_core_count == 0 &&
                           !settings.network.simulates_wan_packets &&
                           settings.network.wan_round_trip >= kMinParallelRoundTrip;
  shards_.resize(is_parallel ? std::min(sites_.size(), kMaxShardCount) : 1);
  while (lanes_.size() < lane_sites_.size()) {
    lanes_.push_back({{overlay::RandomGenerator(random.draw_integer())}});
    lanes_.back().outboxes.resize(shards_.size());
  }
  if (settings.network.simulates_wan_packets) {
    packet_network_.emplace(network_, *membership_, shards_[0].queue, random.draw_integer());
  }
}

void World::post_event(HostIndex source, Event event) {
  if (event.time == kNever) return;
  const std::size_t shard_index = get_site_index(event.host) % shards_.size();
  if (is_in_batched_window_) event.time = std::max(event.time, time_);
  if (is_in_batched_window_ || shard_index != get_site_index(source) % shards_.size()) {
    lanes_[host_lanes_[source]].outboxes[shard_index].push_back(std::move(event));
  } else {
    shards_[shard_index].queue.push_event(std::move(event));
  }
}

void World::run_until(TimePoint end_time, const EventHandler& handler) {
  const auto collect_all_events = [&] {
    run_in_parallel(shards_.size(), settings_.thread_count,
                    [&](std::size_t index) { collect_events(index); });
  };
  for (std::size_t index = 0; index < shards_.size(); ++index) collect_events(index);
  for (; time_ < end_time; collect_all_events()) {
    if (is_batching_) {
      for (Site& site : sites_) site.uplink.idle_time = std::max(site.uplink.idle_time, time_);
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

void World::run_exact_window(const EventHandler& handler) {
  run_in_parallel(shards_.size(), settings_.thread_count, [&](std::size_t index) {
    EventQueue& queue = shards_[index].queue;
    while (queue.get_next_time() < time_) {
      Event event = queue.pop_event();
      if (event.type == EventType::Packet) {
        packet_network_->handle_event(event);
      } else {
        handler(std::move(event));
      }
    }
  });
}

void World::run_batched_window(const EventHandler& handler) {
  run_exact_window(
      [&](Event event) { lanes_[host_lanes_[event.host]].batch.push_back(std::move(event)); });
  is_in_batched_window_ = true;
  run_in_parallel(lanes_.size(), settings_.thread_count, [&](std::size_t index) {
    Lane& lane = lanes_[index];
    lane.uplink.idle_time = sites_[lane_sites_[index]].uplink.idle_time;
    std::vector<Event> batch = std::exchange(lane.batch, {});
    std::vector<std::pair<HostIndex, Event*>> order;
    order.reserve(batch.size());
    for (Event& event : batch) order.emplace_back(event.host, &event);
    std::sort(order.begin(), order.end());
    for (const auto& [host, event] : order) handler(std::move(*event));
  });
  is_in_batched_window_ = false;
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    network_.add_wan_traffic(sites_[lane_sites_[index]].uplink,
                             std::exchange(lanes_[index].uplink.wan_byte_count, 0));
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
