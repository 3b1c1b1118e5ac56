#include "sandbox/linux/binary/heap_regions.h"

#include <array>

#include "sandbox/pages.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kThreadHeapAlignment = std::uint64_t{64} << 20;
constexpr std::uint64_t kArenaStateBytes = 0x898;  // struct malloc_state, since glibc 2.27.
constexpr std::uint64_t kHeapHeaderBytes = 0x30;   // struct heap_info, since glibc 2.35.
constexpr std::uint64_t kThreadCacheSizeField = 0x291;

// A static executable keeps its thread-local storage before the first chunk.
HeapRegion locate_main_region(int task_id, const MemoryMapping& mapping) {
  const std::uint64_t start = (read_heap_start(task_id) + kChunkAlignment - 1) & -kChunkAlignment;
  for (std::uint64_t chunk = start; chunk < start + 2 * kPageSize; chunk += kChunkAlignment) {
    if (read_task_word(task_id, chunk + sizeof(std::uint64_t)) == kThreadCacheSizeField)
      return {chunk, mapping.end};
  }
  return {start, mapping.end};
}

std::optional<HeapRegion> locate_thread_region(int task_id, std::uint64_t start,
                                               std::uint64_t mapping_end) {
  const auto [arena, previous_heap, used_bytes, accessible_bytes] =
      read_task_value<std::array<std::uint64_t, 4>>(task_id, start)
          .value_or(std::array<std::uint64_t, 4>{});
  if (arena == 0 || arena % kThreadHeapAlignment > kHeapHeaderBytes || used_bytes == 0 ||
      used_bytes > accessible_bytes || accessible_bytes > mapping_end - start) {
    return std::nullopt;
  }
  const std::uint64_t header_end =
      previous_heap == 0 ? arena + kArenaStateBytes : start + arena % kThreadHeapAlignment;
  return HeapRegion{(header_end + kChunkAlignment - 1) & -kChunkAlignment, start + used_bytes,
                    kThreadArenaFlag};
}

}  // namespace

std::vector<HeapRegion> list_heap_regions(int task_id, const ModuleMap& modules) {
  std::vector<HeapRegion> regions;
  for (const MemoryMapping& mapping : modules.get_mappings()) {
    if (mapping.path == "[heap]") {
      // The heap may consist of several mappings.
      std::erase_if(regions, [](const HeapRegion& region) { return region.arena_flag == 0; });
      regions.push_back(locate_main_region(task_id, mapping));
    }
    if (!mapping.path.empty() || !mapping.is_writable) continue;
    // The kernel merges a heap with a writable mapping just below it.
    const std::uint64_t start = (mapping.end - 1) & -kThreadHeapAlignment;
    if (start < mapping.start) continue;
    if (const auto region = locate_thread_region(task_id, start, mapping.end))
      regions.push_back(*region);
  }
  return regions;
}

}  // namespace tocsin
