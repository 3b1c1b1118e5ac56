#include "sandbox/linux/spec/library_listing.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/text.h"
#include "platform/child_process.h"
#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxListingBytes = 1 << 20;

Result<SeccompProgram> compile_loader_policy() {
  SeccompPolicy policy(SyscallAction::return_error(ENOSYS));
  policy.add_rules(
      kAllowSyscall,
      {SYS_access,          SYS_arch_prctl, SYS_brk,        SYS_close,    SYS_execve,
       SYS_exit_group,      SYS_faccessat,  SYS_faccessat2, SYS_fstat,    SYS_getcwd,
       SYS_getrandom,       SYS_lseek,      SYS_mmap,       SYS_mprotect, SYS_munmap,
       SYS_newfstatat,      SYS_pread64,    SYS_read,       SYS_readlink, SYS_readlinkat,
       SYS_set_tid_address, SYS_stat,       SYS_statx,      SYS_uname,    SYS_write,
       SYS_writev});
  constexpr std::uint64_t kWriteFlags = O_ACCMODE | O_CREAT | O_TRUNC;
  constexpr auto kClear = ArgumentCondition::Kind::AllBitsClear;
  policy.add_rule(kAllowSyscall, SYS_open, {{1, kClear, kWriteFlags}});
  policy.add_rule(kAllowSyscall, SYS_openat, {{2, kClear, kWriteFlags}});
  return policy.compile();
}

// Calls only async-signal-safe functions.
[[noreturn]] void execute_loader(char* const* arguments, int output, const SeccompProgram& policy,
                                 Duration timeout) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  std::signal(SIGALRM, SIG_DFL);
  alarm(std::chrono::ceil<std::chrono::seconds>(timeout).count());
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(output, stream);
  if (close_range(STDERR_FILENO + 1, ~0U, 0) == 0 && policy.install())
    execv(arguments[0], arguments);
  _exit(127);
}

}  // namespace

Result<std::vector<Path>> list_libraries(const Path& path, const std::string& loader,
                                         Duration timeout) {
  TOCSIN_ASSIGN_OR_RETURN(policy, compile_loader_policy());
  TOCSIN_ASSIGN_OR_RETURN(output, create_memory_file(""));
  const std::vector<std::string> command = {loader, "--list", path};
  const std::vector<char*> arguments = make_c_string_array(command);
  const pid_t process_id = fork();
  if (process_id == 0) execute_loader(arguments.data(), output.get(), policy, timeout);
  int status = 0;
  if (process_id < 0 || TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0)) < 0)
    return make_system_error("cannot run loader={}", loader);
  TOCSIN_ASSIGN_OR_RETURN(listing, read_open_file(output.get(), 0, kMaxListingBytes));
  if (status != 0) {
    const bool has_timed_out = WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
    return make_error("cannot list the libraries of path={} with loader={}: {}", path.string(),
                      loader,
                      has_timed_out ? "it exceeded startup_timeout" : escape_bytes(listing));
  }
  std::vector<Path> libraries;
  for (const std::string& line : split_words(listing, "\n")) {
    const std::size_t start = line.find('/');
    if (start != std::string::npos)
      libraries.emplace_back(line.substr(start, line.rfind(" (0x") - start));
  }
  return libraries;
}

}  // namespace tocsin
