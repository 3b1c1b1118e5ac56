#pragma once

#include <vector>

namespace tocsin {

// Both are empty if the process does not exist.
[[nodiscard]] std::vector<int> list_thread_ids(int process_id);
// The children that one thread has created or adopted.
[[nodiscard]] std::vector<int> list_child_ids(int thread_id);

}  // namespace tocsin
