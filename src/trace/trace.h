#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/session.h"
#include "filter/expression.h"
#include "sandbox/replay_outcome.h"

// The result of tracing one session through a replica: plain data, valid after the replica is gone.
//
// Input offsets count from the start of the concatenated session. Each event has a condition_count:
// the number of entries of Trace::conditions that were recorded before it. Invariant: an input that
// satisfies those conditions, and that the service receives in the same Trace::reads, executes the
// same instructions on the same addresses up to that event, unless
// Trace::nondeterministic_condition_count is at most condition_count.

namespace tocsin {

// An instruction, independent of address space layout randomisation.
struct CodeLocation {
  std::uint32_t module_index = 0;  // Index into Trace::module_names.
  std::uint32_t offset = 0;
  bool operator==(const CodeLocation&) const = default;
};

// A 1-bit expression that is 1 for the traced input. Each expression is recorded once.
// A pin has the form Equal(expression, Constant).
struct PathCondition {
  ExpressionId expression{};
};

// One system call that returned client bytes or end of file (received_length == 0).
struct InputRead {
  std::size_t input_offset = 0;
  std::size_t requested_length = 0;
  std::size_t received_length = 0;
  bool is_peek = false;
  std::size_t condition_count = 0;
  CodeLocation caller;
};

// Input-derived bytes that one loop, library call or read stored to one contiguous address range.
// Rewriting a range starts a new copy.
struct InputCopy {
  std::size_t input_begin = 0;  // The stored bytes derive from [input_begin, input_end).
  std::size_t input_end = 0;
  std::uint64_t destination_address = 0;
  std::size_t destination_length = 0;
  bool is_read = false;                   // The kernel stored the bytes.
  std::vector<ExpressionId> expressions;  // One per destination byte, in address order.
};

// A CodePointer is identified only by its later use, so the store may have been within bounds.
enum class CorruptedObject : std::uint8_t { ReturnAddress, StackCanary, CodePointer };

// The first store of input-derived bytes over a live return address or stack canary, or over the
// code pointer that the violation later used.
struct CorruptingWrite {
  CorruptedObject object = CorruptedObject::ReturnAddress;
  CodeLocation location;
  CodeLocation caller;
  std::size_t condition_count = 0;
  std::size_t copy_index = 0;  // Index into Trace::copies.
  // The lowest overwritten byte of the canary or pointer, and the first input byte that it uses.
  std::uint64_t address = 0;
  std::size_t input_offset = 0;
};

struct TracedByte {
  std::uint8_t value = 0;
  std::optional<ExpressionId> expression;  // 8 bits wide; empty if independent of the input.
};
using TracedBytes = std::vector<TracedByte>;

// An execve or execveat. Strings exclude their terminator.
struct TracedExec {
  TracedBytes path;
  std::vector<TracedBytes> arguments;
  std::string code_location;
  std::size_t condition_count = 0;
  std::string base_directory{};  // As in ObservedExec.
};

// Tracing stops at the violation, so all of Trace::conditions precede it.
struct TracedViolation {
  ViolationType type{};
  std::string code_location;  // Equal to the code location that a native replay reports.
  CodeLocation caller;        // As in PathCondition; for a buffer overflow, the call that failed.
  // Execution control: the 8 bytes of the target, least significant first.
  // Code execution: up to 64 input-derived bytes, from the first one that would execute.
  // Function argument: empty; the call is Trace::exec_calls.back(). Buffer overflow: empty.
  TracedBytes sink_bytes;
  // Execution control and code execution: the last control transfer, and the state after it.
  BranchKind transfer_kind = BranchKind::Jump;
  std::uint64_t target_address = 0;
  std::uint64_t stack_pointer = 0;
  CodeLocation branch;
};

// An indirect call or jump, or a return that misses its call site.
struct ConcreteTransfer {
  BranchKind kind = BranchKind::Jump;
  CodeLocation location;
  std::uint64_t stack_pointer = 0;
};

enum class TraceEnd : std::uint8_t {
  Completed,      // The input is consumed and every thread is blocked, or the service exited.
  Violation,      // Trace::violation is set.
  Crash,          // A fatal signal that is no violation; see Trace::corrupting_write.
  LimitExceeded,  // The input exceeded a limit of TraceOptions.
  Timeout,        // The wall-clock limit expired; the host may be overloaded.
  Unsupported,    // The binary does something that the tracer cannot follow.
};

struct TraceStatistics {
  std::uint64_t instruction_count = 0;
  std::uint64_t lifted_instruction_count = 0;
  std::uint64_t native_step_count = 0;  // Excludes system calls.
  std::uint64_t system_call_count = 0;
  std::uint64_t page_read_count = 0;
};

struct Trace {
  TraceEnd end = TraceEnd::Completed;
  std::string end_description;  // For logs and status; empty if end is Completed.
  ExpressionPool expressions;
  std::vector<std::string> module_names;
  std::vector<PathCondition> conditions;
  std::vector<InputRead> reads;
  std::vector<InputCopy> copies;
  std::vector<TracedExec> exec_calls;
  std::optional<CorruptingWrite> corrupting_write;
  std::optional<TracedViolation> violation;
  // The condition_count at the first branch or address that depended on time or randomness.
  std::optional<std::size_t> nondeterministic_condition_count;
  std::size_t consumed_message_count = 0;  // Messages of which the service read at least one byte.
  // TraceOptions::tracks_input. If it is false there are no conditions, so no filter may be
  // derived, and concrete_transfers is recorded.
  bool has_data_flow = true;
  // The slots of the first few returns that did not go back to their call.
  std::vector<SlotWatch> diverted_returns;
  std::multimap<std::uint64_t, ConcreteTransfer> concrete_transfers;  // By target address.
  std::vector<Bytes> replies;
  TraceStatistics statistics;
};

// Returns a string such as "server+0x1234".
[[nodiscard]] std::string describe_location(const Trace& trace, CodeLocation location);

}  // namespace tocsin
