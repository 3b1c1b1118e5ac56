#pragma once

#include <vector>

#include "sandbox/linux/binary/allocator_layout.h"
#include "sandbox/linux/binary/module_map.h"
#include "sandbox/slot_watch.h"

// Finds overflows of a heap whose slots adjoin, and which therefore has no metadata to damage.
namespace tocsin {

// Returns up to three ends of slots across which the process holds consecutive bytes of `input`, or
// a repeated byte pattern. Two correct writes can leave the same, so only a BoundaryWatcher proves
// an overflow. The tasks must be stopped or blocked. It examines the first 32 MiB of the heap.
[[nodiscard]] std::vector<SlotWatch> find_crossed_boundaries(int task_id, const ModuleMap& modules,
                                                             const AllocatorLayout& allocator,
                                                             ByteView input);

}  // namespace tocsin
