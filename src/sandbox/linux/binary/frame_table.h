#pragma once

#include <elfutils/libdw.h>

#include <cstdlib>
#include <memory>
#include <utility>
#include <vector>

#include "sandbox/linux/binary/elf_file.h"

namespace tocsin {

// The call frame information (.eh_frame) of one file. Module offsets count from its lowest mapping.
class FrameTable {
 public:
  using Rules = std::unique_ptr<Dwarf_Frame, decltype(&std::free)>;
  using FunctionRange = std::pair<std::uint64_t, std::uint64_t>;

  explicit FrameTable(ElfFile file);

  [[nodiscard]] const ElfFile& get_file() const { return file_; }
  // The virtual address, as the file states it, of module offset 0.
  [[nodiscard]] std::uint64_t get_link_address() const { return link_address_; }
  // Returns null for an instruction without frame information.
  [[nodiscard]] Rules find_rules(std::uint64_t module_offset) const;
  // Returns module offsets, or two zeros.
  [[nodiscard]] FunctionRange find_function(std::uint64_t module_offset) const;
  [[nodiscard]] const std::vector<FunctionRange>& list_functions() const;
  // Whether the file is musl, or a static executable with musl's code, which has no such
  // information.
  [[nodiscard]] bool may_hold_musl() const;

 private:
  [[nodiscard]] std::int64_t load_field(std::uint64_t file_offset) const;
  [[nodiscard]] FunctionRange search_index(const GElf_Phdr& index,
                                           std::uint64_t module_offset) const;
  [[nodiscard]] std::vector<FunctionRange> scan_records() const;

  ElfFile file_;
  std::unique_ptr<Dwarf_CFI, decltype(&dwarf_cfi_end)> table_;
  std::uint64_t link_address_;
  mutable std::optional<bool> may_hold_musl_;
  mutable std::vector<FunctionRange> scanned_functions_;  // Sorted. Filled on demand.
};

}  // namespace tocsin
