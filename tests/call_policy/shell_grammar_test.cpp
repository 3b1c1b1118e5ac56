#include <gmock/gmock.h>

#include <cstdio>
#include <random>
#include <regex>
#include <set>

#include "call_policy/call_policy.h"

namespace tocsin {
namespace {

using Names = std::vector<std::string>;

Names list_programs(const std::string& path, const Names& arguments) {
  Names names;
  for (const SourceText& name : find_program_names(path, arguments)) names.push_back(name.text);
  return {names.begin() + 1, names.end()};
}

Names list_script_programs(const std::string& shell, const std::string& script) {
  return list_programs(shell, {shell, "-c", script});
}

TEST(ShellGrammar, reads_each_script_in_the_dialect_of_its_shell) {
  EXPECT_EQ(list_script_programs("/bin/dash", "one; [[ x; two"), (Names{"one", "[[", "two"}));
  EXPECT_EQ(list_script_programs("/bin/dash", "one &>file two"), (Names{"one", "two"}));
  for (const char* script : {"[[ data && data ]] && one", "names=('data' other); one",
                             "((data)); one", "one &>file data", "one $'\\'; data'"}) {
    EXPECT_EQ(list_script_programs("/bin/bash", script), Names{"one"}) << script;
  }
}

TEST(ShellGrammar, ignores_wrappers_that_run_nothing) {
  EXPECT_EQ(list_script_programs("/bin/bash", "command -v -- data"), Names{"command"});
  EXPECT_EQ(list_programs("/usr/bin/sudo", {"sudo", "-l", "data"}), Names{});
  for (const char* path : {"/srv/helpers/time", "/srv/helpers/eval", "/srv/helpers/cmd"})
    EXPECT_EQ(list_programs(path, {"helper", "data", "data"}), Names{}) << path;
  EXPECT_EQ(list_programs("/usr/bin/time", {"time", "one"}), Names{"one"});
}

TEST(CmdGrammar, skips_the_title_and_directory_of_start) {
  for (const char* script : {R"(start "data" /b /wait one)", R"(start "" "one" data)",
                             R"(start /d data one)", R"(start /b "data" one "data")"}) {
    EXPECT_EQ(list_programs("cmd", {"cmd", "/c", script}), Names{"one"}) << script;
  }
}

#ifdef __linux__
// Every command of these forms is reached. C stands for commands, W for a word that is data, and N
// for a new name that no program has.
const Names kCommandForms = {"N W",
                             "N W W",
                             "C; C",
                             "C\nC",
                             "N | N",
                             "( C )",
                             "{ C; }",
                             "A=W N",
                             "N >/dev/null W",
                             "if ! N; then C; fi",
                             "for v in W a; do C; done",
                             "set a; for v do C; done",
                             "case in in N|in) C;; esac",
                             "f() { N; }; f",
                             "command N",
                             "command -v -- N >&2",
                             "N <<E\nN $(N)\n\tE\nN\nE\nN",
                             "N <<'E'\n$(N)\nE\nN",
                             "N # ; N\nN",
                             "eval 'N; N'",
                             "N &>/dev/null N; wait",
                             "[[ N == x || N ]]",
                             "(( N + 1 ))"};
const Names kBashForms = {"a=(N W); N",
                          "a[1]=N N",
                          "a+=W N",
                          "N <(N); wait $!",
                          "N <<<W",
                          "function g { N; }; g",
                          "for ((i=0;i<1;i++)) do C; done",
                          "case a in a) N;& N) N;; esac",
                          "N $'\\'; N'",
                          "((N); N)"};
const Names kWordForms = {"N",         "'N; N'",      "\"N; N\"",         "a\\;N",
                          "$( C )",    "\"$( C )\"",  "`N \\`N\\``",      "`N # N`",
                          "${u:-N;N}", "${u:-'};N'}", "\"${u:-'$(N)'}\"", "$((1+(2*N)))",
                          "'$(N)'"};

std::string expand_form(const std::string& form, const Names& commands, int depth,
                        std::mt19937& generator, int& name_count) {
  std::string script;
  for (const char character : form) {
    if (character == 'N' || (depth == 0 && (character == 'C' || character == 'W'))) {
      script += "absent" + std::to_string(name_count++);
    } else if (character == 'C' || character == 'W') {
      const Names& forms = character == 'C' ? commands : kWordForms;
      script += expand_form(forms[generator() % forms.size()], commands, depth - 1, generator,
                            name_count);
    } else {
      script += character;
    }
  }
  return script;
}

// Returns the shell's error messages.
std::string run_script(const std::string& shell, const std::string& script) {
  const std::string quoted = std::regex_replace(script, std::regex("'"), "'\\''");
  const std::string command =
      "LC_ALL=C PATH=/nonexistent " + shell + " -c '" + quoted + "' 2>&1 </dev/null";
  FILE* const stream = popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
  std::string output;
  for (int character = 0; (character = std::fgetc(stream)) != EOF;) output += char(character);
  pclose(stream);
  return output;
}

class RealShell : public testing::TestWithParam<std::string> {};

TEST_P(RealShell, lexer_finds_exactly_the_programs_that_the_shell_looks_up) {
  const std::string shell = "/bin/" + GetParam();
  Names commands = kCommandForms;
  if (GetParam() == "bash") {
    // Bash reports a missing command to the redirected descriptor.
    std::erase(commands, "N &>/dev/null N; wait");
    commands.insert(commands.end(), kBashForms.begin(), kBashForms.end());
  }
  int compared_count = 0;
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 generator(seed);
    int name_count = 0;
    const std::string script = expand_form("C", commands, 3, generator, name_count);
    const std::string output = run_script(shell, script);
    if (output.find("yntax error") != std::string::npos) continue;
    std::set<std::string> found;
    for (const std::string& name : list_script_programs(shell, script)) {
      if (name.starts_with("absent")) found.insert(name);
    }
    // The messages of concurrent commands can interleave, so only the names are compared.
    std::set<std::string> expected;
    const std::regex name_pattern("absent[0-9]+");
    for (std::sregex_iterator match(output.begin(), output.end(), name_pattern);
         match != std::sregex_iterator(); ++match)
      expected.insert(match->str());
    EXPECT_EQ(found, expected) << "seed=" << seed << " script:\n"
                               << script << "\noutput:\n"
                               << output;
    ++compared_count;
  }
  EXPECT_GT(compared_count, 200);
}

INSTANTIATE_TEST_SUITE_P(ShellGrammar, RealShell, testing::Values("dash", "bash"));
#endif

}  // namespace
}  // namespace tocsin
