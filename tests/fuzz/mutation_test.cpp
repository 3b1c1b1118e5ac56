// A short, deterministic run of every fuzz target. scripts/fuzz runs them with coverage guidance.

#include <gtest/gtest.h>

#include "guard/ip_network.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/mutator.h"

namespace tocsin::fuzz {

void PrintTo(const Target& target, std::ostream* output) { *output << target.name; }

namespace {

class FuzzTarget : public testing::TestWithParam<Target> {};

TEST_P(FuzzTarget, accepts_its_seeds) {
  for (const Bytes& seed : GetParam().make_seeds())
    EXPECT_TRUE(GetParam().run_input(seed)) << "input=" << escape_bytes(seed);
}

TEST_P(FuzzTarget, keeps_its_invariants_on_mutated_seeds) {
  constexpr std::size_t kInputCount = 1000;
  std::minstd_rand random(1);
  const auto replace_range = [&](Bytes& bytes) {
    const std::size_t offset = random() % (bytes.size() + 1);
    const std::size_t removed_count = random() % 3;
    const std::size_t inserted_count = random() % 3;
    bytes.replace(offset, removed_count, inserted_count, static_cast<char>(random()));
  };
  const std::vector<Bytes> seeds = GetParam().make_seeds();
  for (std::size_t index = 0; index < kInputCount; ++index) {
    Bytes input = seeds[index % seeds.size()];
    for (auto count = 1 + random() % 3; count > 0; --count)
      input = mutate_input(input, random, replace_range);
    ASSERT_NO_THROW(GetParam().run_input(input)) << "input=" << encode_hex(input);
  }
}

INSTANTIATE_TEST_SUITE_P(Parsers, FuzzTarget, testing::ValuesIn(list_targets()));

TEST(FuzzRegression, network_errors_escape_their_input) {
  for (const char* text : {"\fd15::/8", "10.0.0.0/8\f"})
    EXPECT_NE(parse_ip_network(text).error().message.find("\\x0c"), std::string::npos);
}

}  // namespace
}  // namespace tocsin::fuzz
