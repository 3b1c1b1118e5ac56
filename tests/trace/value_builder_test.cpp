#include <gtest/gtest.h>

#include <random>

#include "tests/trace/traced_service.h"
#include "trace/execution/trace_state.h"

namespace tocsin {
namespace {

constexpr std::size_t kInputSize = 4;

// A random program over Values. Its shape depends only on the seed, so it can be run with symbolic
// and with concrete inputs.
class RandomProgram {
 public:
  RandomProgram(ValueBuilder& builder, std::vector<Value> inputs, unsigned seed)
      : builder_(builder), results_(std::move(inputs)), generator_(seed) {}

  std::vector<Value> compute_results() {
    while (results_.size() < 32) results_.push_back(compute_result());
    return results_;
  }

 private:
  unsigned draw_below(std::size_t limit) { return generator_() % limit; }

  Value draw_operand(unsigned width) {
    if (draw_below(4) == 0) {
      constexpr std::array<std::uint64_t, 8> kConstants{0, 0, 1, 3, 8, 0x80, 0xff, ~0ULL};
      return make_concrete(kConstants[draw_below(kConstants.size())], width);
    }
    const Value value =
        draw_below(2) == 0 ? results_.back() : results_[draw_below(results_.size())];
    if (value.width >= width) {
      return builder_.extract(value, draw_below(value.width - width + 1), width);
    }
    return builder_.extend(draw_below(2) == 0 ? Operation::ZeroExtend : Operation::SignExtend,
                           value, width);
  }

  Value compute_result() {
    constexpr std::array kWidths{1U, 1U, 8U, 8U, 16U, 32U, 64U};
    const unsigned width = kWidths[draw_below(kWidths.size())];
    const Value left = draw_operand(width);
    const Value right = draw_operand(width);
    const auto operation =
        static_cast<Operation>(draw_below(static_cast<int>(Operation::Select) + 1));
    if (operation == Operation::Select) return builder_.select(draw_operand(1), left, right);
    if (operation == Operation::Not) return builder_.invert(left);
    if (count_operands(operation) == 0) {
      return builder_.select(builder_.apply(Operation::UnsignedLess, left, right), left, right);
    }
    if (count_operands(operation) == 2 && operation != Operation::Concatenate) {
      return builder_.apply(operation, left, right);
    }
    if (width < 32) return builder_.apply(Operation::Concatenate, left, right);
    ShadowedBuffer<32> buffer;
    ValueBuilder::store(buffer.at(0), left);
    ValueBuilder::store(buffer.at(draw_below(8)), right);
    return builder_.load(buffer.at(draw_below(4)), width);
  }

  ValueBuilder& builder_;
  std::vector<Value> results_;
  std::mt19937 generator_;
};

std::vector<Value> run_program(ValueBuilder& builder, ByteView input, bool is_symbolic,
                               unsigned seed) {
  std::vector<Value> inputs;
  for (const std::uint8_t byte : input) {
    inputs.push_back(is_symbolic ? builder.make_input_byte(inputs.size(), byte)
                                 : make_concrete(byte, 8));
  }
  return RandomProgram(builder, inputs, seed).compute_results();
}

char draw_byte(std::mt19937& generator) {
  return static_cast<char>(generator() % 2 == 0 ? generator() : generator() % 3 - 1);
}

void check_program(unsigned seed) {
  std::mt19937 generator(~seed);
  Bytes input(kInputSize, '\0');
  for (char& byte : input) byte = draw_byte(generator);
  const TraceOptions options;
  const CallStack call_stack;
  TraceState state(options);
  state.point.call_stack = &call_stack;
  const std::vector<Value> results = run_program(state.values, input, true, seed);
  const std::uint64_t pinned_mask = seed % 2 == 0 ? ~0ULL : generator();
  state.path.pin_bits(results.back(), pinned_mask);
  ASSERT_TRUE(is_on_path(state.trace, input));

  for (int count = 0; count < 16; ++count) {
    input[generator() % kInputSize] = draw_byte(generator);
    const std::vector<Value> expected = run_program(state.values, input, false, seed);
    const std::vector<std::uint64_t> actual = evaluate_trace(state.trace, input);
    for (std::size_t index = 0; index < results.size(); ++index) {
      const Value result = results[index];
      ASSERT_EQ(result.is_concrete() ? result.bits : actual[result.symbol], expected[index].bits);
    }
    if (is_on_path(state.trace, input)) {
      ASSERT_EQ(expected.back().bits & pinned_mask, results.back().bits & pinned_mask);
    }
  }
}

TEST(ValueBuilder, simplifies_equivalently_and_pins_soundly_on_random_programs) {
  for (unsigned seed = 0; seed < 20'000; ++seed) {
    ASSERT_NO_FATAL_FAILURE(check_program(seed)) << "seed=" << seed;
  }
}

TEST(ValueBuilder, recovers_a_byte_from_shifted_and_merged_words) {
  ExpressionPool pool;
  ValueBuilder builder(pool);
  const Value high = builder.make_input_byte(1, 2);
  const Value word = builder.apply(Operation::Concatenate, high, builder.make_input_byte(0, 1));
  const auto swap_bytes = [&builder](Value value) {
    return builder.apply(Operation::Or, builder.apply(Operation::ShiftLeft, value, 8),
                         builder.apply(Operation::LogicalShiftRight, value, 8));
  };
  EXPECT_EQ(builder.extract(swap_bytes(word), 0, 8), high);

  Value deep_expression = word;
  for (int count = 0; count < 100'000; ++count) deep_expression = swap_bytes(deep_expression);
  EXPECT_EQ(builder.extract(deep_expression, 9, 1).bits, 1);
}

TEST(ValueBuilder, cancels_the_base_address_in_a_pointer_difference) {
  ExpressionPool pool;
  ValueBuilder builder(pool);
  const Value length = builder.extend(Operation::ZeroExtend, builder.make_input_byte(0, 5), 64);
  const Value end = builder.apply(Operation::Add, length, 0x7fff0000);
  EXPECT_EQ(builder.apply(Operation::Subtract, end, 0x7fff0000), length);
}

}  // namespace
}  // namespace tocsin
