#include "config/applied_policy.h"
#include "tests/roster/sample_roster.h"

namespace tocsin {
namespace {

Result<Policy> parse_text(const std::string& text) {
  return parse_policy("version = 1\n" + text, "policy.toml");
}

Config make_config(const std::string& tables) {
  return require_value(
      parse_config(fmt::format("data_directory = 'data'\nkey_file = 'key'\nroster_file = "
                               "'roster'\noperator_key = '{}'\n{}",
                               make_sample_operator_key().get_public_key().to_string(), tables),
                   std::filesystem::temp_directory_path() / "tocsin.toml"));
}

TEST(Policy, names_of_a_stage_are_sorted_for_the_search) {
  const Policy policy = require_value(parse_text("stage = [{ hosts = ['d', 'b', 'a'] }]"));
  EXPECT_THAT(policy.stages.at(0).hosts, testing::ElementsAre("a", "b", "d"));
  EXPECT_TRUE(policy.find_stage({"d"}));
  EXPECT_FALSE(policy.find_stage({"c"}));
}

TEST(Policy, names_the_line_key_and_value_of_each_mistake) {
  const std::pair<std::string, std::string> cases[] = {
      {"rule = [{ mode = 'block' }]", R"(policy.toml:2: rule.mode="block")"},
      {"rule = [{ service = 'a', command = ['true'] }]", "unknown key"},
      {"rule = [{ service = 'a', cgroup = '/sys/fs/cgroup/a' }]", "unknown key"},
      {"rule = [{ service = 'a', unit = '../a' }]", "expected the name of a systemd unit"},
      {"rule = [{ service = 'a', unit = 'tocsin' }]", "cannot protect itself"},
      {"rule = [{ service = 'a', unit = 'x' }, { service = 'b', unit = 'x' }]", "an earlier rule"},
      {"rule = [{ service = 'a' }]", "sets none of"},
      {"rule = [{ sites = [], mode = 'observe' }]", "omit the key to select all"},
      {"rule = [{ exempt_networks = ['10.0.0.0/33'] }]", "rule.exempt_networks"},
      {"rule = [{ retired_filters = ['abc'] }]", "hexadecimal digits"},
      {"stage = [{ delay = 5 }]", "stage.delay=5"},
      {"stage = [{}, { share = 0.5 }]", "the stage has no host"},
      {"#" + std::string(kMaxPolicyBytes, ' '), "exceeds"}};
  for (const auto& [text, expected_error] : cases)
    EXPECT_TRUE(has_error(parse_text(text), expected_error)) << text.substr(0, 80);
}

TEST(Policy, larger_share_includes_the_hosts_of_a_smaller_one) {
  const Policy first = require_value(parse_text("stage = [{ share = 0.1 }]"));
  const Policy second =
      require_value(parse_text("stage = [{ share = 0.5 }, { sites = ['site-1'] }]"));
  int first_count = 0;
  for (const RosterHost& host : make_sample_hosts(500)) {
    first_count += first.find_stage(host) ? 1 : 0;
    EXPECT_TRUE(!first.find_stage(host) || second.find_stage(host) == 0);
    EXPECT_TRUE(host.site != "site-1" || second.find_stage(host));
  }
  EXPECT_NEAR(first_count, 50, 20);
}

TEST(Policy, adopted_unit_is_observed_until_its_build_is_recorded) {
  const Policy policy =
      require_value(parse_text("rule = [{ service = 'a', unit = 'a', mode = 'enforce' }]"));
  for (const bool has_recorded_build : {false, true}) {
    Config config = make_config("");
    ASSERT_TRUE(
        impose_policy(policy, {.adoptions = {{"a", {"a.service", has_recorded_build}}}}, config));
    Config expected =
        make_config(fmt::format("service = [{{ name = 'a', unit = 'a', mode = '{}' }}]",
                                has_recorded_build ? "enforce" : "observe"));
    EXPECT_EQ(config.services, expected.services);
  }
}

TEST(Policy, saved_state_adds_no_unit_that_the_operator_has_not_named) {
  const Policy policy = require_value(parse_text("rule = [{ service = 'a', unit = 'a' }]"));
  Config config = make_config("");
  ASSERT_TRUE(
      impose_policy(policy, {.adoptions = {{"a", {"ssh.service"}}, {"b", {"a.service"}}}}, config));
  EXPECT_TRUE(config.services.empty());
}

TEST(Policy, does_not_end_a_restriction_of_the_host) {
  Config config = make_config("service = [{ name = 'a', unit = 'a', allow = ['10.0.0.0/8'] }]");
  const Policy policy = require_value(parse_text("rule = [{ mode = 'observe' }]"));
  ASSERT_TRUE(impose_policy(policy, {}, config));
  EXPECT_EQ(config.services.front().guard.mode, GuardMode::Observe);
  EXPECT_EQ(config.services.front().guard.allow.size(), 1);
}

TEST(Policy, retires_filters_only_within_the_rule) {
  const Policy policy = require_value(
      parse_text("rule = [{ service = 'a', sites = ['Hull'], retired_filters = ['0123ABCD'] }]"));
  EXPECT_TRUE(policy.retires_filter("Hull", "a", "0123abcdef"));
  EXPECT_FALSE(policy.retires_filter("Leeds", "a", "0123abcdef"));
  EXPECT_FALSE(policy.retires_filter("Hull", "b", "0123abcdef"));
  EXPECT_FALSE(policy.retires_filter("Hull", "a", "0123abce00"));
}

}  // namespace
}  // namespace tocsin
