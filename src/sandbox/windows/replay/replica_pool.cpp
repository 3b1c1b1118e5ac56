#include "sandbox/windows/replay/replica_pool.h"

#include <timeapi.h>

namespace tocsin {

Result<std::unique_ptr<ReplicaPool>> ReplicaPool::create(ReplicaSpec spec,
                                                         ConfinementFactory make_confinement,
                                                         std::size_t warm_count) {
  if (!spec.setup_error.empty()) return make_error("{}", spec.setup_error);
  timeBeginPeriod(1);  // Replays poll, and the default resolution of a timeout is 15.6 ms.
  auto pool =
      std::make_unique<ReplicaPool>(std::move(spec), std::move(make_confinement), warm_count);
  pool->recycle_replicas();
  return pool;
}

Result<std::unique_ptr<Replica>> ReplicaPool::acquire() {
  // One more starts meanwhile, so that a long series of runs does not wait for each start.
  while (replicas_.size() < 2) TOCSIN_RETURN_IF_ERROR(start_replica());
  std::unique_ptr<Replica> replica = std::move(replicas_.front());
  replicas_.pop_front();
  TOCSIN_RETURN_IF_ERROR(replica->wait_until_ready());
  return replica;
}

Result<std::unique_ptr<Replica>> ReplicaPool::acquire_observed(
    const Replica::StartExtensionFactory& make_extension) {
  TOCSIN_RETURN_IF_ERROR(start_replica(make_extension));
  std::unique_ptr<Replica> replica = std::move(replicas_.back());
  replicas_.pop_back();
  TOCSIN_RETURN_IF_ERROR(replica->wait_until_ready());
  return replica;
}

// The next call of acquire reports a failure that persists.
void ReplicaPool::recycle_replicas() {
  while (replicas_.size() < warm_count_ && start_replica()) {
  }
}

Result<> ReplicaPool::start_replica(const Replica::StartExtensionFactory& make_extension) {
  TOCSIN_ASSIGN_OR_RETURN(slot, find_free_slot());
  TOCSIN_ASSIGN_OR_RETURN(ports, plan_replica_ports(spec_));
  replicas_.push_back(std::make_unique<Replica>(spec_, files_, std::move(slot), make_confinement_(),
                                                ports, make_extension));
  return {};
}

Result<std::shared_ptr<const StagingSlot>> ReplicaPool::find_free_slot() {
  for (const auto& slot : slots_) {
    if (slot.use_count() == 1 && slot->clear_work_directory()) return slot;
  }
  TOCSIN_ASSIGN_OR_RETURN(slot, StagingSlot::acquire(spec_.staging_directory));
  TOCSIN_RETURN_IF_ERROR(files_.write_image(slot));
  return slots_.emplace_back(std::make_shared<const StagingSlot>(std::move(slot)));
}

}  // namespace tocsin
