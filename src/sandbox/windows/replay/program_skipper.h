#pragma once

#include "sandbox/replay_conditions.h"
#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

// Makes a replica's CreateProcess succeed without a process: the caller gets a signalled event as
// its handle, and the exit code and output of ReplayConditions. Requires the debugger's lock.
class ProgramSkipper {
 public:
  ProgramSkipper(TargetProcess& process, Breakpoints& breakpoints)
      : process_(process), breakpoints_(breakpoints) {}

  [[nodiscard]] Result<> add_hooks(const LoadedModule& module);
  void set_conditions(ReplayConditions conditions) { conditions_ = std::move(conditions); }
  // `thread` is at the entry of CreateProcessInternalW. Returns false if the call must fail.
  [[nodiscard]] bool skip_program(StoppedThread& thread);

 private:
  // Returns the replica's handle, or null.
  [[nodiscard]] HANDLE create_signalled_handle() const;
  [[nodiscard]] std::uint64_t find_output_handle(const StoppedThread& thread) const;
  void handle_exit_code_query(StoppedThread& thread);

  TargetProcess& process_;
  Breakpoints& breakpoints_;
  ReplayConditions conditions_;
  std::map<std::uint64_t, DWORD> exit_codes_by_handle_;
  std::size_t skipped_count_ = 0;
  std::uint64_t write_file_address_ = 0;
};

}  // namespace tocsin
