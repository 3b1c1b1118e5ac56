#pragma once

#include "verifier/replayer.h"
#include "worker/worker.pb.h"

// Evidence that replicas behave like the live service. Runs in the worker.
namespace tocsin {

// Replays the request's samples of live traffic or, without any, the probe request. An error means
// that the test has no result. A service that cannot be traced passes.
[[nodiscard]] Result<> test_service(Replayer& replayer,
                                    const worker_protocol::SelfTestRequest& request,
                                    worker_protocol::SelfTestReport& report);

}  // namespace tocsin
