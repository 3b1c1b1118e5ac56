#include "agent/verdict_ledger.h"

#include "tests/agent/policy_fixture.h"

namespace tocsin {
namespace {

constexpr AlertId kFirstAlertId{{1}};
constexpr AlertId kSecondAlertId{{2}};

class VerdictLedgerTest : public PolicyTest<VerdictLedger> {
 protected:
  void SetUp() override {
    restart_agent();
    policy_->set_replicas(kFirstBuildId, {});
  }

  void record_verdict(const AlertId& alert_id, Verdict verdict) {
    policy_->record_verdict(alert_id, {.verdict = verdict});
  }

  Result<> declare_patched(bool is_patched) { return policy_->declare_patched(is_patched, {}); }
};

TEST_F(VerdictLedgerTest, refutation_alone_does_not_make_a_build_patched) {
  EXPECT_EQ(policy_->get_state(), fleet_wire::NO_ALERT);
  record_verdict(kFirstAlertId, Verdict::Refuted);
  EXPECT_EQ(policy_->get_state(), fleet_wire::NOT_REPRODUCED);
}

TEST_F(VerdictLedgerTest, reports_the_most_urgent_state_until_that_alert_is_proved) {
  record_verdict(kFirstAlertId, Verdict::Unverifiable);
  record_verdict(kSecondAlertId, Verdict::Refuted);
  EXPECT_EQ(policy_->get_state(), fleet_wire::UNVERIFIABLE);
  record_verdict(kFirstAlertId, Verdict::Verified);
  EXPECT_EQ(policy_->get_state(), fleet_wire::NOT_REPRODUCED);
}

TEST_F(VerdictLedgerTest, inconclusive_check_replaces_no_verdict) {
  record_verdict(kFirstAlertId, Verdict::Unverifiable);
  record_verdict(kFirstAlertId, Verdict::Inconclusive);
  EXPECT_EQ(policy_->get_state(), fleet_wire::UNVERIFIABLE);
}

TEST_F(VerdictLedgerTest, repeated_verdict_writes_one_event) {
  for (int count = 0; count < 3; ++count) record_verdict(kFirstAlertId, Verdict::Refuted);
  EXPECT_EQ(count_events("alert_unproven"), 1);
}

TEST_F(VerdictLedgerTest, flood_of_refuted_alerts_does_not_evict_an_unverifiable_one) {
  record_verdict(kFirstAlertId, Verdict::Unverifiable);
  for (std::size_t index = 0; index < 2 * VerdictLedger::kMaxEntryCount; ++index)
    record_verdict({compute_sha256(std::to_string(index)).bytes}, Verdict::Refuted);
  EXPECT_EQ(policy_->get_entries().size(), VerdictLedger::kMaxEntryCount);
  EXPECT_EQ(policy_->get_state(), fleet_wire::UNVERIFIABLE);
}

TEST_F(VerdictLedgerTest, declaration_needs_a_verdict) {
  record_verdict(kFirstAlertId, Verdict::Inconclusive);
  EXPECT_FALSE(declare_patched(true));
  EXPECT_EQ(policy_->get_state(), fleet_wire::INCONCLUSIVE);
}

TEST_F(VerdictLedgerTest, declaration_covers_no_later_alert) {
  record_verdict(kFirstAlertId, Verdict::Refuted);
  ASSERT_TRUE(declare_patched(true));
  EXPECT_EQ(policy_->get_state(), fleet_wire::PATCHED);
  record_verdict(kSecondAlertId, Verdict::Refuted);
  EXPECT_EQ(policy_->get_state(), fleet_wire::NOT_REPRODUCED);
}

TEST_F(VerdictLedgerTest, declaration_survives_a_restart_only_for_its_build) {
  record_verdict(kFirstAlertId, Verdict::Refuted);
  ASSERT_TRUE(declare_patched(true));
  restart_agent();
  policy_->set_replicas(kSecondBuildId, {});
  record_verdict(kFirstAlertId, Verdict::Refuted);
  EXPECT_EQ(policy_->get_state(), fleet_wire::NOT_REPRODUCED);
  policy_->set_replicas(kFirstBuildId, {});
  EXPECT_EQ(policy_->get_state(), fleet_wire::NO_ALERT);
  record_verdict(kFirstAlertId, Verdict::Refuted);
  EXPECT_EQ(policy_->get_state(), fleet_wire::PATCHED);
}

TEST_F(VerdictLedgerTest, withdrawal_survives_a_restart) {
  record_verdict(kFirstAlertId, Verdict::Refuted);
  ASSERT_TRUE(declare_patched(true));
  ASSERT_TRUE(declare_patched(false));
  restart_agent();
  policy_->set_replicas(kFirstBuildId, {});
  record_verdict(kFirstAlertId, Verdict::Refuted);
  EXPECT_EQ(policy_->get_state(), fleet_wire::NOT_REPRODUCED);
}

}  // namespace
}  // namespace tocsin
