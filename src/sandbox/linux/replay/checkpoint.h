#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/binary/module_map.h"
#include "sandbox/pages.h"

namespace tocsin {

// The state of a frozen replica before its first input. A tracer, which sees every instruction,
// reports each change before making it, so that the replica can return to that state.
// Invariants while it is valid:
// - Memory outside the modified range of each saved page is unchanged, and so are the initial
//   mappings.
// - Nothing is restored without an undo plan, and a plan serves once.
class Checkpoint {
 public:
  struct UndoPlan {
    std::vector<SystemCall> calls;   // They reverse the effects on the kernel.
    std::set<int> running_task_ids;  // Each is in a single step. The other tasks are stopped.
  };

  // task_ids are the threads of one process. Returns nullptr unless each is stopped at a system
  // call.
  [[nodiscard]] static std::unique_ptr<Checkpoint> create(int process_id,
                                                          const std::vector<int>& task_ids);
  explicit Checkpoint(int process_id);

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  // Call before any change that cannot be reversed.
  void invalidate() { is_valid_ = false; }

  [[nodiscard]] const std::shared_ptr<const ModuleMap>& get_modules() const { return modules_; }
  // Reads the current content of a page, without a system call if it is saved and unmodified.
  [[nodiscard]] bool read_page(std::uint64_t address, PageBytes& bytes);

  // Call before the range, or the task's x87 and vector registers, can change in the tracee.
  void save_range(std::uint64_t address, std::uint64_t size);
  void save_extended_state(int task_id);

  // Returns true the first time, for a test of an initial descriptor that need not be repeated.
  [[nodiscard]] bool mark_inspected(int descriptor) {
    return inspected_descriptors_.insert(descriptor).second;
  }

  void set_undo_plan(UndoPlan plan) { undo_plan_ = std::move(plan); }
  [[nodiscard]] bool can_restore() const;
  // Requires can_restore. Consumes the events of the process group, so after a failure the whole
  // sandbox must be destroyed.
  [[nodiscard]] bool restore_process(int process_group_id);

 private:
  struct SavedPage {
    std::size_t modified_begin = kPageSize;
    std::size_t modified_end = 0;
    PageBytes bytes{};
  };

  // Returns nullptr if the page is not readable, or if max_page_count others are saved.
  SavedPage* save_page(std::uint64_t address, std::size_t max_page_count);
  [[nodiscard]] bool restore_memory();

  int process_id_;
  bool is_valid_ = true;
  Duration initial_cpu_time_;
  std::shared_ptr<const ModuleMap> modules_;
  std::map<int, Registers> registers_by_task_;
  std::map<int, Bytes> extended_states_by_task_;
  std::map<std::uint64_t, SavedPage> pages_;
  std::set<int> inspected_descriptors_;
  std::optional<UndoPlan> undo_plan_;
};

}  // namespace tocsin
