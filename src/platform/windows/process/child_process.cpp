#include "platform/child_process.h"

#include "platform/replace_process.h"
#include "platform/windows/process/spawn_process.h"

namespace tocsin {
namespace {

// Holds more records than a parent sends before it ends an unresponsive child.
constexpr DWORD kDescriptorPipeBytes = 1 << 20;

std::array<HANDLE, 3> get_standard_handles(const std::map<int, int>& descriptors) {
  std::array handles{GetStdHandle(STD_INPUT_HANDLE), GetStdHandle(STD_OUTPUT_HANDLE),
                     GetStdHandle(STD_ERROR_HANDLE)};
  for (const auto& [number, descriptor] : descriptors) {
    if (number < kChannelDescriptor) handles.at(number) = to_handle(descriptor);
  }
  return handles;
}

}  // namespace

Result<SpawnedProcess> spawn_process(const SpawnOptions& options, LaunchOptions launch) {
  launch.arguments = options.arguments;
  launch.standard_handles = get_standard_handles(options.descriptors);
  if (options.use_new_process_group) launch.creation_flags = CREATE_NEW_PROCESS_GROUP;
  // The child of a process without a console would otherwise get a new one.
  if (options.use_new_process_group || GetConsoleCP() == 0)
    launch.creation_flags |= DETACHED_PROCESS;
  const auto channel = options.descriptors.lower_bound(kChannelDescriptor);
  FileDescriptor read_end;
  FileDescriptor write_end;
  if (channel != options.descriptors.end()) {
    std::array<HANDLE, 2> ends{};
    if (!CreatePipe(&ends[0], &ends[1], nullptr, kDescriptorPipeBytes))
      return make_win32_error("cannot create a pipe");
    read_end = adopt_handle(ends[0]);
    write_end = adopt_handle(ends[1]);
    SetHandleInformation(ends[0], HANDLE_FLAG_INHERIT, HANDLE_FLAG_INHERIT);
    launch.inherited_handles = {ends[0]};
    set_variable(launch.environment, fmt::format("{}={}", kDescriptorPipeVariable, read_end.get()));
  }
  TOCSIN_ASSIGN_OR_RETURN(launched, launch_process(launch));
  SpawnedProcess spawned{std::move(launched)};
  if (write_end.is_valid()) {
    spawned.descriptor_pipe = std::make_unique<DescriptorPipe>(
        std::move(write_end), to_handle(spawned.launched.process), channel->second);
  }
  for (auto entry = channel; entry != options.descriptors.end(); ++entry)
    TOCSIN_RETURN_IF_ERROR(spawned.descriptor_pipe->send_descriptor(entry->second, entry->first));
  ResumeThread(to_handle(spawned.launched.thread));
  return spawned;
}

Result<ChildProcess> ChildProcess::spawn(const SpawnOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(spawned, spawn_process(options, {.environment = get_environment()}));
  ChildProcess child(spawned.launched.process_id, std::move(spawned.launched.process));
  child.resources_ = std::make_shared<SpawnedProcess>(std::move(spawned));
  return child;
}

void ChildProcess::send_signal(int signal_number) const {
  TerminateProcess(to_handle(pidfd_), 128 + signal_number);
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  DWORD exit_code = 0;
  if (WaitForSingleObject(to_handle(pidfd_), to_timeout_ms(timeout)) == WAIT_OBJECT_0 &&
      GetExitCodeProcess(to_handle(pidfd_), &exit_code)) {
    exit_status_ = static_cast<int>(exit_code);
  }
  return exit_status_;
}

Path get_program_path() {
  std::wstring path(32768, L'\0');
  path.resize(GetModuleFileNameW(nullptr, path.data(), static_cast<DWORD>(path.size())));
  return path;
}

Path get_sibling_path(std::string_view name) {
  static const Path directory = get_program_path().parent_path();
  return directory / name;
}

// Windows cannot replace a process, so this one waits and passes on the exit status.
Result<> replace_process(const std::vector<std::string>& arguments) {
  TOCSIN_ASSIGN_OR_RETURN(
      child, ChildProcess::spawn({.arguments = arguments, .use_new_process_group = false}));
  std::signal(SIGINT, SIG_IGN);
  std::exit(child.wait_for_exit().value_or(1));
}

}  // namespace tocsin
