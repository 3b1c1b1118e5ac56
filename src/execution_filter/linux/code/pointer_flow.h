#pragma once

#include <map>
#include <set>

#include "execution_filter/linux/code/function_code.h"

// Follows the destination of a copy backwards through one function.
namespace tocsin {

// An addition of two variables. A compiler subtracts constants from a pointer in advance, as for
// rows[index - 1]. An operand is unbiased if, on every path, the function has only copied it.
struct PointerAddition {
  Instruction instruction;
  bool is_addend_unbiased = false;
  bool is_summand_unbiased = false;
};

class PointerFlow {
 public:
  // `fragments` is a result of decode_function.
  PointerFlow(const ModuleImage& image, const std::vector<CodeFragment>& fragments);

  // Describes the value of `source` before the instruction at `offset`, on every path.
  [[nodiscard]] std::optional<PointerAddition> find_addition(std::uint64_t offset,
                                                             runtime::Register source) const;

 private:
  // A register, or with kNoRegister the word at `displacement` from the frame pointer.
  struct Variable {
    runtime::Register number = runtime::kNoRegister;
    std::int64_t displacement = 0;
  };
  // Registers at the function's entry, and kNoRegister for a load or the result of a call. It is
  // empty if the function may have computed the value.
  using Origins = std::set<runtime::Register>;
  enum class Definition : std::uint8_t { Copied, External, Computed };

  [[nodiscard]] std::size_t find_index(std::uint64_t offset) const;
  [[nodiscard]] std::vector<std::size_t> list_predecessors(std::size_t index) const;
  [[nodiscard]] bool is_frame_slot(const Instruction& instruction,
                                   const runtime::Operand& address) const;
  // For Definition::Copied, both set `variable` to what has the value before the instruction.
  Definition follow_load(const Instruction& instruction, Variable& variable) const;
  Definition follow_instruction(const Instruction& instruction, Variable& variable) const;
  [[nodiscard]] Origins list_origins(std::size_t index, Variable variable) const;

  const ModuleImage& image_;
  CodeFragment code_;  // All fragments; the function's entry is first.
  std::multimap<std::uint64_t, std::size_t> jump_indices_;  // By target.
  std::vector<std::size_t> indirect_jump_indices_;
};

// Whether the write is a library copy or a `rep` instruction with one destination.
[[nodiscard]] bool is_buffer_copy(const runtime::WriteRule& write);

}  // namespace tocsin
