#include "trace/execution/arithmetic.h"

#include <bit>

namespace tocsin {
namespace {

// Long multiplication on 32-bit halves, because expressions have at most 64 bits.
Value multiply_high_unsigned(ValueBuilder& values, Value left, Value right) {
  const auto get_half = [&](Value value, unsigned index) {
    return values.extend(Operation::ZeroExtend, values.extract(value, 32 * index, 32), 64);
  };
  const auto multiply_add = [&](unsigned left_index, unsigned right_index, Value addend) {
    const Value product =
        values.apply(Operation::Multiply, get_half(left, left_index), get_half(right, right_index));
    return values.apply(Operation::Add, product, addend);
  };
  const Value low = multiply_add(0, 0, make_concrete(0, 64));
  const Value first_middle = multiply_add(1, 0, get_half(low, 1));
  const Value second_middle = multiply_add(0, 1, get_half(first_middle, 0));
  return values.apply(Operation::Add, multiply_add(1, 1, get_half(first_middle, 1)),
                      get_half(second_middle, 1));
}

struct Division {
  Value quotient;
  Value remainder;
};

// Returns std::nullopt if the divisor is 0 or the quotient does not fit the divisor's width.
std::optional<Division> divide_concretely(Value high, Value low, Value divisor, bool is_signed) {
  const unsigned width = divisor.width;
  const bool is_dividend_negative = is_signed && sign_extend(high.bits, width) < 0;
  const bool is_divisor_negative = is_signed && sign_extend(divisor.bits, width) < 0;
  const bool is_quotient_negative = is_dividend_negative != is_divisor_negative;
  const auto negate_if = [](bool is_negated, __uint128_t value) {
    return is_negated ? -value : value;
  };
  const __uint128_t dividend =
      negate_if(is_dividend_negative, __uint128_t{high.bits} << width | low.bits) &
      ~__uint128_t{0} >> (128 - 2 * width);
  const __uint128_t magnitude =
      negate_if(is_divisor_negative, divisor.bits) & get_width_mask(width);
  const std::uint64_t max_quotient =
      get_width_mask(is_signed ? width - 1 : width) + (is_quotient_negative ? 1 : 0);
  if (magnitude == 0 || dividend / magnitude > max_quotient) return std::nullopt;
  return Division{make_concrete(negate_if(is_quotient_negative, dividend / magnitude), width),
                  make_concrete(negate_if(is_dividend_negative, dividend % magnitude), width)};
}

// If each bit of the lane equals one predicate, as after a comparison, returns that predicate.
std::optional<Value> find_predicate(ValueBuilder& values, Value lane) {
  const bool is_uniform = lane.is_constant(0) || lane.is_constant(get_width_mask(lane.width)) ||
                          (values.get_node(lane).operation == Operation::SignExtend &&
                           values.get_operand(lane, 0).width == 1);
  return is_uniform ? std::optional(values.extract_sign(lane)) : std::nullopt;
}

// strlen uses the result of a comparison that found no match as its vector of zeros.
Value load_lane(ValueBuilder& values, ShadowedPointer source, unsigned width) {
  const Value lane = values.load(source, width);
  if (lane.is_concrete()) return lane;
  const std::optional<Value> predicate = find_predicate(values, lane);
  return predicate && predicate->is_concrete() ? make_concrete(lane.bits, width) : lane;
}

// memchr merges comparisons with an unsigned maximum. As a disjunction, the result splits into one
// condition per byte.
std::optional<Value> merge_predicates(ValueBuilder& values, const MicroOperation& operation,
                                      Value left, Value right) {
  if (operation.opcode == Opcode::Lanes) return std::nullopt;
  const std::optional<Value> first = find_predicate(values, left);
  const std::optional<Value> second = find_predicate(values, right);
  if (!first || !second) return std::nullopt;
  const bool is_disjunction =
      (operation.opcode == Opcode::LaneMaximum) == (operation.operation == Operation::UnsignedLess);
  return values.apply(is_disjunction ? Operation::Or : Operation::And, *first, *second);
}

Value compute_lane(ValueBuilder& values, const MicroOperation& operation, Value left, Value right) {
  if (const std::optional<Value> predicate = merge_predicates(values, operation, left, right))
    return values.extend(Operation::SignExtend, *predicate, operation.width);
  const Value result = values.apply(operation.operation, left, right);
  if (operation.opcode == Opcode::LaneMinimum) return values.select(result, left, right);
  if (operation.opcode == Opcode::LaneMaximum) return values.select(result, right, left);
  return values.extend(Operation::SignExtend, result, operation.width);
}

}  // namespace

void execute_multiply_high(TraceState& state, ShadowedPointer frame,
                           const MicroOperation& operation) {
  ValueBuilder& values = state.values;
  const Value left = values.load(frame + operation.first, 64);
  const Value right = values.load(frame + operation.second, 64);
  Value high = multiply_high_unsigned(values, left, right);
  if (operation.operation == Operation::SignExtend) {
    for (const auto& [factor, other] : {std::pair{left, right}, std::pair{right, left}}) {
      high = values.apply(Operation::Subtract, high,
                          values.select(values.extract_sign(factor), other, make_concrete(0, 64)));
    }
  }
  ValueBuilder::store(frame + operation.destination, high);
}

bool execute_divide(TraceState& state, ShadowedPointer frame, const MicroOperation& operation) {
  ValueBuilder& values = state.values;
  const unsigned width = operation.width;
  const bool is_signed = operation.operation == Operation::SignedDivide;
  const Value low = values.load(frame + operation.first, width);
  const Value high = values.load(frame + operation.first + width / 8, width);
  const Value divisor = values.load(frame + operation.second, width);
  std::optional<Division> division = divide_concretely(high, low, divisor, is_signed);
  if (!division) return false;

  // A dividend that fits its low half has a symbolic quotient, if no input makes it overflow.
  const auto is_equal = [&](Value left, Value right) {
    return state.path.pin_value(values.apply(Operation::Equal, left, right)) != 0;
  };
  const Value zero = make_concrete(0, width);
  const Value extension =
      is_signed ? values.extend(Operation::SignExtend, values.extract_sign(low), width) : zero;
  if (is_equal(high, extension) && !is_equal(divisor, zero) &&
      !(is_signed && is_equal(divisor, values.invert(zero)))) {
    const auto remainder = is_signed ? Operation::SignedRemainder : Operation::UnsignedRemainder;
    division = {values.apply(operation.operation, low, divisor),
                values.apply(remainder, low, divisor)};
  } else {
    for (const Value operand : {low, high, divisor}) {
      state.path.pin_value(operand);
    }
  }
  ValueBuilder::store(frame + operation.destination, division->quotient);
  ValueBuilder::store(frame + operation.destination + width / 8, division->remainder);
  return true;
}

void execute_count_zeros(TraceState& state, ShadowedPointer frame,
                         const MicroOperation& operation) {
  const Value value = state.values.load(frame + operation.first, 64);
  const bool is_trailing = operation.opcode == Opcode::CountTrailingZeros;
  const int count = is_trailing ? std::countr_zero(value.bits) : std::countl_zero(value.bits);
  const std::uint64_t mask =
      is_trailing ? get_width_mask(count + 1) : ~get_width_mask(std::max(63 - count, 0));
  state.path.pin_bits(value, mask);
  (frame + operation.destination).store_concrete(count, 8);
}

void execute_select(TraceState& state, ShadowedPointer frame, const MicroOperation& operation) {
  ValueBuilder& values = state.values;
  const Value condition = values.load(frame + operation.first, 1);
  const unsigned width = operation.count * 8;
  if (condition.is_concrete() || width > kMaxExpressionWidth ||
      values.get_facts(condition).is_lane_mask) {
    const bool is_true = state.path.pin_value(condition) != 0;
    (frame + operation.destination)
        .copy_from(frame + (is_true ? operation.second : operation.third), operation.count);
    return;
  }
  ValueBuilder::store(frame + operation.destination,
                      values.select(condition, values.load(frame + operation.second, width),
                                    values.load(frame + operation.third, width)));
}

void execute_lanes(TraceState& state, ShadowedPointer frame, const MicroOperation& operation) {
  ValueBuilder& values = state.values;
  const unsigned right_width = get_right_width(operation.operation, operation.width);
  for (std::size_t index = 0; index < operation.count; ++index) {
    const std::size_t offset = index * operation.width / 8;
    const Value left = load_lane(values, frame + operation.first + offset, operation.width);
    const Value right =
        load_lane(values, frame + operation.second + index * operation.third, right_width);
    ValueBuilder::store(frame + operation.destination + offset,
                        compute_lane(values, operation, left, right));
  }
}

void execute_lane_signs(TraceState& state, ShadowedPointer frame, const MicroOperation& operation) {
  ValueBuilder& values = state.values;
  const auto load_sign = [&](std::size_t index) {
    return values.extract_sign(
        values.load(frame + operation.first + index * operation.width / 8, operation.width));
  };
  Value signs = load_sign(0);
  for (std::size_t index = 1; index < operation.count; ++index) {
    signs = values.apply(Operation::Concatenate, load_sign(index), signs);
  }
  ValueBuilder::store(frame + operation.destination, signs);
}

void execute_permute(TraceState& state, ShadowedPointer frame, const MicroOperation& operation) {
  const std::size_t lane_size = operation.width / 8;
  for (std::size_t offset = 0; offset < operation.count * lane_size; offset += lane_size) {
    const std::uint64_t selector =
        state.path.pin_value(state.values.load(frame + operation.second + offset, 8));
    const ShadowedPointer lane = frame + operation.destination + offset;
    lane.copy_from(frame + operation.first + selector % operation.count * lane_size, lane_size);
    if (lane_size == 1 && sign_extend(selector, 8) < 0) lane.store_concrete(0, 1);
  }
}

}  // namespace tocsin
