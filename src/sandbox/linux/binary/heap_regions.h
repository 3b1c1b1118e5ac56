#pragma once

#include <cstdint>
#include <vector>

#include "sandbox/linux/binary/module_map.h"

namespace tocsin {

inline constexpr std::uint64_t kChunkAlignment = 16;
inline constexpr std::uint64_t kThreadArenaFlag = 4;  // In the size field of a chunk.

// Contiguous chunks of glibc's allocator, of which the last ends at `end`.
struct HeapRegion {
  std::uint64_t first_chunk = 0;
  std::uint64_t end = 0;
  std::uint64_t arena_flag = 0;  // The NON_MAIN_ARENA bit of its size fields.
};

// Returns the main heap and the heaps of the threads' arenas.
[[nodiscard]] std::vector<HeapRegion> list_heap_regions(int task_id, const ModuleMap& modules);

}  // namespace tocsin
