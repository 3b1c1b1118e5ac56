#include "trace/translation/operation_rules.h"

#include <array>
#include <initializer_list>

namespace tocsin {
namespace {

constexpr IROp kNone = Iop_INVALID;

class RuleTable {
 public:
  RuleTable() {
    add_arithmetic_rules();
    add_conversion_rules();
    add_lane_arithmetic_rules();
    add_lane_movement_rules();
  }

  [[nodiscard]] OperationRule get_rule(IROp vex_operation) const {
    return rules_[vex_operation - Iop_INVALID];
  }

 private:
  using VexOperations = std::initializer_list<IROp>;

  void add_rule(OperationRule rule, VexOperations vex_operations) {
    for (const IROp vex_operation : vex_operations) rules_[vex_operation - Iop_INVALID] = rule;
  }
  void add_binary(Operation operation, VexOperations vex_operations) {
    add_rule({Lowering::Binary, operation}, vex_operations);
  }
  // The lane sizes of vex_operations cycle through 1, 2, 4 and 8 bytes; kNone skips one.
  void add_lanes(Lowering lowering, Operation operation, VexOperations vex_operations) {
    for (unsigned index = 0; const IROp vex_operation : vex_operations) {
      add_rule({lowering, operation, static_cast<std::uint8_t>(1U << index++ % 4)},
               {vex_operation});
    }
  }

  void add_arithmetic_rules() {
    add_binary(Operation::Add, {Iop_Add8, Iop_Add16, Iop_Add32, Iop_Add64});
    add_binary(Operation::Subtract, {Iop_Sub8, Iop_Sub16, Iop_Sub32, Iop_Sub64});
    add_binary(Operation::Multiply, {Iop_Mul8, Iop_Mul16, Iop_Mul32, Iop_Mul64});
    add_binary(Operation::And, {Iop_And1, Iop_And8, Iop_And16, Iop_And32, Iop_And64});
    add_binary(Operation::Or, {Iop_Or1, Iop_Or8, Iop_Or16, Iop_Or32, Iop_Or64});
    add_binary(Operation::Xor, {Iop_Xor8, Iop_Xor16, Iop_Xor32, Iop_Xor64});
    add_binary(Operation::ShiftLeft, {Iop_Shl8, Iop_Shl16, Iop_Shl32, Iop_Shl64});
    add_binary(Operation::LogicalShiftRight, {Iop_Shr8, Iop_Shr16, Iop_Shr32, Iop_Shr64});
    add_binary(Operation::ArithmeticShiftRight, {Iop_Sar8, Iop_Sar16, Iop_Sar32, Iop_Sar64});
    add_binary(Operation::Equal, {Iop_CmpEQ8, Iop_CmpEQ16, Iop_CmpEQ32, Iop_CmpEQ64, Iop_CasCmpEQ8,
                                  Iop_CasCmpEQ16, Iop_CasCmpEQ32, Iop_CasCmpEQ64});
    add_binary(Operation::UnsignedLess, {Iop_CmpLT32U, Iop_CmpLT64U});
    add_binary(Operation::UnsignedLessOrEqual, {Iop_CmpLE32U, Iop_CmpLE64U});
    add_binary(Operation::SignedLess, {Iop_CmpLT32S, Iop_CmpLT64S});
    add_binary(Operation::SignedLessOrEqual, {Iop_CmpLE32S, Iop_CmpLE64S});
    add_rule({Lowering::NotEqual}, {Iop_CmpNE8, Iop_CmpNE16, Iop_CmpNE32, Iop_CmpNE64,
                                    Iop_CasCmpNE8, Iop_CasCmpNE16, Iop_CasCmpNE32, Iop_CasCmpNE64,
                                    Iop_ExpCmpNE8, Iop_ExpCmpNE16, Iop_ExpCmpNE32, Iop_ExpCmpNE64});
    add_rule({Lowering::Not, Operation::Xor, 1},
             {Iop_Not1, Iop_Not8, Iop_Not16, Iop_Not32, Iop_Not64, Iop_NotV128, Iop_NotV256});
    add_rule({Lowering::WideningMultiply, Operation::ZeroExtend},
             {Iop_MullU8, Iop_MullU16, Iop_MullU32, Iop_MullU64});
    add_rule({Lowering::WideningMultiply, Operation::SignExtend},
             {Iop_MullS8, Iop_MullS16, Iop_MullS32, Iop_MullS64});
    add_rule({Lowering::Divide, Operation::UnsignedDivide},
             {Iop_DivModU64to32, Iop_DivModU128to64});
    add_rule({Lowering::Divide, Operation::SignedDivide}, {Iop_DivModS64to32, Iop_DivModS128to64});
    add_rule({Lowering::CountTrailingZeros}, {Iop_Ctz64});
    add_rule({Lowering::CountLeadingZeros}, {Iop_Clz64});
  }

  void add_conversion_rules() {
    add_rule({Lowering::Convert, Operation::ZeroExtend},
             {Iop_1Uto8, Iop_1Uto32, Iop_1Uto64, Iop_8Uto16, Iop_8Uto32, Iop_8Uto64, Iop_16Uto32,
              Iop_16Uto64, Iop_32Uto64});
    add_rule({Lowering::Convert, Operation::SignExtend},
             {Iop_1Sto8, Iop_1Sto16, Iop_1Sto32, Iop_1Sto64, Iop_8Sto16, Iop_8Sto32, Iop_8Sto64,
              Iop_16Sto32, Iop_16Sto64, Iop_32Sto64});
    add_rule({Lowering::Convert, Operation::Extract}, {Iop_32to1, Iop_64to1});
    add_rule({Lowering::Slice},
             {Iop_16to8, Iop_32to8, Iop_32to16, Iop_64to8, Iop_64to16, Iop_64to32, Iop_128to64,
              Iop_V128to32, Iop_V128to64, Iop_V256to64_0, Iop_V256toV128_0, Iop_ReinterpF32asI32,
              Iop_ReinterpI32asF32, Iop_ReinterpF64asI64, Iop_ReinterpI64asF64});
    add_rule({Lowering::Slice, {}, 1}, {Iop_16HIto8, Iop_32HIto16, Iop_64HIto32, Iop_128HIto64,
                                        Iop_V128HIto64, Iop_V256to64_1, Iop_V256toV128_1});
    add_rule({Lowering::Slice, {}, 2}, {Iop_V256to64_2});
    add_rule({Lowering::Slice, {}, 3}, {Iop_V256to64_3});
    add_rule({Lowering::Concatenate}, {Iop_8HLto16, Iop_16HLto32, Iop_32HLto64, Iop_64HLto128,
                                       Iop_64HLtoV128, Iop_V128HLtoV256, Iop_64x4toV256});
    add_rule({Lowering::WidenToVector}, {Iop_32UtoV128, Iop_64UtoV128});
    add_rule({Lowering::ReplaceLowPart}, {Iop_SetV128lo32, Iop_SetV128lo64});
    add_lanes(Lowering::KeepLowPart, {},
              {Iop_ZeroHI120ofV128, Iop_ZeroHI112ofV128, Iop_ZeroHI96ofV128, Iop_ZeroHI64ofV128});
  }

  void add_lane_arithmetic_rules() {
    add_rule({Lowering::Lanes, Operation::And, 1}, {Iop_AndV128, Iop_AndV256});
    add_rule({Lowering::Lanes, Operation::Or, 1}, {Iop_OrV128, Iop_OrV256});
    add_rule({Lowering::Lanes, Operation::Xor, 1}, {Iop_XorV128, Iop_XorV256});
    add_lanes(Lowering::Lanes, Operation::Add,
              {Iop_Add8x16, Iop_Add16x8, Iop_Add32x4, Iop_Add64x2, Iop_Add8x32, Iop_Add16x16,
               Iop_Add32x8, Iop_Add64x4});
    add_lanes(Lowering::Lanes, Operation::Subtract,
              {Iop_Sub8x16, Iop_Sub16x8, Iop_Sub32x4, Iop_Sub64x2, Iop_Sub8x32, Iop_Sub16x16,
               Iop_Sub32x8, Iop_Sub64x4});
    add_lanes(Lowering::Lanes, Operation::Multiply,
              {kNone, Iop_Mul16x8, Iop_Mul32x4, kNone, kNone, Iop_Mul16x16, Iop_Mul32x8});
    add_lanes(Lowering::Lanes, Operation::Equal,
              {Iop_CmpEQ8x16, Iop_CmpEQ16x8, Iop_CmpEQ32x4, Iop_CmpEQ64x2, Iop_CmpEQ8x32,
               Iop_CmpEQ16x16, Iop_CmpEQ32x8, Iop_CmpEQ64x4});
    add_lanes(Lowering::LaneGreater, Operation::SignedLess,
              {Iop_CmpGT8Sx16, Iop_CmpGT16Sx8, Iop_CmpGT32Sx4, Iop_CmpGT64Sx2, Iop_CmpGT8Sx32,
               Iop_CmpGT16Sx16, Iop_CmpGT32Sx8, Iop_CmpGT64Sx4});
    add_lanes(Lowering::LaneShift, Operation::ShiftLeft,
              {Iop_ShlN8x16, Iop_ShlN16x8, Iop_ShlN32x4, Iop_ShlN64x2, kNone, Iop_ShlN16x16,
               Iop_ShlN32x8, Iop_ShlN64x4});
    add_lanes(Lowering::LaneShift, Operation::LogicalShiftRight,
              {Iop_ShrN8x16, Iop_ShrN16x8, Iop_ShrN32x4, Iop_ShrN64x2, kNone, Iop_ShrN16x16,
               Iop_ShrN32x8, Iop_ShrN64x4});
    add_lanes(Lowering::LaneShift, Operation::ArithmeticShiftRight,
              {Iop_SarN8x16, Iop_SarN16x8, Iop_SarN32x4, Iop_SarN64x2, kNone, Iop_SarN16x16,
               Iop_SarN32x8});
    add_lanes(Lowering::LaneMinimum, Operation::UnsignedLess,
              {Iop_Min8Ux16, Iop_Min16Ux8, Iop_Min32Ux4, kNone, Iop_Min8Ux32, Iop_Min16Ux16,
               Iop_Min32Ux8});
    add_lanes(Lowering::LaneMinimum, Operation::SignedLess,
              {Iop_Min8Sx16, Iop_Min16Sx8, Iop_Min32Sx4, kNone, Iop_Min8Sx32, Iop_Min16Sx16,
               Iop_Min32Sx8});
    add_lanes(Lowering::LaneMaximum, Operation::UnsignedLess,
              {Iop_Max8Ux16, Iop_Max16Ux8, Iop_Max32Ux4, kNone, Iop_Max8Ux32, Iop_Max16Ux16,
               Iop_Max32Ux8});
    add_lanes(Lowering::LaneMaximum, Operation::SignedLess,
              {Iop_Max8Sx16, Iop_Max16Sx8, Iop_Max32Sx4, kNone, Iop_Max8Sx32, Iop_Max16Sx16,
               Iop_Max32Sx8});
    add_lanes(Lowering::SaturatingAdd, {},
              {Iop_QAdd8Ux16, Iop_QAdd16Ux8, kNone, kNone, Iop_QAdd8Ux32, Iop_QAdd16Ux16});
    add_lanes(Lowering::SaturatingSubtract, {},
              {Iop_QSub8Ux16, Iop_QSub16Ux8, kNone, kNone, Iop_QSub8Ux32, Iop_QSub16Ux16});
  }

  void add_lane_movement_rules() {
    add_lanes(Lowering::LaneSigns, {}, {Iop_GetMSBs8x16});
    add_lanes(Lowering::Narrow, Operation::Extract,
              {kNone, Iop_NarrowBin16to8x16, Iop_NarrowBin32to16x8});
    add_lanes(Lowering::Narrow, Operation::ZeroExtend,
              {kNone, Iop_QNarrowBin16Sto8Ux16, Iop_QNarrowBin32Sto16Ux8});
    add_lanes(Lowering::Narrow, Operation::SignExtend,
              {kNone, Iop_QNarrowBin16Sto8Sx16, Iop_QNarrowBin32Sto16Sx8});
    add_lanes(
        Lowering::InterleaveLow, {},
        {Iop_InterleaveLO8x16, Iop_InterleaveLO16x8, Iop_InterleaveLO32x4, Iop_InterleaveLO64x2});
    add_lanes(
        Lowering::InterleaveHigh, {},
        {Iop_InterleaveHI8x16, Iop_InterleaveHI16x8, Iop_InterleaveHI32x4, Iop_InterleaveHI64x2});
    add_rule({Lowering::Permute, {}, 1}, {Iop_Perm8x16, Iop_PermOrZero8x16});
    add_rule({Lowering::Permute, {}, 4}, {Iop_Perm32x4, Iop_Perm32x8});
  }

  std::array<OperationRule, Iop_LAST - Iop_INVALID> rules_{};
};

}  // namespace

OperationRule get_operation_rule(IROp vex_operation) {
  static const RuleTable table;
  return table.get_rule(vex_operation);
}

}  // namespace tocsin
