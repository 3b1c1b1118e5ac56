// Data flow through the operating system, and the limits of a trace.

#include <gmock/gmock.h>

#include "tests/trace/traced_service.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::size_t> list_tested_offsets(const Trace& trace) {
  std::vector<std::size_t> offsets;
  offsets.reserve(trace.conditions.size());
  for (const PathCondition& condition : trace.conditions) {
    offsets.push_back(trace.expressions.get_node(condition.expression).input_begin);
  }
  return offsets;
}

class InputFlow : public testing::TestWithParam<std::string> {};

TEST_P(InputFlow, records_exactly_the_branch_on_the_second_byte) {
  TracedService service = start_fixture(GetParam());
  EXPECT_THAT(service.trace_session({"axc"}).replies, ElementsAre("match"));
  const Trace trace = service.trace_session({"abc"});
  EXPECT_EQ(trace.end, TraceEnd::Completed) << trace.end_description;
  EXPECT_TRUE(is_on_path(trace, "xyx"));
  EXPECT_FALSE(is_on_path(trace, "axc"));
  EXPECT_FALSE(trace.corrupting_write);
}

INSTANTIATE_TEST_SUITE_P(Behaviours, InputFlow,
                         testing::Values("use_thread", "use_child_process", "use_signal_handler",
                                         "use_interrupted_wait", "use_longjmp", "use_saved_vector"),
                         [](const auto& information) { return information.param; });

TEST(Tracer, numbers_input_bytes_across_every_kind_of_read) {
  const Trace trace = start_fixture("read_in_every_way").trace_session({"abcd", "ef", "unread"});
  EXPECT_THAT(list_tested_offsets(trace), ElementsAre(0, 2, 1, 3, 4, 5));  // readv swaps two bytes.
  ASSERT_EQ(trace.reads.size(), 5);
  EXPECT_TRUE(trace.reads[0].is_peek);
  EXPECT_EQ(trace.reads[4].input_offset, 4);
  EXPECT_EQ(trace.reads[4].received_length, 2);
  EXPECT_EQ(trace.consumed_message_count, 2);
}

TEST(Tracer, excludes_the_connection_preamble_from_the_input) {
  TracedService service({FIXTURE_DIRECTORY "/trace_fixture", "{port}", "read_in_every_way", "tcp"},
                        Protocol::Tcp, {.connection_preamble = "ppx"});
  const Trace trace = service.trace_session({"abc"});
  EXPECT_THAT(list_tested_offsets(trace), ElementsAre(0, 1, 2));
}

TEST(Tracer, numbers_input_bytes_after_truncated_and_empty_datagrams) {
  const Trace trace = start_fixture("read_datagrams", "trace_fixture", Protocol::Udp)
                          .trace_session({"abcde", "", "fg"});
  EXPECT_THAT(list_tested_offsets(trace), ElementsAre(1, 6));
  EXPECT_EQ(trace.consumed_message_count, 3);
}

TEST(Tracer, pins_bytes_that_return_through_the_kernel_or_a_helper_program) {
  for (const char* behaviour : {"use_pipe", "use_later_mapping", "use_earlier_mapping",
                                "use_sendfile", "use_helper_output", "use_helper_status"}) {
    TracedService service({FIXTURE_DIRECTORY "/trace_fixture", "{port}", behaviour, "tcp"},
                          Protocol::Tcp, {.files = {"/bin/sh"}});
    const Trace trace = service.trace_session({"axc"});
    EXPECT_THAT(trace.replies, ElementsAre("match")) << behaviour;
    EXPECT_TRUE(is_on_path(trace, "yxy")) << behaviour;
    EXPECT_FALSE(is_on_path(trace, "abc")) << behaviour;
  }
}

TEST(Tracer, flags_only_paths_that_branch_on_time_or_randomness) {
  TracedService service = start_fixture("use_nondeterminism");
  for (char source_index = 0; source_index < 6; ++source_index) {
    const Trace trace = service.trace_session({Bytes(1, source_index)});
    EXPECT_EQ(trace.end, TraceEnd::Completed) << trace.end_description;
    EXPECT_EQ(trace.nondeterministic_condition_count.has_value(), source_index != 0)
        << "source_index=" << int{source_index};
  }
}

TEST(Tracer, reports_input_that_it_cannot_observe) {
  TracedService service = start_fixture("use_splice");
  const Trace trace = service.trace_session({"a"});
  EXPECT_EQ(trace.end, TraceEnd::Unsupported);
  EXPECT_THAT(trace.end_description, testing::HasSubstr("splice"));
}

TEST(Tracer, reports_input_that_an_executed_program_reads) {
  TracedService service({FIXTURE_DIRECTORY "/trace_fixture", "{port}", "execute_reader", "tcp"},
                        Protocol::Tcp, {.files = {"/usr/bin/cat"}});
  EXPECT_EQ(service.trace_session({"a"}).end, TraceEnd::Unsupported);
}

TEST(Tracer, reports_a_fault_that_the_service_handles_itself) {
  EXPECT_EQ(start_fixture("handle_fault").trace_session({"a"}).end, TraceEnd::Unsupported);
}

TEST(Tracer, leaves_logged_bytes_and_the_text_before_a_substring_free) {
  const Trace trace = start_fixture("find_substring").trace_session({"first line\r\n\r\n"});
  EXPECT_THAT(trace.replies, ElementsAre("match"));
  EXPECT_TRUE(is_on_path(trace, "OTHER TEXT\r\n\r\n"));
  EXPECT_FALSE(is_on_path(trace, "first\r\n\r\ne\r\n\r\n"));
}

TEST(Tracer, ends_an_infinite_loop_at_each_limit) {
  TracedService service = start_fixture("loop_forever");
  const std::vector<std::pair<TraceOptions, std::string>> cases{
      {{.max_instruction_count = 500'000}, "max_instruction_count=500000"},
      {{.max_native_step_count = 1}, "max_native_step_count=1"},
      {{.max_expression_count = 1000}, "max_expression_count=1000"},
      {{.max_page_count = 2}, "max_page_count=2"}};
  for (const auto& [options, expected_text] : cases) {
    const Trace trace = service.trace_session({"a"}, options);
    EXPECT_EQ(trace.end, TraceEnd::LimitExceeded);
    EXPECT_THAT(trace.end_description, HasSubstr(expected_text));
  }
  EXPECT_EQ(service.trace_session({"a"}, {.timeout = std::chrono::milliseconds(1)}).end,
            TraceEnd::Timeout);
}

TEST(Tracer, translates_nothing_again_in_a_second_trace) {
  TracedService service = start_fixture("use_signal_handler");
  service.trace_session({"abc"});
  const TraceStatistics statistics = service.trace_session({"abc"}).statistics;
  EXPECT_GT(statistics.instruction_count, 100);
  EXPECT_EQ(statistics.lifted_instruction_count, 0);
}

}  // namespace
}  // namespace tocsin
