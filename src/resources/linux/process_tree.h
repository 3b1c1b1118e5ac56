#pragma once

#include <vector>

namespace tocsin {

// Both are empty if the process does not exist.
[[nodiscard]] std::vector<int> list_thread_ids(int process_id);
// The children that one thread has created or adopted.
[[nodiscard]] std::vector<int> list_child_ids(int thread_id);
// The process and all its descendants.
[[nodiscard]] std::vector<int> list_process_tree(int process_id);

}  // namespace tocsin
