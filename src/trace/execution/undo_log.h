#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "sandbox/linux/replay/checkpoint.h"
#include "trace/execution/task.h"
#include "trace/system/descriptor_table.h"

namespace tocsin {

// Tracks what the system calls of one trace change in the kernel. It knows a list of calls whose
// effects it can reverse, and any other call invalidates the checkpoint. The list holds queries,
// waits, memory allocation, appending to logs, and I/O on what the session itself opened.
class UndoLog {
 public:
  // Does nothing if the replica has no checkpoint.
  UndoLog(const Replica& replica, DescriptorTable& descriptors);

  void prepare_call(const Task& task, const SystemCall& call);
  void complete_call(int task_id, const SystemCall& call, std::int64_t result);
  // Call before the tracee itself runs a prepared call.
  void save_outputs(const SystemCall& call);

  // Gives the checkpoint its undo plan, unless an effect is still unknown.
  void finish_log(std::set<int> running_task_ids);

 private:
  [[nodiscard]] bool is_active() const { return checkpoint_ != nullptr && checkpoint_->is_valid(); }
  [[nodiscard]] bool is_opened(std::uint64_t descriptor) const {
    return opened_descriptors_.contains(static_cast<int>(descriptor));
  }
  // These return false if the call cannot be reversed.
  [[nodiscard]] bool record_call(const Task& task, const SystemCall& call);
  [[nodiscard]] bool record_transfer(const Task& task, const SystemCall& call);
  [[nodiscard]] bool record_epoll_wait(int task_id, const SystemCall& call);
  [[nodiscard]] bool record_break(std::uint64_t new_break);
  [[nodiscard]] bool is_sent_to_client(const Task& task, const SystemCall& call) const;
  [[nodiscard]] bool is_unused_reservation(int task_id, std::uint64_t address,
                                           std::uint64_t size) const;
  [[nodiscard]] bool can_discard_range(std::uint64_t address, std::uint64_t size) const;

  Checkpoint* checkpoint_;
  DescriptorTable& descriptors_;
  const Replica& replica_;
  bool has_accepted_connection_ = false;
  std::set<int> opened_descriptors_;
  std::set<int> unsettled_task_ids_;  // Each is in a call whose result decides what to undo.
  std::set<int> log_descriptors_;
  std::vector<SystemCall> undo_calls_;
  std::map<std::uint64_t, std::uint64_t> mapping_sizes_by_address_;
  std::optional<std::uint64_t> initial_break_;
  bool has_moved_break_ = false;
};

}  // namespace tocsin
