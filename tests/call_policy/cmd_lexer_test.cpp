#include "call_policy/cmd_lexer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "call_policy/call_policy.h"

namespace tocsin {
namespace {

constexpr const char* kInterpreter = R"(C:\Windows\System32\CMD.EXE)";

std::string list_programs(const std::string& script) {
  std::string programs;
  for (const SourceText& name : find_program_names(kInterpreter, {"cmd", "/c", script})) {
    if (name.text != kInterpreter) programs += name.text + ';';
  }
  return programs;
}

TEST(CmdLexer, finds_the_programs_of_a_script) {
  EXPECT_EQ(list_programs("type a&second || (third) | @fourth"), "type;second;third;fourth;");
  EXPECT_EQ(list_programs(R"(echo "a & b" c^&d 2>&1 >out)"), "echo;");
  EXPECT_EQ(list_programs(">out call first & start /b second"), "first;second;");
  EXPECT_EQ(list_programs(R"( ""C:\a b\tool.exe" x & cmd /c inner")"),
            R"(C:\a b\tool.exe;cmd;inner;)");
}

TEST(CmdLexer, slash_starts_an_option_only_unquoted_and_after_start) {
  EXPECT_EQ(list_programs(R"(echo&"/a/b.exe"&call /c.exe&start "" /d e "/f.exe"&/g.exe)"),
            "echo;/a/b.exe;/c.exe;/f.exe;/g.exe;");
}

RC_GTEST_PROP(CmdLexer, reports_the_source_offset_of_every_character, ()) {
  const auto script =
      *rc::gen::container<std::string>(rc::gen::elementOf(std::string("ab \"^&|<>(@/")));
  const Bytes flat_call = flatten_exec_call("cmd", {"cmd", "/c", script});
  for (const SourceText& name : find_program_names("cmd", {"cmd", "/c", script})) {
    for (std::size_t index = 0; index < name.text.size(); ++index)
      RC_ASSERT(name.text[index] == ' ' || flat_call.at(name.offsets[index]) == name.text[index]);
  }
}

}  // namespace
}  // namespace tocsin
