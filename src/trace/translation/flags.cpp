#include "trace/translation/flags.h"

#include <bit>

#include "trace/execution/register_file.h"

// The helpers that libVEX's IR calls by these names. Its installed headers do not declare them.
extern "C" {
ULong amd64g_calculate_condition(ULong condition_code, ULong operation, ULong first, ULong second,
                                 ULong previous_flags);
ULong amd64g_calculate_rflags_all(ULong operation, ULong first, ULong second, ULong previous_flags);
}

namespace tocsin {
namespace {

// libVEX numbers its flag operations 0 for Copy, then four widths for each family in this order.
enum class Family : std::uint8_t {
  Copy,
  Add,
  Subtract,
  AddWithCarry,
  SubtractWithBorrow,
  Logic,
  Increment,
  Decrement,
  ShiftLeft,
  ShiftRight,
  RotateLeft,
  RotateRight,
  UnsignedMultiply,
  SignedMultiply,
};
constexpr std::uint64_t kLastModelledOperation = 4 * static_cast<unsigned>(Family::SignedMultiply);

// The values are bit indexes in RFLAGS.
enum class Flag : std::uint8_t {
  Carry = 0,
  Parity = 2,
  Adjust = 4,
  Zero = 6,
  Sign = 7,
  Overflow = 11
};

class SymbolicFlags {
 public:
  SymbolicFlags(ValueBuilder& values, ShadowedPointer thunk) : values_(values) {
    const std::uint64_t operation = thunk.load_bits(8);
    family_ = static_cast<Family>((operation + 3) / 4);
    width_ = 8U << ((operation + 3) % 4);
    first_ = values.load(thunk + 8, width_);
    second_ = values.load(thunk + 16, width_);
    previous_flags_ = values.load(thunk + 24, 64);
    // These two families store the second operand exclusive-ored with the carry.
    if (has_carry_input()) second_ = values.apply(Operation::Xor, second_, get_carry_input());
  }

  Value compute_flag(Flag flag) {
    if (family_ == Family::Copy) return extract_flag(first_, flag);
    if (flag == Flag::Carry) return compute_carry();
    if (flag == Flag::Overflow) return compute_overflow();
    if (family_ == Family::RotateLeft || family_ == Family::RotateRight) {
      return extract_flag(previous_flags_, flag);
    }
    if (flag == Flag::Zero) return values_.apply(Operation::Equal, compute_result(), 0);
    if (flag == Flag::Sign) return values_.extract_sign(compute_result());
    return flag == Flag::Parity ? compute_parity() : compute_adjust();
  }

  // Computes the condition with code 2 * pair_index; the next code is its inverse.
  Value compute_condition(unsigned pair_index) {
    enum : std::uint8_t { Overflow, Below, Equal, BelowOrEqual, Sign, Parity, Less, LessOrEqual };
    if (family_ == Family::Subtract) {
      if (pair_index == Equal) return compare_operands(Operation::Equal);
      if (pair_index == BelowOrEqual) return compare_operands(Operation::UnsignedLessOrEqual);
      if (pair_index == Less) return compare_operands(Operation::SignedLess);
      if (pair_index == LessOrEqual) return compare_operands(Operation::SignedLessOrEqual);
    }
    switch (pair_index) {
      case Overflow:
        return compute_flag(Flag::Overflow);
      case Below:
        return compute_flag(Flag::Carry);
      case Equal:
        return compute_flag(Flag::Zero);
      case BelowOrEqual:
        return values_.apply(Operation::Or, compute_flag(Flag::Carry), compute_flag(Flag::Zero));
      case Sign:
        return compute_flag(Flag::Sign);
      case Parity:
        return compute_flag(Flag::Parity);
      case Less:
        return apply_xor(compute_flag(Flag::Sign), compute_flag(Flag::Overflow));
      default:
        return values_.apply(Operation::Or, compute_condition(Less), compute_flag(Flag::Zero));
    }
  }

 private:
  [[nodiscard]] bool has_carry_input() const {
    return family_ == Family::AddWithCarry || family_ == Family::SubtractWithBorrow;
  }
  Value extract_flag(Value flags, Flag flag) {
    return values_.extract(flags, static_cast<unsigned>(flag), 1);
  }
  Value get_previous_carry() { return extract_flag(previous_flags_, Flag::Carry); }
  Value get_carry_input() {
    return values_.extend(Operation::ZeroExtend, get_previous_carry(), width_);
  }
  Value apply_xor(Value left, Value right) { return values_.apply(Operation::Xor, left, right); }
  Value compare_operands(Operation operation) { return values_.apply(operation, first_, second_); }

  Value compute_result() {
    if (family_ >= Family::UnsignedMultiply) {
      return values_.apply(Operation::Multiply, first_, second_);
    }
    if (family_ >= Family::Logic) return first_;
    const Operation operation = family_ == Family::Add || family_ == Family::AddWithCarry
                                    ? Operation::Add
                                    : Operation::Subtract;
    const Value result = values_.apply(operation, first_, second_);
    return has_carry_input() ? values_.apply(operation, result, get_carry_input()) : result;
  }

  Value compute_parity() {
    LookupTable parities(kMaxTableEntryCount);
    for (unsigned byte = 0; byte < parities.size(); ++byte) {
      parities[byte] = (std::popcount(byte) + 1) % 2;
    }
    return values_.look_up(values_.add_table(parities), values_.extract(compute_result(), 0, 8), 1);
  }

  Value compute_adjust() {
    if (family_ < Family::Logic) {
      return extract_flag(apply_xor(compute_result(), apply_xor(first_, second_)), Flag::Adjust);
    }
    if (family_ != Family::Increment && family_ != Family::Decrement) return make_concrete(0, 1);
    return values_.apply(Operation::Equal, values_.extract(first_, 0, 4),
                         family_ == Family::Increment ? 0 : 0xf);
  }

  // Returns left < right + the previous carry.
  Value compare_with_carry(Value left, Value right) {
    return values_.select(get_previous_carry(),
                          values_.apply(Operation::UnsignedLessOrEqual, left, right),
                          values_.apply(Operation::UnsignedLess, left, right));
  }

  // After a shift, second_ holds the operand shifted by one bit less than first_.
  Value compute_carry() {
    switch (family_) {
      case Family::Add:
        return values_.apply(Operation::UnsignedLess, compute_result(), first_);
      case Family::Subtract:
        return compare_operands(Operation::UnsignedLess);
      case Family::AddWithCarry:
        return compare_with_carry(compute_result(), first_);
      case Family::SubtractWithBorrow:
        return compare_with_carry(first_, second_);
      case Family::Increment:
      case Family::Decrement:
        return get_previous_carry();
      case Family::ShiftLeft:
        return values_.extract_sign(second_);
      case Family::ShiftRight:
        return values_.extract(second_, 0, 1);
      case Family::RotateLeft:
        return values_.extract(first_, 0, 1);
      case Family::RotateRight:
        return values_.extract_sign(first_);
      default:
        return compute_overflow();
    }
  }

  Value compute_overflow() {
    const std::uint64_t sign_mask = std::uint64_t{1} << (width_ - 1);
    switch (family_) {
      case Family::Add:
      case Family::AddWithCarry:
        return has_sign_changed(values_.invert(apply_xor(first_, second_)));
      case Family::Subtract:
      case Family::SubtractWithBorrow:
        return has_sign_changed(apply_xor(first_, second_));
      case Family::Increment:
        return values_.apply(Operation::Equal, first_, sign_mask);
      case Family::Decrement:
        return values_.apply(Operation::Equal, first_, sign_mask - 1);
      case Family::ShiftLeft:
      case Family::ShiftRight:
        return values_.extract_sign(apply_xor(first_, second_));
      case Family::RotateLeft:
        return apply_xor(values_.extract_sign(first_), values_.extract(first_, 0, 1));
      case Family::RotateRight:
        return apply_xor(values_.extract_sign(first_), values_.extract(first_, width_ - 2, 1));
      case Family::UnsignedMultiply:
        return is_product_truncated(Operation::UnsignedDivide, first_, second_);
      case Family::SignedMultiply:
        // Dividing by -1 can itself wrap, so both factors are tried as the divisor.
        return values_.apply(Operation::Or,
                             is_product_truncated(Operation::SignedDivide, first_, second_),
                             is_product_truncated(Operation::SignedDivide, second_, first_));
      default:
        return make_concrete(0, 1);
    }
  }

  // Whether the sign bit of `precondition` is set and the result's sign differs from first_'s.
  Value has_sign_changed(Value precondition) {
    return values_.extract_sign(
        values_.apply(Operation::And, precondition, apply_xor(first_, compute_result())));
  }

  Value is_product_truncated(Operation division, Value divisor, Value other_factor) {
    const Value quotient = values_.apply(division, compute_result(), divisor);
    return values_.select(values_.apply(Operation::Equal, divisor, 0), make_concrete(0, 1),
                          values_.invert(values_.apply(Operation::Equal, quotient, other_factor)));
  }

  ValueBuilder& values_;
  Family family_ = Family::Copy;
  unsigned width_ = 0;
  Value first_;
  Value second_;
  Value previous_flags_;
};

// Returns false if libVEX's concrete result is valid for every input on the path.
bool needs_symbolic_flags(ValueBuilder& values, PathRecorder& path, ShadowedPointer thunk) {
  if (thunk.is_concrete(kFlagsThunkSize)) return false;
  const std::uint64_t operation = path.pin_value(values.load(thunk, 64));
  if (operation <= kLastModelledOperation) return true;
  path.pin_bytes(thunk, kFlagsThunkSize);
  return false;
}

std::uint64_t get_thunk_word(ShadowedPointer thunk, std::size_t index) {
  return (thunk + index * 8).load_bits(8);
}

}  // namespace

Value compute_condition(ValueBuilder& values, PathRecorder& path, ShadowedPointer thunk,
                        unsigned condition_code) {
  if (!needs_symbolic_flags(values, path, thunk)) {
    return make_concrete(amd64g_calculate_condition(
                             condition_code, get_thunk_word(thunk, 0), get_thunk_word(thunk, 1),
                             get_thunk_word(thunk, 2), get_thunk_word(thunk, 3)),
                         1);
  }
  const Value condition = SymbolicFlags(values, thunk).compute_condition(condition_code / 2);
  return condition_code % 2 == 0 ? condition : values.invert(condition);
}

Value compute_flags(ValueBuilder& values, PathRecorder& path, ShadowedPointer thunk,
                    std::uint64_t mask) {
  mask &= kArithmeticFlagsMask;
  if (mask == 0 || !needs_symbolic_flags(values, path, thunk)) {
    return make_concrete(
        mask & amd64g_calculate_rflags_all(get_thunk_word(thunk, 0), get_thunk_word(thunk, 1),
                                           get_thunk_word(thunk, 2), get_thunk_word(thunk, 3)),
        64);
  }
  SymbolicFlags symbolic_flags(values, thunk);
  Value flags = make_concrete(0, 64);
  for (; mask != 0; mask &= mask - 1) {
    const int bit_index = std::countr_zero(mask);
    const Value flag = values.extend(Operation::ZeroExtend,
                                     symbolic_flags.compute_flag(static_cast<Flag>(bit_index)), 64);
    flags = values.apply(Operation::Or, flags, values.apply(Operation::ShiftLeft, flag, bit_index));
  }
  return flags;
}

}  // namespace tocsin
