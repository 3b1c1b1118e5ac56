#include "observer/linux/launch_history.h"

#include <elf.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "observer/linux/service_root.h"
#include "observer/linux/unit_command.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/confinement/socket_activation.h"
#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxStringCount = 4096;
constexpr std::size_t kMaxStringBytes = 128 << 10;  // MAX_ARG_STRLEN.
constexpr std::size_t kMaxArgumentsBytes = 2 << 20;
constexpr std::array kRunVariables = {
    "INVOCATION_ID=", "LISTEN_PID=", "JOURNAL_STREAM=", "SYSTEMD_EXEC_PID=", "WATCHDOG_PID="};

std::vector<std::string> split_strings(std::string_view text) {
  std::vector<std::string> strings;
  for (std::size_t end = 0; (end = text.find('\0')) != std::string_view::npos;) {
    strings.emplace_back(text.substr(0, end));
    text.remove_prefix(end + 1);
  }
  return strings;
}

std::vector<std::uint64_t> decode_words(ByteView bytes) {
  std::vector<std::uint64_t> words(bytes.size() / sizeof(std::uint64_t));
  bytes.copy(reinterpret_cast<char*>(words.data()), words.size() * sizeof(std::uint64_t));
  return words;
}

// The arrays that the kernel has put on the stack. The program may have changed their pointers.
struct InitialStack {
  std::vector<std::uint64_t> argument_pointers;
  std::vector<std::uint64_t> environment_pointers;
  std::map<std::uint64_t, std::uint64_t> auxiliary_values;
};

InitialStack read_initial_stack(const ServiceProcess& process) {
  InitialStack stack;
  const auto values =
      decode_words(read_file(fmt::format("/proc/{}/auxv", process.task_id)).value_or(""));
  for (std::size_t index = 0; index + 1 < values.size(); index += 2)
    stack.auxiliary_values[values[index]] = values[index + 1];
  const auto words = decode_words(read_task_memory(process.task_id, process.stack_address,
                                                   2 * kMaxStringCount * sizeof(std::uint64_t)));
  if (words.size() < 2 || words[0] > words.size() - 2) return stack;
  const auto arguments_end = words.begin() + 1 + static_cast<std::ptrdiff_t>(words[0]);
  stack.argument_pointers = {words.begin() + 1, arguments_end};
  stack.environment_pointers = {arguments_end + 1, std::find(arguments_end + 1, words.end(), 0)};
  return stack;
}

std::vector<std::string> read_strings(int task_id, std::span<const std::uint64_t> pointers) {
  std::vector<std::string> strings;
  std::size_t total_bytes = 0;
  for (const std::uint64_t pointer : pointers) {
    if (total_bytes > kMaxArgumentsBytes) break;
    total_bytes += strings.emplace_back(read_task_string(task_id, pointer, kMaxStringBytes)).size();
  }
  return strings;
}

// Returns nothing if the program has overwritten them. getopt only reorders the pointers.
std::vector<std::string> read_original_arguments(const ServiceProcess& process,
                                                 const InitialStack& stack) {
  std::vector<std::string> arguments = split_strings(read_task_memory(
      process.task_id, process.arguments_address,
      std::min(process.arguments_end - process.arguments_address, kMaxArgumentsBytes)));
  std::set<std::uint64_t> pointers(stack.argument_pointers.begin(), stack.argument_pointers.end());
  std::uint64_t address = process.arguments_address;
  for (const std::string& argument : arguments) {
    pointers.erase(address);
    address += argument.size() + 1;
  }
  const bool has_title = !arguments.empty() && arguments[0].find(' ') != std::string::npos &&
                         read_file_metadata(arguments[0]).inode == 0;
  const bool is_intact = pointers.empty() && arguments.size() == stack.argument_pointers.size();
  return is_intact && !has_title ? arguments : std::vector<std::string>();
}

bool has_copied_arguments(const ServiceProcess& process, const InitialStack& stack) {
  const auto is_lost = [&](std::uint64_t pointer) {
    return pointer == 0 ||
           (pointer >= process.arguments_address && pointer < process.arguments_end);
  };
  const auto& pointers = stack.argument_pointers;
  return !pointers.empty() && std::none_of(pointers.begin() + 1, pointers.end(), is_lost);
}

// A title such as "nginx: master process nginx -c FILE" repeats the command. Its original length
// and the remaining pointers of argv show where each argument ends.
std::vector<std::string> parse_title(const ServiceProcess& process, const InitialStack& stack,
                                     const Path& program) {
  const std::string title =
      read_task_string(process.task_id, process.arguments_address, kMaxStringBytes);
  const std::size_t name_offset = title.find(program.filename().string() + ' ');
  if (name_offset == std::string::npos) return {program};
  std::string command = title.substr(title.rfind(' ', name_offset) + 1,
                                     process.arguments_end - process.arguments_address - 1) +
                        '\0';
  for (const std::uint64_t pointer : stack.argument_pointers) {
    // The server has cleared argv[1].
    const std::size_t end =
        pointer == 0 ? command.find(' ') : pointer - process.arguments_address - 1;
    if (end < command.size()) command[end] = '\0';
  }
  return split_strings(command);
}

bool is_same_program(const Path& path, const Path& executable) {
  std::error_code error;
  return std::filesystem::weakly_canonical(path, error) == executable;
}

// Replacing a file detaches the mounts on it, such as that of a unit's ExecPaths=. /proc then shows
// "/" for its path, and only the argument of the execve names it.
std::string read_executable_path(const ServiceProcess& process) {
  const std::string link = read_task_link(process.task_id, "exe");
  if (link != "/") return remove_root_prefix(link, find_root_prefix(process.task_id));
  const Path path =
      Path(read_task_link(process.task_id, "cwd")) /
      read_task_string(process.task_id, read_initial_stack(process).auxiliary_values[AT_EXECFN],
                       kMaxStringBytes);
  std::error_code error;
  // Another root's symlinks cannot be followed from here.
  return find_service_root(process.task_id) == "/" ? std::filesystem::weakly_canonical(path, error)
                                                   : path.lexically_normal();
}

// A server may have left the directory to which its relative arguments refer. Returns the first
// candidate in which most of them exist.
std::string choose_working_directory(const Launch& launch, const std::string& current_directory,
                                     const Path& root) {
  std::vector<std::string> candidates = {current_directory, launch.working_directory};
  for (const std::string& variable : launch.command.environment) {
    if (variable.starts_with("PWD=")) candidates.push_back(variable.substr(std::strlen("PWD=")));
  }
  std::string best_directory = "/";
  int best_count = -1;
  for (const std::string& candidate : candidates) {
    std::error_code error;
    // Another root's symlinks cannot be followed from here.
    const Path directory = root == "/" ? std::filesystem::canonical(candidate, error)
                                       : Path(candidate).lexically_normal();
    if (error || !candidate.starts_with('/') ||
        !std::filesystem::is_directory(root / directory.relative_path(), error))
      continue;
    int count = 0;
    for (const std::string& argument : launch.command.arguments) {
      for (const std::string& word : split_argument(argument))
        count += std::filesystem::exists(root / (directory / word).relative_path(), error) ? 1 : 0;
    }
    if (count > best_count) std::tie(best_directory, best_count) = std::pair(directory, count);
  }
  return best_directory;
}

}  // namespace

std::vector<std::string> get_exec_arguments(const ExecEvent& event) {
  const std::string strings(event.strings, event.arguments_bytes);
  return split_strings(strings.ends_with('\0') ? strings : strings + '\0');
}

std::string get_invocation_id(const ExecEvent& event) {
  constexpr std::string_view kPrefix = "INVOCATION_ID=";
  for (const std::string& variable :
       split_strings({event.strings + event.arguments_bytes, event.environment_bytes})) {
    if (variable.starts_with(kPrefix)) return variable.substr(kPrefix.size());
  }
  return {};
}

void LaunchHistory::record_exec(const ExecEvent& event) {
  std::erase_if(launches_,
                [&](const auto& entry) { return entry.first == event.arguments_address; });
  if (event.is_truncated != 0) return;
  if (launches_.size() == kMaxExecCount) launches_.pop_back();
  launches_.emplace_front(
      event.arguments_address,
      Launch{{"", get_exec_arguments(event),
              split_strings({event.strings + event.arguments_bytes, event.environment_bytes})},
             read_task_link(static_cast<int>(event.header.process_id), "cwd"),
             event.user_id,
             event.group_id});
}

Launch LaunchHistory::recover_launch(const ServiceProcess& process,
                                     const std::string& executable) const {
  const int task_id = process.task_id;
  InitialStack stack = read_initial_stack(process);
  Launch launch{{executable, read_original_arguments(process, stack)},
                {},
                static_cast<std::uint32_t>(stack.auxiliary_values[AT_UID]),
                static_cast<std::uint32_t>(stack.auxiliary_values[AT_GID])};
  auto& [program, arguments, environment] = launch.command;
  if (!arguments.empty()) {
    environment = read_task_strings(task_id, "environ");
    return launch;
  }
  Result<UnitCommand> unit = unit_.empty() ? make_error("no unit") : read_unit_command(unit_);
  if (unit && find_service_root(task_id) != "/" &&
      Path(unit->program).filename() != Path(executable).filename())
    unit = make_error("the unit runs a container manager");
  // The path that execve received. A program can act on its name, and no title reaches it.
  const std::string path =
      read_task_string(task_id, stack.auxiliary_values[AT_EXECFN], kMaxStringBytes);
  if (unit &&
      (is_same_program(unit->program, executable) || !has_copied_arguments(process, stack))) {
    program = is_same_program(unit->program, executable) ? executable : unit->program;
    arguments = unit->arguments;
  } else if (has_copied_arguments(process, stack)) {
    arguments = read_strings(task_id, stack.argument_pointers);
    arguments[0] = path;
  } else {
    arguments = parse_title(process, stack, path);
  }
  environment = {kDefaultUnitPath};
  if (unit) launch.working_directory = unit->working_directory;
  for (const std::string& variable : unit ? unit->environment : std::vector<std::string>())
    set_variable(environment, variable);
  for (const std::string& variable : read_strings(task_id, stack.environment_pointers)) {
    if (variable.find('=') < variable.find(' ')) set_variable(environment, variable);
  }
  return launch;
}

Result<Launch> LaunchHistory::find_launch(const ServiceProcess& process) const {
  const Path prefix = find_root_prefix(process.task_id);
  const std::string executable = read_executable_path(process);
  const auto observed = std::ranges::find_if(
      launches_, [&](const auto& entry) { return entry.first == process.arguments_address; });
  Launch launch =
      observed != launches_.end() ? observed->second : recover_launch(process, executable);
  if (observed != launches_.end()) launch.command.program = executable;
  const std::string current_directory = read_task_link(process.task_id, "cwd");
  // Everything was read from a living process if this last link was.
  if (executable.empty() || current_directory.empty() || launch.command.arguments.empty())
    return make_error("cannot read the command of pid={}", process.process_id);
  launch.working_directory = remove_root_prefix(launch.working_directory, prefix);
  launch.working_directory = choose_working_directory(
      launch, remove_root_prefix(current_directory, prefix), find_service_root(process.task_id));
  std::vector<std::string>& environment = launch.command.environment;
  std::erase_if(environment, [](const std::string& variable) {
    return variable.find('=') == std::string::npos ||
           std::ranges::any_of(kRunVariables,
                               [&](const char* name) { return variable.starts_with(name); });
  });
  launch.activated_sockets =
      read_activated_sockets(process.task_id, process.process_id, environment);
  if (launch.activated_sockets.empty()) remove_descriptor_variables(environment);
  set_variable(environment, kLiteralCommandVariable);
  return launch;
}

}  // namespace tocsin
