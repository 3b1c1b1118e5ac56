#pragma once

#include "platform/clock.h"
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
  // Under helper_failure_mask, a program whose path holds a part of `input` does not even start.
  void set_conditions(ReplayConditions conditions, Bytes input);
  // `thread` is at the entry of CreateProcessInternalW. Returns false if the call must fail.
  [[nodiscard]] bool skip_program(const std::string& path, StoppedThread& thread);
  // For the same thread: whether the program's standard output would be a pipe.
  [[nodiscard]] bool has_output_pipe(const StoppedThread& thread) const {
    return query_pipe_access(find_output_handle(thread)) != 0;
  }
  // For a blocked replica, which may be reading a pipe whose write end it still holds: writes a
  // line for one program that was skipped without output. Returns whether the replica may continue.
  [[nodiscard]] bool write_pending_output();

 private:
  // Returns the address of code that writes R8 bytes at RDX to the handle in RCX, and returns TRUE.
  [[nodiscard]] std::uint64_t add_write_code();
  [[nodiscard]] FileDescriptor copy_handle(std::uint64_t handle) const;
  // Returns 0 unless the replica's `handle` is a pipe.
  [[nodiscard]] ACCESS_MASK query_pipe_access(std::uint64_t handle) const;
  [[nodiscard]] bool is_substitute_handle(std::uint64_t handle) const;
  // Returns the replica's handle, or null.
  [[nodiscard]] HANDLE create_signalled_handle() const;
  [[nodiscard]] std::uint64_t find_output_handle(const StoppedThread& thread) const;
  void handle_exit_code_query(StoppedThread& thread);

  TargetProcess& process_;
  Breakpoints& breakpoints_;
  ReplayConditions conditions_;
  Bytes input_;
  std::map<std::uint64_t, DWORD> exit_codes_by_handle_;
  std::map<std::uint64_t, ACCESS_MASK> pending_pipes_;  // The access mask detects a reused handle.
  FileDescriptor writer_thread_;
  TimePoint writer_deadline_;
  std::size_t skipped_count_ = 0;
  std::uint64_t write_file_address_ = 0;
};

}  // namespace tocsin
