#include "filter/filter_improvement.h"

#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using enum CheckKind;
using testing::ElementsAre;

Filter make_filter(std::size_t length, bool is_general, ExecutionFilter execution = {}) {
  Filter filter =
      make_exact_match_filter(ViolationType::ExecutionControl, "toy+0x10", {Bytes(length, 'A')});
  if (is_general) filter.specific->runs.push_back({0, 8, ByteSet::make_full()});
  filter.execution = std::move(execution);
  return filter;
}

ExecutionCheck make_check(CheckKind kind, std::uint64_t function) {
  return {kind, {"toy", function}, function};
}

TEST(FilterImprovementTest, replaces_exact_match_and_keeps_execution_filter) {
  const ExecutionFilter execution{{make_check(Frame, 1)}, true};
  const Filter improved =
      improve_filter(make_filter(100, false, execution), make_filter(100, true)).value();
  EXPECT_EQ(improved.specific->runs.size(), 1);
  EXPECT_EQ(require_value(decode_filter(encode_filter(improved))).execution, execution);
  EXPECT_FALSE(improve_filter(improved, make_filter(100, false, execution)));
}

TEST(FilterImprovementTest, replaces_padded_filter_and_never_accepts_one) {
  EXPECT_EQ(
      improve_filter(make_filter(150'000, true), make_filter(100, false))->specific->example.size(),
      100);
  EXPECT_FALSE(improve_filter(make_filter(100, false), make_filter(150'000, true)));
  EXPECT_FALSE(improve_filter(make_filter(100, false), make_filter(99, false)));
}

TEST(FilterImprovementTest, adds_checks_and_never_loses_coverage) {
  const Filter uncovered = make_filter(100, true, {.limitation = "no template fits"});
  const Filter first = make_filter(100, false, {{make_check(HeapCopies, 1)}, true});
  const Filter second = make_filter(100, false, {{make_check(HeapStores, 2)}, true});
  EXPECT_EQ(improve_filter(uncovered, first)->execution, first.execution);
  EXPECT_EQ(improve_filter(first, uncovered)->execution, first.execution);
  EXPECT_THAT(improve_filter(first, second)->execution.checks,
              ElementsAre(make_check(HeapCopies, 1), make_check(HeapStores, 2)));
}

TEST(FilterImprovementTest, widens_critical_call_that_another_caller_reaches) {
  const ExecutionCheck helper = make_check(CriticalCall, 1);
  const Filter first = make_filter(100, false, {{helper, make_check(CriticalCall, 2)}, true});
  const Filter second = make_filter(100, false, {{helper, make_check(CriticalCall, 3)}, true});
  EXPECT_THAT(improve_filter(first, second)->execution.checks, ElementsAre(helper));
}

}  // namespace
}  // namespace tocsin
