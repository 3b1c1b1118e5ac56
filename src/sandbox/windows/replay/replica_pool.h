#pragma once

#include <deque>

#include "sandbox/windows/replay/replica.h"

namespace tocsin {

// Starts the replicas of one build ahead of need. Each is used once. Not thread-safe.
class ReplicaPool {
 public:
  [[nodiscard]] static Result<std::unique_ptr<ReplicaPool>> create(
      ReplicaSpec spec, ConfinementFactory make_confinement, std::size_t warm_count);
  ReplicaPool(ReplicaSpec spec, ConfinementFactory make_confinement, std::size_t warm_count)
      : spec_(std::move(spec)),
        make_confinement_(std::move(make_confinement)),
        warm_count_(warm_count) {}

  // Returns a replica that has seen no input. It must not outlive the pool.
  [[nodiscard]] Result<std::unique_ptr<Replica>> acquire();
  // The same, but starts one whose extension observes it from its first instruction.
  [[nodiscard]] Result<std::unique_ptr<Replica>> acquire_observed(
      const Replica::StartExtensionFactory& make_extension);
  // Starts the missing warm replicas, in the slots of those that have been destroyed.
  void recycle_replicas();

  [[nodiscard]] const ReplicaSpec& get_spec() const { return spec_; }

 private:
  [[nodiscard]] Result<> start_replica(const Replica::StartExtensionFactory& make_extension = {});
  [[nodiscard]] Result<std::shared_ptr<const StagingSlot>> find_free_slot();

  ReplicaSpec spec_;
  ConfinementFactory make_confinement_;
  std::size_t warm_count_;
  BuildFiles files_{spec_};
  std::vector<std::shared_ptr<const StagingSlot>> slots_;
  std::deque<std::unique_ptr<Replica>> replicas_;
};

}  // namespace tocsin
