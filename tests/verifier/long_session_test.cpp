#include <gtest/gtest.h>

#include "tests/verifier/pool_fixture.h"

namespace tocsin {
namespace {

// Inserts 120 KiB of benign requests, several times what one trace covers, before message_index.
Session insert_padding(Session session, std::ptrdiff_t message_index) {
  session.insert(session.begin() + message_index, 120,
                 freight::encode_request('N', freight::encode_field('C', Bytes(1016, 'x'))));
  return session;
}

class LongSession : public testing::Test {
 protected:
  testing::AssertionResult is_classified_as(const Session& session, Verdict expected) {
    return has_verdict(fixture_.classify_session(session).check, expected);
  }

  PoolFixture fixture_{make_pool_options("toys/freightd")};
  Session marker_session_ =
      insert_padding(freight::build_label_trigger(freight::kMarkerAddress), 0);
};

TEST_F(LongSession, proves_hijack_that_does_not_crash) {
  EXPECT_TRUE(is_classified_as(marker_session_, Verdict::Verified));
}

TEST_F(LongSession, proves_hijack_in_middle_of_one_message) {
  const Bytes message =
      concatenate_messages(insert_padding(marker_session_, std::ssize(marker_session_)));
  EXPECT_TRUE(is_classified_as({message}, Verdict::Verified));
}

TEST_F(LongSession, proves_hijack_whose_target_long_precedes_its_use) {
  EXPECT_TRUE(
      is_classified_as(insert_padding(freight::build_manifest_trigger(freight::kMarkerAddress), 4),
                       Verdict::Verified));
}

TEST_F(LongSession, traces_benign_session_to_its_end) {
  const SessionResult result = fixture_.classify_session(insert_padding({}, 0));
  EXPECT_TRUE(has_verdict(result.check, Verdict::Refuted));
  EXPECT_FALSE(result.has_ended_early);
  EXPECT_GT(fixture_.get_counters(JobKind::Test).traced_run_count, 2);
  EXPECT_EQ(fixture_.pool.get_status().tracing_error, "");
}

TEST_F(LongSession, yields_alert_that_verifies) {
  for (const Session& session :
       {marker_session_,
        insert_padding(freight::build_manifest_trigger(freight::kMarkerAddress), 4)}) {
    const AnalysisResult result = fixture_.analyse_session(session);
    ASSERT_TRUE(result.finding) << result.error;
    EXPECT_TRUE(has_verdict(fixture_.check_alert(result.finding->alert), Verdict::Verified));
  }
}

}  // namespace
}  // namespace tocsin
