#pragma once

#include <poll.h>

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/time.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"

// Signals, limits and descriptors of processes that supervise other processes.
namespace tocsin {

// Blocks signals in the calling thread, for good, and receives them through a descriptor.
class SignalReceiver {
 public:
  explicit SignalReceiver(std::initializer_list<int> signal_numbers);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // Removes one pending signal without blocking.
  std::optional<int> take_signal() const;

 private:
  FileDescriptor descriptor_;
};

// Returns false after the timeout; Duration::max() never expires. Negative descriptors are ignored.
bool poll_descriptors(std::span<pollfd> descriptors, Duration timeout);

// The ID of any of the process's threads is accepted too.
void signal_process(int process_id, int signal_number);
[[nodiscard]] std::string get_signal_name(int signal_number);
[[nodiscard]] bool is_thread_of_process(int task_id, int process_id);

// Makes a process (0: the caller) the leader of a new process group.
void start_process_group(int process_id);
// Detaches the caller from its process group and its controlling terminal. Unlike setsid, this
// creates no scheduler autogroup, which would change the caller's share of the CPU.
void detach_from_terminal();
// Has the kernel reap the caller's children as they exit.
void reap_children_automatically();
// For PID 1 only: kills every other process of its PID namespace and waits for them.
void kill_all_children();
void wait_for_all_children();
// Orphaned descendants become the caller's children.
void adopt_orphans();
void set_parent_death_signal();
// Other processes of the same user cannot trace or inspect a process that is not dumpable.
void set_dumpable(bool is_dumpable);

// Sets one RLIMIT_* of a process (0: the caller), at most to the caller's hard limit.
void set_resource_limit(int process_id, int resource, std::uint64_t soft_limit,
                        std::uint64_t hard_limit);

// Closes every descriptor above 2 that is not listed.
void close_other_descriptors(std::vector<int> kept_descriptors);
// Lists the descriptors that do not close on exec. Requires /proc.
[[nodiscard]] std::vector<int> list_inheritable_descriptors();
// Connects stdin to /dev/null, and stdout and stderr to output_descriptor.
[[nodiscard]] Result<> redirect_standard_streams(int output_descriptor);

[[nodiscard]] std::vector<std::string> get_environment();
// `assignment` has the form NAME=VALUE.
void set_variable(std::vector<std::string>& environment, std::string_view assignment);
// Resolves a program name with the PATH of `environment`.
[[nodiscard]] Result<Path> search_program(const std::string& name, const Path& working_directory,
                                          const std::vector<std::string>& environment);
// Applies to programs that the caller and its descendants execute.
[[nodiscard]] Result<> disable_address_randomization();

struct ProgramInvocation {
  std::string program;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;

  bool operator==(const ProgramInvocation&) const = default;
};

// Starts the program with default signal actions and no signal blocked.
[[nodiscard]] Result<int> spawn_program(const ProgramInvocation& invocation);
// The program inherits the ignored and the blocked signals.
[[nodiscard]] Error exec_program(const ProgramInvocation& invocation);

void set_close_on_exec(int descriptor);
[[nodiscard]] Result<> enter_directory(const std::string& working_directory);

// A unit's SystemCallFilter= kills the caller of a denied syscall, so a child makes the call, with
// arguments of -1.
[[nodiscard]] bool is_syscall_allowed(long number);

// `release` is a version of Linux, such as "6.8".
[[nodiscard]] bool is_kernel_at_least(const char* release);

}  // namespace tocsin
