#include "platform/linux/process/process_control.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <csignal>
#include <cstring>

#include "common/text.h"
#include "platform/child_process.h"
#include "platform/service_program.h"

namespace tocsin {

SignalReceiver::SignalReceiver(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // The kernel does not send SIGCHLD to a process that ignores it.
  for (const int signal_number : signal_numbers) std::signal(signal_number, SIG_DFL);
  descriptor_.reset(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
}

std::optional<int> SignalReceiver::take_signal() const {
  signalfd_siginfo info{};
  if (read(descriptor_.get(), &info, sizeof(info)) != sizeof(info)) return std::nullopt;
  return static_cast<int>(info.ssi_signo);
}

bool poll_descriptors(std::span<pollfd> descriptors, Duration timeout) {
  const std::int64_t nanoseconds = std::max(timeout, Duration::zero()).count();
  const timespec time{nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
  return TEMP_FAILURE_RETRY(ppoll(descriptors.data(), descriptors.size(),
                                  timeout == Duration::max() ? nullptr : &time, nullptr)) > 0;
}

bool wait_until_readable(int descriptor, Duration timeout) {
  pollfd entry{descriptor, POLLIN, 0};
  return poll_descriptors({&entry, 1}, timeout);
}

void signal_process(int process_id, int signal_number) {
  if (process_id > 0) kill(process_id, signal_number);
}

std::string get_signal_name(int signal_number) {
  const char* name = sigabbrev_np(signal_number);
  return name ? fmt::format("SIG{}", name) : fmt::format("signal {}", signal_number);
}

bool is_thread_of_process(int task_id, int process_id) {
  return tgkill(process_id, task_id, 0) == 0 || errno == EPERM;
}

bool is_syscall_allowed(long number) {
  if (prctl(PR_GET_SECCOMP) == 0) return true;
  const pid_t child_id = fork();
  if (child_id == 0) {
    prctl(PR_SET_DUMPABLE, 0);
    syscall(number, -1, -1, -1);
    _exit(0);
  }
  int status = 0;
  return child_id > 0 && waitpid(child_id, &status, 0) == child_id && WIFEXITED(status);
}

bool is_kernel_at_least(const char* release) {
  utsname names{};
  return uname(&names) == 0 && strverscmp(names.release, release) >= 0;
}

void start_process_group(int process_id) { setpgid(process_id, process_id); }

void detach_from_terminal() {
  start_process_group(0);
  const FileDescriptor terminal(open("/dev/tty", O_RDONLY | O_NOCTTY | O_CLOEXEC));
  if (terminal.is_valid()) ioctl(terminal.get(), TIOCNOTTY);
}

void reap_children_automatically() { std::signal(SIGCHLD, SIG_IGN); }

void wait_for_all_children() {
  while (waitpid(-1, nullptr, __WALL) > 0 || errno == EINTR) {
  }
}

void kill_all_children() {
  assert(getpid() == 1);
  // kill(-1) visits every process of the machine under a global lock, so it is avoided if possible.
  if (waitpid(-1, nullptr, __WALL | WNOHANG) < 0) return;
  kill(-1, SIGKILL);
  wait_for_all_children();
}

Result<> disable_address_randomization() {
  if (personality(ADDR_NO_RANDOMIZE) < 0) {
    return make_system_error("cannot disable address randomisation (see LockPersonality=)");
  }
  return {};
}

void adopt_orphans() { prctl(PR_SET_CHILD_SUBREAPER, 1L); }

void set_parent_death_signal() { prctl(PR_SET_PDEATHSIG, long{SIGKILL}); }

void set_dumpable(bool is_dumpable) { prctl(PR_SET_DUMPABLE, is_dumpable ? 1L : 0L); }

void set_resource_limit(int process_id, int resource, std::uint64_t soft_limit,
                        std::uint64_t hard_limit) {
  const auto kind = static_cast<__rlimit_resource>(resource);
  rlimit limit{};
  if (getrlimit(kind, &limit) != 0) return;
  limit.rlim_max = std::min(limit.rlim_max, hard_limit);
  limit.rlim_cur = std::min(limit.rlim_max, soft_limit);
  prlimit(process_id, kind, &limit, nullptr);
}

void close_other_descriptors(std::vector<int> kept_descriptors) {
  std::sort(kept_descriptors.begin(), kept_descriptors.end());
  int first = STDERR_FILENO + 1;
  for (const int kept : kept_descriptors) {
    if (kept > first) close_range(first, kept - 1, 0);
    first = std::max(first, kept + 1);
  }
  close_range(first, ~0U, 0);
}

std::vector<int> list_inheritable_descriptors() {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(entry.path().filename());
    if (fcntl(descriptor, F_GETFD) == 0) descriptors.push_back(descriptor);
  }
  return descriptors;
}

Result<> redirect_standard_streams(int output_descriptor) {
  const FileDescriptor null_device(open("/dev/null", O_RDONLY | O_CLOEXEC));
  if (dup2(null_device.get(), STDIN_FILENO) < 0 || dup2(output_descriptor, STDOUT_FILENO) < 0 ||
      dup2(output_descriptor, STDERR_FILENO) < 0) {
    return make_system_error("cannot redirect the standard streams");
  }
  return {};
}

std::vector<std::string> get_environment() {
  std::vector<std::string> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment.emplace_back(*variable);
  }
  return environment;
}

void set_variable(std::vector<std::string>& environment, std::string_view assignment) {
  const std::string_view prefix = assignment.substr(0, assignment.find('=') + 1);
  if (prefix.empty()) return;
  std::erase_if(environment, [&](const std::string& entry) { return entry.starts_with(prefix); });
  environment.emplace_back(assignment);
}

Result<Path> search_program(const std::string& name, const Path& working_directory,
                            const std::vector<std::string>& environment) {
  std::vector<std::string> directories = {"/usr/local/bin", "/usr/bin", "/bin"};
  for (const std::string& variable : environment) {
    if (variable.starts_with("PATH=")) directories = split_words(variable.substr(5), ":");
  }
  if (name.find('/') != std::string::npos) directories = {working_directory};
  for (const std::string& directory : directories) {
    const Path path = working_directory / directory / name;
    struct stat file {};
    if (stat(path.c_str(), &file) == 0 && S_ISREG(file.st_mode) && (file.st_mode & 0111) != 0)
      return path;
  }
  return make_error("program={} does not exist or is not executable", name);
}

Result<Path> find_service_program(const std::string& name, const Path& working_directory,
                                  const std::vector<std::string>& assignments) {
  std::vector<std::string> environment = get_environment();
  for (const std::string& assignment : assignments) set_variable(environment, assignment);
  std::error_code error;
  return search_program(name, absolute("." / working_directory, error), environment);
}

Result<int> spawn_program(const ProgramInvocation& invocation) {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, invocation.program.c_str(), nullptr, &attributes,
                  make_c_string_array(invocation.arguments).data(),
                  make_c_string_array(invocation.environment).data());
  posix_spawnattr_destroy(&attributes);
  if (error_number == 0) return process_id;
  errno = error_number;
  return make_system_error("cannot execute program={}", invocation.program);
}

Error exec_program(const ProgramInvocation& invocation) {
  restore_descriptor_limit();
  execve(invocation.program.c_str(), make_c_string_array(invocation.arguments).data(),
         make_c_string_array(invocation.environment).data());
  return make_system_error("cannot execute program={}", invocation.program).value();
}

void set_close_on_exec(int descriptor) { fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

Result<> enter_directory(const std::string& working_directory) {
  if (chdir(working_directory.c_str()) != 0) {
    return make_system_error("cannot enter working_directory={}", working_directory);
  }
  return {};
}

}  // namespace tocsin
