#include "platform/child_process.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

TEST(RestoredReplicaTest, shows_no_kernel_state_of_an_earlier_session) {
  const auto pool = require_value(ReplicaPool::create(
      require_value(make_replica_spec({get_sibling_path("fixtures/residue-service"), "{port}"},
                                      Protocol::Udp)),
      {.warm_count = 1}));
  const auto replay_request = [&](const char* request) {
    Replica replica = require_value(pool->acquire(ReplicaUse::Restorable));
    return require_value(replica.replay({request})).replies.at(0);
  };
  for (const char* request : {"none", "datagram", "error", "edge"}) {
    EXPECT_EQ(replay_request(request), "ok");
    EXPECT_EQ(replay_request("inspect"), "datagram=0 error=0 edge=1") << "request=" << request;
  }
}

}  // namespace
}  // namespace tocsin
