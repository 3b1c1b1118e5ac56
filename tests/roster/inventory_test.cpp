#include "roster/inventory.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "roster/unicode.h"
#include "tests/roster/sample_roster.h"

namespace tocsin {
namespace {

// Replaces {0} and {1} by public keys.
Result<Inventory> parse_with_keys(std::string_view text) {
  return parse_inventory(fmt::format(fmt::runtime(text),
                                     make_sample_key(0).get_public_key().to_string(),
                                     make_sample_key(1).get_public_key().to_string()));
}

TEST(Inventory, reads_same_hosts_from_each_spreadsheet_dialect) {
  const std::vector<RosterHost> expected_hosts = {
      {"dock", "Hull, East", {"10.0.0.1", kDefaultPeerPort}, make_sample_key(0).get_public_key()},
      {"laptop", "Leeds", {"fd00::2", 9000}, make_sample_key(1).get_public_key(), true}};
  const std::vector<std::string> dialects = {
      "name,site,address,public_key,intermittent\n"
      "dock,\"Hull, East\",10.0.0.1,{0}\nlaptop,Leeds,[fd00::2]:9000,{1},yes",

      "\xef\xbb\xbf\"Host Name\";Site;IP Address;Port;Public Key;Intermittent;Notes\r\n"
      "dock;Hull, East;10.0.0.1;;{0};FALSE;\"two\r\nlines\"\r\n;;;;;;\r\n"
      "laptop;Leeds;FD00:0::2;9000;{1};TRUE;\r\n",

      "Depot hosts\r\r\tKEY\tHOST\tSITE\tIP\tintermittent\r"
      "\t{0}\t dock\xc2\xa0\tHull, East\t10.0.0.1 \t\r\t'{1}\tlaptop\tLeeds\t[fd00::2]:9000\tx\r"};
  for (const std::string& text : dialects) {
    EXPECT_EQ(require_value(parse_with_keys(text)).hosts, expected_hosts) << text;
  }
}

TEST(Inventory, omits_hosts_that_have_no_key_yet) {
  const Inventory inventory = require_value(
      parse_with_keys("name,site,address,public_key,installed\na,s,10.0.0.1,{0},no\nb,s,,,\n"));
  ASSERT_EQ(inventory.hosts.size(), 1);
  EXPECT_FALSE(inventory.hosts[0].is_installed);
  EXPECT_THAT(inventory.unenrolled_names, testing::ElementsAre("b"));
}

TEST(Inventory, names_row_column_and_value_in_errors) {
  const std::string header = "name,site,address,public_key,installed,port\r\n\r\n";
  for (const auto& [row, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {"a,s,10.0.0.256,{0}", "row 3: address=\"10.0.0.256\""},
           {"a,s,10.0.0.1:80,{0},,81", "row 3: address=\"10.0.0.1:80\" with port=\"81\""},
           {"a,s,10.0.0.1,1.2E+63", "row 3: public_key=\"1.2E+63\""},
           {"a,s,10.0.0.1,,yes", "row 3: public_key=\"\""},
           {"a,s,10.0.0.1,{0},maybe", "row 3: installed=\"maybe\""},
           {"a,,10.0.0.1,{0}", "row 3: site=\"\""},
           {"a,s,10.0.0.1,{0},,,\"note\nb,s,10.0.0.2,{1}", "row 3: misplaced or unclosed"},
           {std::string(20000, ','), "row 3: more than max_cell_count"}}) {
    EXPECT_TRUE(has_error(parse_with_keys(header + row), expected_error));
  }
  EXPECT_TRUE(has_error(parse_inventory("name,site,address\n"), "(missing: public_key)"));
  EXPECT_TRUE(has_error(parse_inventory("name,site,site,address,key\n"), "\"site\" twice"));
}

std::vector<bool> read_installed_flags(const std::string& title, const std::string& first,
                                       const std::string& second) {
  std::vector<bool> flags;
  const Inventory inventory =
      require_value(parse_with_keys("name,site,ip,key," + title + "\na,s,10.0.0.1,{0}," + first +
                                    "\nb,s,10.0.0.2,{1}," + second));
  flags.reserve(inventory.hosts.size());
  for (const RosterHost& host : inventory.hosts) flags.push_back(host.is_installed);
  return flags;
}

TEST(Inventory, reads_an_uninstalled_host_however_it_is_marked) {
  for (const char* title : {"Installed?", "Installed (Y/N)", "installed yes/no", "INSTALLED:"}) {
    EXPECT_THAT(read_installed_flags(title, "Y", "N"), testing::ElementsAre(true, false)) << title;
  }
  EXPECT_THAT(read_installed_flags("installed", "", "X"), testing::ElementsAre(false, true));
  EXPECT_THAT(read_installed_flags("installed", "", "no"), testing::ElementsAre(true, false));
  EXPECT_THAT(read_installed_flags("Installed RAM", "8 GB", ""), testing::ElementsAre(true, true));
}

TEST(Inventory, rejects_an_ambiguous_flag) {
  EXPECT_TRUE(has_error(parse_with_keys("name,site,ip,key,Not installed\na,s,10.0.0.1,{0},x"),
                        "row 2: column \"Not installed\" is ambiguous"));
  EXPECT_TRUE(has_error(
      parse_with_keys("name,site,ip,key,installed\na,s,10.0.0.1,{0},yes\nb,s,10.0.0.2,{1},"),
      "row 3: installed=\"\""));
}

TEST(Inventory, omits_rows_that_are_commented_out) {
  const Inventory inventory = require_value(
      parse_with_keys("name,site,ip,key\n# wave 2\n#a,s,10.0.0.1,{0}\nb,s,10.0.0.2,{1}"));
  ASSERT_EQ(inventory.hosts.size(), 1);
  EXPECT_EQ(inventory.hosts[0].name, "b");
  EXPECT_EQ(inventory.comment_row_count, 2);
  EXPECT_EQ(require_value(
                parse_with_keys("asset,name,site,ip,key\n#1,a,s,10.0.0.1,{0}\n#2,b,s,10.0.0.2,{1}"))
                .hosts.size(),
            2);
  EXPECT_TRUE(has_error(parse_with_keys("name,site,ip,key\n#a,s,10.0.0.1,{0}"), "host_count=0"));
  EXPECT_TRUE(has_error(parse_with_keys("name,site,ip,key\n#N/A,s,10.0.0.1,{0}"), "name=\"#N/A\""));
}

TEST(Inventory, takes_a_quotation_mark_inside_a_cell_for_text) {
  const std::string header = "name,site,ip,key,note\n";
  EXPECT_EQ(
      require_value(parse_with_keys(header + "a,s,10.0.0.1,{0},19\" rack\nb,s,10.0.0.2,{1},24\""))
          .hosts.size(),
      2);
  EXPECT_TRUE(has_error(parse_with_keys(header + "a,s,10.0.0.1,{0},\"rack\nb,s,10.0.0.2,{1},24\""),
                        "row 2: misplaced or unclosed"));
}

TEST(Inventory, reports_every_bad_row) {
  const auto result = parse_with_keys(
      "name,site,ip,key\na,s,bad,{0}\nb,s,10.0.0.2,{1}\nc,s,10.0.0.3,bad\nd,s,10.0.0.4,{1}");
  for (const char* expected :
       {"3 rows", "row 2: address", "row 4: public_key", "row 5: hosts b and d"}) {
    EXPECT_TRUE(has_error(result, expected));
  }
}

TEST(Inventory, reads_both_normalisation_forms_as_one_site) {
  const Inventory inventory = require_value(
      parse_with_keys("name,site,ip,key\na,K\u00f6ln,10.0.0.1,{0}\nb,Ko\u0308ln,10.0.0.2,{1}"));
  EXPECT_EQ(inventory.hosts.at(1).site, "K\u00f6ln");
  EXPECT_EQ(list_similar_site_names({{.site = "K\u00f6ln"}, {.site = "K\u00d6LN"}}).size(), 1);
}

TEST(Unicode, prints_any_script_but_no_control_character) {
  EXPECT_EQ(make_printable("K\u00f6ln \u6771\u4eac\x1b\xff\u009b\u200f"),
            "K\u00f6ln \u6771\u4eac\\x1b\\xff\\xc2\\x9b\\xe2\\x80\\x8f");
  EXPECT_EQ(measure_text_width("K\u00f6ln \u6771\u4eac"), 9);
}

TEST(Inventory, accepts_a_port_with_a_zero_fraction) {
  const std::string prefix = "name,site,address,key,port\na,s,10.0.0.1,{0},";
  EXPECT_EQ(require_value(parse_with_keys(prefix + "7.0")).hosts.at(0).address.port, 7);
  EXPECT_TRUE(has_error(parse_with_keys(prefix + "7.5"), "port=\"7.5\""));
}

TEST(Inventory, writes_formulas_as_text) {
  std::vector<RosterHost> hosts = make_sample_hosts(1);
  hosts[0].name = "=1+1";
  EXPECT_THAT(format_inventory(hosts), testing::HasSubstr("\n'=1+1,"));
}

TEST(Inventory, parses_what_it_formats) {
  std::vector<RosterHost> hosts = make_sample_hosts(4);
  EXPECT_TRUE(rc::check([&] {
    hosts[0].name = *rc::gen::nonEmpty(
        rc::gen::container<std::string>(rc::gen::elementOf(std::string("a,;\"'=-@#"))));
    RC_ASSERT(require_value(parse_inventory(format_inventory(hosts))).hosts == hosts);
  }));
}

TEST(Inventory, returns_signable_hosts_or_error_for_modified_text) {
  const std::string valid_text = format_inventory(make_sample_hosts(3));
  EXPECT_TRUE(rc::check([&](std::size_t offset, const std::string& insertion) {
    const auto inventory =
        parse_inventory(std::string(valid_text).insert(offset % valid_text.size(), insertion));
    if (inventory) {
      RC_ASSERT(make_sample_roster(inventory->hosts)->list_hosts() == inventory->hosts);
    }
  }));
}

TEST(Inventory, lists_site_names_that_differ_only_in_case_or_separators) {
  const std::vector<RosterHost> hosts = {
      {.site = "Hull East"}, {.site = "Hull"}, {.site = "hull-east"}, {.site = "Hull East"}};
  const std::set<std::pair<std::string, std::string>> expected = {{"Hull East", "hull-east"}};
  EXPECT_EQ(list_similar_site_names(hosts), expected);
  EXPECT_EQ(list_similar_site_names({{.site = "St. Helens"}, {.site = "St Helens"}}).size(), 1);
}

}  // namespace
}  // namespace tocsin
