#include <gtest/gtest.h>

#include "tests/verifier/pool_fixture.h"
#include "worker/input_filter_updater.h"

namespace tocsin {
namespace {

struct UpdaterFixture : PoolFixture {
  UpdaterFixture() : PoolFixture(make_pool_options("toys/freightd")) {}

  void offer_and_wait(const Session& session) {
    const std::uint64_t job_count = get_counters(JobKind::Derivation).job_count;
    updater.offer_input(bug, {.messages = session});
    run_until([&] { return get_counters(JobKind::Derivation).job_count > job_count; });
    io_context.restart();
    io_context.poll();
  }

  Bug bug = check_alert(make_label_alert()).bug;
  std::vector<Filter> filters;
  InputFilterUpdater updater{io_context, pool,
                             [this](Filter derived) { filters.push_back(std::move(derived)); },
                             Duration::zero()};
};

Session make_padded_trigger() {
  Session session(150, freight::encode_request('N', freight::encode_field('C', Bytes(1016, 'x'))));
  session.push_back(freight::build_label_trigger().front());
  return session;
}

Session make_variant() {
  Session session = freight::build_label_trigger();
  session.front().replace(20, 5, "other");
  return session;
}

const Session kVariant = make_variant();

TEST(InputFilterUpdater, traces_a_padded_alert_without_its_padding) {
  UpdaterFixture fixture;
  fixture.offer_and_wait(make_padded_trigger());
  ASSERT_EQ(fixture.filters.size(), 1);
  EXPECT_EQ(fixture.filters.back().code_location, fixture.bug.code_location);
  EXPECT_TRUE(fixture.filters.back().specific->matches_session(kVariant));
}

TEST(InputFilterUpdater, uses_a_later_input_if_the_padding_is_in_the_same_message) {
  UpdaterFixture fixture;
  fixture.offer_and_wait({concatenate_messages(make_padded_trigger())});
  fixture.offer_and_wait(freight::build_label_trigger());
  ASSERT_FALSE(fixture.filters.empty());
  EXPECT_TRUE(fixture.filters.back().specific->matches_session(kVariant));
}

TEST(InputFilterUpdater, traces_a_variant_of_similar_length_only_if_it_passed_the_filters) {
  UpdaterFixture fixture;
  fixture.offer_and_wait(freight::build_label_trigger());
  fixture.updater.offer_input(fixture.bug, {.messages = kVariant});
  const auto has_second_filter = [&] { return fixture.filters.size() == 2; };
  EXPECT_FALSE(wait_until(fixture.io_context, has_second_filter, std::chrono::milliseconds(300)));
  fixture.updater.offer_input(fixture.bug, {.messages = kVariant}, /*has_passed_filters=*/true);
  fixture.run_until(has_second_filter);
  EXPECT_TRUE(fixture.filters.back().execution.covers_bug);
}

}  // namespace
}  // namespace tocsin
