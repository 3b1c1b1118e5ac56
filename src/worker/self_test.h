#pragma once

#include <span>

#include "verifier/replayer.h"
#include "worker/worker.pb.h"

// Evidence that replicas behave like the live service. Runs in the worker.
namespace tocsin {

// Succeeds if the probe request gets its reply or, without a probe, if one of the samples of live
// traffic is replayed faithfully. A service that cannot be traced passes.
[[nodiscard]] Result<> test_service(Replayer& replayer, const ReplicaSettings& settings,
                                    std::span<const ReplayScript> samples,
                                    worker_protocol::SelfTestReport& report);

}  // namespace tocsin
