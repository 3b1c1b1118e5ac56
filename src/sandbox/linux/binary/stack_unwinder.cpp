#include "sandbox/linux/binary/stack_unwinder.h"

#include <dwarf.h>
#include <elfutils/libdw.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <span>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/binary/elf_file.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxCachedTableCount = 64;

// Indexed by the DWARF register numbers of the System V x86-64 ABI.
using DwarfRegisters = std::array<std::uint64_t, 17>;
constexpr std::size_t kReturnValue = 0;
constexpr std::size_t kStackPointer = 7;
constexpr std::size_t kInstructionPointer = 16;

DwarfRegisters convert_registers(const Registers& values) {
  return {values.rax, values.rdx, values.rcx, values.rbx, values.rsi, values.rdi,
          values.rbp, values.rsp, values.r8,  values.r9,  values.r10, values.r11,
          values.r12, values.r13, values.r14, values.r15, values.rip};
}

// Evaluates the expressions that compilers emit for frames: a base, offsets and loads.
std::optional<std::uint64_t> evaluate_expression(int task_id, std::span<const Dwarf_Op> operations,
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
      value = read_task_word(task_id, *value);
    } else if (operation.atom != DW_OP_stack_value) {
      return std::nullopt;
    }
  }
  return value;
}

std::optional<DwarfRegisters> apply_frame_rules(int task_id, Dwarf_Frame* frame,
                                                const DwarfRegisters& callee, StackFrame& layout) {
  Dwarf_Op* operations = nullptr;
  std::size_t count = 0;
  if (dwarf_frame_cfa(frame, &operations, &count) != 0) return std::nullopt;
  const auto frame_address = evaluate_expression(task_id, {operations, count}, callee, 0);
  if (!frame_address) return std::nullopt;

  DwarfRegisters caller = callee;
  caller[kInstructionPointer] = 0;
  for (std::size_t index = 0; index < caller.size(); ++index) {
    std::array<Dwarf_Op, 3> storage{};
    const int number = static_cast<int>(index);
    if (dwarf_frame_register(frame, number, storage.data(), &operations, &count) != 0) continue;
    const auto value = evaluate_expression(task_id, {operations, count}, callee, *frame_address);
    if (!value) continue;
    const std::uint8_t last_operation = operations[count - 1].atom;
    const bool is_address = last_operation != DW_OP_regx && last_operation != DW_OP_stack_value;
    caller[index] = is_address ? read_task_word(task_id, *value).value_or(0) : *value;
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

}  // namespace

class StackUnwinder::FrameTable {
 public:
  explicit FrameTable(ElfFile file)
      : file_(std::move(file)),
        table_(dwarf_getcfi_elf(file_.get_handle()), dwarf_cfi_end),
        link_address_(file_.find_segment(PT_LOAD).value_or(GElf_Phdr{}).p_vaddr & ~0xfffULL) {}

  [[nodiscard]] std::optional<DwarfRegisters> unwind_frame(int task_id, std::uint64_t module_offset,
                                                           DwarfRegisters registers,
                                                           StackFrame& layout) const {
    Dwarf_Frame* frame = nullptr;
    if (dwarf_cfi_addrframe(table_.get(), link_address_ + module_offset, &frame) != 0) {
      // glibc's clone has no frame information around its syscall; it is a leaf function there.
      registers[kInstructionPointer] =
          read_task_word(task_id, registers[kStackPointer]).value_or(0);
      registers[kStackPointer] += sizeof(std::uint64_t);
      return registers;
    }
    const std::unique_ptr<Dwarf_Frame, decltype(&std::free)> owner(frame, std::free);
    return apply_frame_rules(task_id, frame, registers, layout);
  }

  // libdw reports only the range of one rule, so this searches the table of .eh_frame_hdr, in the
  // encoding that all x86-64 linkers use. Returns module offsets, or two zeros.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> find_function(
      std::uint64_t module_offset) const {
    constexpr std::int32_t kHeader = 1 | (DW_EH_PE_pcrel | DW_EH_PE_sdata4) << 8 |
                                     DW_EH_PE_udata4 << 16 |
                                     (DW_EH_PE_datarel | DW_EH_PE_sdata4) << 24;
    const std::optional<GElf_Phdr> segment = file_.find_segment(PT_GNU_EH_FRAME);
    std::size_t image_bytes = 0;
    const char* const image = elf_rawfile(file_.get_handle(), &image_bytes);
    if (!segment || image == nullptr) return {};
    const auto load_field = [&](std::int64_t offset) -> std::int64_t {
      std::int32_t value = 0;
      const std::uint64_t position = segment->p_offset + offset;
      if (position <= image_bytes - sizeof(value))
        std::memcpy(&value, image + position, sizeof(value));
      return value;
    };
    if (load_field(0) != kHeader) return {};
    // All fields are relative to the segment. Entry i is the start of a function and its record.
    const std::uint64_t base = segment->p_vaddr - link_address_;
    std::int64_t first = 0;
    for (std::int64_t last = load_field(8); last - first > 1;) {
      const std::int64_t middle = (first + last) / 2;
      (base + load_field(12 + 8 * middle) <= module_offset ? first : last) = middle;
    }
    const std::uint64_t begin = base + load_field(12 + 8 * first);
    const std::uint64_t length = load_field(load_field(16 + 8 * first) + 12);
    if (module_offset - begin >= length) return {};
    return {begin, begin + length};
  }

 private:
  ElfFile file_;
  std::unique_ptr<Dwarf_CFI, decltype(&dwarf_cfi_end)> table_;
  std::uint64_t link_address_;
};

StackUnwinder::StackUnwinder() = default;
StackUnwinder::~StackUnwinder() = default;

const StackUnwinder::FrameTable* StackUnwinder::find_frame_table(int task_id,
                                                                 const std::string& path) {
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
    frame = table->unwind_frame(task_id, module_offset, *frame, frames.back());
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
