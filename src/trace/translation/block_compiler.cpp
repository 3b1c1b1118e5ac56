#include "trace/translation/block_compiler.h"

#include <algorithm>
#include <span>
#include <string_view>

#include "trace/translation/block_builder.h"
#include "trace/translation/flags.h"
#include "trace/translation/operation_lowering.h"
#include "trace/translation/vex_lifter.h"

namespace tocsin {
namespace {

using Statements = std::span<IRStmt* const>;

// Whether the interpreter holds the register at `offset`; see RegisterFile.
bool is_interpreted_register(std::size_t offset) {
  return offset <= kFsBaseOffset || offset == kGsBaseOffset ||
         (offset >= kVectorOffset && offset < offsetof(VexGuestAMD64State, guest_FTOP));
}

bool is_instruction_mark(const IRStmt* statement) { return statement->tag == Ist_IMark; }

bool can_fault(const IRStmt* statement) {
  if (statement->tag == Ist_Exit) return statement->Ist.Exit.jk != Ijk_Boring;
  if (statement->tag != Ist_WrTmp) return statement->tag == Ist_Store || statement->tag == Ist_CAS;
  const IRExpr& expression = *statement->Ist.WrTmp.data;
  return expression.tag == Iex_Load ||
         (expression.tag == Iex_Binop && primopMightTrap(expression.Iex.Binop.op) != False);
}

std::optional<BlockExit> convert_jump_kind(IRJumpKind kind) {
  switch (kind) {
    case Ijk_Boring:
      return BlockExit::Jump;
    case Ijk_Call:
      return BlockExit::Call;
    case Ijk_Ret:
      return BlockExit::Return;
    case Ijk_Sys_syscall:
      return BlockExit::SystemCall;
    default:
      return std::nullopt;
  }
}

class BlockCompiler {
 public:
  BlockCompiler(const IRSB& ir, ByteView code)
      : ir_(ir),
        statements_(ir.stmts, ir.stmts_used),
        code_(code),
        temporaries_(ir.tyenv->types_used) {
    for (IRStmt* const& statement : statements_) {
      if (statement->tag != Ist_Put) continue;
      const auto writes =
          get_last_writes(statement->Ist.Put.offset, get_size(statement->Ist.Put.data));
      std::fill(writes.begin(), writes.end(), &statement - statements_.data());
    }
    block_.operations.reserve(statements_.size());
  }

  Block compile_instructions() && {
    auto mark = std::find_if(statements_.begin(), statements_.end(), is_instruction_mark);
    while (mark != statements_.end()) {
      const auto next_mark = std::find_if(mark + 1, statements_.end(), is_instruction_mark);
      if (!compile_instruction({mark, next_mark}, next_mark == statements_.end())) break;
      mark = next_mark;
    }
    return std::move(block_);
  }

 private:
  // On failure, ends the block before the instruction.
  bool compile_instruction(Statements statements, bool is_last) {
    const std::size_t operation_count = block_.operations.size();
    const std::size_t constant_count = block_.constants.size();
    const std::size_t start = block_.code.size();
    const std::size_t length = statements.front()->Ist.IMark.len;
    // A longer mark is one of Valgrind's client-request sequences.
    is_supported_ = length > 0 && length <= kMaxInstructionBytes && start + length <= code_.size();
    for (; is_supported_ && !statements.empty(); statements = statements.subspan(1)) {
      statement_index_ = statements.data() - statements_.data();
      compile_statement(*statements.front(), statements.subspan(1));
    }
    const auto exit = convert_jump_kind(ir_.jumpkind);
    if (is_supported_ && is_last) {
      block_.next_address = compile_atom(ir_.next);
      is_supported_ = exit.has_value();
    }
    if (!is_supported_ || builder_.is_frame_full()) {
      block_.operations.resize(operation_count);
      block_.constants.resize(constant_count);
      block_.next_address = builder_.add_constant(start, true);
      return false;
    }
    if (is_last) block_.exit = exit.value_or(BlockExit::Jump);
    block_.code.append(code_.substr(start, length));
    block_.last_instruction_offset = start;
    ++block_.instruction_count;
    return true;
  }

  void compile_statement(const IRStmt& statement, Statements rest_of_instruction) {
    const auto& details = statement.Ist;
    switch (statement.tag) {
      case Ist_NoOp:
      case Ist_IMark:
      case Ist_AbiHint:
      case Ist_MBE:
        break;
      case Ist_WrTmp:
        temporaries_[details.WrTmp.tmp] = compile_expression(details.WrTmp.data);
        break;
      case Ist_Put:
        compile_register_write(details.Put.offset, details.Put.data, rest_of_instruction);
        break;
      case Ist_Store:
        emit_store(compile_atom(details.Store.addr), compile_atom(details.Store.data),
                   get_size(details.Store.data));
        break;
      case Ist_CAS:
        compile_compare_and_swap(*details.CAS.details);
        break;
      case Ist_Exit:
        builder_.emit({.opcode = details.Exit.jk == Ijk_Boring ? Opcode::ExitIf : Opcode::FaultIf,
                       .first = compile_atom(details.Exit.guard),
                       .second = compile_constant(*details.Exit.dst)});
        break;
      default:
        reject_instruction();
    }
  }

  void compile_register_write(FrameOffset offset, const IRExpr* data,
                              Statements rest_of_instruction) {
    if (offset == kRipOffset) return;
    if (!is_interpreted_register(offset)) reject_instruction();
    const std::uint8_t size = get_size(data);
    if (std::any_of(rest_of_instruction.begin(), rest_of_instruction.end(), can_fault)) {
      builder_.emit_value({.opcode = Opcode::Backup, .count = size, .first = offset}, size);
    }
    builder_.emit_move(offset, compile_atom(data), size);
    // Every VEX instruction writes bit 255 of its destination, and no legacy SSE instruction does.
    const std::size_t vector_end = offset + size - kVectorOffset;
    if (offset >= kVectorOffset && vector_end <= sizeof(VectorRegisters) &&
        vector_end % kVectorRegisterSize == 0) {
      builder_.emit_move(kClearedUpperBitsOffset + vector_end / kVectorRegisterSize - 1,
                         builder_.add_constant(1), 1);
    }
  }

  FrameOffset compile_register_read(FrameOffset offset, std::uint8_t size) {
    if (!is_interpreted_register(offset)) return reject_instruction();
    const auto writes = get_last_writes(offset, size);
    // A register that the rest of the block leaves unchanged needs no copy.
    if (*std::max_element(writes.begin(), writes.end()) < statement_index_) return offset;
    return builder_.emit_value({.opcode = Opcode::Move, .count = size, .first = offset}, size);
  }

  // Only one thread is interpreted at a time, so a load and a store are atomic together.
  void compile_compare_and_swap(const IRCAS& swap) {
    if (swap.oldHi != IRTemp_INVALID) reject_instruction();
    const std::uint8_t size = get_size(swap.dataLo);
    const FrameOffset address = compile_atom(swap.addr);
    const FrameOffset old_value = temporaries_[swap.oldLo] = emit_load(address, size);
    const FrameOffset is_expected =
        builder_.emit_binary(Operation::Equal, size * 8, old_value, compile_atom(swap.expdLo));
    emit_store(address, emit_select(is_expected, compile_atom(swap.dataLo), old_value, size), size);
  }

  FrameOffset compile_expression(const IRExpr* expression) {
    const auto& details = expression->Iex;
    switch (expression->tag) {
      case Iex_RdTmp:
      case Iex_Const:
        return compile_atom(expression);
      case Iex_Get:
        return compile_register_read(details.Get.offset, get_size(expression));
      case Iex_Load:
        return emit_load(compile_atom(details.Load.addr), get_size(expression));
      case Iex_ITE:
        return emit_select(compile_atom(details.ITE.cond), compile_atom(details.ITE.iftrue),
                           compile_atom(details.ITE.iffalse), get_size(expression));
      case Iex_Unop:
        return compile_operation(details.Unop.op, details.Unop.arg);
      case Iex_Binop:
        return compile_operation(details.Binop.op, details.Binop.arg1, details.Binop.arg2);
      case Iex_Qop: {
        const IRQop& call = *details.Qop.details;
        return compile_operation(call.op, call.arg1, call.arg2, call.arg3, call.arg4);
      }
      case Iex_CCall:
        return compile_helper_call(details.CCall.cee->name, details.CCall.args[0]);
      default:
        return reject_instruction();
    }
  }

  template <typename... Atoms>
  FrameOffset compile_operation(IROp vex_operation, Atoms... atoms) {
    const auto result =
        lower_operation(builder_, vex_operation, std::array{compile_atom(atoms)...});
    return result ? *result : reject_instruction();
  }

  // The flag helpers always receive the current thunk, so the operations read it in place.
  FrameOffset compile_helper_call(std::string_view name, const IRExpr* first_argument) {
    if (name == "amd64g_calculate_rflags_all") {
      return builder_.emit_value({.opcode = Opcode::Flags, .first = kArithmeticFlagsMask});
    }
    if (name == "amd64g_calculate_rflags_c") {
      return builder_.emit_value({.opcode = Opcode::Flags, .first = kCarryFlagMask});
    }
    if (name != "amd64g_calculate_condition" || first_argument->tag != Iex_Const) {
      return reject_instruction();
    }
    const auto condition_code = static_cast<std::uint8_t>(first_argument->Iex.Const.con->Ico.U64);
    return builder_.emit_conversion(
        Operation::ZeroExtend,
        builder_.emit_value({.opcode = Opcode::Condition, .count = condition_code}), 1, 64);
  }

  FrameOffset compile_atom(const IRExpr* atom) {
    return atom->tag == Iex_RdTmp ? temporaries_[atom->Iex.RdTmp.tmp]
                                  : compile_constant(*atom->Iex.Const.con);
  }

  FrameOffset compile_constant(const IRConst& constant) {
    switch (constant.tag) {
      case Ico_U1:
        return builder_.add_constant(constant.Ico.U1);
      case Ico_U8:
        return builder_.add_constant(constant.Ico.U8);
      case Ico_U16:
        return builder_.add_constant(constant.Ico.U16);
      case Ico_U32:
        return builder_.add_constant(constant.Ico.U32);
      case Ico_U64: {
        const std::uint64_t displacement = constant.Ico.U64 - kLiftAddress;
        const bool is_relative =
            static_cast<std::uint64_t>(sign_extend(displacement, 33)) == displacement;
        return builder_.add_constant(is_relative ? displacement : constant.Ico.U64, is_relative);
      }
      case Ico_V128:
        return compile_vector_constant(constant.Ico.V128, 16);
      case Ico_V256:
        return compile_vector_constant(constant.Ico.V256, 32);
      default:
        return reject_instruction();
    }
  }

  // Each bit of byte_mask stands for a byte of zeros or ones.
  FrameOffset compile_vector_constant(std::uint32_t byte_mask, std::size_t size) {
    std::vector<FrameOffset> words(size / 8);
    for (FrameOffset& word : words) {
      std::uint64_t bits = 0;
      for (unsigned index = 0; index < 8; ++index, byte_mask >>= 1) {
        bits |= std::uint64_t{byte_mask & 1} * 0xff << index * 8;
      }
      word = builder_.add_constant(bits);
    }
    return builder_.emit_concatenation(words, 8);
  }

  FrameOffset emit_load(FrameOffset address, std::uint8_t size) {
    return builder_.emit_value({.opcode = Opcode::Load, .count = size, .first = address}, size);
  }

  void emit_store(FrameOffset address, FrameOffset data, std::uint8_t size) {
    builder_.emit({.opcode = Opcode::Store, .count = size, .first = address, .second = data});
  }

  FrameOffset emit_select(FrameOffset condition, FrameOffset if_true, FrameOffset if_false,
                          std::uint8_t size) {
    if (const auto constant = builder_.get_constant(condition, 1)) {
      return *constant != 0 ? if_true : if_false;
    }
    return builder_.emit_value({.opcode = Opcode::Select,
                                .count = size,
                                .first = condition,
                                .second = if_true,
                                .third = if_false},
                               size);
  }

  FrameOffset reject_instruction() {
    is_supported_ = false;
    return kTemporariesOffset;
  }

  [[nodiscard]] std::uint8_t get_size(const IRExpr* expression) const {
    const IRType type = typeOfIRExpr(ir_.tyenv, expression);
    return type == Ity_I1 ? 1 : sizeofIRType(type);
  }

  std::span<std::ptrdiff_t> get_last_writes(std::size_t offset, std::size_t size) {
    return std::span(last_writes_).subspan(offset / 8, (offset % 8 + size + 7) / 8);
  }

  const IRSB& ir_;
  Statements statements_;
  ByteView code_;
  Block block_;
  BlockBuilder builder_{block_};
  std::vector<FrameOffset> temporaries_;  // Indexed by IRTemp.
  // For each word of the register file, the index of the last statement that writes it.
  std::array<std::ptrdiff_t, kRegisterFileSize / 8> last_writes_{};
  std::ptrdiff_t statement_index_ = 0;
  bool is_supported_ = true;  // Applies to the current instruction.
};

}  // namespace

Block compile_block(ByteView code) {
  const IRSB* ir = lift_code(code);
  return ir == nullptr ? Block{} : BlockCompiler(*ir, code).compile_instructions();
}

}  // namespace tocsin
