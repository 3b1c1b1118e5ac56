#include "platform/linux/process/priority_inheritance.h"

#include <sys/resource.h>

namespace tocsin {

PriorityInheritance::PriorityInheritance(int task_id) : task_id_(task_id) {
  const int own_nice_value = getpriority(PRIO_PROCESS, 0);
  if (own_nice_value >= 0) return;
  const int nice_value = getpriority(PRIO_PROCESS, task_id);
  if (nice_value > own_nice_value && setpriority(PRIO_PROCESS, task_id, own_nice_value) == 0)
    saved_nice_value_ = nice_value;
}

PriorityInheritance::~PriorityInheritance() {
  if (saved_nice_value_) setpriority(PRIO_PROCESS, task_id_, *saved_nice_value_);
}

}  // namespace tocsin
