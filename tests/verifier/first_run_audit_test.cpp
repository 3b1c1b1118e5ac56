#include <gtest/gtest.h>

#include "tests/verifier/pool_fixture.h"
#include "verifier/linux/replica_backend.h"

namespace tocsin {
namespace {

class FirstRunAudit : public testing::Test {
 protected:
  ReplayOutcome replay_with_audit(const ReplayScript& script, Duration work_limit) {
    backend_.audit_next_replay();
    return require_value(backend_.replay_script(script, {}, {kLongLimit, work_limit}));
  }

  static constexpr Duration kLongLimit = std::chrono::minutes(1);
  const ReplayScript trigger_ = to_script(make_label_alert());
  std::unique_ptr<ReplicaPool> pool_ =
      require_value(ReplicaPool::create(make_pool_options("toys/freightd").replica_spec));
  ReplicaBackend backend_{*pool_};
};

TEST_F(FirstRunAudit, saves_the_replay_of_a_later_audit) {
  const ReplayOutcome outcome = replay_with_audit(trigger_, kLongLimit);
  EXPECT_EQ(outcome.end, ReplayEnd::BadControlTransfer);
  EXPECT_TRUE(backend_.has_clean_audit(outcome.sent_script));
  pool_->set_warm_count(0);
  EXPECT_FALSE(require_value(backend_.audit_replay(trigger_)).gap);
  EXPECT_EQ(pool_->get_warm_count(), 0);
}

TEST_F(FirstRunAudit, covers_no_other_input_and_no_run_under_other_assumptions) {
  const ReplayOutcome outcome = replay_with_audit(trigger_, kLongLimit);
  EXPECT_FALSE(backend_.has_clean_audit({{freight::build_crash_request()}}));
  backend_.advance_clocks(true);
  EXPECT_FALSE(backend_.has_clean_audit(outcome.sent_script));
}

TEST_F(FirstRunAudit, is_discarded_if_the_run_reaches_a_limit) {
  const ReplayOutcome outcome =
      replay_with_audit({{freight::build_hang_request()}}, std::chrono::milliseconds(5));
  EXPECT_EQ(outcome.end, ReplayEnd::Timeout);
  EXPECT_FALSE(backend_.has_clean_audit(outcome.sent_script));
}

}  // namespace
}  // namespace tocsin
