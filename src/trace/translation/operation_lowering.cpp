#include "trace/translation/operation_lowering.h"

#include <array>
#include <vector>

#include "trace/translation/operation_rules.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kAllOnes = ~std::uint64_t{0};

unsigned get_type_width(IRType type) {
  if (type == Ity_INVALID) return 0;
  return type == Ity_I1 ? 1 : sizeofIRType(type) * 8;
}

class OperationLowering {
 public:
  OperationLowering(BlockBuilder& builder, IROp vex_operation,
                    std::span<const FrameOffset> operands)
      : builder_(builder),
        rule_(get_operation_rule(vex_operation)),
        operands_(operands),
        left_(operands.front()),
        right_(operands.back()) {
    IRType result_type{};
    IRType left_type{};
    IRType right_type{};
    IRType unused_type{};
    typeOfPrimop(vex_operation, &result_type, &left_type, &right_type, &unused_type, &unused_type);
    result_width_ = get_type_width(result_type);
    left_width_ = get_type_width(left_type);
    right_width_ = get_type_width(right_type);
  }

  std::optional<FrameOffset> emit_operation() {
    switch (rule_.lowering) {
      case Lowering::Binary:
        return builder_.emit_binary(rule_.operation, left_width_, left_, right_);
      case Lowering::NotEqual:
        return emit_not(builder_.emit_binary(Operation::Equal, left_width_, left_, right_));
      case Lowering::Not:
        return emit_not(left_);
      case Lowering::Convert:
        return builder_.emit_conversion(rule_.operation, left_, left_width_, result_width_);
      case Lowering::Slice:
        return left_ + rule_.parameter * result_width_ / 8;
      case Lowering::Concatenate:
        return builder_.emit_concatenation(
            std::vector<FrameOffset>(operands_.rbegin(), operands_.rend()), left_width_ / 8);
      case Lowering::WidenToVector:
        return replace_low_part(emit_zero_vector(), left_, left_width_ / 8);
      case Lowering::ReplaceLowPart:
        return replace_low_part(builder_.emit_concatenation({&left_, 1}, left_width_ / 8), right_,
                                right_width_ / 8);
      case Lowering::KeepLowPart:
        return replace_low_part(emit_zero_vector(), left_, rule_.parameter);
      case Lowering::WideningMultiply:
        return emit_widening_multiply();
      case Lowering::Divide:
        return emit_scalar(Opcode::Divide, right_width_);
      case Lowering::CountTrailingZeros:
        return emit_scalar(Opcode::CountTrailingZeros, left_width_);
      case Lowering::CountLeadingZeros:
        return emit_scalar(Opcode::CountLeadingZeros, left_width_);
      default:
        return emit_vector_operation();
    }
  }

 private:
  enum class RightOperand : std::uint8_t { Vector, Scalar };

  std::optional<FrameOffset> emit_vector_operation() {
    switch (rule_.lowering) {
      case Lowering::Lanes:
        if (rule_.operation == Operation::Xor && left_ == right_) return emit_zero_vector();
        return emit_lanes(Opcode::Lanes, rule_.operation, left_, right_);
      case Lowering::LaneGreater:
        return emit_lanes(Opcode::Lanes, rule_.operation, right_, left_);
      case Lowering::LaneShift:
        return emit_lanes(Opcode::Lanes, rule_.operation, left_, right_, RightOperand::Scalar);
      case Lowering::LaneMinimum:
        return emit_lanes(Opcode::LaneMinimum, rule_.operation, left_, right_);
      case Lowering::LaneMaximum:
        return emit_lanes(Opcode::LaneMaximum, rule_.operation, left_, right_);
      case Lowering::LaneSigns:
        return emit_lanes(Opcode::LaneSigns, rule_.operation, left_, right_);
      case Lowering::Permute:
        return emit_lanes(Opcode::Permute, rule_.operation, left_, right_);
      case Lowering::SaturatingAdd:  // left + min(right, ~left)
        return emit_lanes(
            Opcode::Lanes, Operation::Add, left_,
            emit_lanes(Opcode::LaneMinimum, Operation::UnsignedLess, right_, emit_not(left_)));
      case Lowering::SaturatingSubtract:  // max(left, right) - right
        return emit_lanes(Opcode::Lanes, Operation::Subtract,
                          emit_lanes(Opcode::LaneMaximum, Operation::UnsignedLess, left_, right_),
                          right_);
      case Lowering::Narrow:
        return emit_narrow();
      case Lowering::InterleaveLow:
        return emit_interleave(0);
      case Lowering::InterleaveHigh:
        return emit_interleave(left_width_ / 16);
      default:
        return std::nullopt;
    }
  }

  FrameOffset emit_scalar(Opcode opcode, unsigned width) {
    return builder_.emit_value({.opcode = opcode,
                                .operation = rule_.operation,
                                .width = static_cast<std::uint8_t>(width),
                                .first = left_,
                                .second = right_},
                               result_width_ / 8);
  }

  FrameOffset emit_lanes(Opcode opcode, Operation operation, FrameOffset first, FrameOffset second,
                         RightOperand right_operand = RightOperand::Vector) {
    const FrameOffset lane_size = rule_.parameter;
    return builder_.emit_value(
        {.opcode = opcode,
         .operation = operation,
         .width = static_cast<std::uint8_t>(lane_size * 8),
         .count = static_cast<std::uint8_t>(left_width_ / 8 / lane_size),
         .first = first,
         .second = second,
         .third = right_operand == RightOperand::Vector ? lane_size : FrameOffset{0}},
        result_width_ / 8);
  }

  FrameOffset emit_not(FrameOffset operand) {
    const FrameOffset all_ones = builder_.add_constant(result_width_ == 1 ? 1 : kAllOnes);
    if (result_width_ <= kMaxExpressionWidth) {
      return builder_.emit_binary(Operation::Xor, result_width_, operand, all_ones);
    }
    return emit_lanes(Opcode::Lanes, Operation::Xor, operand, all_ones, RightOperand::Scalar);
  }

  FrameOffset emit_zero_vector() {
    return builder_.emit_concatenation(
        std::vector<FrameOffset>(result_width_ / 64, builder_.add_constant(0)), 8);
  }

  FrameOffset replace_low_part(FrameOffset vector, FrameOffset low_part, std::size_t size) {
    builder_.emit_move(vector, low_part, size);
    return vector;
  }

  FrameOffset emit_widening_multiply() {
    if (result_width_ <= kMaxExpressionWidth) {
      const auto extend = [&](FrameOffset factor) {
        return builder_.emit_conversion(rule_.operation, factor, left_width_, result_width_);
      };
      return builder_.emit_binary(Operation::Multiply, result_width_, extend(left_),
                                  extend(right_));
    }
    const std::array halves{builder_.emit_binary(Operation::Multiply, left_width_, left_, right_),
                            emit_scalar(Opcode::MultiplyHigh, left_width_)};
    return builder_.emit_concatenation(halves, 8);
  }

  // Clamps each signed lane to the range of a lane of half the width.
  FrameOffset emit_saturation(FrameOffset vector) {
    const bool is_signed = rule_.operation == Operation::SignExtend;
    const std::uint64_t maximum = get_width_mask(rule_.parameter * 4 - (is_signed ? 1 : 0));
    const std::uint64_t minimum = is_signed ? ~maximum : 0;
    vector = emit_lanes(Opcode::LaneMaximum, Operation::SignedLess, vector,
                        builder_.add_constant(minimum), RightOperand::Scalar);
    return emit_lanes(Opcode::LaneMinimum, Operation::SignedLess, vector,
                      builder_.add_constant(maximum), RightOperand::Scalar);
  }

  FrameOffset emit_narrow() {
    std::vector<FrameOffset> lanes;
    for (FrameOffset vector : {right_, left_}) {
      if (rule_.operation != Operation::Extract) vector = emit_saturation(vector);
      for (unsigned offset = 0; offset < left_width_ / 8; offset += rule_.parameter) {
        lanes.push_back(vector + offset);
      }
    }
    return builder_.emit_concatenation(lanes, rule_.parameter / 2);
  }

  FrameOffset emit_interleave(unsigned start) {
    std::vector<FrameOffset> lanes;
    for (unsigned offset = start; offset < start + left_width_ / 16; offset += rule_.parameter) {
      lanes.push_back(right_ + offset);
      lanes.push_back(left_ + offset);
    }
    return builder_.emit_concatenation(lanes, rule_.parameter);
  }

  BlockBuilder& builder_;
  OperationRule rule_;
  std::span<const FrameOffset> operands_;
  FrameOffset left_;
  FrameOffset right_;
  unsigned result_width_ = 0;
  unsigned left_width_ = 0;
  unsigned right_width_ = 0;
};

}  // namespace

std::optional<FrameOffset> lower_operation(BlockBuilder& builder, IROp vex_operation,
                                           std::span<const FrameOffset> operands) {
  return OperationLowering(builder, vex_operation, operands).emit_operation();
}

}  // namespace tocsin
