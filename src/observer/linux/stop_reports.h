#pragma once

#include <functional>

namespace tocsin {

// The hold of an untraced process is a real stop, and a parent such as runuser or su answers that
// by stopping itself. So the kernel holds the parent too, before it has used the result of its
// wait.
//
// If the stopped task is leaving a wait that has reported a child's SIGSTOP, and is_hold returns
// true for that child, the wait restarts.
void discard_stop_report(int task_id, const std::function<bool(int child_id)>& is_hold);

}  // namespace tocsin
