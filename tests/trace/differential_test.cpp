// Compares the tracer with the processor, concretely and symbolically.

#include <gtest/gtest.h>

#include <random>

#include "tests/trace/fixture_protocol.h"
#include "tests/trace/traced_service.h"

namespace tocsin {
namespace {

using namespace std::string_view_literals;

constexpr int kSeedCount = 4;
constexpr int kVariantCount = 4;
constexpr int kMutationCount = 100;

// Each seed favours other bytes: any, carry and sign boundaries, text, or text with terminators.
char generate_byte(std::mt19937& generator, int seed) {
  constexpr std::array kAlphabets{""sv, "\0\0\0\x01\x7f\x80\xff\xff\xff"sv, "aabbcAB019f%, "sv,
                                  "aaaabbbbccccdddd0123456789ABCDEFGHIJ%, \0"sv};
  const std::string_view alphabet = kAlphabets[seed % kAlphabets.size()];
  return alphabet.empty() ? static_cast<char>(generator())
                          : alphabet[generator() % alphabet.size()];
}

// Changes random bytes, and keeps each change that stays on the traced path.
Bytes mutate_on_path(const Trace& trace, Bytes request, std::mt19937& generator) {
  for (int count = 0; count < kMutationCount; ++count) {
    char& byte = request[1 + generator() % kFixtureInputSize];
    const char previous_byte = std::exchange(byte, generate_byte(generator, count));
    if (!is_on_path(trace, request)) byte = previous_byte;
  }
  return request;
}

Bytes predict_reply(const Trace& trace, ByteView request) {
  const std::vector<std::uint64_t> values = evaluate_trace(trace, request);
  Bytes reply = trace.replies.at(0);
  for (const InputCopy& copy : trace.copies) {
    std::uint64_t offset = copy.destination_address - kFixtureOutputAddress;
    if (offset >= kFixtureOutputSize) continue;
    for (const ExpressionId id : copy.expressions)
      reply.at(offset++) = static_cast<char>(values[id]);
  }
  return reply;
}

// The traced request and its variants go to one native run, whose replies the trace must predict.
void check_routine(TracedService& service, int routine_index, int seed, bool may_pin_all) {
  SCOPED_TRACE(fmt::format("routine_index={} seed={}", routine_index, seed));
  std::mt19937 generator(seed);
  Session session{Bytes(1, static_cast<char>(routine_index))};
  while (session[0].size() <= kFixtureInputSize) session[0] += generate_byte(generator, seed);
  const Trace trace = service.trace_session(session);
  ASSERT_EQ(trace.end, TraceEnd::Completed) << trace.end_description;
  ASSERT_TRUE(is_on_path(trace, session[0]));
  EXPECT_FALSE(trace.nondeterministic_condition_count || trace.corrupting_write);

  while (session.size() <= kVariantCount) {
    session.push_back(mutate_on_path(trace, session.back(), generator));
  }
  EXPECT_TRUE(may_pin_all || session.front() != session.back()) << "the conditions pin every byte";
  const ReplayOutcome native = service.replay_natively(session);
  for (std::size_t index = 0; index < session.size(); ++index) {
    const Bytes predicted = predict_reply(trace, session[index]);
    const auto difference = std::ranges::mismatch(predicted, native.replies.at(index)).in1;
    ASSERT_EQ(difference - predicted.begin(), kFixtureOutputSize) << "variant_index=" << index;
  }
}

class Differential : public testing::TestWithParam<std::string> {};

TEST_P(Differential, predicts_native_output_for_inputs_on_the_traced_path) {
  if (GetParam().ends_with("avx2") && !__builtin_cpu_supports("avx2")) {
    GTEST_SKIP() << "the processor has no AVX2";
  }
  if (GetParam().ends_with("avx512") && !__builtin_cpu_supports("avx512vl")) {
    GTEST_SKIP() << "the processor has no AVX-512";
  }
  TracedService service = start_fixture("compute", GetParam());
  const int first_seed = GTEST_FLAG_GET(random_seed) * kSeedCount;
  for (int routine_index = 0; routine_index < kFixtureRoutineCount; ++routine_index) {
    for (int seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
      // AVX-512 instructions run natively, and pin their operands.
      check_routine(service, routine_index, seed, GetParam().ends_with("avx512"));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Builds, Differential,
                         testing::Values("trace_fixture", "trace_fixture_unoptimised",
                                         "trace_fixture_static", "trace_fixture_avx2",
                                         "trace_fixture_avx512", "trace_fixture_hardened"),
                         [](const auto& information) { return information.param; });

}  // namespace
}  // namespace tocsin
