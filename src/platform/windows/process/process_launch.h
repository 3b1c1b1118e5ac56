#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "platform/windows/win32.h"

namespace tocsin {

// An entry for UpdateProcThreadAttribute. The value outlives the launch.
struct ProcessAttribute {
  DWORD_PTR key;
  void* value;
  std::size_t value_bytes;
};

struct LaunchOptions {
  // arguments[0] is the program. ".exe" is optional, and a bare name is searched in PATH.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;  // All variables, as NAME=VALUE.
  std::string working_directory;         // Empty: the caller's.
  // Input, output and error; null stands for the null device. No other handle is inherited unless
  // it is in inherited_handles, and has the flag HANDLE_FLAG_INHERIT.
  std::array<HANDLE, 3> standard_handles{};
  std::vector<HANDLE> inherited_handles;
  DWORD creation_flags = 0;
  std::vector<ProcessAttribute> attributes;
  HANDLE token = nullptr;              // Null: the caller's.
  std::optional<std::string> desktop;  // STATION\DESKTOP. Absent: the caller's.
  JOBOBJECT_EXTENDED_LIMIT_INFORMATION limits{};
  // If present, CreateProcess gets it unchanged, and takes the program from it.
  std::optional<std::string> command_line;
  bool outlives_job = false;  // Closing the job then kills nothing.
};

// Closing `job` kills the process and its descendants, so none survives the launching process.
struct LaunchedProcess {
  FileDescriptor job;
  FileDescriptor process;
  FileDescriptor thread;
  int process_id = 0;
};

// The process starts suspended.
[[nodiscard]] Result<LaunchedProcess> launch_process(const LaunchOptions& options);

// Returns the absolute path of the file that launch_process would run.
[[nodiscard]] Result<std::string> find_program(const std::string& name);

// The two are inverses, under the rules of CommandLineToArgvW and the C runtime.
[[nodiscard]] std::string join_command_line(const std::vector<std::string>& arguments);
[[nodiscard]] std::vector<std::string> split_command_line(const std::wstring& command_line);

[[nodiscard]] std::vector<std::string> split_environment_block(const wchar_t* block);
[[nodiscard]] std::vector<std::string> get_environment();
// `assignment` has the form NAME=VALUE. Names are not case-sensitive.
void set_variable(std::vector<std::string>& environment, std::string_view assignment);

}  // namespace tocsin
