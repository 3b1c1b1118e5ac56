#include "trace/translation/block_compiler.h"

#include <gtest/gtest.h>

#include <random>

namespace tocsin {
namespace {

TEST(BlockCompiler, stops_before_an_instruction_that_is_incomplete_or_not_modelled) {
  const Bytes increment = "\x48\xff\xc0";
  EXPECT_EQ(ByteView(compile_block(increment + "\x48\xff").code), increment);
  EXPECT_EQ(ByteView(compile_block(increment + "\x0f\xa2").code), increment);  // cpuid
  EXPECT_EQ(compile_block("\x0f\xa2").instruction_count, 0);
  EXPECT_EQ(compile_block("").instruction_count, 0);
}

TEST(BlockCompiler, stays_within_the_code_and_the_frame_for_random_bytes) {
  for (unsigned seed = 0; seed < 20'000; ++seed) {
    std::mt19937 generator(seed);
    Bytes code(generator() % (kMaxBlockBytes + 1), '\0');
    for (char& byte : code) byte = static_cast<char>(generator());
    const Block block = compile_block(code);
    ASSERT_TRUE(code.starts_with(block.code)) << "seed=" << seed;
    ASSERT_LE(kConstantsOffset + block.constants.size() * 8, kTemporariesOffset) << "seed=" << seed;
    for (const MicroOperation& operation : block.operations) {
      ASSERT_LT(
          std::max({operation.destination, operation.first, operation.second, operation.third}),
          kFrameSize)
          << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace tocsin
