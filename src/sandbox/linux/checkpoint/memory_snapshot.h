#pragma once

#include <map>
#include <optional>
#include <vector>

#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/binary/module_map.h"

namespace tocsin {

// The mappings and the writable memory of one stopped process. It holds the pages that can differ
// from zero, and writes all of them back: that is cheaper than a fault for each modified page.
class MemorySnapshot {
 public:
  // Returns std::nullopt if the pages exceed max_bytes or cannot be read.
  [[nodiscard]] static std::optional<MemorySnapshot> create(int process_id,
                                                            std::uint64_t max_bytes);

  [[nodiscard]] const ModuleMap& get_modules() const { return modules_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] bool overlaps_mapping(std::uint64_t address, std::uint64_t size) const;

  // Whether the process has had a page fault since the last call.
  [[nodiscard]] bool take_new_faults();
  // Returns the system calls that remove new mappings and discard new pages.
  [[nodiscard]] std::vector<SystemCall> plan_removals();
  // Call after those calls.
  [[nodiscard]] bool restore_pages();

 private:
  explicit MemorySnapshot(int process_id) : process_id_(process_id), modules_(process_id) {}

  [[nodiscard]] bool is_saved(std::uint64_t address) const;
  void plan_unmapping(std::vector<SystemCall>& calls) const;
  void plan_zeroing(std::vector<SystemCall>& calls);

  int process_id_;
  ModuleMap modules_;
  std::map<std::uint64_t, Bytes> ranges_by_address_;
  // Pages that were zero, and that runs have touched. They stay resident for the next run.
  std::vector<std::uint64_t> zero_pages_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t fault_count_ = 0;
};

}  // namespace tocsin
