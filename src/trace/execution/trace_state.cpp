#include "trace/execution/trace_state.h"

namespace tocsin {
namespace {

template <typename Predicate>
std::vector<Value> load_bytes_until(ValueBuilder& values, AddressSpace& memory,
                                    std::uint64_t address, std::uint64_t size, Predicate is_last) {
  std::vector<Value> bytes;
  ShadowedBuffer<1> buffer;
  while (bytes.size() < size && memory.load(address + bytes.size(), buffer.at(0), 1)) {
    if (is_last(bytes.emplace_back(values.load(buffer.at(0), 8)))) break;
  }
  return bytes;
}

}  // namespace

TracedByte describe_byte(Value byte) {
  return {static_cast<std::uint8_t>(byte.bits),
          byte.is_input_derived() ? std::optional(byte.symbol) : std::nullopt};
}

void TraceState::end_trace(TraceEnd end, std::string description) {
  if (has_ended()) return;
  trace.end = end;
  trace.end_description = std::move(description);
}

void TraceState::report_violation(TracedViolation violation) {
  if (has_ended()) return;
  const CodeContext context = point.get_context();
  violation.caller = context.caller;
  end_trace(TraceEnd::Violation,
            fmt::format("{} at {}", to_string(violation.type), violation.code_location));
  trace.violation = std::move(violation);
}

TracedViolation TraceState::describe_transfer(ViolationType type, const ControlTransfer& transfer,
                                              ShadowedPointer sink, std::size_t sink_size) {
  TracedViolation violation{.type = type,
                            .code_location = describe_location(trace, transfer.location),
                            .transfer_kind = transfer.kind,
                            .target_address = transfer.target_address,
                            .stack_pointer = transfer.stack_pointer,
                            .branch = transfer.location};
  for (std::size_t index = 0; index < sink_size; ++index) {
    violation.sink_bytes.push_back(describe_byte(values.load(sink + index, 8)));
  }
  return violation;
}

void TraceState::report_limit(std::string_view name, std::uint64_t count, std::uint64_t max_count) {
  end_trace(TraceEnd::LimitExceeded,
            fmt::format("{0}={1} exceeds max_{0}={2}", name, count, max_count));
}

void TraceState::push_frame(Task& task, std::uint64_t stack_pointer,
                            std::size_t instruction_length) {
  CodeLocation return_location = point.get_location();
  return_location.offset += instruction_length;
  task.call_stack.push_frame(stack_pointer, return_location, point.is_runtime_library,
                             ++activation_count_);
}

std::vector<Value> TraceState::load_bytes(AddressSpace& memory, std::uint64_t address,
                                          std::uint64_t size) {
  return load_bytes_until(values, memory, address, size, [](Value) { return false; });
}

std::vector<Value> TraceState::load_string(AddressSpace& memory, std::uint64_t address,
                                           std::uint64_t max_size) {
  return load_bytes_until(values, memory, address, max_size,
                          [](Value byte) { return byte.bits == 0; });
}

std::uint64_t TraceState::pin_call_argument(ShadowedPointer registers, std::size_t index) {
  const std::size_t offset = index == 3 ? kRcxOffset : kSyscallArgumentOffsets[index];
  return path.pin_value(values.load(registers + offset, 64));
}

void TraceState::pin_input_values(const std::vector<Value>& pinned_values) {
  for (const Value value : pinned_values) {
    if (value.is_input_derived()) path.pin_value(value);
  }
}

}  // namespace tocsin
