#include "platform/windows/process/process_launch.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "platform/child_process.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

RC_GTEST_PROP(CommandLine, preserves_arguments_with_quotes_and_backslashes, ()) {
  const auto argument =
      rc::gen::container<std::string>(rc::gen::element('a', ' ', '\t', '"', '\\'));
  auto arguments = *rc::gen::container<std::vector<std::string>>(argument);
  arguments.insert(arguments.begin(), R"(C:\Program Files\dépôt.exe)");
  RC_ASSERT(split_command_line(to_utf16(join_command_line(arguments))) == arguments);
}

TEST(ChildProcess, reports_output_exit_status_and_a_missing_program) {
  const TemporaryDirectory directory;
  const Path output_path = directory.get_path() / "output";
  const FileDescriptor output = require_value(open_for_append(output_path, 0600));
  ChildProcess child =
      require_value(ChildProcess::spawn({{"cmd", "/c", "echo text&exit 7"}, {{1, output.get()}}}));
  EXPECT_EQ(child.wait_for_exit(), 7);
  EXPECT_EQ(require_value(read_file(output_path)), "text\r\n");
  EXPECT_FALSE(ChildProcess::spawn({{"missing-program"}}));
}

TEST(Environment, replaces_a_variable_whatever_its_case) {
  std::vector<std::string> environment{"Path=a", "PATHEXT=b"};
  set_variable(environment, "PATH=c");
  EXPECT_EQ(environment, (std::vector<std::string>{"PATHEXT=b", "PATH=c"}));
}

}  // namespace
}  // namespace tocsin
