#include "platform/linux/process/threads.h"

#include <algorithm>

#include "platform/files.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {

std::set<int> list_threads(int process_id) {
  std::set<int> task_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id), error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    task_ids.insert(std::stoi(entry->path().filename()));
  }
  return task_ids;
}

bool has_task_ended(int task_id) {
  const char state = read_task_state(task_id);
  return state == 'Z' || state == 'X';
}

int find_live_thread(int process_id) {
  if (!has_task_ended(process_id)) return process_id;
  const std::set<int> task_ids = list_threads(process_id);
  const auto task_id = std::ranges::find_if_not(task_ids, has_task_ended);
  return task_id == task_ids.end() ? process_id : *task_id;
}

}  // namespace tocsin
