#include "verifier/challenge_solver.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "verifier/encoding_models.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

std::optional<Challenge> solve_for_address(const Bytes& input, const SinkAlphabet& alphabet,
                                           std::uint64_t seed) {
  const Bytes address = "mnopqrst";
  const auto model =
      make_encoding_model(input, address, find_encoded_address(input, address).at(0));
  return solve_challenge(*model, std::vector(address.size(), alphabet), std::mt19937_64(seed));
}

TEST(ChallengeSolver, makes_distinct_challenges_that_decode_to_expected_sink) {
  for (const Bytes input : {"<mnopqrst>", "<tsrqponm>", "<6D6E6F7071727374>", "<m%6eo%70qrst>",
                            "<bW5vcHFyc3Q=>", "<eG1ub3BxcnN0>", "<eHhtbm9wcXJzdA==>"}) {
    std::set<Bytes> sinks;
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
      const auto challenge = solve_for_address(input, ~SinkAlphabet() << 128, seed);
      ASSERT_TRUE(challenge) << input << " seed=" << seed;
      EXPECT_GE(challenge->random_bit_count, 40) << input;
      EXPECT_EQ(find_encoded_address(challenge->input, challenge->expected_sink).at(0).sink_length,
                8);
      sinks.insert(challenge->expected_sink);
    }
    EXPECT_EQ(sinks.size(), 20) << input;
  }
}

TEST(ChallengeSolver, counts_only_bits_that_alphabet_leaves) {
  EXPECT_EQ(solve_for_address("mnopqrst", SinkAlphabet().set('a').set('z'), 1)->random_bit_count,
            8);
  EXPECT_EQ(solve_for_address("mnopqrst", SinkAlphabet().set('a'), 1)->random_bit_count, 0);
  EXPECT_FALSE(solve_for_address("mnopqrst", SinkAlphabet(), 1));
}

TEST(SessionInput, converts_range_that_spans_messages) {
  const Session session = {"ab", "", "cd", "ef"};
  EXPECT_EQ(to_input_location(session, {2, 5}), (InputLocation{2, 0, 3}));
  EXPECT_EQ(to_input_range(session, {2, 1, 2}).end, 5);
  EXPECT_EQ(replace_input({.messages = session}, "ABCDEF").messages,
            (Session{"AB", "", "CD", "EF"}));
}

}  // namespace
}  // namespace tocsin
