#pragma once

#include <cstdint>

#include "trace/data_transfers.h"
#include "trace/system_call_table.h"
#include "trace/trace_state.h"

namespace tocsin {

// Models the data flow of the system calls that the tracee runs natively.
class SystemCalls {
 public:
  SystemCalls(TraceState& state, const Replica& replica, const Session& session)
      : state_(state), transfers_(state, replica, session) {}

  // Pins the arguments of the call in the task's registers, and records it if it is an exec.
  SystemCall prepare_call(Task& task);
  // Updates the shadows and mappings that the call has changed.
  void complete_call(Task& task, const SystemCall& call, std::int64_t result);
  [[nodiscard]] bool has_unread_input() const { return transfers_.has_unread_input(); }

 private:
  void record_exec(Task& task, std::uint64_t path_address, std::uint64_t arguments_address);
  TracedBytes read_exec_string(AddressSpace& memory, std::uint64_t address, std::size_t max_size);
  void reject_unobservable_input(const Task& task, const SystemCall& call);

  TraceState& state_;
  DataTransfers transfers_;
  std::size_t exec_byte_count_ = 0;
};

}  // namespace tocsin
