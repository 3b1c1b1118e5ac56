#pragma once

#include "execution_filter/linux/patching/service_confinement.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {

[[nodiscard]] bool has_memory_lock_failed(int task_id);

// mlockall with MCL_CURRENT fails if all mappings together exceed RLIMIT_MEMLOCK. If it has failed
// only because of `runtime`, this locks every other mapping and makes the call succeed.
// The task is in the Interrupted stop that follows the failed call.
void repeat_memory_lock(int task_id, AddressRange runtime, const ServiceConfinement& confinement);

}  // namespace tocsin
