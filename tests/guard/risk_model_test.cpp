#include "guard/screening/risk_model.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "guard/inspection/session_record.h"
#include "guard/screening/screening_queue.h"

namespace tocsin {
namespace {

InputFeatures extract_line_features(const Bytes& command, std::size_t value_bytes) {
  return extract_features({}, true, command + ' ' + Bytes(value_bytes, '7') + '\n');
}

class RiskModelTest : public testing::Test {
 protected:
  RiskModelTest() {
    for (std::size_t index = 0; index < 1000; ++index) {
      model_.add_benign_input(extract_line_features("COPY", 1 + index % 40));
      model_.add_benign_input(extract_line_features("NOTE", 1 + index % 400));
    }
  }

  RiskModel model_;
};

TEST_F(RiskModelTest, finds_an_unusually_long_field_before_any_exploit) {
  EXPECT_TRUE(model_.is_outlier(extract_line_features("cOpY", 100)));
  EXPECT_FALSE(model_.is_outlier(extract_line_features("COPY", 40)));
  EXPECT_FALSE(model_.is_outlier(extract_line_features("NOTE", 100)));
}

TEST_F(RiskModelTest, separates_near_misses_from_a_flood_that_outnumbers_them) {
  for (std::size_t index = 0; index < 10'000; ++index)
    model_.add_exploit(extract_line_features("COPY", 72 + index * 37 % 300));
  EXPECT_GT(model_.estimate_risk(extract_line_features("copy", 200)), 3);
  EXPECT_LT(model_.estimate_risk(extract_line_features("COPY", 40)), kMaxBenignRisk);
  EXPECT_LT(model_.estimate_risk(extract_line_features("NOTE", 200)), kMaxBenignRisk);
}

RC_GTEST_PROP(RiskModelProperty, learning_an_exploit_raises_its_risk,
              (const std::vector<std::pair<Bytes, bool>>& frames, bool is_answered, Bytes input)) {
  SessionRecord record;
  for (const auto& [bytes, is_separate] : frames)
    record.append_frame(bytes + Bytes(*rc::gen::inRange<std::size_t>(0, 3000), ' '), true,
                        is_separate);
  input.append(*rc::gen::inRange<std::size_t>(0, 6000), 'A');
  const InputFeatures features = extract_features(record.get_view(), is_answered, input);
  RiskModel model;
  const float initial_risk = model.estimate_risk(features);
  model.add_exploit(features);
  RC_ASSERT(std::isfinite(model.estimate_risk(features)));
  RC_ASSERT(model.estimate_risk(features) > initial_risk);
}

}  // namespace
}  // namespace tocsin
