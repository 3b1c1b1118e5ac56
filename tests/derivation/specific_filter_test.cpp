#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "derivation/derivation.h"
#include "tests/derivation/filtered_service.h"
#include "tests/verifier/toy_alerts.h"

namespace tocsin {
namespace {

FilteredService start_toy(const ToyAlert& toy) {
  std::vector<std::string> command{get_sibling_path("toys/" + toy.program), "{port}"};
  if (!toy.server_model.empty()) command.push_back(toy.server_model);
  return FilteredService(command, toy.protocol);
}

// Inside a RapidCheck property: gives each byte in turn a random value with which the filter
// matches.
Session generate_matching_session(const SpecificFilter& filter) {
  Bytes bytes = filter.example;
  for (const ByteRun& run : filter.runs) {
    for (char& byte : std::span(bytes).subspan(run.offset, run.length)) {
      auto value =
          *rc::gen::noShrink(rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<std::uint8_t>()));
      while (!run.values.contains(value)) ++value;
      const char previous = std::exchange(byte, static_cast<char>(value));
      if (!filter.matches_bytes(bytes)) byte = previous;
    }
  }
  Session session;
  for (const std::uint32_t length : filter.message_lengths) {
    session.push_back(bytes.substr(count_session_bytes(session), length));
  }
  return session;
}

class DerivedFilter : public testing::TestWithParam<ToyAlert> {};

// The oracle is the native replay, so the tracer does not confirm its own result.
TEST_P(DerivedFilter, every_matching_input_reproduces_the_violation) {
  FilteredService service = start_toy(GetParam());
  const Session& trigger = GetParam().alert.messages;
  const Filter filter = service.install_filter(trigger);
  ASSERT_TRUE(filter.specific && !filter.specific->runs.empty()) << describe_filter(filter);
  const ReplayOutcome expected = service.replay_natively(trigger);
  EXPECT_TRUE(rc::check([&] {
    const Session session = generate_matching_session(*filter.specific);
    RC_LOG() << testing::PrintToString(session);
    RC_ASSERT(service.filters.classify_session(session).action == FilterAction::Block);
    const ReplayOutcome outcome = service.replay_natively(session);
    RC_ASSERT(outcome.end == expected.end);
    RC_ASSERT(outcome.code_location == expected.code_location);
    RC_ASSERT(outcome.replies == expected.replies);
    RC_ASSERT(outcome.exec_calls.size() == expected.exec_calls.size());
    if (!expected.exec_calls.empty())
      RC_ASSERT(outcome.exec_calls.back().arguments == expected.exec_calls.back().arguments);
  }));
}

INSTANTIATE_TEST_SUITE_P(Toys, DerivedFilter, testing::ValuesIn(list_toy_alerts()),
                         testing::PrintToStringParamName());

// P6. The trigger consists only of common requests; what makes it an exploit is their number.
TEST(CraftedAlert, made_of_common_requests_blocks_no_benign_session) {
  FilteredService service = start_toy({.program = "freightd"});
  const Bytes open = freight::encode_request('O');
  const Bytes item = freight::encode_request('A', freight::encode_field('N', Bytes(48, 'e')));
  const Bytes note = freight::encode_request('N', freight::encode_field('N', Bytes(48, 'e')));
  const Bytes seal = freight::encode_request('S');
  service.install_filter({open, item, item, item, seal});
  ASSERT_TRUE(service.is_blocked({open, item, item, item, seal}));
  for (const Session& session : std::vector<Session>{{open, item, item, seal},
                                                     {open, item, item, item},
                                                     {open, item, note, item, seal},
                                                     {seal, item, item, item, seal},
                                                     {open, item, item, item, open, seal}}) {
    EXPECT_FALSE(service.is_blocked(session)) << testing::PrintToString(session);
  }
}

// P6. The trigger differs from a benign request in one byte: a missing separator.
TEST(CraftedAlert, one_byte_from_a_benign_request_blocks_only_violations) {
  FilteredService service = start_toy({.program = "trackingd-hardened"});
  const Bytes prefix = "GET /track?parcel=";
  const Bytes trigger = prefix + Bytes(120, 'e') + " HTTP/1.1\r\n\r\n";
  service.install_filter({trigger});
  ASSERT_TRUE(service.is_blocked({trigger}));
  for (std::size_t parcel_length = 0; parcel_length <= 96; ++parcel_length) {
    Bytes request = trigger;
    request[prefix.size() + parcel_length] = '&';
    EXPECT_FALSE(service.is_blocked({request})) << request;
  }
}

// P6. The service parses a mapping of the file to which it has written the request.
TEST(CraftedAlert, that_is_parsed_from_a_file_blocks_no_benign_request) {
  FilteredService service = start_fixture();
  Bytes request = "UPLOAD " + Bytes(90, 'x') + "\n";
  service.install_filter({request});
  request[20] = ' ';
  EXPECT_FALSE(service.is_blocked({request}));
}

TEST(Derivation, falls_back_when_the_trace_does_not_support_a_specific_filter) {
  const Session trigger = freight::build_label_trigger();
  const Trace original = start_toy({.program = "freightd"}).observe_session(trigger).trace.value();
  const auto derive_after = [&](const std::function<void(Trace&)>& modify_trace) {
    Trace trace = original;
    modify_trace(trace);
    return derive_filter(trace, trigger, ViolationType::ExecutionControl, "code_location");
  };
  const auto classify_trigger = [&](const Filter& filter) {
    FilterSet filters;
    filters.add_filter({}, require_value(decode_filter(encode_filter(filter))));
    return filters.classify_session(trigger).action;
  };
  const Filter exact = derive_after([](Trace& trace) { trace.violation.reset(); });
  EXPECT_TRUE(exact.specific.value().runs.empty());
  EXPECT_EQ(classify_trigger(exact), FilterAction::Block);
  EXPECT_EQ(classify_trigger(
                derive_after([](Trace& trace) { trace.nondeterministic_condition_count = 0; })),
            FilterAction::Screen);
  EXPECT_EQ(classify_trigger(
                derive_after([](Trace& trace) { trace.reads.push_back({.requested_length = 1}); })),
            FilterAction::Screen);
}

}  // namespace
}  // namespace tocsin
