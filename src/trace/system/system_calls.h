#pragma once

#include <cstdint>

#include "trace/execution/trace_state.h"
#include "trace/system/call_proxy.h"
#include "trace/system/data_transfers.h"
#include "trace/system/system_call_table.h"

namespace tocsin {

enum class ProxyOutcome : std::uint8_t { Completed, NeedsTracee, ReplayEnded };

// Models the data flow of system calls.
class SystemCalls {
 public:
  SystemCalls(TraceState& state, const Replica& replica, const Session& session)
      : state_(state),
        descriptors_(replica, state.options.listener_index),
        transfers_(state, replica, descriptors_, session),
        proxy_(replica, descriptors_, transfers_) {}

  // Pins the arguments of the call in the task's registers, and records it if it is an exec.
  SystemCall prepare_call(Task& task);
  // Updates the shadows and mappings that the call has changed.
  void complete_call(Task& task, const SystemCall& call, std::int64_t result);
  // Completes a prepared call without resuming the task, if CallProxy can. A call that would block
  // first makes the replay send more input.
  [[nodiscard]] ProxyOutcome proxy_call(Task& task, const SystemCall& call, InputSource& input);
  // Call when a task ends or replaces its program.
  void release_descriptors() { descriptors_.clear(); }
  [[nodiscard]] bool has_unread_input() const { return transfers_.has_unread_input(); }

 private:
  void record_exec(Task& task, const SystemCall& call);
  std::vector<TracedBytes> read_exec_strings(AddressSpace& memory, std::uint64_t array_address);
  TracedBytes read_exec_string(AddressSpace& memory, std::uint64_t address, std::size_t max_size);
  void reject_unobservable_input(const Task& task, const SystemCall& call);

  TraceState& state_;
  DescriptorTable descriptors_;
  DataTransfers transfers_;
  CallProxy proxy_;
  std::size_t exec_byte_count_ = 0;
};

}  // namespace tocsin
