#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "filter/filter_set.h"
#include "tests/filter/examples.h"
#include "tests/filter/mutation.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

FilterAction classify_with_filter(const Filter& filter, const Session& session) {
  FilterSet filters;
  filters.add_filter({}, filter);
  return filters.classify_session(session).action;
}

TEST(Filter, blocks_matching_sessions_and_screens_all_others) {
  const Filter filter = require_value(decode_filter(encode_filter(make_digit_filter())));
  EXPECT_EQ(classify_with_filter(filter, {"ID", "72"}), FilterAction::Block);
  for (const Session& session : std::vector<Session>{
           {"ID", "73"}, {"ID", "/:"}, {"IX", "72"}, {"I", "D72"}, {"ID"}, {"X", "ID", "72"}}) {
    EXPECT_EQ(classify_with_filter(filter, session), FilterAction::Screen)
        << testing::PrintToString(session);
  }
}

TEST(Filter, demoted_filter_screens_its_own_example) {
  const Filter demoted =
      require_value(decode_filter(encode_filter(demote_to_screening(make_digit_filter()))));
  EXPECT_EQ(classify_with_filter(demoted, {"ID", "45"}), FilterAction::Screen);
}

TEST(Filter, description_has_the_locations_and_each_condition) {
  EXPECT_EQ(describe_filter(make_digit_filter()),
            "execution-control at toy+0x10\n"
            "first corrupting write at toy+0x8\n"
            "blocks a session of 2 message(s) with lengths 2, 2, where\n"
            "  byte[0..1] = \"ID\"\n"
            "  byte[2..3] = [0-9]\n"
            "  ((byte[2] + byte[3]) == 105)\n"
            "screens all other input\n");
}

TEST(Filter, largest_session_fits_in_an_exact_match) {
  const Session session(kMaxSessionMessageCount,
                        Bytes(kMaxSessionBytes / kMaxSessionMessageCount, 'x'));
  const Bytes encoding =
      encode_filter(make_exact_match_filter(ViolationType::CodeExecution, "toy", session));
  EXPECT_EQ(classify_with_filter(require_value(decode_filter(encoding)), session),
            FilterAction::Block);
}

TEST(Filter, decoding_names_the_violated_invariant) {
  EXPECT_TRUE(has_error(decode_filter(""), "version=0"));
  EXPECT_TRUE(has_error(decode_filter(Bytes(kMaxEncodedFilterBytes + 1, '\0')), "the limit is"));
  Filter filter = make_digit_filter();
  filter.specific->runs[0].length = 3;
  EXPECT_TRUE(has_error(decode_filter(encode_filter(filter)), "offset=2 length=3"));
  filter = make_digit_filter();
  filter.specific->example = "ID44";
  EXPECT_TRUE(has_error(decode_filter(encode_filter(filter)), "its own example"));
  auto residual = std::make_shared<ResidualConditions>(*filter.specific->residual);
  for (std::size_t value = 0; value < kMaxFilterNodeCount; ++value)
    residual->expressions.make_constant(value, 32);
  filter.specific->residual = residual;
  EXPECT_TRUE(has_error(decode_filter(encode_filter(filter)), "node_count="));
}

RC_GTEST_PROP(Filter, mutated_encoding_is_rejected_or_usable, ()) {
  const Result<Filter> filter = decode_filter(mutate_bytes(encode_filter(make_digit_filter())));
  if (!filter) return;
  RC_ASSERT(decode_filter(encode_filter(*filter)).has_value());
  RC_ASSERT(classify_with_filter(*filter, {"ID", "45"}) != FilterAction::Pass);
  for (const char character : describe_filter(*filter))
    RC_ASSERT(character == '\n' || (character >= ' ' && character <= '~'));
}

RC_GTEST_PROP(FilterSet, index_agrees_with_a_linear_search, ()) {
  const auto generate_message = rc::gen::container<Bytes>(5, rc::gen::element('a', 'b', 'c'));
  FilterSet filters;
  std::map<FilterId, SpecificFilter> expected_filters;
  for (int step = 0; step < 200; ++step) {
    const FilterId filter_id{{*rc::gen::arbitrary<std::uint8_t>()}};
    Filter filter =
        make_exact_match_filter(ViolationType::ExecutionControl, "toy", {*generate_message});
    if (step % 2 == 0)
      filter.specific->runs = {{*rc::gen::inRange(0U, 4U), 2, ByteSet::make_full()}};
    if (step % 7 == 6) {
      filters.remove_filter(filter_id);
      expected_filters.erase(filter_id);
    } else {
      expected_filters[filter_id] = *filter.specific;
      filters.add_filter(filter_id, filter);
    }
    const Session session{*generate_message};
    const FilterVerdict verdict = filters.classify_session(session);
    RC_ASSERT(filters.size() == expected_filters.size());
    if (verdict.action == FilterAction::Block) {
      RC_ASSERT(expected_filters.at(verdict.filter_id).matches_session(session));
      continue;
    }
    for (const auto& item : expected_filters) RC_ASSERT(!item.second.matches_session(session));
  }
}

}  // namespace
}  // namespace tocsin
