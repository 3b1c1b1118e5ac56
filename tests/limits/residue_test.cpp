#include "platform/linux/process/child_process.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "tests/support/result_matchers.h"
#include "trace/tracer.h"

namespace tocsin {
namespace {

TEST(RestoredReplicaTest, shows_no_kernel_state_of_an_earlier_session) {
  const auto pool = require_value(ReplicaPool::create(
      require_value(make_replica_spec({get_sibling_path("fixtures/residue-service"), "{port}"},
                                      Protocol::Udp)),
      {.warm_count = 1}));
  Tracer tracer;
  const auto trace_request = [&](const char* request) {
    Replica replica = require_value(pool->acquire(ReplicaUse::TracingOnly));
    return require_value(tracer.trace_session(replica, {request})).replies.at(0);
  };
  for (const char* request : {"none", "datagram", "error", "edge"}) {
    EXPECT_EQ(trace_request(request), "ok");
    EXPECT_EQ(trace_request("inspect"), "datagram=0 error=0 edge=1") << "request=" << request;
  }
}

}  // namespace
}  // namespace tocsin
