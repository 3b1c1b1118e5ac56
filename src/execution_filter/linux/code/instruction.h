#pragma once

#include <optional>
#include <vector>

#include "common/bytes.h"
#include "execution_filter/linux/runtime/interface.h"

namespace tocsin {

inline constexpr std::size_t kMaxInstructionBytes = 15;

enum class ControlFlow : std::uint8_t { Next, Call, Jump, ConditionalJump, Return, Trap };

// What hooks and relocation need to know about one x86-64 instruction. All offsets have the origin
// of `offset`. An operand without base and index is RIP-relative: its displacement is an offset.
struct Instruction {
  std::uint64_t offset = 0;
  ByteView bytes;
  ControlFlow flow = ControlFlow::Next;
  bool is_padding = false;

  std::optional<std::uint64_t> direct_target;
  std::optional<runtime::Operand> indirect_target;
  std::optional<std::uint64_t> relative_reference;  // Where a RIP-relative operand points.
  // In `bytes`: the field that encodes direct_target or relative_reference, and the ModRM byte.
  std::uint8_t relative_field_index = 0;
  std::uint8_t modrm_index = 0;
  ByteView immediate;

  std::optional<runtime::WriteRule> store;  // Pushes and stores to globals have none.
  bool has_unsupported_store = false;       // Its bytes are not one range.
  bool reads_canary = false;
  // The register that `store` stores, the one that the instruction writes, and whether it reads
  // memory other than globals. Registers have Zydis's numbers, and 0 is none.
  std::uint16_t stored_register = 0;
  std::uint16_t written_register = 0;
  bool reads_memory = false;
  runtime::Register assigned_register =
      runtime::kNoRegister;                                  // written_register, if it is general.
  runtime::Register source_register = runtime::kNoRegister;  // Likewise for stored_register.
  std::optional<runtime::Operand> load;                      // The address that it reads.
  // A 64-bit mov, add or lea that sets assigned_register to `addend` plus `summand`, and perhaps a
  // constant. `summand` is absent from a copy.
  runtime::Register addend = runtime::kNoRegister;
  std::optional<runtime::Operand> summand;

  [[nodiscard]] std::uint64_t get_end() const { return offset + bytes.size(); }
  [[nodiscard]] bool falls_through() const {
    return flow == ControlFlow::Next || flow == ControlFlow::ConditionalJump;
  }
};

// Decodes the first instruction of `code`, to which the result refers.
[[nodiscard]] std::optional<Instruction> decode_instruction(ByteView code, std::uint64_t offset);

}  // namespace tocsin
