#include "resources/thread_priority.h"

#include <sys/resource.h>
#include <unistd.h>

#include "resources/system_resources.h"

namespace tocsin {

void inherit_main_thread_priority() {
  // A nice value belongs to a thread, and the main thread's ID is that of the process.
  if (getpriority(PRIO_PROCESS, getpid()) < getpriority(PRIO_PROCESS, 0))
    set_thread_priority(CpuPriority::Lease);
}

}  // namespace tocsin
