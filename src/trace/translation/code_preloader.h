#pragma once

#include "trace/translation/block_cache.h"

namespace tocsin {

// Compiles code of the task's process that has not run yet: the neighbours of the service's own
// cached blocks, and the start of the library functions that they call. It visits at most 4,000
// blocks, nearest first.
void preload_code(BlockCache& cache, int task_id);

}  // namespace tocsin
