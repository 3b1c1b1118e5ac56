#include "sandbox/linux/binary/frame_table.h"

#include <dwarf.h>

#include <algorithm>

namespace tocsin {

FrameTable::FrameTable(ElfFile file)
    : file_(std::move(file)),
      table_(dwarf_getcfi_elf(file_.get_handle()), dwarf_cfi_end),
      link_address_(file_.find_segment(PT_LOAD).value_or(GElf_Phdr{}).p_vaddr & ~0xfffULL) {}

FrameTable::Rules FrameTable::find_rules(std::uint64_t module_offset) const {
  Dwarf_Frame* frame = nullptr;
  const int status = dwarf_cfi_addrframe(table_.get(), link_address_ + module_offset, &frame);
  return {status == 0 ? frame : nullptr, std::free};
}

// libdw reports only the range of one rule, so this reads the records, in the encoding that all
// x86-64 linkers use. A static executable has no index.
FrameTable::FunctionRange FrameTable::find_function(std::uint64_t module_offset) const {
  const std::optional<GElf_Phdr> index = file_.find_segment(PT_GNU_EH_FRAME);
  if (index) return search_index(*index, module_offset);
  const auto function =
      std::ranges::upper_bound(list_functions(), module_offset, {}, &FunctionRange::second);
  return function != scanned_functions_.end() && function->first <= module_offset ? *function
                                                                                  : FunctionRange();
}

const std::vector<FrameTable::FunctionRange>& FrameTable::list_functions() const {
  if (scanned_functions_.empty()) scanned_functions_ = scan_records();
  return scanned_functions_;
}

std::int64_t FrameTable::load_field(std::uint64_t file_offset) const {
  std::int32_t value = 0;
  file_.get_content(file_offset, sizeof(value))
      .copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

FrameTable::FunctionRange FrameTable::search_index(const GElf_Phdr& index,
                                                   std::uint64_t module_offset) const {
  constexpr std::int32_t kHeader = 1 | (DW_EH_PE_pcrel | DW_EH_PE_sdata4) << 8 |
                                   DW_EH_PE_udata4 << 16 |
                                   (DW_EH_PE_datarel | DW_EH_PE_sdata4) << 24;
  const auto load_relative = [&](std::int64_t offset) {
    return load_field(index.p_offset + offset);
  };
  if (load_relative(0) != kHeader) return {};
  // All fields are relative to the segment. Entry i is the start of a function and its record.
  const std::uint64_t base = index.p_vaddr - link_address_;
  std::int64_t first = 0;
  for (std::int64_t last = load_relative(8); last - first > 1;) {
    const std::int64_t middle = (first + last) / 2;
    (base + load_relative(12 + 8 * middle) <= module_offset ? first : last) = middle;
  }
  const std::uint64_t begin = base + load_relative(12 + 8 * first);
  const std::uint64_t length = load_relative(load_relative(16 + 8 * first) + 12);
  if (module_offset - begin >= length) return {};
  return {begin, begin + length};
}

std::vector<FrameTable::FunctionRange> FrameTable::scan_records() const {
  std::vector<FunctionRange> functions;
  const GElf_Shdr section = file_.find_section(".eh_frame").value_or(GElf_Shdr{});
  // A record is its length, 0 unless it describes a function, and the function's start and length.
  for (std::uint64_t position = 0; position < section.sh_size;) {
    const std::uint64_t record = section.sh_offset + position;
    if (load_field(record) <= 0) break;
    const std::uint64_t begin =
        section.sh_addr - link_address_ + position + 8 + load_field(record + 8);
    const std::uint64_t length = load_field(record + 12);
    if (load_field(record + 4) != 0) functions.emplace_back(begin, begin + length);
    position += 4 + load_field(record);
  }
  std::ranges::sort(functions, {}, &FunctionRange::second);
  return functions;
}

bool FrameTable::may_hold_musl() const {
  // The message of strerror(0), which every program with musl's stdio has.
  constexpr ByteView kMuslText = "No error information";
  if (!may_hold_musl_) {
    may_hold_musl_ = !file_.find_segment(PT_INTERP) &&
                     file_.get_section_content(".rodata").find(kMuslText) != ByteView::npos;
  }
  return *may_hold_musl_;
}

}  // namespace tocsin
