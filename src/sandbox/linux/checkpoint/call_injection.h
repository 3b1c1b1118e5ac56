#pragma once

#include <optional>
#include <set>

#include "sandbox/linux/replay/task_table.h"

namespace tocsin {

// Makes a stopped task run system calls, while all other tasks of the table are stopped, or are in
// blocked_task_ids. One of those leaves the set if it stops at the end of its system call.
// It discards the signals that the task would receive, and leaves the task's registers changed.
class CallInjector {
 public:
  // registers.rip is at a `syscall` instruction.
  CallInjector(TaskTable& tasks, int task_id, const Registers& registers,
               std::set<int>& blocked_task_ids)
      : tasks_(tasks),
        task_id_(task_id),
        registers_(registers),
        blocked_task_ids_(blocked_task_ids) {}

  // Returns the call's result, or std::nullopt if it failed or the task has ended.
  std::optional<std::uint64_t> run_call(const SystemCall& call);
  // Copies `data` to unused stack memory, and returns its address, or 0. It overwrites earlier
  // data.
  [[nodiscard]] std::uint64_t place_data(Bytes data) const;
  // The address that place_data returns for that many bytes.
  [[nodiscard]] std::uint64_t get_data_address(std::size_t byte_count) const;

 private:
  TaskTable& tasks_;
  int task_id_;
  Registers registers_;
  std::set<int>& blocked_task_ids_;
};

}  // namespace tocsin
