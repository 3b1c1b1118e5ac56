#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "trace/execution/task.h"
#include "trace/symbolic/copy_recorder.h"
#include "trace/symbolic/path_recorder.h"
#include "trace/tracer.h"

namespace tocsin {

// The trace under construction and the recorders that write to it.
struct TraceState {
  explicit TraceState(const TraceOptions& trace_options) : options(trace_options) {}
  TraceState(const TraceState&) = delete;
  TraceState& operator=(const TraceState&) = delete;

  [[nodiscard]] bool has_ended() const { return trace.end != TraceEnd::Completed; }
  // Only the first end of a trace is kept.
  void end_trace(TraceEnd end, std::string description);
  // Adds the current caller to `violation` and ends the trace.
  void report_violation(TracedViolation violation);
  [[nodiscard]] TracedViolation describe_transfer(ViolationType type,
                                                  const ControlTransfer& transfer,
                                                  ShadowedPointer sink, std::size_t sink_size);
  // Ends the trace if count > max_count. `name` is the limit's name without "max_".
  void enforce_limit(std::string_view name, std::uint64_t count, std::uint64_t max_count) {
    if (count > max_count) report_limit(name, count, max_count);
  }

  // Enters the function that the instruction at `point` has called.
  void push_frame(Task& task, std::uint64_t stack_pointer, std::size_t instruction_length);

  // Returns the byte values of the readable prefix of the range.
  [[nodiscard]] std::vector<Value> load_bytes(AddressSpace& memory, std::uint64_t address,
                                              std::uint64_t size);
  // Like load_bytes, but stops after a NUL byte.
  [[nodiscard]] std::vector<Value> load_string(AddressSpace& memory, std::uint64_t address,
                                               std::uint64_t max_size);
  // Pins and returns one of the first four integer arguments of the function being entered.
  std::uint64_t pin_call_argument(ShadowedPointer registers, std::size_t index);
  // Pins the input-derived values. A nondeterministic one does not affect the path.
  void pin_input_values(const std::vector<Value>& pinned_values);

  const TraceOptions& options;
  Trace trace;
  ExecutionPoint point;
  MemoryCounters memory_counters;
  bool has_untraced_program = false;  // A task has replaced its program.
  ValueBuilder values{trace.expressions};
  PathRecorder path{trace, values};
  CopyRecorder copies{trace, values, point};

 private:
  void report_limit(std::string_view name, std::uint64_t count, std::uint64_t max_count);

  std::uint64_t activation_count_ = 0;
};

[[nodiscard]] TracedByte describe_byte(Value byte);

}  // namespace tocsin
