#pragma once

#include <set>

namespace tocsin {

// True if the task is blocked in a call that accepts, receives or waits on one of its
// `descriptors`.
[[nodiscard]] bool is_waiting_for_input(int task_id, const std::set<int>& descriptors);

}  // namespace tocsin
