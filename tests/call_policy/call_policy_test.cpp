#include "call_policy/call_policy.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace tocsin {
namespace {

using Names = std::vector<std::string>;

Names list_command_words(const std::string& script) {
  Names names;
  for (const SourceText& name : find_program_names("/bin/sh", {"sh", "-c", "--", script})) {
    names.push_back(name.text);
  }
  return {names.begin() + 1, names.end()};
}

TEST(CallPolicy, finds_each_command_word) {
  const std::vector<std::pair<std::string, Names>> cases = {
      {"one a; two b && three | four\nfive & (six)",
       {"one", "two", "three", "four", "five", "six"}},
      {"one $(two) `three` \"$(four)\"", {"two", "three", "four", "one"}},
      {"one 'a';t\"w\"o '", {"one", "two"}},
      {"A=1 >out 2>&1 one", {"one"}},
      {"if one; then two; else three; fi", {"one", "two", "three"}},
      {"env -u NAME A=1 timeout -s KILL 5 one a", {"env", "timeout", "one"}},
      {"bash -ec 'one; two'", {"bash", "one", "two"}},
      {"eval one ';' two", {"eval", "one", "two"}},
      {"one ${A:-$(two)}", {"two", "one"}},
      {"one <<END\n$(two)\nEND\nthree", {"two", "one", "three"}},
  };
  for (const auto& [script, expected] : cases) EXPECT_EQ(list_command_words(script), expected);
}

TEST(CallPolicy, ignores_words_that_are_data) {
  for (const char* script :
       {"one data", "one 'a; data $(data)'", "one \"a; data\"", "one a\\; data", "one # ; data",
        "one > data", "A=data one", "for a in data; do one; done", "one $((data))",
        "one ${A:-;data}", "case data in data|data) one;; (data) ;; esac", "one <<END\ndata\nEND\n",
        "one <<'END'\n$(data)\nEND\n", "one \\\n data"}) {
    EXPECT_EQ(list_command_words(script), Names{"one"}) << script;
  }
}

TEST(CallPolicy, ignores_arguments_of_other_programs_and_positional_parameters) {
  EXPECT_EQ(find_program_names("/bin/grep", {"data", "-c", "a; data"}).size(), 1);
  EXPECT_EQ(find_program_names("/bin/sh", {"sh", "-c", "one \"$1\"", "sh", "; data"}).size(), 2);
}

TEST(CallPolicy, signature_depends_on_programs_and_redirections_only) {
  const auto get_signature = [](const char* script) {
    return get_exec_signature("/bin/sh", {"sh", "-c", script});
  };
  EXPECT_EQ(get_signature("echo a"), get_signature("echo 'b; c'"));
  EXPECT_NE(get_signature("echo a"), get_signature("echo a; echo"));
  EXPECT_NE(get_signature("echo a"), get_signature("echo a >b"));
  EXPECT_NE(get_signature("echo a >b"), get_signature("echo a >c # >b"));
}

TEST(CallPolicy, client_chooses_program_unless_service_prefix_confines_it) {
  EXPECT_TRUE(is_program_chosen_by_client("token", 0, {}));
  EXPECT_TRUE(is_program_chosen_by_client("/usr/bin/token", 9, {}));
  EXPECT_TRUE(is_program_chosen_by_client("/srv/cgi/../token", 9, {}));
  EXPECT_TRUE(is_program_chosen_by_client("/opt/bin/token", 9, {.search_path = "/opt/bin"}));
  EXPECT_FALSE(is_program_chosen_by_client("/srv/cgi/token", 9, {}));
  EXPECT_FALSE(is_program_chosen_by_client("report-daily", 7, {}));
  EXPECT_FALSE(is_program_chosen_by_client("token", 5, {}));
  EXPECT_FALSE(is_program_chosen_by_client("token", 0, {.allowed_programs = {"token"}}));
}

TEST(CallPolicy, bounds_recursion_for_deeply_nested_script) {
  for (const char* opening : {"$(", "\"$(", "${", "eval "}) {
    std::string script = "one;";
    for (int count = 0; count < 25'000; ++count) script += opening;
    EXPECT_THAT(list_command_words(script), testing::Contains("one"));
  }
}

RC_GTEST_PROP(CallPolicy, offsets_locate_each_character_in_flattened_call, ()) {
  const auto script =
      *rc::gen::container<std::string>(rc::gen::elementOf(std::string("ab2= \n;&|()<>'\"`$\\{}#")));
  const Bytes flat_call = flatten_exec_call("sh", {"sh", "-c", script});
  for (const SourceText& name : find_program_names("sh", {"sh", "-c", script})) {
    Bytes located;
    for (const std::size_t offset : name.offsets) located += flat_call.at(offset);
    RC_ASSERT(located == name.text);
  }
}

}  // namespace
}  // namespace tocsin
