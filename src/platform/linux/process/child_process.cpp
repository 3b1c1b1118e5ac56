#include "platform/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <memory>

namespace tocsin {
namespace {

constexpr std::size_t kChildStackBytes = std::size_t{256} << 10;
// Sanitizers keep state for each thread, which the child shares.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kHasSanitizer = true;
#else
constexpr bool kHasSanitizer = false;
#endif

// Shared with the child, which runs in the parent's memory until execve.
struct SpawnContext {
  std::vector<char*> arguments;
  std::vector<std::pair<int, int>> descriptors;  // (child number, source), ascending.
  bool use_new_process_group;
  long parent_death_signal;
  pid_t parent_pid;
  int error_number = 0;
  std::vector<std::string> argument_storage;
  std::unique_ptr<char[]> stack = std::make_unique_for_overwrite<char[]>(kChildStackBytes);
};

__attribute__((no_sanitize("address", "thread"))) bool install_descriptors(SpawnContext& context) {
  // Sources first move above every target, so that no dup2 overwrites a later source.
  for (auto& [target, source] : context.descriptors) {
    source = fcntl(source, F_DUPFD_CLOEXEC, context.descriptors.back().first + 1);
    if (source < 0) return false;
  }
  if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0) return false;
  for (const auto& [target, source] : context.descriptors) {
    if (syscall(SYS_dup2, source, target) < 0) return false;
  }
  return true;
}

// Calls only async-signal-safe functions.
__attribute__((no_sanitize("address", "thread"))) int execute_child(void* context_pointer) {
  auto& context = *static_cast<SpawnContext*>(context_pointer);
  if (prctl(PR_SET_PDEATHSIG, context.parent_death_signal) == 0 &&
      getppid() == context.parent_pid && (!context.use_new_process_group || setpgid(0, 0) == 0) &&
      install_descriptors(context)) {
    // An all-zero kernel sigaction is SIG_DFL. The raw call leaves sanitizers' handler tables,
    // which the parent shares, unchanged.
    const struct sigaction default_action {};
    for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
      // A failure would set errno, which a running parent shares.
      if (signal_number == SIGKILL || signal_number == SIGSTOP) continue;
      syscall(SYS_rt_sigaction, signal_number, &default_action, nullptr, NSIG / 8);
    }
    sigset_t no_signals;
    sigemptyset(&no_signals);
    sigprocmask(SIG_SETMASK, &no_signals, nullptr);
    restore_descriptor_limit();
    execvp(context.arguments[0], context.arguments.data());
  }
  context.error_number = errno;
  return 127;
}

}  // namespace

Result<ChildProcess> ChildProcess::spawn(const SpawnOptions& options) {
  if (options.arguments.empty()) return make_error("cannot spawn a process: arguments is empty");
  const auto context = std::make_shared<SpawnContext>(
      SpawnContext{{},
                   {options.descriptors.begin(), options.descriptors.end()},
                   options.use_new_process_group,
                   options.parent_death_signal,
                   getpid(),
                   0,
                   options.arguments});
  context->arguments = make_c_string_array(context->argument_storage);
  const bool waits = kHasSanitizer || options.waits_for_exec ||
                     !options.arguments[0].starts_with('/') ||
                     access(context->arguments[0], X_OK) != 0;

  // posix_spawn cannot set PR_SET_PDEATHSIG, and fork would make every page of the parent fault
  // again. Signals are blocked so that no handler runs in the child.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  int pidfd = -1;
  const int pid =
      clone(execute_child, context->stack.get() + kChildStackBytes,
            CLONE_VM | (waits ? CLONE_VFORK : 0) | CLONE_PIDFD | SIGCHLD, context.get(), &pidfd);
  if (pid < 0) context->error_number = errno;
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);

  ChildProcess child(pid, FileDescriptor(pid < 0 ? -1 : pidfd));
  if (pid >= 0 && !waits) {
    child.resources_ = context;
  } else if (context->error_number != 0) {
    errno = context->error_number;
    return make_system_error("cannot execute {}", options.arguments[0]);
  }
  return child;
}

void ChildProcess::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0);
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  if (exit_status_) return exit_status_;
  pollfd entry{.fd = pidfd_.get(), .events = POLLIN};
  const timespec limit{.tv_sec = timeout / std::chrono::seconds(1),
                       .tv_nsec = (timeout % std::chrono::seconds(1)).count()};
  siginfo_t information{};
  if (TEMP_FAILURE_RETRY(ppoll(&entry, 1, &limit, nullptr)) == 1 &&
      TEMP_FAILURE_RETRY(waitid(P_PIDFD, pidfd_.get(), &information, WEXITED)) == 0) {
    exit_status_ = information.si_status + (information.si_code == CLD_EXITED ? 0 : 128);
  }
  return exit_status_;
}

Path get_sibling_path(std::string_view name) {
  static const Path directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  return directory / name;
}

int get_inherited_descriptor(int number) { return number; }

}  // namespace tocsin
