#include <gmock/gmock.h>

#include "tests/trace/traced_service.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

constexpr int kConcrete = -1;
constexpr std::uint64_t kMarkerAddress = 0x4141414141414141;

Session make_filler(std::size_t length) { return {Bytes(length, 'A')}; }

std::vector<int> list_input_offsets(const Trace& trace, const TracedBytes& bytes) {
  std::vector<int> offsets;
  for (const auto& [value, expression] : bytes) {
    offsets.push_back(expression
                          ? static_cast<int>(trace.expressions.get_node(*expression).input_begin)
                          : kConcrete);
  }
  return offsets;
}

TEST(Violation, reports_an_overwritten_return_address_like_a_native_run) {
  TracedService service = start_fixture("overflow_stack");
  const Trace trace = service.trace_session(make_filler(100));
  const BadControlTransfer native = service.replay_natively(make_filler(100)).transfer.value();
  const TracedViolation& violation = trace.violation.value();
  EXPECT_EQ(violation.type, ViolationType::ExecutionControl);
  EXPECT_EQ(violation.transfer_kind, BranchKind::Return);
  EXPECT_EQ(violation.target_address, kMarkerAddress);
  EXPECT_EQ(violation.code_location, native.code_location);
  EXPECT_EQ(violation.stack_pointer, native.stack_pointer);
  EXPECT_TRUE(is_on_path(trace, Bytes(100, 'B')));

  const CorruptingWrite& write = trace.corrupting_write.value();
  EXPECT_EQ(write.object, CorruptedObject::ReturnAddress);
  EXPECT_EQ(write.address, native.stack_pointer - 8);
  EXPECT_EQ(write.input_offset, list_input_offsets(trace, violation.sink_bytes)[0]);
  EXPECT_EQ(trace.copies.at(write.copy_index).destination_length, 100);

  const Trace shortest = service.trace_session(make_filler(write.input_offset + 1));
  std::vector<int> expected_offsets(8, kConcrete);
  expected_offsets[0] = static_cast<int>(write.input_offset);
  EXPECT_EQ(list_input_offsets(shortest, shortest.violation.value().sink_bytes), expected_offsets);
}

TEST(Violation, reports_nothing_for_input_that_fills_the_buffer) {
  const Trace trace = start_fixture("overflow_stack").trace_session(make_filler(32));
  EXPECT_EQ(trace.end, TraceEnd::Completed);
  EXPECT_FALSE(trace.corrupting_write);
}

TEST(Violation, merges_the_stores_of_one_memcpy_into_one_copy) {
  const Trace trace = start_fixture("overflow_with_memcpy").trace_session(make_filler(333));
  const InputCopy& copy = trace.copies.at(trace.corrupting_write.value().copy_index);
  EXPECT_EQ(copy.input_begin, 0);
  EXPECT_EQ(copy.input_end, 333);
  EXPECT_EQ(copy.expressions.size(), 333);
}

// Over UDP, the overflowing function is entered before the trace starts.
TEST(Violation, keeps_the_corrupting_write_when_the_run_crashes_elsewhere) {
  for (const Protocol protocol : {Protocol::Tcp, Protocol::Udp}) {
    const Trace trace = start_fixture("overflow_stack", "trace_fixture", protocol)
                            .trace_session({"!" + Bytes(99, 'A')});
    EXPECT_EQ(trace.end, TraceEnd::Crash);
    EXPECT_EQ(trace.corrupting_write.value().object, CorruptedObject::ReturnAddress);
  }
}

TEST(Violation, reports_an_overwritten_function_pointer) {
  const Trace trace = start_fixture("overflow_pointer").trace_session(make_filler(24));
  EXPECT_EQ(trace.violation.value().transfer_kind, BranchKind::Call);
  EXPECT_THAT(list_input_offsets(trace, trace.violation->sink_bytes),
              ElementsAre(16, 17, 18, 19, 20, 21, 22, 23));
  EXPECT_EQ(trace.corrupting_write.value().object, CorruptedObject::CodePointer);
  EXPECT_EQ(trace.corrupting_write->input_offset, 16);
  EXPECT_FALSE(trace.copies.at(trace.corrupting_write->copy_index).is_read);
}

TEST(Violation, follows_a_target_through_case_folding_and_an_alphabet_search) {
  const Trace trace = start_fixture("call_decoded_address").trace_session({"4a4B"});
  const TracedBytes& target = trace.violation.value().sink_bytes;
  EXPECT_TRUE(is_on_path(trace, "F01e"));
  EXPECT_FALSE(is_on_path(trace, "4g4B"));
  EXPECT_EQ(evaluate_trace(trace, "F01e")[target[1].expression.value()], 0xf0);
}

TEST(Violation, treats_a_handler_table_as_a_branch) {
  const Trace trace = start_fixture("call_table_entry").trace_session({"\x01"});
  EXPECT_EQ(trace.end, TraceEnd::Completed);
  EXPECT_FALSE(trace.conditions.empty());
  EXPECT_FALSE(is_on_path(trace, "\x02"));
}

TEST(Violation, pins_a_target_that_the_policy_accepts) {
  const TraceOptions options{
      .is_transfer_violation = [](const auto&, const auto&) { return false; }};
  const Trace trace = start_fixture("overflow_pointer").trace_session(make_filler(24), options);
  EXPECT_EQ(trace.end, TraceEnd::Crash);
  EXPECT_FALSE(is_on_path(trace, Bytes(23, 'A') + "B"));
}

TEST(Violation, reports_input_that_replaces_code_which_has_already_run) {
  const Trace trace = start_fixture("execute_input").trace_session({"\xcc\xcc\xcc"});
  EXPECT_EQ(trace.violation.value().type, ViolationType::CodeExecution);
  EXPECT_THAT(trace.violation->code_location, StartsWith("trace_fixture+0x"));
  EXPECT_THAT(list_input_offsets(trace, trace.violation->sink_bytes), ElementsAre(0, 1, 2));
}

TEST(Violation, records_exec_calls_that_the_policy_accepts) {
  const Trace trace = start_fixture("run_commands").trace_session({"ab"});
  EXPECT_THAT(trace.replies, ElementsAre("done"));
  ASSERT_EQ(trace.exec_calls.size(), 2);
  EXPECT_THAT(list_input_offsets(trace, trace.exec_calls[1].arguments.back()),
              ElementsAre(kConcrete, kConcrete, kConcrete, kConcrete, kConcrete, 0, 1));
  EXPECT_TRUE(is_on_path(trace, "xy"));
}

TEST(Violation, reports_an_exec_that_the_policy_rejects_at_the_native_code_location) {
  const auto has_input = [](const Trace&, const TracedExec& exec) {
    return exec.arguments.back().back().expression.has_value();
  };
  for (const std::string build : {"trace_fixture", "trace_fixture_static"}) {
    TracedService service = start_fixture("run_commands", build);
    const Trace trace = service.trace_session({"ab"}, {.is_exec_violation = has_input});
    EXPECT_EQ(trace.violation.value().type, ViolationType::FunctionArgument);
    EXPECT_EQ(trace.violation->code_location,
              service.replay_natively({"ab"}).exec_calls.at(1).code_location);
  }
}

TEST(Violation, reports_a_stack_protector_failure_with_the_write_to_the_canary) {
  for (const Protocol protocol : {Protocol::Tcp, Protocol::Udp}) {
    TracedService service = start_fixture("overflow_stack", "trace_fixture_hardened", protocol);
    const Trace trace = service.trace_session(make_filler(100));
    EXPECT_EQ(trace.violation.value().type, ViolationType::BufferOverflow);
    EXPECT_EQ(trace.violation->code_location,
              service.replay_natively(make_filler(100)).code_location);
    EXPECT_EQ(trace.corrupting_write.value().object, CorruptedObject::StackCanary);
  }
}

TEST(Violation, reports_a_fortify_failure_with_its_caller) {
  const Trace trace = start_fixture("overflow_with_memcpy", "trace_fixture_hardened")
                          .trace_session(make_filler(33));
  EXPECT_EQ(trace.violation.value().type, ViolationType::BufferOverflow);
  EXPECT_EQ(describe_location(trace, trace.violation->caller), trace.violation->code_location);
  EXPECT_FALSE(trace.corrupting_write);
}

}  // namespace
}  // namespace tocsin
