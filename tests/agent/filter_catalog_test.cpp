#include "agent/filter_catalog.h"

#include "tests/agent/policy_fixture.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ViolationType kType = ViolationType::BufferOverflow;
constexpr std::string_view kCodeLocation = "server+0x10";

class FilterCatalogTest : public PolicyTest<FilterCatalog> {
 protected:
  void SetUp() override { start_build(kFirstBuildId); }

  void start_build(const BuildId& build_id) {
    restart_agent();
    require_value(policy_->load_build(build_id));
  }

  BugId install_filter(Reachability reachability = Reachability::Confirmed,
                       std::string_view code_location = kCodeLocation) {
    Filter filter = make_exact_match_filter(kType, code_location, alert_.messages);
    filter.reachability = reachability;
    policy_->install_filter(EncodedAlert(alert_), std::move(filter));
    return compute_bug_id(kType, code_location);
  }

  FilterAction classify_exploit() {
    return require_value(policy_->classify_script({alert_.messages})).action;
  }

  const Alert alert_{.service = "manifest", .type = kType, .messages = {"exploit"}};
  const AlertId alert_id_ = EncodedAlert(alert_).id;
};

TEST_F(FilterCatalogTest, filter_is_saved_only_after_its_commit) {
  const BugId bug_id = install_filter();
  EXPECT_FALSE(policy_->has_saved_filter(bug_id));
  host_->sync_store();
  EXPECT_TRUE(policy_->has_saved_filter(bug_id));
}

TEST_F(FilterCatalogTest, unenforced_filter_of_a_serving_service_counts_as_unsaved) {
  policy_->get_live_enforcement().set_backend_open(true);
  install_filter();
  host_->sync_store();
  EXPECT_EQ(policy_->get_counts().saved_count, 0);
  EXPECT_EQ(policy_->get_counts().unsaved_count, 1);
  EXPECT_EQ(count_events("filter_saved"), 0);
}

TEST_F(FilterCatalogTest, second_proof_of_a_bug_adds_no_filter) {
  install_filter();
  install_filter();
  EXPECT_EQ(policy_->get_records().size(), 1);
  EXPECT_EQ(count_events("filter_derived"), 1);
}

TEST_F(FilterCatalogTest, filter_blocks_after_a_restart) {
  install_filter();
  start_build(kFirstBuildId);
  EXPECT_EQ(classify_exploit(), FilterAction::Block);
  EXPECT_EQ(policy_->get_counts().demoted_count, 0);
}

TEST_F(FilterCatalogTest, filter_of_another_build_blocks_nothing_and_awaits_a_check) {
  install_filter();
  start_build(kSecondBuildId);
  EXPECT_NE(classify_exploit(), FilterAction::Block);
  EXPECT_EQ(policy_->get_counts().demoted_count, 1);
  EXPECT_THAT(policy_->list_unchecked_alerts(), ElementsAre(alert_id_));
}

TEST_F(FilterCatalogTest, refutation_retires_a_filter_and_a_rollback_restores_it) {
  const BugId bug_id = install_filter();
  start_build(kSecondBuildId);
  policy_->record_failed_check(alert_id_, {.verdict = Verdict::Refuted});
  EXPECT_TRUE(policy_->is_retired_bug(bug_id, alert_id_));
  EXPECT_THAT(policy_->list_unchecked_alerts(), IsEmpty());
  EXPECT_EQ(count_events("filter_retired"), 1);
  start_build(kSecondBuildId);
  EXPECT_EQ(policy_->get_counts().demoted_count, 0);
  start_build(kFirstBuildId);
  EXPECT_EQ(classify_exploit(), FilterAction::Block);
}

TEST_F(FilterCatalogTest, proof_on_the_new_build_ends_the_demotion) {
  const BugId old_bug_id = install_filter();
  start_build(kSecondBuildId);
  install_filter(Reachability::Confirmed, "server+0x20");
  EXPECT_EQ(policy_->get_counts().demoted_count, 0);
  EXPECT_FALSE(policy_->is_retired_bug(old_bug_id, alert_id_));
  EXPECT_EQ(classify_exploit(), FilterAction::Block);
}

TEST_F(FilterCatalogTest, check_that_reaches_a_limit_keeps_the_demotion) {
  install_filter();
  start_build(kSecondBuildId);
  policy_->record_failed_check(alert_id_, make_unverifiable_result({ResourceKind::Limit, "time"}));
  EXPECT_TRUE(policy_->is_demoted_alert(alert_id_));
}

TEST_F(FilterCatalogTest, unverifiable_alert_is_demoted_again_after_a_restart) {
  install_filter();
  start_build(kSecondBuildId);
  policy_->record_failed_check(alert_id_, make_unverifiable_result({ResourceKind::File, "/data"}));
  EXPECT_FALSE(policy_->is_demoted_alert(alert_id_));
  start_build(kSecondBuildId);
  EXPECT_TRUE(policy_->is_demoted_alert(alert_id_));
}

TEST_F(FilterCatalogTest, contained_bug_blocks_input_only_after_a_live_hit) {
  const BugId bug_id = install_filter(Reachability::Contained);
  start_build(kFirstBuildId);
  EXPECT_FALSE(policy_->may_block_input(bug_id));
  EXPECT_NE(classify_exploit(), FilterAction::Block);
  policy_->confirm_bug(bug_id);
  start_build(kFirstBuildId);
  EXPECT_TRUE(policy_->may_block_input(bug_id));
  EXPECT_EQ(classify_exploit(), FilterAction::Block);
}

TEST_F(FilterCatalogTest, refutation_retires_the_untested_filter_of_an_earlier_release) {
  install_filter(Reachability::Untested);
  start_build(kFirstBuildId);
  ASSERT_TRUE(policy_->needs_check(alert_id_));
  policy_->record_failed_check(alert_id_, {.verdict = Verdict::Refuted});
  start_build(kFirstBuildId);
  EXPECT_THAT(policy_->get_records(), IsEmpty());
}

TEST_F(FilterCatalogTest, disablement_and_enablement_survive_a_restart) {
  const BugId bug_id = install_filter();
  ASSERT_TRUE(policy_->disable_filter(bug_id, std::nullopt, "false alarm", {}));
  start_build(kFirstBuildId);
  EXPECT_FALSE(policy_->may_block_input(bug_id));
  ASSERT_TRUE(policy_->enable_filter(bug_id, {}));
  start_build(kFirstBuildId);
  EXPECT_TRUE(policy_->may_block_input(bug_id));
}

TEST_F(FilterCatalogTest, disablement_follows_an_exact_proof_to_another_build) {
  const BugId bug_id = install_filter();
  ASSERT_TRUE(policy_->disable_filter(bug_id, std::nullopt, "false alarm", {}));
  start_build(kSecondBuildId);
  ASSERT_TRUE(policy_->needs_exact_check(alert_));
  policy_->record_exact_proof(alert_id_);
  EXPECT_TRUE(policy_->is_disabled(install_filter(Reachability::Confirmed, "server+0x20")));
}

TEST_F(FilterCatalogTest, suspension_applies_to_a_later_bug_and_is_not_saved) {
  policy_->set_suspension_rule([](const BugId& /*bug_id*/) { return true; });
  const BugId bug_id = install_filter();
  EXPECT_FALSE(policy_->may_block_input(bug_id));
  start_build(kFirstBuildId);
  EXPECT_TRUE(policy_->may_block_input(bug_id));
}

}  // namespace
}  // namespace tocsin
