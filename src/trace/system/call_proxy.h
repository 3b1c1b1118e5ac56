#pragma once

#include <cstdint>
#include <optional>

#include "trace/system/data_transfers.h"
#include "trace/system/descriptor_table.h"

namespace tocsin {

// Runs a stopped task's most frequent system calls in the tracer, on duplicates of its descriptors.
// The kernel objects are the same, so the results are too, and the call needs no context switch, no
// ptrace request and no transfer of memory.
class CallProxy {
 public:
  CallProxy(const Replica& replica, DescriptorTable& descriptors, const DataTransfers& transfers)
      : replica_(replica), descriptors_(descriptors), transfers_(transfers) {}

  // Describes the call if it would block now, on a client socket or an epoll instance.
  [[nodiscard]] std::optional<BlockingCall> find_blocking_call(const Task& task,
                                                               const SystemCall& call);
  // Stores the call's output and returns its result. Returns std::nullopt, without any effect, if
  // the tracee must run the call; that includes every call that fails or blocks.
  [[nodiscard]] std::optional<std::int64_t> run_call(TraceState& state, const Task& task,
                                                     const SystemCall& call);

 private:
  // Both return a duplicate of the call's first argument, or -1.
  [[nodiscard]] int find_client_socket(const Task& task, const SystemCall& call);
  [[nodiscard]] int find_epoll_instance(const Task& task, const SystemCall& call);

  std::optional<std::int64_t> receive_data(const Task& task, const SystemCall& call);
  std::optional<std::int64_t> send_data(TraceState& state, const Task& task,
                                        const SystemCall& call);
  std::optional<std::int64_t> take_events(const Task& task, const SystemCall& call);

  const Replica& replica_;
  DescriptorTable& descriptors_;
  const DataTransfers& transfers_;
};

}  // namespace tocsin
