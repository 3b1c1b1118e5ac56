#include "execution_filter/linux/policy/helper_processes.h"

#include <sys/socket.h>

#include <algorithm>

#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {
namespace {

constexpr std::size_t kMinSweepCount = 64;

bool has_listener(int task_id) {
  return std::ranges::any_of(list_task_descriptors(task_id), [&](int descriptor) {
    int is_listening = 0;
    socklen_t length = sizeof(is_listening);
    getsockopt(duplicate_task_descriptor(task_id, task_id, descriptor).get(), SOL_SOCKET,
               SO_ACCEPTCONN, &is_listening, &length);
    return is_listening != 0;
  });
}

bool is_same_argument(const std::string& expected, const std::string& actual) {
  return expected.find("{port}") != std::string::npos ||
         Path(expected).filename() == Path(actual).filename();
}

}  // namespace

void HelperProcesses::set_build(const ReplicaSpec& build) {
  server_arguments_ = build.arguments;
  // A `#!` line replaces the first argument.
  if (server_arguments_.size() > 1) server_arguments_.erase(server_arguments_.begin());
  task_ids_.clear();
  start_ticks_by_process_.clear();
}

void HelperProcesses::observe_call(int task_id, bool starts_helper) {
  pending_ids_.erase(task_id);
  if (!starts_helper) return;
  pending_ids_.insert(task_id);
  service_executables_.insert(read_task_link(task_id, "exe"));
}

void HelperProcesses::observe_exec(int task_id, int former_id) {
  if (pending_ids_.erase(former_id) + task_ids_.erase(former_id) == 0) return;
  task_ids_.erase(task_id);
  if (!is_server(task_id)) task_ids_.insert(task_id);
}

void HelperProcesses::observe_child(int task_id, int child_id) {
  if (contains_task(task_id) && is_unreaped_task(child_id)) task_ids_.insert(child_id);
}

void HelperProcesses::remove_task(int task_id) {
  task_ids_.erase(task_id);
  pending_ids_.erase(task_id);
}

void HelperProcesses::remember_process(int task_id, int process_id) {
  if (!contains_task(task_id)) return;
  start_ticks_by_process_[process_id] = read_start_ticks(process_id);
  if (start_ticks_by_process_.size() < 2 * live_process_count_ + kMinSweepCount) return;
  std::erase_if(start_ticks_by_process_,
                [](const auto& entry) { return read_start_ticks(entry.first) != entry.second; });
  live_process_count_ = start_ticks_by_process_.size();
}

void HelperProcesses::adopt_tasks(int process_id, const std::set<int>& task_ids) {
  if (start_ticks_by_process_.empty() || task_ids.empty()) return;
  for (int ancestor_id = process_id; ancestor_id > 1;
       ancestor_id = read_status_number(ancestor_id, "PPid")) {
    const auto entry = start_ticks_by_process_.find(ancestor_id);
    if (entry == start_ticks_by_process_.end() || entry->second != read_start_ticks(ancestor_id))
      continue;
    if (is_server(process_id)) {
      start_ticks_by_process_.erase(process_id);
    } else {
      task_ids_.insert(task_ids.begin(), task_ids.end());
    }
    return;
  }
}

bool HelperProcesses::is_server(int task_id) const {
  if (!service_executables_.contains(read_task_link(task_id, "exe"))) return false;
  const std::vector<std::string> arguments = read_task_strings(task_id, "cmdline");
  const bool has_server_arguments = !server_arguments_.empty() &&
                                    arguments.size() >= server_arguments_.size() &&
                                    std::equal(server_arguments_.rbegin(), server_arguments_.rend(),
                                               arguments.rbegin(), is_same_argument);
  return has_server_arguments || has_listener(task_id);
}

}  // namespace tocsin
