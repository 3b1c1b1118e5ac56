#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include "cli/enrolment_commands.h"
#include "platform/child_process.h"

namespace tocsin {

Result<> start_packaged_agent() {
  TOCSIN_ASSIGN_OR_RETURN(
      process, ChildProcess::spawn(
                   {.arguments = {"systemctl", "--quiet", "enable", "--now", "tocsin.service"},
                    .descriptors = {{1, 2}}}));
  if (process.wait_for_exit() == 0) return {};
  return make_error("`systemctl enable --now tocsin` failed; see `journalctl -u tocsin`");
}

// A ChildProcess would end with this process.
Result<int> start_detached_agent(const Path& config_path, const Path& log_path) {
  TOCSIN_ASSIGN_OR_RETURN(log_file, open_for_append(log_path, 0600));
  const std::vector<std::string> arguments = {get_sibling_path("tocsin"), "agent", "-c",
                                              std::filesystem::absolute(config_path)};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, log_file.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log_file.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t process_id = 0;
  const int error_number = posix_spawn(&process_id, arguments.front().c_str(), &actions,
                                       &attributes, make_c_string_array(arguments).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return process_id;
  errno = error_number;
  return make_system_error("cannot start {}", arguments.front());
}

}  // namespace tocsin
