#include "platform/windows/process/process_launch.h"

#include <shellapi.h>

#include <algorithm>

#include "platform/service_program.h"
#include "platform/windows/io/open_file.h"

namespace tocsin {
namespace {

constexpr DWORD_PTR kJobListAttribute = 0x2000d;  // PROC_THREAD_ATTRIBUTE_JOB_LIST
constexpr std::size_t kMaxPathLength = 32768;

std::string quote_argument(const std::string& argument) {
  if (!argument.empty() && argument.find_first_of(" \t\n\v\"") == std::string::npos)
    return argument;
  std::string result = "\"";
  std::size_t backslash_count = 0;
  for (const char character : argument) {
    if (character == '"') result.append(backslash_count + 1, '\\');
    backslash_count = character == '\\' ? backslash_count + 1 : 0;
    result += character;
  }
  return result.append(backslash_count, '\\') + '"';
}

std::wstring make_environment_block(std::vector<std::string> environment) {
  std::ranges::sort(environment, [](const std::string& left, const std::string& right) {
    return _stricmp(left.c_str(), right.c_str()) < 0;
  });
  std::wstring block;
  for (const std::string& variable : environment) block += to_utf16(variable) + L'\0';
  return block + L'\0';
}

struct AttributeListDeleter {
  void operator()(LPPROC_THREAD_ATTRIBUTE_LIST list) const {
    DeleteProcThreadAttributeList(list);
    operator delete(list);
  }
};
using AttributeList = std::unique_ptr<_PROC_THREAD_ATTRIBUTE_LIST, AttributeListDeleter>;

Result<AttributeList> make_attribute_list(const std::vector<ProcessAttribute>& attributes) {
  SIZE_T list_bytes = 0;
  InitializeProcThreadAttributeList(nullptr, attributes.size(), 0, &list_bytes);
  AttributeList list(static_cast<LPPROC_THREAD_ATTRIBUTE_LIST>(operator new(list_bytes)));
  InitializeProcThreadAttributeList(list.get(), attributes.size(), 0, &list_bytes);
  for (const auto& [key, value, value_bytes] : attributes) {
    if (!UpdateProcThreadAttribute(list.get(), 0, key, value, value_bytes, nullptr, nullptr))
      return make_win32_error("cannot set process attribute={:#x}", key);
  }
  return list;
}

Result<FileDescriptor> create_job(const LaunchOptions& options) {
  JOBOBJECT_EXTENDED_LIMIT_INFORMATION limits = options.limits;
  limits.BasicLimitInformation.LimitFlags |=
      options.outlives_job
          ? JOB_OBJECT_LIMIT_BREAKAWAY_OK
          : JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE | JOB_OBJECT_LIMIT_DIE_ON_UNHANDLED_EXCEPTION;
  FileDescriptor job = adopt_handle(CreateJobObjectW(nullptr, nullptr));
  if (!job.is_valid() || !SetInformationJobObject(to_handle(job), JobObjectExtendedLimitInformation,
                                                  &limits, sizeof(limits))) {
    return make_win32_error("cannot create a job");
  }
  return job;
}

// Returns a handle of the null device if `handle` is not valid.
FileDescriptor make_inheritable_copy(HANDLE handle) {
  const auto duplicate = [](HANDLE source) {
    HANDLE copy = nullptr;
    if (source != INVALID_HANDLE_VALUE)
      DuplicateHandle(GetCurrentProcess(), source, GetCurrentProcess(), &copy, 0, TRUE,
                      DUPLICATE_SAME_ACCESS);
    return adopt_handle(copy);
  };
  if (FileDescriptor copy = duplicate(handle); copy.is_valid()) return copy;
  const Result<FileDescriptor> null_device = open_file("NUL", GENERIC_READ | GENERIC_WRITE);
  return null_device ? duplicate(to_handle(*null_device)) : FileDescriptor();
}

}  // namespace

Result<std::string> find_program(const std::string& name) {
  // The default search would start in the current directory.
  const wchar_t* search_path = Path(name).has_parent_path() ? L"." : _wgetenv(L"PATH");
  std::wstring path(kMaxPathLength, L'\0');
  path.resize(SearchPathW(search_path, to_utf16(name).c_str(), L".exe", kMaxPathLength, path.data(),
                          nullptr));
  if (path.empty()) return make_win32_error("cannot execute {}", name);
  return to_utf8(path);
}

Result<Path> find_service_program(const std::string& name, const Path& working_directory,
                                  const std::vector<std::string>& /*assignments*/) {
  const Path directory =
      std::filesystem::absolute(working_directory.empty() ? "." : working_directory);
  TOCSIN_ASSIGN_OR_RETURN(
      program, find_program(Path(name).has_parent_path() ? (directory / name).string() : name));
  return Path(program);
}

Result<LaunchedProcess> launch_process(const LaunchOptions& options) {
  if (options.arguments.empty()) return make_error("cannot spawn a process: arguments is empty");
  TOCSIN_ASSIGN_OR_RETURN(program, find_program(options.arguments[0]));
  TOCSIN_ASSIGN_OR_RETURN(job, create_job(options));
  HANDLE job_handle = to_handle(job);
  std::vector<HANDLE> handles = options.inherited_handles;
  std::vector<FileDescriptor> streams;
  for (HANDLE handle : options.standard_handles)
    handles.push_back(to_handle(streams.emplace_back(make_inheritable_copy(handle))));
  std::vector<ProcessAttribute> attributes = options.attributes;
  attributes.push_back(
      {PROC_THREAD_ATTRIBUTE_HANDLE_LIST, handles.data(), std::span(handles).size_bytes()});
  attributes.push_back({kJobListAttribute, &job_handle, sizeof(job_handle)});
  TOCSIN_ASSIGN_OR_RETURN(attribute_list, make_attribute_list(attributes));

  std::wstring desktop = to_utf16(options.desktop.value_or(""));
  STARTUPINFOEXW startup{{.cb = sizeof(startup),
                          .lpDesktop = options.desktop ? desktop.data() : nullptr,
                          .dwFlags = STARTF_USESTDHANDLES,
                          .hStdInput = to_handle(streams[0]),
                          .hStdOutput = to_handle(streams[1]),
                          .hStdError = to_handle(streams[2])},
                         attribute_list.get()};
  std::wstring command_line =
      to_utf16(options.command_line.value_or(join_command_line(options.arguments)));
  std::wstring environment = make_environment_block(options.environment);
  const std::wstring directory = to_utf16(options.working_directory);
  PROCESS_INFORMATION created{};
  const auto create_process = [&](auto... arguments) {
    return options.token != nullptr ? CreateProcessAsUserW(options.token, arguments...)
                                    : CreateProcessW(arguments...);
  };
  if (!create_process(options.command_line ? nullptr : to_utf16(program).c_str(),
                      command_line.data(), nullptr, nullptr, TRUE,
                      options.creation_flags | CREATE_SUSPENDED | CREATE_UNICODE_ENVIRONMENT |
                          EXTENDED_STARTUPINFO_PRESENT,
                      environment.data(), directory.empty() ? nullptr : directory.c_str(),
                      &startup.StartupInfo, &created)) {
    return make_win32_error("cannot execute {}", program);
  }
  return LaunchedProcess{std::move(job), adopt_handle(created.hProcess),
                         adopt_handle(created.hThread), static_cast<int>(created.dwProcessId)};
}

std::string join_command_line(const std::vector<std::string>& arguments) {
  std::string command_line;
  for (const std::string& argument : arguments)
    command_line += (command_line.empty() ? "" : " ") + quote_argument(argument);
  return command_line;
}

std::vector<std::string> split_command_line(const std::wstring& command_line) {
  if (command_line.empty()) return {};  // CommandLineToArgvW would return the caller's path.
  int count = 0;
  const LocalMemory<wchar_t*> words(CommandLineToArgvW(command_line.c_str(), &count));
  std::vector<std::string> arguments;
  for (const wchar_t* word : std::span(words.get(), count)) arguments.push_back(to_utf8(word));
  return arguments;
}

std::vector<std::string> split_environment_block(const wchar_t* block) {
  std::vector<std::string> environment;
  for (std::wstring_view entry = block; !entry.empty(); entry = entry.data() + entry.size() + 1)
    environment.push_back(to_utf8(entry));
  return environment;
}

std::vector<std::string> get_environment() {
  wchar_t* block = GetEnvironmentStringsW();
  std::vector<std::string> environment = split_environment_block(block);
  FreeEnvironmentStringsW(block);
  return environment;
}

void set_variable(std::vector<std::string>& environment, std::string_view assignment) {
  std::erase_if(environment, [&](const std::string& entry) {
    return _strnicmp(entry.c_str(), assignment.data(), assignment.find('=') + 1) == 0;
  });
  environment.emplace_back(assignment);
}

}  // namespace tocsin
