#include "observer/linux/call_sites.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

namespace tocsin {
namespace {

using namespace std::string_literals;

const Bytes kPadding(32, '\x90');
const Bytes kCall = "\x0f\x05";
const Bytes kTestResult = "\x48\x3d\x01\xf0\xff\xff";  // cmp rax, -4095
const Bytes kTwoMoves = "\x48\x89\xce\x48\x89\xdf";    // mov rsi, rcx; mov rdi, rbx

TEST(CallSites, finds_watched_numbers_and_unknown_ones) {
  const Bytes open_number = "\xb8\x01\x01\0\0"s;
  const Bytes code = kPadding + open_number + kCall + "\xb8\x27\0\0\0"s + kCall + '\xc3' +
                     kPadding + kTwoMoves + kCall + kTestResult;
  const std::vector<CallSite> sites = find_call_sites(code);
  ASSERT_EQ(sites.size(), 2);
  EXPECT_EQ(sites[0].instructions, open_number);
  EXPECT_EQ(sites[1].instructions, kTwoMoves);
}

TEST(CallSites, skips_instructions_that_a_branch_enters) {
  const Bytes jump_to_second_move = "\xeb\xf3";
  EXPECT_TRUE(
      find_call_sites(kPadding + kTwoMoves + kCall + kTestResult + jump_to_second_move).empty());
}

// Cryptographic libraries keep tables in their code.
TEST(CallSites, finds_none_in_random_data) {
  std::mt19937 generator(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  Bytes data(1 << 20, '\0');
  for (char& byte : data) byte = static_cast<char>(generator());
  for (std::size_t offset = 0; offset < data.size(); offset += 4096) data.replace(offset, 2, kCall);
  EXPECT_EQ(find_call_sites(data).size(), 0);
}

RC_GTEST_PROP(CallSites, each_precedes_a_call, (const Bytes& before, const Bytes& after)) {
  const Bytes code = before + kCall + kTestResult + after;
  for (const auto& [offset, instructions] : find_call_sites(code)) {
    RC_ASSERT(instructions.size() >= kJumpBytes);
    RC_ASSERT(code.substr(offset).starts_with(instructions + kCall));
  }
}

}  // namespace
}  // namespace tocsin
