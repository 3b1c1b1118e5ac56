#include "sandbox/linux/binary/stack_unwinder.h"

#include <dwarf.h>

#include <array>
#include <span>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/binary/epilogue_search.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxCachedTableCount = 64;

// Indexed by the DWARF register numbers of the System V x86-64 ABI.
using DwarfRegisters = std::array<std::uint64_t, 17>;
constexpr std::size_t kReturnValue = 0;
constexpr std::size_t kFramePointer = 6;
constexpr std::size_t kStackPointer = 7;
constexpr std::size_t kInstructionPointer = 16;

DwarfRegisters convert_registers(const Registers& values) {
  return {values.rax, values.rdx, values.rcx, values.rbx, values.rsi, values.rdi,
          values.rbp, values.rsp, values.r8,  values.r9,  values.r10, values.r11,
          values.r12, values.r13, values.r14, values.r15, values.rip};
}

// Reads a stopped task's stack a page at a time, because a frame has up to seven saved words.
class StackReader {
 public:
  explicit StackReader(int task_id) : task_id_(task_id) {}

  [[nodiscard]] int get_task_id() const { return task_id_; }

  std::optional<std::uint64_t> read_word(std::uint64_t address) {
    if (address % sizeof(std::uint64_t) != 0) return read_task_word(task_id_, address);
    if (!page_ || (address & -kPageSize) != page_address_) {
      page_address_ = address & -kPageSize;
      page_ = read_task_value<Page>(task_id_, page_address_);
    }
    if (!page_) return std::nullopt;
    return page_->at((address - page_address_) / sizeof(std::uint64_t));
  }

 private:
  using Page = std::array<std::uint64_t, kPageSize / sizeof(std::uint64_t)>;

  int task_id_;
  std::uint64_t page_address_ = 0;
  std::optional<Page> page_;
};

// Evaluates the expressions that compilers emit for frames: a base, offsets and loads.
std::optional<std::uint64_t> evaluate_expression(StackReader& stack,
                                                 std::span<const Dwarf_Op> operations,
                                                 const DwarfRegisters& registers,
                                                 std::uint64_t frame_address) {
  std::optional<std::uint64_t> value;
  for (const Dwarf_Op& operation : operations) {
    const std::size_t base_register = operation.atom - DW_OP_breg0;
    if (operation.atom == DW_OP_call_frame_cfa) {
      value = frame_address;
    } else if ((operation.atom == DW_OP_bregx || operation.atom == DW_OP_regx) &&
               operation.number < registers.size()) {
      value = registers[operation.number] + operation.number2;
    } else if (base_register < registers.size()) {
      value = registers[base_register] + operation.number;
    } else if (operation.atom == DW_OP_plus_uconst && value) {
      *value += operation.number;
    } else if (operation.atom == DW_OP_deref && value) {
      value = stack.read_word(*value);
    } else if (operation.atom != DW_OP_stack_value) {
      return std::nullopt;
    }
  }
  return value;
}

std::optional<DwarfRegisters> apply_frame_rules(StackReader& stack, Dwarf_Frame* frame,
                                                const DwarfRegisters& callee, StackFrame& layout) {
  Dwarf_Op* operations = nullptr;
  std::size_t count = 0;
  if (dwarf_frame_cfa(frame, &operations, &count) != 0) return std::nullopt;
  const auto frame_address = evaluate_expression(stack, {operations, count}, callee, 0);
  if (!frame_address) return std::nullopt;

  DwarfRegisters caller = callee;
  caller[kInstructionPointer] = 0;
  for (std::size_t index = 0; index < caller.size(); ++index) {
    std::array<Dwarf_Op, 3> storage{};
    const int number = static_cast<int>(index);
    if (dwarf_frame_register(frame, number, storage.data(), &operations, &count) != 0) continue;
    const auto value = evaluate_expression(stack, {operations, count}, callee, *frame_address);
    if (!value) continue;
    const std::uint8_t last_operation = operations[count - 1].atom;
    const bool is_address = last_operation != DW_OP_regx && last_operation != DW_OP_stack_value;
    caller[index] = is_address ? stack.read_word(*value).value_or(0) : *value;
    if (!is_address) continue;
    if (index == kInstructionPointer) layout.return_slot = *value;
    if (layout.first_saved_slot == 0 || *value < layout.first_saved_slot)
      layout.first_saved_slot = *value;
    // Only __builtin_eh_return, which passes the exception in it, and signal frames save rax.
    layout.is_exception_dispatch |= index == kReturnValue;
  }
  caller[kStackPointer] = *frame_address;
  return caller;
}

std::optional<DwarfRegisters> unwind_frame(StackReader& stack, const FrameTable::Rules& rules,
                                           DwarfRegisters registers, StackFrame& layout,
                                           bool searches_epilogue) {
  if (rules) return apply_frame_rules(stack, rules.get(), registers, layout);
  constexpr std::array<std::size_t, 6> kSavedRegisters = {3, kFramePointer, 12, 13, 14, 15};
  if (const auto slots = searches_epilogue
                             ? search_epilogue(stack.get_task_id(), registers[kInstructionPointer],
                                               registers[kStackPointer], registers[kFramePointer])
                             : std::nullopt) {
    registers[kStackPointer] = layout.first_saved_slot = layout.return_slot = slots->return_slot;
    for (std::size_t index = 0; index < kSavedRegisters.size(); ++index) {
      const std::uint64_t slot = slots->saved_slots.at(index);
      if (slot == 0) continue;
      registers.at(kSavedRegisters.at(index)) = stack.read_word(slot).value_or(0);
      layout.first_saved_slot = std::min(layout.first_saved_slot, slot);
    }
  }
  // glibc's clone has no frame information around its syscall; it is a leaf function there.
  registers[kInstructionPointer] = stack.read_word(registers[kStackPointer]).value_or(0);
  registers[kStackPointer] += sizeof(std::uint64_t);
  return registers;
}

}  // namespace

const FrameTable* StackUnwinder::find_frame_table(int task_id, const std::string& path) {
  if (find_table_) return find_table_(path);
  if (tables_by_path_.size() >= kMaxCachedTableCount) tables_by_path_.clear();
  std::unique_ptr<FrameTable>& table = tables_by_path_[path];
  if (table) return table.get();
  const Path replica_path = fmt::format("/proc/{}/root{}", task_id, path);
  // A cached scratch file would occupy the space of later replicas, and truncation raises SIGBUS.
  if (is_on_writable_mount(replica_path)) return nullptr;
  if (auto file = ElfFile::open(replica_path)) {
    table = std::make_unique<FrameTable>(std::move(*file));
  }
  return table.get();
}

std::vector<StackFrame> StackUnwinder::list_frames(int task_id, const Registers& registers,
                                                   const ModuleMap& modules,
                                                   std::size_t max_frame_count,
                                                   bool stop_outside_runtime) {
  std::vector<StackFrame> frames;
  StackReader stack(task_id);
  std::optional<DwarfRegisters> frame = convert_registers(registers);
  while (frame && frames.size() < max_frame_count) {
    const std::uint64_t address = (*frame)[kInstructionPointer];
    const MemoryMapping* module = modules.find_module(address);
    if (module == nullptr) break;
    // The return address of a call that never returns can lie past the end of its function.
    const std::uint64_t module_offset = address - module->start - (frames.empty() ? 0 : 1);
    frames.push_back({address, (*frame)[kStackPointer]});
    if (stop_outside_runtime && !modules.is_runtime_library(address)) break;
    const FrameTable* table = find_frame_table(task_id, module->path);
    if (table == nullptr) break;
    const FrameTable::Rules rules = table->find_rules(module_offset);
    frame = unwind_frame(stack, rules, *frame, frames.back(), !rules && table->may_hold_musl());
  }
  return frames;
}

CallFrames StackUnwinder::describe_frames(int task_id, std::span<const StackFrame> frames,
                                          const ModuleMap& modules) {
  CallFrames described_frames;
  for (const StackFrame& frame : frames) {
    const MemoryMapping* module = modules.find_module(frame.address);
    if (module == nullptr) break;
    CallFrame described{.address = modules.to_code_address(frame.address),
                        .is_runtime_library = modules.is_runtime_library(frame.address)};
    if (const FrameTable* table = find_frame_table(task_id, module->path)) {
      std::tie(described.function_begin, described.function_end) =
          table->find_function(described.address.offset - (described_frames.empty() ? 0 : 1));
    }
    described_frames.push_back(std::move(described));
  }
  return described_frames;
}

}  // namespace tocsin
