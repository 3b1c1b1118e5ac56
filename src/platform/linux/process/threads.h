#pragma once

#include <set>

namespace tocsin {

// Empty if the process does not exist.
[[nodiscard]] std::set<int> list_threads(int process_id);
// True also for a zombie.
[[nodiscard]] bool has_task_ended(int task_id);
// Returns the main thread, or another one if that has exited. Only such a task shows the memory.
[[nodiscard]] int find_live_thread(int process_id);

}  // namespace tocsin
