#pragma once

#include "sandbox/windows/confinement/confinement.h"
#include "sandbox/windows/spec/replica_spec.h"

namespace tocsin {

struct ReplicaSource {
  ReplicaSpec spec;
  ConfinementFactory make_confinement;
};

// What tocsin-worker and tocsin-screener get from their main function.
struct HelperContext {
  int agent_channel = -1;
  int guard_channel = -1;  // Only for a screener.
  // Receives the spec. Fails unless replicas can be confined on this host.
  std::function<Result<ReplicaSource>(int agent_channel)> prepare_replicas;
};

// Succeeds only in an unprivileged worker whose AppContainers pass the self-test. The process that
// the agent has started becomes its broker: it exits with that worker, or returns an error.
[[nodiscard]] Result<ReplicaSource> prepare_brokered_replicas(int agent_channel);

}  // namespace tocsin
