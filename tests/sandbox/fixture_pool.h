#pragma once

#include <memory>
#include <string>

#include "platform/child_process.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "tests/support/result_matchers.h"

namespace tocsin {

inline const std::string kFixtureService = get_sibling_path("sandbox-fixtures/fixture_service");
inline const std::string kStaticFixtureService = kFixtureService + "_static";

// Markers: neither address is ever mapped.
inline constexpr std::uint64_t kUnmappedAddress = 0x414243444546;
inline constexpr std::uint64_t kNonCanonicalAddress = 0x4142434445464748;

// Replicas of one command, by default the fixture service.
class FixturePool {
 public:
  explicit FixturePool(ReplicaSpec spec)
      : pool_(require_value(ReplicaPool::create(std::move(spec), {.warm_count = 1}))) {}
  explicit FixturePool(const std::string& model = "single", const ReplicaSettings& settings = {},
                       const std::string& program = kFixtureService)
      : FixturePool(require_value(make_replica_spec({program, model, "{port}"},
                                                    model == "udp" ? Protocol::Udp : Protocol::Tcp,
                                                    settings))) {}

  ReplayOutcome replay_session(const Session& session, const ReplayOptions& options = {}) {
    return require_value(require_value(pool_->acquire()).replay(session, options));
  }

  // Returns a fresh replica's reply.
  Bytes run_command(const std::string& command) {
    const ReplayOutcome outcome = replay_session({command});
    EXPECT_EQ(to_string(outcome.end), "completed") << command;
    return outcome.replies.at(0);
  }

  ReplicaPool& get_pool() { return *pool_; }

 private:
  std::unique_ptr<ReplicaPool> pool_;
};

}  // namespace tocsin
