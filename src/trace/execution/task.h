#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "trace/execution/address_space.h"
#include "trace/execution/call_stack.h"
#include "trace/execution/register_file.h"
#include "trace/translation/block_cache.h"

// The interpreter's view of the replica's processes and threads.

namespace tocsin {

// One executable mapping.
struct CodeRegion {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  CodeLocation start_location;
  bool is_runtime_library = false;
  bool is_vdso = false;
  BlockIndex* block_index = nullptr;  // Null if the code may differ from its file.

  [[nodiscard]] CodeLocation get_location(std::uint64_t address) const {
    return {start_location.module_index,
            static_cast<std::uint32_t>(start_location.offset + address - start)};
  }
};

enum class SearchFunction : std::uint8_t { Strstr, Strcasestr, Memmem, Strchr, Memchr };

struct SearchEntryPoint {
  std::uint64_t address = 0;
  SearchFunction function = SearchFunction::Strstr;
};

// What the tasks of one address space share.
struct Process {
  AddressSpace memory;
  std::vector<CodeRegion> code_regions;  // Those that have run.
  bool has_created_code = false;         // Memory has been made executable during the trace.
  std::vector<SearchEntryPoint> search_entry_points;
  std::uint64_t heap_end = 0;  // The program break, rounded up; 0 before the first brk call.

  [[nodiscard]] Process fork_process() const {
    return {memory.fork_pages(), code_regions, has_created_code, search_entry_points, heap_end};
  }
  // Call after the mappings of a range have changed.
  void invalidate_mappings(std::uint64_t address, std::uint64_t size,
                           MappingChange change = MappingChange::Unknown) {
    memory.invalidate_mappings(address, size, change);
    std::erase_if(code_regions, [=](const CodeRegion& region) {
      return region.start < address + size && address < region.end;
    });
  }
};

struct ControlTransfer {
  BranchKind kind = BranchKind::Jump;
  CodeLocation location;  // Of the branch instruction.
  std::uint64_t target_address = 0;
  std::uint64_t stack_pointer = 0;  // After the transfer.
};

struct Task {
  int id = 0;
  std::shared_ptr<Process> process;
  RegisterFile registers;
  CallStack call_stack;
  ControlTransfer last_transfer;
  RegisterFile registers_at_xsave;

  [[nodiscard]] AddressSpace& get_memory() const { return process->memory; }
  // Compilers for Linux read the stack protector's value from fs:0x28.
  [[nodiscard]] std::uint64_t load_canary() const {
    return get_memory().load_word(registers.get_word(kFsBaseOffset) + 0x28);
  }
};

}  // namespace tocsin
