#pragma once

#include <memory>
#include <optional>

#include "sandbox/linux/replay/replica.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

struct ReplicaPoolOptions {
  std::size_t warm_count = 3;
  // A second warm replica gets a checkpoint, for acquire_spare.
  bool has_spare = false;
  // Observes each syscall of the first start, for get_start_audit.
  bool audits_start = false;
  // Confines the calling process for good: new user, mount, PID, network and IPC namespaces, a root
  // that holds only the replica's files and /proc, no capabilities, and a seccomp allow-list. Open
  // descriptors stay usable. ReplicaPool::create then returns in a child process; the original
  // process waits and exits with the child's status, and the child dies with it.
  bool confine_caller = false;
};

// Starts replicas of one build ahead of need. The calling process must be single-threaded; it
// becomes the replicas' tracer, and SIGCHLD is blocked in it. No replica survives the process.
// Replicas start and are torn down only inside the calls below, so the caller decides when that
// CPU time is spent.
class ReplicaPool {
 public:
  // Starts no replica. Fails if the host cannot confine; a replica never runs unconfined.
  [[nodiscard]] static Result<std::unique_ptr<ReplicaPool>> create(
      ReplicaSpec spec, const ReplicaPoolOptions& options = {});
  virtual ~ReplicaPool() = default;

  // Returns a warm replica, or starts one and waits for it. An error names the reason and quotes
  // the service's output.
  [[nodiscard]] virtual Result<Replica> acquire(ReplicaUse use) = 0;
  [[nodiscard]] Result<Replica> acquire() { return acquire(ReplicaUse::Any); }

  // Returns another restorable replica if acquire would first have to restore the usual one. Its
  // start-up may have placed data at other addresses.
  [[nodiscard]] virtual std::optional<Replica> acquire_spare() = 0;

  // Starts one replica whose start gets no substitutes; see Sandbox::start_replica.
  [[nodiscard]] virtual Result<Replica> acquire_without_substitutes() = 0;

  // Restores the used replicas that can be, and kills the others. Starts none.
  virtual void recycle_replicas() = 0;

  // Tears down used replicas and starts new ones until warm_count are warm. Returns early, within
  // a few milliseconds, once interrupt_descriptor is readable; the next call continues the work.
  // Fails if a replica fails to start.
  [[nodiscard]] virtual Result<> replenish(int interrupt_descriptor) = 0;
  [[nodiscard]] Result<> replenish() { return replenish(-1); }

  // Kills the replicas beyond the new count. None may be in use.
  virtual void set_warm_count(std::size_t warm_count) = 0;

  // Includes the replica that is or can be restored.
  [[nodiscard]] virtual std::size_t get_warm_count() const = 0;
  // Whether any run has been undone.
  [[nodiscard]] virtual bool has_restored_replica() const = 0;
  [[nodiscard]] virtual const ReplicaSpec& get_spec() const = 0;
  // With audits_start, and once a replica has started: what that one has lacked.
  [[nodiscard]] virtual const ReplayAudit& get_start_audit() const = 0;

 protected:
  [[nodiscard]] static Replica make_replica(Sandbox& sandbox) { return Replica(sandbox); }
};

}  // namespace tocsin
