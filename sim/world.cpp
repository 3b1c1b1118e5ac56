#include "sim/world.h"

#include <atomic>
#include <thread>
#include <utility>

namespace tocsin::sim {
namespace {

constexpr std::size_t kMaxShardCount = 64;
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
  for (HostIndex host = 0; host < membership_->get_host_count(); ++host) {
    while (uplinks_.size() <= membership_->get_member(host).site_index) {
      uplinks_.push_back({{overlay::RandomGenerator(random.draw_integer())}});
    }
  }
  const bool is_parallel =
      settings.shared_core_count == 0 && settings.network.wan_round_trip >= kMinParallelRoundTrip;
  shards_.resize(is_parallel ? std::min(uplinks_.size(), kMaxShardCount) : 1);
  for (Shard& shard : shards_) shard.outboxes.resize(shards_.size());
}

void World::post_event(HostIndex source, Event event) {
  if (event.time == kNever) return;
  const std::size_t source_index = get_shard_index(source);
  const std::size_t destination_index = get_shard_index(event.host);
  if (source_index == destination_index) {
    shards_[source_index].queue.push_event(std::move(event));
  } else {
    shards_[source_index].outboxes[destination_index].push_back(std::move(event));
  }
}

void World::run_until(TimePoint end_time, const EventHandler& handler) {
  while (time_ < end_time) {
    time_ = shards_.size() == 1 ? end_time
                                : std::min(end_time, time_ + settings_.network.wan_round_trip / 2);
    run_in_parallel(shards_.size(), settings_.thread_count,
                    [&](std::size_t index) { collect_events(index); });
    run_in_parallel(shards_.size(), settings_.thread_count, [&](std::size_t index) {
      EventQueue& queue = shards_[index].queue;
      while (queue.get_next_time() < time_) handler(queue.pop_event());
    });
  }
}

void World::collect_events(std::size_t shard_index) {
  for (Shard& source : shards_) {
    for (Event& event : std::exchange(source.outboxes[shard_index], {})) {
      shards_[shard_index].queue.push_event(std::move(event));
    }
  }
}

}  // namespace tocsin::sim
