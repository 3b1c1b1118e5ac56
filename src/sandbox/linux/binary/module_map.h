#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/violation.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

// A snapshot of one process's mappings. It names code addresses by code location: the file name and
// the offset from the file's lowest mapping, as in "server+0x1234". A code location does not depend
// on address randomisation, so it is equal on all hosts that run the same build.
class ModuleMap {
 public:
  explicit ModuleMap(int task_id) : mappings_(read_memory_mappings(task_id)) {}
  explicit ModuleMap(std::vector<MemoryMapping> mappings) : mappings_(std::move(mappings)) {}

  [[nodiscard]] const std::vector<MemoryMapping>& get_mappings() const { return mappings_; }
  // Returns nullptr for an unmapped address.
  [[nodiscard]] const MemoryMapping* find_mapping(std::uint64_t address) const;
  // Returns the lowest mapping of the file that is mapped at `address`, or nullptr.
  [[nodiscard]] const MemoryMapping* find_module(std::uint64_t address) const;

  [[nodiscard]] CodeAddress to_code_address(std::uint64_t address) const;
  // Returns "anonymous" for an address outside every file.
  [[nodiscard]] std::string describe_code_location(std::uint64_t address) const;
  // True inside libc, the dynamic loader, libstdc++, libgcc and the vDSO.
  [[nodiscard]] bool is_runtime_library(std::uint64_t address) const;

  // Follows a change by a system call: [start, end) is now unmapped, or is private anonymous
  // memory.
  void remove_range(std::uint64_t start, std::uint64_t end);
  void set_anonymous_range(std::uint64_t start, std::uint64_t end, bool is_writable);

 private:
  std::vector<MemoryMapping> mappings_;
};

[[nodiscard]] std::string get_module_name(const MemoryMapping& module);

}  // namespace tocsin
