#include "report/incident.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "report/html_report.h"
#include "report/timeline_plot.h"
#include "tests/support/result_matchers.h"

namespace tocsin::report {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::int64_t kStartUnixMs = 1'800'000'000'000;

Json make_event(const std::string& host, const char* name, std::int64_t time_ms) {
  return {{"event", name},
          {"host", host},
          {"time_unix_ns", (kStartUnixMs + time_ms) * 1'000'000},
          {"service", "manifest"},
          {"filter_id", "filter-1"},
          {"alert_id", "alert-1"},
          {"type", "execution-control"},
          {"site", "manifestd+0x10"},
          {"client", "10.0.0.9:5000"},
          {"reached_service", false}};
}

class IncidentTest : public testing::Test {
 protected:
  void log_event(const std::string& host, const char* name, std::int64_t time_ms,
                 const Json& fields = Json::object()) {
    Json event = make_event(host, name, time_ms);
    event.merge_patch(fields);
    require_value(index_.add_log(event.dump() + '\n'));
  }

  Json describe_logs(const std::vector<RosterHost>& roster_hosts = {}) {
    return require_value(describe_incident(index_, roster_hosts, std::nullopt)).outbreak;
  }

  EventIndex index_;
};

TEST_F(IncidentTest, counts_as_protected_only_an_enforcing_host_that_no_exploit_reached) {
  log_event("unprotected", "filter_disabled", 50);
  for (const char* host : {"protected", "infected", "unprotected", "observing", "not_reproduced"})
    log_event(host, "filter_saved", 20);
  log_event("infected", "alert_raised", 0, {{"reached_service", true}});
  log_event("observing", "service_configured", -5, {{"mode", "observe"}, {"filter_id", nullptr}});
  log_event("not_reproduced", "filter_retired", 90);
  const Json outbreak = describe_logs({{.name = "unknown", .site = "Hull"}});
  ASSERT_EQ(outbreak["hosts"].size(), 6);
  for (const Json& host : outbreak["hosts"]) EXPECT_EQ(host["state"], host["name"]);
  EXPECT_EQ(outbreak["last_host_ms"], 20);
  EXPECT_EQ(outbreak["sites"][1]["protected_count"], 1);
  EXPECT_EQ(outbreak["timeline"].back(),
            Json({{"time_ms", 20}, {"infected_count", 1}, {"protected_count", 1}}));
}

TEST_F(IncidentTest, merges_builds_that_share_an_alert_and_omits_an_older_bug) {
  log_event("a", "filter_saved", 0);
  log_event("b", "filter_saved", 5, {{"filter_id", "filter-2"}});
  log_event("c", "filter_saved", -9000, {{"filter_id", "filter-3"}, {"alert_id", "alert-2"}});
  const Json outbreak = describe_logs();
  EXPECT_EQ(outbreak["protected_count"], 2);
  EXPECT_EQ(outbreak["hosts"][2]["state"], "unprotected");
  EXPECT_TRUE(
      has_error(describe_incident(index_, {}, Alert{"manifest", {}, {"x"}}), "no alert with"));
}

TEST_F(IncidentTest, omits_an_older_bug_that_a_later_build_has_proved_again) {
  log_event("a", "filter_saved", 0);
  log_event("a", "filter_saved", 10, {{"filter_id", "filter-2"}, {"alert_id", "alert-2"}});
  log_event("a", "filter_saved", 20, {{"filter_id", "filter-3"}});
  EXPECT_EQ(describe_logs()["alert"]["id"], "alert-2");
}

TEST_F(IncidentTest, identifies_a_source_and_counts_a_screened_exploit_once) {
  log_event("a", "alert_raised", 0, {{"detector", "screening"}});
  log_event("a", "input_blocked", 1);
  log_event("a", "input_blocked", 2, {{"suppressed_count", 10}});
  const RosterHost source{.name = "laptop", .site = "Hull", .address = {"10.0.0.9", 1}};
  const Json outbreak = describe_logs({source});
  EXPECT_EQ(outbreak["incident"]["blocked_count"], 12);
  EXPECT_EQ(outbreak["sources"][0]["probe_count"], 2);
  EXPECT_EQ(outbreak["sources"][0]["name"], "laptop");
  const RosterHost neighbour{.name = "dock", .site = "Hull", .address = {"10.0.0.9", 2}};
  EXPECT_EQ(describe_logs({source, neighbour})["sources"][0]["name"], nullptr);
}

TEST_F(IncidentTest, warns_of_invalid_lines_and_keeps_an_unset_clock_out_of_the_timeline) {
  log_event("a", "filter_saved", 0);
  log_event("b", "filter_saved", -kStartUnixMs);
  require_value(index_.add_log("{\"event\":\n" + std::string(1'000'000, '[') + '\n' +
                               std::string(30'000, '[') + std::string(30'000, ']')));
  const Json outbreak = describe_logs();
  EXPECT_EQ(outbreak["protected_count"], 2);
  EXPECT_EQ(outbreak["last_host_ms"], 0);
  EXPECT_THAT(outbreak["warnings"].get<std::vector<std::string>>(),
              ElementsAre(HasSubstr("invalid: 3"), HasSubstr("clock: 1 (b)")));
}

TEST_F(IncidentTest, page_for_40000_hosts_stays_small) {
  std::vector<RosterHost> hosts;
  for (int index = 0; index < 40'000; ++index) {
    hosts.push_back({.name = std::to_string(index), .site = std::to_string(index % 60)});
    if (index % 8 == 0) log_event(hosts.back().name, "filter_saved", index);
  }
  const std::string page = render_html_report(describe_logs(hosts));
  EXPECT_LT(page.size(), 200'000);
  EXPECT_THAT(page, HasSubstr("34,500 more rows"));
}

RC_GTEST_PROP(IncidentPropertyTest, no_event_value_becomes_markup_or_prevents_the_report, ()) {
  EventIndex index;
  require_value(index.add_log(make_event("a", "alert_verified", 0).dump()));
  for (const char* name : {"alert_raised", "input_blocked", "filter_saved"}) {
    Json event = make_event("b", name, 1);
    const Json values = {"<script>", *rc::gen::arbitrary<std::int64_t>(), 1e300, nullptr, {1}, ""};
    for (Json& value : event) {
      if (*rc::gen::arbitrary<std::uint8_t>() % 6 == 1)
        value = values[*rc::gen::arbitrary<std::uint8_t>() % values.size()];
    }
    require_value(index.add_log(event.dump() + '\n' + *rc::gen::arbitrary<std::string>()));
  }
  const std::string page =
      render_html_report(require_value(describe_incident(index, {}, {})).outbreak);
  RC_ASSERT(page.find("<script") == std::string::npos);
}

RC_GTEST_PROP(TimelinePlotPropertyTest, any_timeline_gives_finite_coordinates,
              (const std::vector<double>& infection_times_ms,
               const std::vector<double>& protection_times_ms)) {
  const std::string plot = render_timeline_plot(
      {{"timeline", encode_timeline(infection_times_ms, protection_times_ms)}});
  RC_ASSERT(plot.find("nan") == std::string::npos);
}

TEST(Timeline, keeps_few_infections_beside_many_protections) {
  const Json timeline = encode_timeline({1, 2, 3}, std::vector<double>(50'000, 100));
  EXPECT_LE(timeline.size(), 501U);
  EXPECT_EQ(timeline.at(2), (Json{{"time_ms", 3}, {"infected_count", 3}, {"protected_count", 0}}));
  EXPECT_EQ(timeline.back().at("protected_count"), 50'000);
}

}  // namespace
}  // namespace tocsin::report
