#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "platform/linux/process/ptrace.h"
#include "sandbox/replay_conditions.h"
#include "sandbox/replay_outcome.h"

namespace tocsin {

// A replica lacks the host's programs, so a service that calls access, stat, realpath or open
// before it runs a client's program never reaches execve. This lets one absent path of a replay
// look like a program: the first absolute one whose file name is in the input.
class AssumedProgram {
 public:
  AssumedProgram(const Session& messages, ProgramAssumption assumption, NameSearch contains_name)
      : assumption_(assumption), contains_name_(contains_name) {
    for (const Bytes& message : messages) input_ += message;
  }

  // At a Syscall stop. exec_call_count is the number of the replay's exec calls so far.
  void observe_syscall_stop(int task_id, std::size_t exec_call_count);
  // Removes the calls after the lookup, except a next one that runs the path. They may depend on
  // the answer in other ways, as with a directory that lists the permitted names. A call of the
  // descriptor that open has returned gets the path.
  void remove_dependent_calls(std::vector<ObservedExec>& calls) const;

 private:
  [[nodiscard]] bool is_named_by_input(const std::string& path) const;
  void redirect_open(int task_id, Registers registers, std::size_t exec_call_count);

  ProgramAssumption assumption_;
  NameSearch contains_name_;
  Bytes input_;
  std::optional<std::string> path_;
  bool is_described_ = false;  // access or stat has shown path_ as a file, so it is no directory.
  std::size_t preceding_call_count_ = 0;
  std::map<int, std::uint64_t> path_addresses_by_task_;  // Of redirected calls in progress.
};

}  // namespace tocsin
