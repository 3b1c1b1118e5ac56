#include "trace/symbolic/value_builder.h"

#include <cassert>

namespace tocsin {
namespace {

constexpr std::size_t kTypicalNodeCount = 2048;
constexpr Value kFalse = make_concrete(0, 1);
constexpr Value kTrue = make_concrete(1, 1);

bool is_commutative(Operation operation) {
  return operation == Operation::Multiply || operation == Operation::And ||
         operation == Operation::Or || operation == Operation::Xor || operation == Operation::Equal;
}

std::optional<Value> simplify_with_itself(Operation operation, Value value) {
  if (operation == Operation::And || operation == Operation::Or) return value;
  if (operation == Operation::Xor) return make_concrete(0, value.width);
  if (!is_comparison(operation)) return std::nullopt;
  return operation == Operation::UnsignedLess || operation == Operation::SignedLess ? kFalse
                                                                                    : kTrue;
}

}  // namespace

ValueBuilder::ValueBuilder(ExpressionPool& pool) : pool_(pool) {
  assert(pool.size() == 0);
  pool.reserve(kTypicalNodeCount);
  facts_.reserve(kTypicalNodeCount);
  // These constants occupy the identifiers of the two reserved symbols.
  intern(kFalse);
  intern(kTrue);
}

ExpressionId ValueBuilder::intern(Value value) {
  if (value.is_input_derived()) return value.symbol;
  ExpressionId& id = recent_constants_[(value.bits * 7 + value.width) % recent_constants_.size()];
  if (id != 0 && facts_[id].traced_bits == value.bits && pool_.get_width(id) == value.width)
    return id;
  id = pool_.make_constant(value.bits, value.width);
  if (id == facts_.size()) facts_.push_back({value.bits, value.bits, value.bits});
  return id;
}

Value ValueBuilder::make_input_byte(std::size_t input_offset, std::uint8_t byte) {
  const ExpressionId id = pool_.make_input_byte(input_offset);
  if (id == facts_.size())
    facts_.push_back({.traced_bits = byte, .possible_ones = 0xff, .provenance = Provenance::Data});
  return {byte, id, 8};
}

Value ValueBuilder::make_node(Operation operation, unsigned width,
                              std::initializer_list<Value> operands, std::uint64_t immediate) {
  ExpressionNode node{operation, static_cast<std::uint8_t>(width), {}, immediate};
  OperandValues operand_bits{};
  bool is_nondeterministic = false;
  bool is_concrete = true;
  for (std::size_t index = 0; const Value& operand : operands) {
    operand_bits[index++] = operand.bits;
    is_nondeterministic |= operand.is_nondeterministic();
    is_concrete &= operand.is_concrete();
  }
  const std::uint64_t bits =
      operation == Operation::Lookup
          ? pool_.evaluate_node(node, operand_bits)
          : evaluate_operation(operation, width, operands.begin()->width, immediate, operand_bits);
  if (is_concrete) return {bits, kConcreteSymbol, width};
  if (is_nondeterministic) {
    for (const Value& operand : operands) {
      if (!operand.is_input_derived()) continue;
      if (!std::exchange(facts_[operand.symbol].is_absorbed, true)) {
        absorbed_values_.push_back(operand);
      }
    }
    return {bits, kNondeterministicSymbol, width};
  }
  for (std::size_t index = 0; const Value& operand : operands) {
    node.operands[index++] = intern(operand);
  }
  const ExpressionId id = pool_.add_node(node);
  if (id == facts_.size()) {
    facts_.push_back(infer_facts(pool_, node, facts_));
    facts_.back().traced_bits = bits;
  }
  return get_value(id);
}

Value ValueBuilder::apply(Operation operation, Value left, Value right) {
  unsigned width = is_comparison(operation) ? 1 : left.width;
  if (operation == Operation::Concatenate) width += right.width;
  if (left.is_concrete() && right.is_concrete()) {
    return {evaluate_operation(operation, width, left.width, 0, {left.bits, right.bits, 0}),
            kConcreteSymbol, width};
  }
  if (operation == Operation::Add || operation == Operation::Subtract) {
    return add_or_subtract(operation, left, right);
  }
  if (operation == Operation::Concatenate && left.is_constant(0)) {
    return extend(Operation::ZeroExtend, right, width);
  }
  if (is_commutative(operation) && left.is_concrete()) std::swap(left, right);
  std::optional<Value> simplified;
  if (left.is_input_derived() && left == right) {
    simplified = simplify_with_itself(operation, left);
  } else if (right.is_concrete()) {
    simplified = simplify_with_constant(operation, left, right.bits);
  }
  return simplified ? *simplified : make_node(operation, width, {left, right});
}

std::pair<Value, std::uint64_t> ValueBuilder::split_offset(Value value) const {
  if (value.is_concrete()) return {make_concrete(0, value.width), value.bits};
  if (get_node(value).operation == Operation::Add && get_operand(value, 1).is_concrete()) {
    return {get_operand(value, 0), get_operand(value, 1).bits};
  }
  return {value, 0};
}

// Constants move to the outermost Add, so addresses cancel in a difference of two pointers.
Value ValueBuilder::add_or_subtract(Operation operation, Value left, Value right) {
  const auto [left_base, left_offset] = split_offset(left);
  const auto [right_base, right_offset] = split_offset(right);
  const Value base = combine_bases(operation, left_base, right_base);
  const Value offset = make_concrete(
      operation == Operation::Add ? left_offset + right_offset : left_offset - right_offset,
      left.width);
  return offset.bits == 0 ? base : make_node(Operation::Add, left.width, {base, offset});
}

Value ValueBuilder::combine_bases(Operation operation, Value left, Value right) {
  if (right.is_constant(0)) return left;
  if (operation == Operation::Add && left.is_constant(0)) return right;
  // As a shift, a doubled table index has one variable operand.
  if (operation == Operation::Add && left.is_input_derived() && left == right)
    return apply(Operation::ShiftLeft, left, 1);
  if (operation == Operation::Subtract && right.is_input_derived()) {
    if (left == right) return make_concrete(0, left.width);
    if (get_node(left).operation == Operation::Add) {
      if (get_operand(left, 0) == right) return get_operand(left, 1);
      if (get_operand(left, 1) == right) return get_operand(left, 0);
    }
  }
  return make_node(operation, left.width, {left, right});
}

std::optional<Value> ValueBuilder::simplify_with_constant(Operation operation, Value left,
                                                          std::uint64_t constant) {
  const std::uint64_t possible_ones =
      left.is_input_derived() ? get_facts(left).possible_ones : get_width_mask(left.width);
  switch (operation) {
    case Operation::And:
      if ((possible_ones & constant) == 0) return make_concrete(0, left.width);
      if ((possible_ones & ~constant) == 0) return left;
      break;
    case Operation::Xor:
      if (constant == get_width_mask(left.width)) return invert(left);
      [[fallthrough]];
    case Operation::Or:
    case Operation::ShiftLeft:
      if (constant == 0) return left;
      break;
    // As an Extract, a field that is shifted out of a word depends only on its own input bytes.
    case Operation::LogicalShiftRight:
    case Operation::ArithmeticShiftRight:
      if (constant >= left.width) break;
      return extend(
          operation == Operation::LogicalShiftRight ? Operation::ZeroExtend : Operation::SignExtend,
          extract(left, constant, left.width - constant), left.width);
    case Operation::Multiply:
      if (constant <= 1) return constant == 1 ? left : make_concrete(0, left.width);
      break;
    case Operation::Equal:
      return compare_with_constant(left, constant);
    case Operation::UnsignedLess:
      if (constant == 0) return kFalse;
      [[fallthrough]];
    case Operation::UnsignedLessOrEqual:
      if (possible_ones < constant) return kTrue;
      break;
    default:
      break;
  }
  return std::nullopt;
}

bool ValueBuilder::is_unsigned_minimum(Value value) const {
  const ExpressionNode node = get_node(value);
  const ExpressionNode& condition = pool_.get_node(node.operands[0]);
  return condition.operation == Operation::UnsignedLess &&
         condition.operands[0] == node.operands[1] && condition.operands[1] == node.operands[2];
}

// Undoes invertible operations, so that all comparisons of one quantity share one node.
Value ValueBuilder::compare_with_constant(Value value, std::uint64_t constant, unsigned depth) {
  constexpr unsigned kMaxDepth = 8;
  constant &= get_width_mask(value.width);
  const auto make_comparison = [&] {
    return make_node(Operation::Equal, 1, {value, make_concrete(constant, value.width)});
  };
  if (!value.is_input_derived() || depth == kMaxDepth) return make_comparison();
  const SymbolFacts facts = get_facts(value);
  if ((constant & ~facts.possible_ones) != 0 || (~constant & facts.certain_ones) != 0)
    return kFalse;
  const Value first = get_operand(value, 0);
  const Value second = get_operand(value, 1);
  switch (get_node(value).operation) {
    case Operation::SignExtend:
      if (sign_extend(constant, first.width) != sign_extend(constant, value.width)) return kFalse;
      [[fallthrough]];
    case Operation::ZeroExtend:
      return compare_with_constant(first, constant, depth + 1);
    case Operation::Add:
      if (!second.is_concrete()) break;
      return compare_with_constant(first, constant - second.bits, depth + 1);
    case Operation::Xor:
      if (second.is_concrete()) {
        return compare_with_constant(first, constant ^ second.bits, depth + 1);
      }
      [[fallthrough]];
    case Operation::Subtract:
      if (constant == 0) return make_node(Operation::Equal, 1, {first, second});
      break;
    case Operation::Select:
      // String routines test the minimum of several bytes for the terminator.
      if (constant != 0 || !is_unsigned_minimum(value)) break;
      return apply(Operation::Or, compare_with_constant(second, 0, depth + 1),
                   compare_with_constant(get_operand(value, 2), 0, depth + 1));
    default:
      break;
  }
  if (value.width == 1) return constant == 1 ? value : invert(value);
  return make_comparison();
}

Value ValueBuilder::invert(Value value) {
  if (get_node(value).operation == Operation::Not) return get_operand(value, 0);
  return make_node(Operation::Not, value.width, {value});
}

Value ValueBuilder::extract(Value value, unsigned lowest_bit, unsigned width, unsigned depth) {
  constexpr unsigned kMaxDepth = 32;
  if (width == value.width) return value;
  if (value.is_concrete()) return make_concrete(value.bits >> lowest_bit, width);
  const auto simplified =
      depth < kMaxDepth ? extract_from_operands(value, lowest_bit, width, depth + 1) : std::nullopt;
  return simplified ? *simplified : make_node(Operation::Extract, width, {value}, lowest_bit);
}

// Takes the bits from the operands that supply them, so the result depends on fewer input bytes.
std::optional<Value> ValueBuilder::extract_from_operands(Value value, unsigned lowest_bit,
                                                         unsigned width, unsigned depth) {
  const ExpressionNode node = get_node(value);
  const Value first = get_operand(value, 0);
  const Value second = get_operand(value, 1);
  const auto is_neutral = [&](std::size_t operand_index) {
    const SymbolFacts& facts = facts_[node.operands[operand_index]];
    const std::uint64_t effective_bits =
        node.operation == Operation::And ? ~facts.certain_ones : facts.possible_ones;
    return (effective_bits >> lowest_bit & get_width_mask(width)) == 0;
  };
  switch (node.operation) {
    case Operation::Extract:
      return extract(first, lowest_bit + static_cast<unsigned>(node.immediate), width, depth);
    case Operation::ZeroExtend:
      if (lowest_bit >= first.width) return make_concrete(0, width);
      [[fallthrough]];
    case Operation::SignExtend: {
      const unsigned start = std::min(lowest_bit, first.width - 1);
      return extend(node.operation,
                    extract(first, start, std::min(width, first.width - start), depth), width);
    }
    case Operation::Concatenate: {
      if (lowest_bit + width <= second.width) return extract(second, lowest_bit, width, depth);
      if (lowest_bit >= second.width)
        return extract(first, lowest_bit - second.width, width, depth);
      const unsigned low_width = second.width - lowest_bit;
      return apply(Operation::Concatenate, extract(first, 0, width - low_width, depth),
                   extract(second, lowest_bit, low_width, depth));
    }
    case Operation::And:
    case Operation::Or:
    case Operation::Xor:
      if (!is_neutral(0) && !is_neutral(1)) return std::nullopt;
      return extract(is_neutral(0) ? second : first, lowest_bit, width, depth);
    case Operation::ShiftLeft:
      if (!second.is_concrete() || second.bits > lowest_bit) return std::nullopt;
      return extract(first, lowest_bit - second.bits, width, depth);
    default:
      return std::nullopt;
  }
}

Value ValueBuilder::extend(Operation operation, Value value, unsigned width) {
  if (width == value.width) return value;
  if (value.is_concrete()) {
    return make_concrete(
        operation == Operation::SignExtend ? sign_extend(value.bits, value.width) : value.bits,
        width);
  }
  if (value.is_input_derived() && get_facts(value).possible_ones >> (value.width - 1) == 0) {
    operation = Operation::ZeroExtend;
  }
  if (get_node(value).operation == operation) value = get_operand(value, 0);
  return make_node(operation, width, {value});
}

Value ValueBuilder::select(Value condition, Value if_true, Value if_false) {
  if (condition.is_concrete() || strip_inversion(condition).is_concrete() ||
      (if_true == if_false && !if_true.is_nondeterministic())) {
    return condition.bits != 0 ? if_true : if_false;
  }
  return make_node(Operation::Select, if_true.width, {condition, if_true, if_false});
}

Value ValueBuilder::look_up(std::size_t table_index, Value index, unsigned width) {
  return make_node(Operation::Lookup, width, {index}, table_index);
}

// The result is concrete if the symbol has been fixed since `value` was computed.
Value ValueBuilder::strip_inversion(Value value) const {
  if (!value.is_input_derived()) return value;
  return get_node(value).operation == Operation::Not ? get_operand(value, 0)
                                                     : get_value(value.symbol);
}

bool ValueBuilder::mark_fixed(Value condition) {
  assert(condition.width == 1);
  const Value stripped = strip_inversion(condition);
  if (!stripped.is_input_derived()) return false;
  facts_[stripped.symbol].is_fixed = true;
  return true;
}

std::uint64_t ValueBuilder::mark_pinned(Value value, std::uint64_t mask) {
  SymbolFacts& facts = facts_[value.symbol];
  mask &= facts.possible_ones & ~facts.certain_ones & ~facts.pinned_bits;
  facts.pinned_bits |= mask;
  return mask;
}

// Concatenates the runs of bytes that are concrete or are consecutive bytes of one symbol.
Value ValueBuilder::load_symbolic(ShadowedPointer source, unsigned width) {
  const unsigned size = count_bytes(width);
  if (const Shadow shadow = source.shadows[0]; size == 1 && is_input_derived(shadow)) {
    return extract(get_value(get_symbol(shadow)), get_byte_index(shadow) * 8, width);
  }
  Value result;
  for (unsigned start = 0, length = 0; start < size; start += length) {
    const Shadow first = source.shadows[start];
    const unsigned max_length = std::min(size - start, 8 - get_byte_index(first));
    length = 1;
    while (length < max_length &&
           source.shadows[start + length] == (first == 0 ? 0 : first + length)) {
      ++length;
    }
    Value run{(source + start).load_bits(length), get_symbol(first), std::min(width, length * 8)};
    if (run.is_input_derived()) {
      run = extract(get_value(run.symbol), get_byte_index(first) * 8, run.width);
    }
    result = start == 0 ? run : apply(Operation::Concatenate, run, result);
  }
  return result;
}

}  // namespace tocsin
