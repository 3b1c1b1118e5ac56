#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"
#include "platform/signals.h"

namespace tocsin {

// The descriptor on which a helper process finds its channel to the agent.
inline constexpr int kChannelDescriptor = 3;

// Returns the descriptor that the parent gave the number in SpawnOptions::descriptors.
[[nodiscard]] int get_inherited_descriptor(int number);

struct SpawnOptions {
  // arguments[0] is the program; it is searched in PATH if it has no slash.
  std::vector<std::string> arguments;
  // Maps a descriptor number in the child to a descriptor of the parent. The child inherits 0, 1
  // and 2 unless they are listed, and no others.
  std::map<int, int> descriptors;
  // A child in its own process group does not receive the terminal's Ctrl-C.
  bool use_new_process_group = true;
  int parent_death_signal = kKillSignal;
  // On a saturated CPU, a new process waits hundreds of milliseconds for its first turn. If this is
  // false, spawn() does not wait with it, and a failure after its own checks is exit status 127.
  bool waits_for_exec = true;
};

// Owns a child process: destruction kills and reaps it. By default the kernel also kills the child
// when the *thread* that spawned it exits, so no child survives SIGKILL of its parent.
class ChildProcess {
 public:
  [[nodiscard]] static Result<ChildProcess> spawn(const SpawnOptions& options);

  ChildProcess(ChildProcess&& other) noexcept = default;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  ~ChildProcess();

  [[nodiscard]] int get_pid() const { return pid_; }

  // On Windows every signal ends the process at once.
  void send_signal(int signal_number) const;
  // Returns the exit status (128 + N after signal N), or std::nullopt after the timeout.
  [[nodiscard]] std::optional<int> wait_for_exit(Duration timeout = Duration::max());

 private:
  ChildProcess(int pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}
  void kill_and_reap();

  int pid_;
  FileDescriptor pidfd_;
  std::optional<int> exit_status_;
  std::shared_ptr<void> resources_;  // What else must last as long as the process.
};

// Returns the path of `name` in the directory of the running executable.
[[nodiscard]] Path get_sibling_path(std::string_view name);

// Returns a null-terminated array for execve. The pointers refer into `strings`.
[[nodiscard]] std::vector<char*> make_c_string_array(const std::vector<std::string>& strings);

}  // namespace tocsin
