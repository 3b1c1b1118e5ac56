#include "execution_filter/linux/code/pointer_flow.h"

#include <algorithm>
#include <span>

namespace tocsin {
namespace {

using runtime::kNoRegister;
using runtime::Register;

constexpr std::int64_t kPointerBytes = 8;
// The opcodes of mov.
constexpr char kMoveFromRegister = '\x89', kMoveToRegister = '\x8b', kMoveImmediate = '\xc7';

char get_opcode(const Instruction& instruction) {
  return instruction.modrm_index == 0 ? '\0' : instruction.bytes[instruction.modrm_index - 1];
}

// Returns the addition of two variables from which the call at `index` gets `destination`, or null.
const Instruction* find_pointer_addition(const CodeFragment& code, std::size_t index,
                                         runtime::Register destination) {
  while (const Instruction* const assignment = find_last_assignment(code, index, destination)) {
    const auto following = std::span(code).first(index).subspan(assignment - code.data());
    const bool is_preserved = std::ranges::count(runtime::kCalleeSavedRegisters, destination) != 0;
    if (assignment->addend == runtime::kNoRegister ||
        (!is_preserved &&
         std::ranges::count(following, ControlFlow::Call, &Instruction::flow) != 0))
      break;
    if (assignment->summand) return assignment;
    index = assignment - code.data();
    destination = assignment->addend;
  }
  return nullptr;
}

}  // namespace

PointerFlow::PointerFlow(const ModuleImage& image, const std::vector<CodeFragment>& fragments)
    : image_(image) {
  for (const CodeFragment& fragment : fragments)
    code_.insert(code_.end(), fragment.begin(), fragment.end());
  for (std::size_t index = 0; index < code_.size(); ++index) {
    if (code_[index].flow == ControlFlow::Call) continue;
    if (code_[index].direct_target) jump_indices_.emplace(*code_[index].direct_target, index);
    if (code_[index].indirect_target) indirect_jump_indices_.push_back(index);
  }
}

std::size_t PointerFlow::find_index(std::uint64_t offset) const {
  return std::ranges::find(code_, offset, &Instruction::offset) - code_.begin();
}

// Code that nothing else reaches is taken for a target of the function's indirect jumps.
std::vector<std::size_t> PointerFlow::list_predecessors(std::size_t index) const {
  const std::uint64_t offset = code_[index].offset;
  std::vector<std::size_t> predecessors;
  if (index > 0 && code_[index - 1].get_end() == offset &&
      (code_[index - 1].falls_through() || code_[index - 1].flow == ControlFlow::Call))
    predecessors.push_back(index - 1);
  for (auto [jump, end] = jump_indices_.equal_range(offset); jump != end; ++jump)
    predecessors.push_back(jump->second);
  return predecessors.empty() && index > 0 ? indirect_jump_indices_ : predecessors;
}

bool PointerFlow::is_frame_slot(const Instruction& instruction,
                                const runtime::Operand& address) const {
  return address.base == runtime::kRbp && address.index == kNoRegister &&
         image_.find_frame_rule(instruction.offset).frame_address.base == runtime::kRbp;
}

// A biased pointer may be kept on the stack. Slots are followed only from a frame pointer.
PointerFlow::Definition PointerFlow::follow_load(const Instruction& instruction,
                                                 Variable& variable) const {
  if (instruction.load->base == runtime::kRsp) return Definition::Computed;
  if (!is_frame_slot(instruction, *instruction.load)) return Definition::External;
  variable = {kNoRegister, instruction.load->displacement};
  return Definition::Copied;
}

PointerFlow::Definition PointerFlow::follow_instruction(const Instruction& instruction,
                                                        Variable& variable) const {
  const char opcode = get_opcode(instruction);
  if (variable.number == kNoRegister) {
    const std::optional<runtime::WriteRule>& store = instruction.store;
    if (!store || store->destination.displacement >= variable.displacement + kPointerBytes ||
        store->destination.displacement + store->element_bytes <= variable.displacement ||
        !is_frame_slot(instruction, store->destination))
      return Definition::Copied;
    if (opcode == kMoveImmediate) return Definition::External;
    if (opcode != kMoveFromRegister || store->element_bytes != kPointerBytes)
      return Definition::Computed;
    variable = {instruction.source_register};
  } else {
    if (instruction.flow == ControlFlow::Call && variable.number == runtime::kRax)
      return Definition::External;
    if (instruction.assigned_register != variable.number) return Definition::Copied;
    if (opcode != kMoveFromRegister && opcode != kMoveToRegister) return Definition::Computed;
    if (instruction.load) return follow_load(instruction, variable);
    variable = {instruction.addend};
  }
  return variable.number == kNoRegister ? Definition::Computed : Definition::Copied;
}

PointerFlow::Origins PointerFlow::list_origins(std::size_t index, Variable variable) const {
  using VariableUse = std::pair<std::size_t, Variable>;  // Before that instruction.
  std::set<std::tuple<std::size_t, Register, std::int64_t>> visited;
  Origins origins;
  for (std::vector<VariableUse> pending = {{index, variable}}; !pending.empty();) {
    const auto [next_index, next_variable] = pending.back();
    pending.pop_back();
    if (!visited.emplace(next_index, next_variable.number, next_variable.displacement).second)
      continue;
    if (next_index == 0) origins.insert(next_variable.number);
    const std::vector<std::size_t> predecessors = list_predecessors(next_index);
    if (predecessors.empty() && next_index > 0 && !code_[next_index].is_padding) return {};
    for (const std::size_t previous_index : predecessors) {
      Variable source = next_variable;
      const Definition definition = follow_instruction(code_[previous_index], source);
      if (definition == Definition::Computed) return {};
      if (definition == Definition::External) origins.insert(kNoRegister);
      if (definition == Definition::Copied) pending.emplace_back(previous_index, source);
    }
  }
  return origins;
}

std::optional<PointerAddition> PointerFlow::find_addition(std::uint64_t offset,
                                                          Register source) const {
  const Instruction* const addition = find_pointer_addition(code_, find_index(offset), source);
  // Another path to the instruction may bring another pointer.
  if (addition == nullptr || addition->offset >= offset ||
      jump_indices_.upper_bound(addition->offset) != jump_indices_.upper_bound(offset))
    return std::nullopt;
  const std::size_t index = addition - code_.data();
  const runtime::Operand& summand = *addition->summand;
  Variable variable{std::min(summand.base, summand.index)};
  Definition definition = summand.scale <= 1 ? Definition::Copied : Definition::Computed;
  if (summand.is_indirect) definition = follow_load(*addition, variable);
  return PointerAddition{
      *addition, !list_origins(index, {addition->addend}).empty(),
      definition == Definition::External ||
          (definition == Definition::Copied && !list_origins(index, variable).empty())};
}

bool is_buffer_copy(const runtime::WriteRule& write) {
  return (write.is_call || write.length == runtime::WriteLength::Counted) &&
         write.destination_kind == runtime::DestinationKind::Buffer;
}

}  // namespace tocsin
