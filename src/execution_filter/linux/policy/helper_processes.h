#pragma once

#include <map>
#include <set>

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// A helper runs a program that an allowed call has started and that replicas skip, or descends from
// such a process. Its calls follow from that one, and are not checked.
class HelperProcesses {
 public:
  // Forgets all helpers: the server may have replaced itself with a program of another name.
  void set_build(const ReplicaSpec& build);

  // For the execve of a task that is no helper.
  void observe_call(int task_id, bool starts_helper);
  // former_id is the ID that the thread had before its execve.
  void observe_exec(int task_id, int former_id);
  void observe_child(int task_id, int child_id);
  void remove_task(int task_id);

  // For a tracer that detaches from helpers, and may seize them or their descendants later.
  void remember_process(int task_id, int process_id);
  void adopt_tasks(int process_id, const std::set<int>& task_ids);

  [[nodiscard]] bool contains_task(int task_id) const { return task_ids_.contains(task_id); }

 private:
  // Whether the task runs the service's interpreter, with the service's script or with a listener.
  [[nodiscard]] bool is_server(int task_id) const;

  std::vector<std::string> server_arguments_;
  std::set<std::string> service_executables_;
  std::set<int> task_ids_;
  std::set<int> pending_ids_;  // They are helpers once their execve has succeeded.
  std::map<int, std::uint64_t> start_ticks_by_process_;  // Of the detached ones.
  std::size_t live_process_count_ = 0;                   // At the latest removal of ended ones.
};

}  // namespace tocsin
